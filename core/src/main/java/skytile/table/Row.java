package skytile.table;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import skytile.exposure.BadRow;
import skytile.world.BadInput;

/**
 * A cursor over a table: the wanted cells of one row, each in a numbered <em>slot</em>. Decoders
 * write it and their visitors read it, so a value means the same in every format.
 *
 * <p>A field reads a real through a double, since the content of saved exposures depends on that. A
 * declared column, which may share the slot, reads it rounded once.
 */
public final class Row {
  /** As a slot's column: the table has none, and the slot is always empty. */
  public static final int ABSENT = -1;

  /** The longest cell that is read as text. Numbers and bands are far shorter. */
  public static final int MAX_TEXT_BYTES = 1024;

  private static final int QUOTED_CHARS = 40;
  private static final char MINUS_SIGN = '\u2212';
  private static final int DIGITS_THAT_FIT = 18;
  private static final String LEAST_LONG = Long.toString(Long.MIN_VALUE);
  private static final double EXACT_INTEGERS = 0x1p53;

  private enum Kind {
    EMPTY,
    INTEGER,
    REAL,
    /** A word such as NA. As a number it is NaN. */
    NO_VALUE,
    TEXT
  }

  private final int[] slotOfColumn;
  private final int[] wantedColumns;
  private final Kind[] kinds;
  private final long[] integers;
  private final double[] reals;
  private final double[] nearestDoubles;
  private final float[] nearestFloats;
  private final boolean[] isRoundedToWhole;
  private final boolean[] losesDigits;
  private final boolean[] feedsDeclared;
  private final String[] texts;
  private int textSlot = ABSENT;
  private int firstDeclaredSlot = Integer.MAX_VALUE;
  private boolean takesBlanksForZero;
  private boolean mayBeSaved;
  private long number;
  private long line;
  private @Nullable String defect;
  private @Nullable Evidence evidence;

  /** A cursor whose slots show the given columns of the table, each at most once. */
  public Row(Table table, int... columnOfSlot) {
    slotOfColumn = new int[table.columns().size()];
    Arrays.fill(slotOfColumn, ABSENT);
    for (int slot = 0; slot < columnOfSlot.length; slot++) {
      if (columnOfSlot[slot] != ABSENT) {
        slotOfColumn[columnOfSlot[slot]] = slot;
      }
    }
    wantedColumns = Arrays.stream(columnOfSlot).filter(column -> column != ABSENT).toArray();
    kinds = new Kind[columnOfSlot.length];
    Arrays.fill(kinds, Kind.EMPTY);
    integers = new long[kinds.length];
    reals = new double[kinds.length];
    nearestDoubles = new double[kinds.length];
    nearestFloats = new float[kinds.length];
    isRoundedToWhole = new boolean[kinds.length];
    losesDigits = new boolean[kinds.length];
    feedsDeclared = new boolean[kinds.length];
    texts = new String[kinds.length];
  }

  /** How many rows this cursor has shown, the present one included. */
  public long number() {
    return number;
  }

  /** The row's line among those that this cursor has passed; 0 in a format without lines. */
  public long line() {
    return line;
  }

  /** This row, as the place of a fault. */
  public BadRow fault(String table, String column, String problem) {
    return new BadRow(table, number, line, column, problem);
  }

  /** Throws if the row's cells cannot be told apart, as when it has too few. */
  public void checkShape() {
    if (defect != null) {
      throw new BadInput(defect);
    }
  }

  public boolean isWellShaped() {
    return defect == null;
  }

  public boolean isEmpty(int slot) {
    return kinds[slot] == Kind.EMPTY;
  }

  /** Whether the cell holds something that is not a number. */
  public boolean isText(int slot) {
    return kinds[slot] == Kind.TEXT;
  }

  /** The cell as a number, and NaN if it is empty. */
  public double real(int slot) {
    return switch (kinds[slot]) {
      case REAL -> reals[slot];
      case INTEGER -> (double) integers[slot];
      case EMPTY, NO_VALUE -> Double.NaN;
      case TEXT ->
          throw new BadInput(
              quote(texts[slot])
                  + " is not a number"
                  + (texts[slot].contains(",")
                      ? "; write it with a decimal point and no commas"
                      : ""));
    };
  }

