package skytile.match;

/**
 * How work is cut up. No decision depends on it.
 *
 * @param ownersFromRows smaller exposures are not worth three round trips
 * @param pieceRows so many, with their objects, fit in a core's cache
 */
public record MatchSizes(int ownersFromRows, int pieceRows) {
  public static final MatchSizes USUAL = new MatchSizes(8192, 2048);
}
