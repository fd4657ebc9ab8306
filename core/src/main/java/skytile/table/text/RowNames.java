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

  private static final Pattern AN_ID =
      Pattern.compile(
          "(?i).*(id|no|num|number|index|idx|seq|name|source|object|star|row|chip|ccd|detector"
              + "|visit|exposure)|[in#]");

  private final CsvShape header;
  private final boolean endsWithAPosition;
  private final boolean endsWithAMeasurement;
  private final boolean beginsWithTheChip;
  private final int leadingIds;
  private final boolean mayBeSaved;
  private int rows;
  private int longer;
  private int suspect;
  private boolean hasShiftedRow;
  private boolean areNames = true;
  private String first = "";
  private String afterIds = "";
  private boolean isQuoted;

  RowNames(CsvShape header, boolean isFirstPiece, boolean mayBeSaved) {
    this.mayBeSaved = mayBeSaved;
    this.header = header;
    rows = isFirstPiece && !header.endsWithASeparator() ? 0 : ROWS;
    String last = header.columns().stream().map(Column::name).reduce("", (_, name) -> name);
    endsWithAPosition = Field.RA.isCalled(last) || Field.DEC.isCalled(last);
    endsWithAMeasurement = Field.FLUX.isCalled(last) || Field.FLUX_ERR.isCalled(last);
    beginsWithTheChip =
        header.columns().stream().limit(1).anyMatch(it -> Field.CHIP.isCalled(it.name()));
    leadingIds =
        (int) header.columns().stream().takeWhile(it -> AN_ID.matcher(it.name()).matches()).count();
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

  void seeCell(int column, char[] chars, int offset, int length) {
    if (column == leadingIds) {
      afterIds = new String(chars, offset, length);
    }
  }

  /**
   * Whether the counted first value is the first column's own. If it were a row's name, the value
   * after the leading ids would be an id too, unless one of those were the empty value. That does
   * harm only if the name is taken for the chip.
   */
  private boolean beginsAsItsHeaderSays(boolean hasInnerGap) {
    if (leadingIds == 0 || (hasInnerGap && beginsWithTheChip)) {
      return false;
    }
    return afterIds.contains(".") || (endsWithAMeasurement && !hasInnerGap && !beginsWithTheChip);
  }

  /**
   * @param filled the number of fields up to the last that is not blank
   * @param gaps if spaces separate the fields, how many of them separate none
   * @param hasInnerGap whether the last of those lies between two values
   */
  void endRow(int fields, int filled, int gaps, boolean hasInnerGap) {
    rows++;
    boolean isCounted = COUNTED.matcher(first).matches();
    boolean mayHideAValue =
        isCounted
            && (isQuoted
                ? gaps > 0
                : gaps == 1 && !mayBeSaved && !beginsAsItsHeaderSays(hasInnerGap));
    if (fields + (mayHideAValue ? 1 : 0) > header.width() && fields <= header.width() + 1) {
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