  double nearestDouble(int slot) {
    return kinds[slot] == Kind.REAL ? nearestDoubles[slot] : real(slot);
  }

  float nearestFloat(int slot) {
    return switch (kinds[slot]) {
      case REAL -> nearestFloats[slot];
      case INTEGER -> (float) integers[slot];
      case EMPTY, NO_VALUE, TEXT -> (float) real(slot);
    };
  }

  /** Whether {@link #real} is a whole number other than the number that was written. */
  boolean isRoundedToWhole(int slot) {
    return kinds[slot] == Kind.REAL && isRoundedToWhole[slot];
  }

  /** Whether the cell is a whole number that is held as a real, for its size or its point. */
  boolean losesDigits(int slot) {
    return kinds[slot] == Kind.REAL && losesDigits[slot];
  }

  /** The cell as a whole number, which may be written as 7.0. */
  public long integer(int slot) {
    if (kinds[slot] == Kind.INTEGER) {
      return integers[slot];
    }
    if (kinds[slot] != Kind.REAL || reals[slot] != Math.rint(reals[slot])) {
      throw new BadInput(quote(text(slot)) + " is not a whole number");
    }
    if (Math.abs(reals[slot]) > EXACT_INTEGERS) {
      throw new BadInput(quote(text(slot)) + " is too large to be read exactly");
    }
    return (long) reals[slot];
  }

  public String text(int slot) {
    return switch (kinds[slot]) {
      case TEXT -> texts[slot];
      case REAL -> Double.toString(reals[slot]);
      case INTEGER -> Long.toString(integers[slot]);
      case NO_VALUE -> "NaN";
      case EMPTY -> "";
    };
  }

  /** A user's text as it is shown in a message: short, and on one line. */
  public static String quote(String text) {
    return "'" + shortened(text).replaceAll("\\p{Cc}", "?") + "'";
  }

  public static String shortened(String text) {
    return text.length() > QUOTED_CHARS ? text.substring(0, QUOTED_CHARS) + "..." : text;
  }

  /** Whether the cell holds a number with a point or an exponent, or of a floating type. */
  public boolean isReal(int slot) {
    return kinds[slot] == Kind.REAL || kinds[slot] == Kind.NO_VALUE;
  }

  public boolean isInteger(int slot) {
    return kinds[slot] == Kind.INTEGER;
  }

  /** Whether the cell is empty, or has a word for that. NaN is a value. */
  boolean saysNoValue(int slot) {
    return kinds[slot] == Kind.EMPTY || kinds[slot] == Kind.NO_VALUE;
  }

  boolean isTrue(int slot) {
    return kinds[slot] == Kind.TEXT && texts[slot].equalsIgnoreCase("true");
  }

  /**
   * Says that the slots from this one on show a survey's own columns.
   *
   * @param found those that the table has, of which some may share a field's slot
   */
  void declare(int firstSlot, List<DeclaredColumn> found) {
    found.forEach(column -> feedsDeclared[column.slot()] = true);
    firstDeclaredSlot = firstSlot;
  }

  public boolean isDeclared(int slot) {
    return slot >= firstDeclaredSlot;
  }

  /** Whether a declared column reads this slot, alone or beside a field. */
  public boolean feedsDeclared(int slot) {
    return feedsDeclared[slot];
  }

  void markAsPerhapsSaved() {
    mayBeSaved = true;
  }

  /** Whether its table may be a resend, which no suspicion that is new since 5.0 may refuse. */
  public boolean mayBeSaved() {
    return mayBeSaved;
  }

  /** For a table that release 5.0 may have saved. */
  void takeBlanksForZero() {
    takesBlanksForZero = true;
  }

  /** Whether a blank in a FITS column of integers as text is 0, as in Fortran, and not empty. */
  public boolean takesBlanksForZero() {
    return takesBlanksForZero;
  }

