package skytile.table;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.Strings;
import org.jspecify.annotations.Nullable;

/** The factors from the units that files declare to degrees, nanojanskys, days and arcsec. */
public final class Units {
  static final double HOUR = 15;
  private static final double ARCSEC = 1 / 3600.0;
  private static final Map<String, Double> DEGREES =
      spelt(
          Map.of(
              "deg degree degrees ° dms d:m:s dd:mm:ss",
              1.0,
              "rad radian radians",
              Math.toDegrees(1),
              "h hr hrs hour hours hourangle hms h:m:s hh:mm:ss",
              HOUR,
              "amin arcmin arcmins arcminute arcminutes ' ′",
              1 / 60.0,
              "asec arcsec arcsecs arcsecond arcseconds \" ″",
              ARCSEC,
              "mas",
              1 / 3.6e6));

  /** Letter case matters here: mJy and MJy are nine orders apart. */
  private static final Map<String, Double> NANOJANSKYS =
      spelt(
          Map.of(
              "nJy njy nanojansky", 1.0,
              "uJy \u00b5Jy \u03bcJy microJy microjansky", 1e3,
              "mJy millijansky", 1e6,
              "Jy jansky", 1e9,
              "nmgy nanomaggy nanomaggies", 3631.0));

  private static final Map<String, Double> DAYS = spelt(Map.of("d day days", 1.0));

  /** A factor before a unit, as in "10**-3 Jy" (FITS), "10-3Jy" (CDS) or "1e-3 Jy" (Astropy). */
  private static final Pattern SCALED =
      Pattern.compile(
          "(?:10(?:\\*\\*|\\^|(?=[-+]))\\(?(?<power>[-+]?[0-9]{1,2})\\)?"
              + "|(?<factor>[1-9](?:\\.[0-9]{1,17})?(?:e[-+]?[0-9]{1,2})?))[ .*]?(?<unit>\\p{L}+)");

  /** The AB magnitude of a flux of 1, as in "zp25". */
  private static final Pattern ZERO_POINT =
      Pattern.compile("(?i)zp[ =]{0,3}([0-9]{1,2}(\\.[0-9]+)?)");

  private Units() {}

  /** Null for a unit that is not known, or is not one of this field. */
  public static @Nullable Double scale(Field field, String unit) {
    Matcher scaled = SCALED.matcher(unit);
    if (scaled.matches()) {
      Double base = scale(field, scaled.group("unit"));
      String factor = scaled.group("factor");
      return base == null
          ? null
          : base * Double.parseDouble(factor == null ? "1e" + scaled.group("power") : factor);
    }
    if (unit.isEmpty()) {
      return 1.0;
    }
    Matcher zeroPoint = ZERO_POINT.matcher(unit);
    if (zeroPoint.matches() && (field.quantity() == Field.FLUX || field == Field.FLUX_ERR)) {
      return ofZeroPoint(Double.parseDouble(zeroPoint.group(1)));
    }
    // VizieR quotes its sexagesimal units.
    String lower =
        unit.toLowerCase(Locale.ROOT).replace("\"h:m:s\"", "hms").replace("\"d:m:s\"", "dms");
    Double degrees = DEGREES.get(lower);
    return switch (field.quantity()) {
      case RA -> degrees;
      case DEC -> degrees == null || degrees == HOUR ? null : degrees;
      case RADIUS -> degrees == null || degrees == HOUR ? null : degrees / ARCSEC;
      case FLUX, FLUX_ERR ->
          NANOJANSKYS.get(lower.contains("jansky") ? Strings.CS.removeEnd(lower, "s") : unit);
      case MJD -> DAYS.get(lower);
      default -> null;
    };
  }

  /** In nJy, the flux that has this AB magnitude. */
  static double ofZeroPoint(double magnitude) {
    return StrictMath.pow(10, (Doubt.ZERO_POINT.usualNumber - magnitude) / 2.5);
  }

  private static Map<String, Double> spelt(Map<String, Double> byAllSpellings) {
    Map<String, Double> factors = new HashMap<>();
    byAllSpellings.forEach(
        (spellings, factor) -> {
          for (String spelling : spellings.split(" ", -1)) {
            factors.put(spelling, factor);
          }
        });
    return factors;
  }
}
