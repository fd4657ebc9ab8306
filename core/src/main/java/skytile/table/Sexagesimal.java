package skytile.table;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.world.BadInput;

/** Reads angles such as 05:35:17.3, 05h35m17.3s, -05 23 28 and -5°23′28″. */
public final class Sexagesimal {
  private static final Pattern ANGLE =
      Pattern.compile(
          "(?<sign>[-+]?)(?<whole>[0-9]{1,3})(?<mark>[:hd° ]) *+(?<minutes>[0-9]{1,2})"
              + "(?:(?<fraction>\\.[0-9]{0,15})[m'′]?|[m'′]?|"
              + "[:m'′ ] *+(?<seconds>[0-9]{1,2}(?:\\.[0-9]{0,15})?)(?:[s\"″]|'')?)");
  private static final int DEGREES_PER_HOUR = 15;

  private Sexagesimal() {}

  static boolean isOne(String text) {
    return ANGLE.matcher(text).matches();
  }

  /**
   * The angle in degrees. A right ascension is in hours, unless a letter says otherwise.
   *
   * @param unit the column's, or empty
   */
  public static double degrees(Field field, String text, String unit) {
    Matcher angle = ANGLE.matcher(text);
    if (!angle.matches()) {
      throw new BadInput(
          Row.quote(text)
              + " is not an angle; write degrees with a decimal point, or as in 05:35:17.3");
    }
    int whole = Integer.parseInt(angle.group("whole"));
    String fraction = angle.group("fraction");
    double minutes =
        Double.parseDouble(angle.group("minutes") + (fraction == null ? "" : fraction));
    String secondsText = angle.group("seconds");
    double seconds = secondsText == null ? 0 : Double.parseDouble(secondsText);
    boolean inHours = isInHours(field, angle.group("mark"), unit);
    // Rounding makes 60.0 seconds in real catalogues.
    if (minutes >= 60 || seconds > 60 || (inHours && (whole >= 24 || field != Field.RA))) {
      throw new BadInput(
          Row.quote(text)
              + " is out of range: ra has fewer than 24 hours, dec has none, and minutes and"
              + " seconds are below 60");
    }
    double size = (whole + minutes / 60 + seconds / 3600) * (inHours ? DEGREES_PER_HOUR : 1);
    return angle.group("sign").equals("-") ? -size : size;
  }

  private static boolean isInHours(Field field, String mark, String unit) {
    if (!mark.equals(":") && !mark.equals(" ")) {
      return mark.equals("h");
    }
    double usual = field == Field.RA ? DEGREES_PER_HOUR : 1;
    if (!unit.isEmpty() && !Double.valueOf(usual).equals(Units.scale(field, unit))) {
      throw new BadInput(
          "a sexagesimal angle in a column of %s is ambiguous; mark it as in 05h35m17s or 83d49m19s"
              .formatted(Row.quote(unit)));
    }
    return field == Field.RA;
  }
}
