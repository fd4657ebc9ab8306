package skytile.exposure;

/**
 * Which extras a read of light curves brings. It does not touch the others, and shows them as null.
 *
 * @param wholeFrom the detections of this exposure and of later ones come with all their columns
 * @param ofHistories whether earlier ones come with the columns of histories
 */
public record ExtrasWanted(long wholeFrom, boolean ofHistories) {
  public static final ExtrasWanted ALL = new ExtrasWanted(0, true);
  public static final ExtrasWanted OF_HISTORIES = new ExtrasWanted(Long.MAX_VALUE, true);
  public static final ExtrasWanted NONE = new ExtrasWanted(Long.MAX_VALUE, false);

  public boolean wantsOthers(long exposureId) {
    return exposureId >= wholeFrom;
  }

  public boolean wantsHistory(long exposureId) {
    return ofHistories || wantsOthers(exposureId);
  }

  /** Where the wanted part ends, in the extras of a detection of this exposure. */
  public int end(ExtraRows extras, int row, long exposureId) {
    if (wantsOthers(exposureId)) {
      return extras.end(row);
    }
    return ofHistories ? extras.historyEnd(row) : extras.start(row);
  }

  /** Copies that part. */
  public void copy(ExtraRows from, int fromRow, long exposureId, ExtrasBuffer into, int row) {
    into.add(row, from.bytes(), from.start(fromRow), end(from, fromRow, exposureId));
  }
}
