package skytile.table.fits;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skytile.table.FileFormat;
import skytile.table.Row;
import uk.ac.starlink.fits.FitsHeader;

/** The text of a column in a FITS ASCII table, for what STIL's values do not tell. */
record FitsTextColumn(
    long rowWidth, int start, int width, int decimals, String nullMarker, boolean isScaled) {
  private static final Pattern FORM =
      Pattern.compile(" *[0-9]{0,9}[A-Z]([0-9]{0,9})\\.?([0-9]{0,9}).*");

  static FitsTextColumn of(FitsHeader header, int number) throws IOException {
    Matcher form = FORM.matcher(header.getRequiredStringValue("TFORM" + number));
    boolean isKnown = form.matches();
    return new FitsTextColumn(
        header.getRequiredLongValue("NAXIS1"),
        header.getRequiredIntValue("TBCOL" + number) - 1,
        isKnown ? Integer.parseInt(form.group(1)) : 0,
        isKnown ? Integer.parseInt("0" + form.group(2)) : 0,
        Objects.toString(header.getValue("TNULL" + number), "").strip(),
        Objects.requireNonNullElse(header.getDoubleValue("TSCAL" + number), 1.0) != 1
            || Objects.requireNonNullElse(header.getDoubleValue("TZERO" + number), 0.0) != 0);
  }

  /** STIL gives null for a cell of text that it cannot parse, as it does for the null marker. */
  @Nullable String unparsed(MemorySegment data, long row) {
    String text = text(data, row);
    return text.equals(nullMarker) ? null : text;
  }

  boolean isBlank(MemorySegment data, long row) {
    return text(data, row).isEmpty();
  }

  /**
   * A real that STIL has accepted, in the usual spelling. In Fortran's, an exponent may begin with
   * D or with just its sign, and the form says where a point that is left out belongs.
   */
  String decimal(MemorySegment data, long row) {
    String text = text(data, row);
    int end = 1;
    while (end < text.length() && "DE+-".indexOf(text.charAt(end)) < 0) {
      end++;
    }
    String exponent =
        end == text.length()
            ? ""
            : text.substring(Character.isLetter(text.charAt(end)) ? end + 1 : end);
    exponent = exponent.isEmpty() ? "0" : exponent;
    if (!text.contains(".")) {
      exponent = new BigInteger(exponent).subtract(BigInteger.valueOf(decimals)).toString();
    }
    return text.substring(0, end) + "E" + exponent;
  }

  /** Whether a real's value is just what its text says, and that is short enough to be read. */
  boolean isPlain() {
    return !isScaled && width <= Row.MAX_TEXT_BYTES;
  }

  private String text(MemorySegment data, long row) {
    return FileFormat.start(data.asSlice(row * rowWidth + start), width).strip();
  }
}
