package skytile.publish.send;

/**
 * What a {@code Progress} record says.
 *
 * @param completeThrough all wanted alerts up to this exposure have been sent
 * @param digest as of the last exposure that the stream has begun or passed
 * @param isLast whether the stream ends here
 */
public record ProgressMark(long completeThrough, String digest, boolean isLast) {}