  /** Makes this slot take text as it is written, so that a name such as 007 or NA stays one. */
  void keepAsText(int slot) {
    textSlot = slot;
  }

  public boolean keepsAsText(int slot) {
    return slot == textSlot;
  }

  /**
   * Whether text in this column says nothing of what its line is, because it is not read, or is
   * kept as text. Nor does a declared one, so that declaring it changes no line's meaning.
   */
  public boolean takesAnyText(int column) {
    return slotOf(column) == ABSENT || slotOf(column) == textSlot || isDeclared(slotOf(column));
  }

  public int slotOf(int column) {
    return column < slotOfColumn.length ? slotOfColumn[column] : ABSENT;
  }

  /** The columns that some slot shows. */
  public int[] wantedColumns() {
    return wantedColumns;
  }

  public void moveToLine(long line) {
    this.line = line;
  }

  /** Counts the row, whose cells have all been set unless it has a defect. */
  public Row complete(@Nullable String defect) {
    this.defect = defect;
    number++;
    if (evidence != null && defect == null) {
      evidence.see(this);
    }
    return this;
  }

  void gather(Evidence evidence) {
    this.evidence = evidence;
  }

  /** Null if the cursor is bound to no fields. */
  public @Nullable Evidence evidence() {
    return evidence;
  }

  public void setEmpty(int slot) {
    kinds[slot] = Kind.EMPTY;
  }

  /** Empties the slots of the columns from the first to before the end. */
  public void setEmpty(int firstColumn, int endColumn) {
    for (int column : wantedColumns) {
      if (column >= firstColumn && column < endColumn) {
        setEmpty(slotOfColumn[column]);
      }
    }
  }

  public void setInteger(int slot, long value) {
    kinds[slot] = Kind.INTEGER;
    integers[slot] = value;
  }

  public void setReal(int slot, double value) {
    kinds[slot] = Kind.REAL;
    reals[slot] = value;
    nearestDoubles[slot] = value;
    nearestFloats[slot] = (float) value;
    isRoundedToWhole[slot] = false;
    losesDigits[slot] = false;
  }

  /** Gives a field another rounding of the real that was parsed. */
  public void roundForField(int slot, double value) {
    isRoundedToWhole[slot] |= value != reals[slot] && value == Math.rint(value);
    reals[slot] = value;
  }

  /** Says that the number that was parsed stands for a 32-bit float. */
  public void narrow(int slot) {
    double wide = real(slot);
    float nearest = nearestFloat(slot);
    if (kinds[slot] != Kind.REAL) {
      setReal(slot, wide);
    }
    roundForField(slot, (float) wide);
    nearestFloats[slot] = nearest;
    // A number that is too large must not pass for an infinity.
    nearestDoubles[slot] = Float.isInfinite(nearest) ? wide : nearest;
  }

  public void setBoolean(int slot, boolean value) {
    kinds[slot] = Kind.TEXT;
    texts[slot] = String.valueOf(value);
  }

  /** Sets a cell that is longer than {@link #MAX_TEXT_BYTES}, and was not read. */
  public void setOverlong(int slot, long bytes) {
    String described = "a text of " + bytes + " bytes";
    BadInput.require(
        slot != textSlot, "a name is " + described + ", and the limit is " + MAX_TEXT_BYTES);
    parse(slot, described);
  }

  public void parse(int slot, String text) {
    parse(slot, text.toCharArray(), 0, text.length());
  }

  /** Sets the cell from its text. Plain numbers, which are nearly all cells, allocate nothing. */
  public void parse(int slot, char[] chars, int offset, int length) {
    int end = offset + length;
    int at = offset;
    while (at < end && (chars[at] == ' ' || chars[at] == '\t')) {
      at++;
    }
    boolean isNegative = at < end && chars[at] == '-';
    int digits = isNegative || (at < end && chars[at] == '+') ? ++at : at;
    long whole = 0;
    while (at < end && isDigit(chars[at])) {
      whole = 10 * whole + chars[at++] - '0';
    }
    if (length == 0) {
      setEmpty(slot);
    } else if (slot == textSlot) {
      kinds[slot] = Kind.TEXT;
      texts[slot] = new String(chars, offset, length).strip();
    } else if (at == end && at > digits && at - digits <= DIGITS_THAT_FIT) {
      setWhole(slot, isNegative ? -whole : whole, isNegative);
    } else if (at == end || !parseReal(slot, chars, offset, length)) {
      parseUnusual(slot, new String(chars, offset, length).strip().replace(MINUS_SIGN, '-'));
    }
  }

