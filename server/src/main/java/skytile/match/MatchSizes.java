package skytile.match;

/**
 * How work is cut up. No decision depends on it.
 *
 * @param sharedFromRows a smaller batch is not worth calls to other nodes that can be avoided
 * @param batchRows no exposure is added to a batch that would then have more
 */
public record MatchSizes(int sharedFromRows, int batchRows) {
  public static final MatchSizes USUAL = new MatchSizes(8192, 65_536);
}
