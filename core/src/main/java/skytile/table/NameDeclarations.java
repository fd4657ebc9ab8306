package skytile.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.table.Declaration.Aspect;

/** What a column's name declares, as {@code obs_mjd_utc}, {@code flux_uJy} and {@code raDeg} do. */
final class NameDeclarations {
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}0-9]+");
  private static final Pattern CAMEL_HUMP = Pattern.compile("(?<=[a-z0-9])(?=[A-Z])");

  /** Each of these matches a whole word in lower case, which may have run on from the last. */
  private static final Pattern SCALE =
      Pattern.compile(
          ".*(utc|tdb)(?:mjd|mid)?|(?:.*(?:jd|mid|point|time|obs))?(tai|tt|ut1?|gps|tc[bg])");

  private static final Pattern AT_THE_SUN = Pattern.compile("[bh]m?jd.*|bary.*|helio.*");
  private static final Pattern ANGLE =
      Pattern.compile("(?:ra|dec?|radius)?(deg|degrees|rad|radians|hours|arcmin|arcsec|mas)");
  private static final Pattern OLD_EQUINOX = Pattern.compile(".*(b19[05]0)");
  private static final Pattern FLUX_UNIT = Pattern.compile(".*jy|nmgy|nanomagg(y|ies)|mag");
  private static final Map<String, String> FLUX_SPELLINGS =
      Map.of("njy", "nJy", "ujy", "uJy", "microjy", "uJy", "mjy", "mJy", "jy", "Jy");

  private NameDeclarations() {}

  static List<Declaration> of(Field field, String columnName) {
    String name = ColumnNames.lastPart(columnName);
    name = name.substring(0, Math.min(name.length(), Row.MAX_TEXT_BYTES));
    boolean isFlux = field.quantity() == Field.FLUX || field == Field.FLUX_ERR;
    // The capital in mJy begins no word.
    String spaced = isFlux ? name : CAMEL_HUMP.matcher(name).replaceAll(" ");
    List<Declaration> all = new ArrayList<>();
    for (String word : BETWEEN_WORDS.split(spaced.toLowerCase(Locale.ROOT), -1)) {
      switch (field.quantity()) {
        case MJD -> {
          add(all, Aspect.TIME_SCALE, SCALE.matcher(word));
          if (AT_THE_SUN.matcher(word).matches()) {
            all.add(
                new Declaration(
                    Aspect.TIME_PLACE, word.startsWith("b") ? "BARYCENTER" : "HELIOCENTER"));
          }
        }
        case RA, DEC, RADIUS -> {
          add(all, Aspect.UNIT, ANGLE.matcher(word));
          add(all, Aspect.EQUINOX, OLD_EQUINOX.matcher(word));
        }
        case FLUX, FLUX_ERR -> {
          if (FLUX_UNIT.matcher(word).matches()) {
            all.add(new Declaration(Aspect.UNIT, FLUX_SPELLINGS.getOrDefault(word, word)));
          }
        }
        default -> {}
      }
    }
    return all;
  }

  private static void add(List<Declaration> all, Aspect aspect, Matcher word) {
    if (word.matches()) {
      String value = word.group(word.group(1) == null ? 2 : 1);
      all.add(new Declaration(aspect, aspect == Aspect.UNIT ? value : Declarations.upper(value)));
    }
  }
}
