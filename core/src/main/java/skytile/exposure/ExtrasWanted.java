package skytile.exposure;

/**
 * Which extras a read of light curves brings. It does not touch the others, and shows them as null.
 *
 * @param wholeFrom the detections of this exposure and of later ones come with all their columns
 * @param ofHistories whether earlier ones come with the columns of histories
 * @param only the number of the one column among those that is needed, or {@link #EVERY_COLUMN}.
 *     The others may then come or not
 */
public record ExtrasWanted(long wholeFrom, boolean ofHistories, int only) {
  public static final int EVERY_COLUMN = -1;
  public static final ExtrasWanted ALL = new ExtrasWanted(0, true);
  public static final ExtrasWanted OF_HISTORIES = new ExtrasWanted(Long.MAX_VALUE, true);
  public static final ExtrasWanted NONE = new ExtrasWanted(Long.MAX_VALUE, false);

  public ExtrasWanted(long wholeFrom, boolean ofHistories) {
    this(wholeFrom, ofHistories, EVERY_COLUMN);
  }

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
    int end = end(from, fromRow, exposureId);
    if (only == EVERY_COLUMN) {
      into.add(row, from.bytes(), from.start(fromRow), end);
      return;
    }
    for (var cell = new ExtraCells(from.bytes(), from.start(fromRow), end); cell.next(); ) {
      if (cell.number() == only) {
        into.put(row, only, cell.kind(), cell.bits());
        return;
      }
    }
  }
}
