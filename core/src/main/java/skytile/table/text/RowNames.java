package skytile.table.text;

import java.util.regex.Pattern;
import skytile.table.Conversion;
import skytile.table.Field;
import skytile.table.Table.Column;

/**
 * Finds the names that R's write.table puts before each row, and for which its header has no
 * column. Such a row is too long, but if its last value is empty it would pass for one that ends
 * with a separator, and be read shifted.
 */
final class RowNames {
  static final String REMEDY =
      "if the first is a row's name from R, write the table with row.names=FALSE";

  /** The first rows decide. They lie in a file's first piece, unless they are very wide. */
  private static final int ROWS = 100;

  private static final Pattern COUNTED = Pattern.compile("[1-9][0-9]*+");

  private final CsvShape header;
  private final boolean endsWithAPosition;
  private int rows;
  private int longer;
  private int suspect;
  private boolean hasShiftedRow;
  private boolean areNames = true;
  private String first = "";
  private boolean isQuoted;

  RowNames(CsvShape header, boolean isFirstPiece) {
    this.header = header;
    rows = isFirstPiece && !header.endsWithASeparator() ? 0 : ROWS;
    String last = header.columns().stream().map(Column::name).reduce("", (_, name) -> name);
    endsWithAPosition = Field.RA.isCalled(last) || Field.DEC.isCalled(last);
  }

  boolean hasSeenEnough() {
    return rows >= ROWS;
  }

  void seeFirstCell(String cell, boolean quoted) {
    // R's names are distinct, as a chip's number or a band is not.
    areNames &= !cell.equals(first) && (quoted || !cell.equals("0"));
    first = cell;
    isQuoted = quoted;
  }

  /**
   * @param filled the number of fields up to the last that is not blank
   * @param hasGap whether spaces separate the fields, and one of them separates none
   */
  void endRow(int fields, int filled, boolean hasGap) {
    rows++;
    boolean isCounted = COUNTED.matcher(first).matches();
    if (fields + (hasGap && isQuoted && isCounted ? 1 : 0) > header.width()
        && fields <= header.width() + 1) {
      longer++;
      boolean mayBeAName = isQuoted || isCounted;
      if (filled > header.width()
          ? mayBeAName || Double.isNaN(Conversion.number(first))
          : mayBeAName && !endsWithAPosition) {
        suspect++;
        hasShiftedRow |= filled <= header.width();
      }
    }
  }

  boolean maySeeOne() {
    return areNames && suspect == rows;
  }

  /** One row that is too long is just a bad row. */
  boolean arePresent() {
    return areNames && (hasShiftedRow || suspect > 1) && 2 * longer > rows;
  }
}