  /** Only a real keeps the sign of -0. */
  private void setWhole(int slot, long value, boolean isNegative) {
    if (isNegative && value == 0) {
      setReal(slot, -0.0);
    } else {
      setInteger(slot, value);
    }
  }

  private boolean parseReal(int slot, char[] chars, int offset, int length) {
    // The parser also takes Java's own spellings, such as 1f, which no table means as a number.
    char last = length == 0 ? ' ' : chars[offset + length - 1];
    if ((!isDigit(last) && last != '.') || !beginsAsDecimal(chars, offset, offset + length)) {
      return false;
    }
    try {
      double value = JavaDoubleParser.parseDouble(chars, offset, length);
      setReal(slot, value);
      if (feedsDeclared[slot]) {
        nearestFloats[slot] = Rounding.nearestFloat(value, chars, offset, length);
        isRoundedToWhole[slot] = Rounding.hidesFraction(value, chars, offset, length);
        losesDigits[slot] = losesDigits(value, chars, offset, length);
      }
      // A declared column may hold an infinity, so a number that is too large must not become one.
      return !isDeclared(slot) || Double.isFinite(reals[slot]);
    } catch (NumberFormatException notANumber) {
      return false;
    }
  }

  /** Whether this is a whole number, written down to its last digit, that the double is not. */
  private static boolean losesDigits(double value, char[] chars, int offset, int length) {
    if (Math.abs(value) < EXACT_INTEGERS || Double.isInfinite(value)) {
      return false;
    }
    BigDecimal written = new BigDecimal(new String(chars, offset, length).trim());
    return written.scale() >= 0
        && written.stripTrailingZeros().scale() <= 0
        && written.compareTo(new BigDecimal(value)) != 0;
  }

  /** Keeps sexagesimal angles from the parser, whose refusals are slow, and hexadecimal numbers. */
  private static boolean beginsAsDecimal(char[] chars, int start, int end) {
    int at = start;
    while (at < end && (chars[at] <= ' ' || chars[at] == '-' || chars[at] == '+')) {
      at++;
    }
    while (at < end && isDigit(chars[at])) {
      at++;
    }
    return at == end || chars[at] == '.' || chars[at] == 'e' || chars[at] == 'E';
  }

  private void parseUnusual(int slot, String text) {
    if (text.isEmpty()) {
      setEmpty(slot);
    } else if (meansNoValue(text)) {
      setReal(slot, Double.NaN);
      kinds[slot] = text.toLowerCase(Locale.ROOT).endsWith("nan") ? Kind.REAL : Kind.NO_VALUE;
    } else if (fitsLong(text)) {
      setWhole(slot, Long.parseLong(text), text.startsWith("-"));
    } else if (parseReal(slot, text.toCharArray(), 0, text.length())) {
      losesDigits[slot] |= text.chars().skip(1).allMatch(Row::isDigit);
    } else {
      kinds[slot] = Kind.TEXT;
      texts[slot] = text;
    }
  }

  public static boolean meansNoValue(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan", "-nan", "+nan", "na", "null", "--" -> true;
      default -> false;
    };
  }

  private static boolean fitsLong(String signed) {
    String text = signed.startsWith("-") || signed.startsWith("+") ? signed.substring(1) : signed;
    return !text.isEmpty()
        && text.chars().allMatch(Row::isDigit)
        && (text.length() <= DIGITS_THAT_FIT
            || (text.length() == DIGITS_THAT_FIT + 1 && text.compareTo("" + Long.MAX_VALUE) <= 0)
            || signed.equals(LEAST_LONG));
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }
}
