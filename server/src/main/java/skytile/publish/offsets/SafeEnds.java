package skytile.publish.offsets;

/**
 * Where a consumer whose offset was refused skips nothing, by each policy.
 *
 * @param earliest it has all of the partition before it
 */
public record SafeEnds(long earliest, long latest) {}
