package skytile.association;

/**
 * One owner's tiles within a range of ids, with every detection that is within reach of them. The
 * pieces of an exposure share no tile.
 *
 * @param toId exclusive
 * @param border the places of the rows that are in another piece too
 */
public record Piece(long fromId, long toId, SkyRows rows, int[] border) {
  /**
   * The answer to the first step.
   *
   * @param gaps of the rows that are not on the border
   * @param lent the piece's objects that the border rows could read
   */
  public record Measured(Calibration.Gaps gaps, KnownObjects lent) {}

  /**
   * The answer to the last step.
   *
   * @param objectIds for each row, as are the confidences. Those of the seam's rows mean nothing
   * @param newObjects how many the other rows found
   * @param seam the places of the rows that the piece cannot decide alone
   * @param lent the piece's objects that those could read
   */
  public record Settled(
      long[] objectIds, byte[] confidences, int newObjects, int[] seam, KnownObjects lent) {}
}
