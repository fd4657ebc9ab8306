package skytile.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.table.Declaration.Aspect;

/** What a column's name declares, as {@code obs_mjd_utc}, {@code flux_uJy} and {@code raDeg} do. */
public final class NameDeclarations {
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}0-9]+");
  private static final Pattern CAMEL_HUMP = Pattern.compile("(?<=[a-z0-9])(?=[A-Z])");

  private static final Pattern SPLIT_ARC = Pattern.compile("(?i)arc[-_ ]?(min|sec)");

  private static final Pattern SPLIT_JANSKY =
      Pattern.compile("(?i)(?<!\\p{L})(nano|micro|milli)[-_ ](?=jy|jansky)");

  /** Each of these matches a whole word in lower case, which may have run on from the last. */
  private static final Pattern SCALE =
      Pattern.compile(
          ".*(utc|tdb)(?:mjd|mid)?|(?:.*(?:jd|mid|point|time|obs))?(tai|tt|ut1?|gps|tc[bg])");

  private static final Pattern AT_THE_SUN = Pattern.compile("[bh]m?jd.*|bary.*|helio.*");
  private static final Pattern ANGLE =
      Pattern.compile(
          "(?:.*(?:ra|dec?|radius|alpha|delta|2000|icrs)|.*[0-9](?=arc|deg))?(deg|degrees?|rad|radians?|h|hrs?|hours?|hourangle|arc(?:min(?:ute)?|sec(?:ond)?)s?|mas)");

  /** Lengths and pixels, which are refused, and the short names of two angles. */
  private static final Pattern OF_A_RADIUS =
      Pattern.compile(
          "(?:.*radius|.*[0-9]|re?|reff)?([kmg]?pc|(?:kilo|mega)?parsecs?|[km]?lyr?|lightyears?|au|km|px|pix|pixels?"
              + "|image|sun|sol|solar|solrad|earth|jup|jupiter|amin|asec)");

  private static final Pattern OLD_EQUINOX =
      Pattern.compile("(?:.*?(?=[bj]1[89])|ra|dec?|)([bj]?1[89][0-9]{2})");
  private static final Pattern OTHER_FRAME =
      Pattern.compile("(?:ra|dec?)?(fk4|cirs|tete|gcrs|app|apparent)");

  /** As in psfmag and magerr, but not in image, maggy or magnified. */
  private static final Pattern MAGNITUDE = Pattern.compile(".*(mag)(?!g|e(?!rr)|i[cn]|ne|nif).*");

  private static final Pattern OTHER_FLUX_UNIT =
      Pattern.compile(".*?(nmgy|(?:nano)?magg(?:y|ies)|adus?|counts|(?<![ae])cts|electrons)");

  private static final Pattern JANSKY = Pattern.compile("jy|jansky");

  /** What may stand before a unit of janskys, since its last letter cannot be that unit's first. */
  private static final Pattern BEFORE_JANSKY =
      Pattern.compile(
          "(?:.*(?:flux|flx|[0-9]))?(?:d|e|in|err|error|sig|sigma|unc|std|rms|noise|psf|ap|aper|aperture"
              + "|auto|iso|kron|petro|c?model|peak|int|tot|total|mean|median|avg|sum|forced|fit|diff"
              + "|difference|dia|sci|science|ref|template|obs|cal|corr|lim|limit|depth|val|value){0,4}");

  private static final Map<String, String> JANSKYS =
      Map.of(
          "n", "nJy", "nano", "nJy", "u", "uJy", "micro", "uJy", "m", "mJy", "milli", "mJy", "",
          "Jy", "mu", "uJy");

  private NameDeclarations() {}

  static List<Declaration> of(Field field, String columnName) {
    String name = ColumnNames.lastPart(columnName);
    List<Declaration> all = new ArrayList<>();
    for (String word :
        words(
            SPLIT_ARC
                .matcher(shortened(name))
                .replaceAll(unit -> "_arc" + unit.group(1).toLowerCase(Locale.ROOT)))) {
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
          add(all, Aspect.FRAME, OTHER_FRAME.matcher(word));
          if (field == Field.RADIUS) {
            add(all, Aspect.UNIT, OF_A_RADIUS.matcher(word));
          }
        }
        case FLUX, FLUX_ERR -> {
          add(all, Aspect.UNIT, MAGNITUDE.matcher(word));
          add(all, Aspect.UNIT, OTHER_FLUX_UNIT.matcher(word));
        }
        default -> {}
      }
    }
    if (field.quantity() == Field.FLUX || field == Field.FLUX_ERR) {
      // The capital in mJy begins no word.
      for (String word :
          BETWEEN_WORDS.split(SPLIT_JANSKY.matcher(shortened(name)).replaceAll("$1"), -1)) {
        janskys(word).ifPresent(unit -> all.add(new Declaration(Aspect.UNIT, unit)));
      }
    }
    return all;
  }

  /** In lower case. */
  public static List<String> words(String name) {
    String spaced = CAMEL_HUMP.matcher(shortened(name)).replaceAll(" ");
    return List.of(BETWEEN_WORDS.split(spaced.toLowerCase(Locale.ROOT), -1));
  }

  private static String shortened(String name) {
    return name.substring(0, Math.min(name.length(), Row.MAX_TEXT_BYTES));
  }

  private static Optional<String> janskys(String word) {
    String lower = word.toLowerCase(Locale.ROOT).replaceAll("[\u00b5\u03bc]", "u");
    Matcher unit = JANSKY.matcher(lower);
    if (word.contains("MJy")) {
      return Optional.of("MJy");
    } else if (!unit.find()) {
      return Optional.empty();
    }
    String before = lower.substring(0, unit.start());
    List<String> readings =
        JANSKYS.entrySet().stream()
            .filter(each -> endsWithThePrefix(word, before, each.getKey()))
            .map(Map.Entry::getValue)
            .distinct()
            .toList();
    // With no reading or several, the whole word is refused as an unknown unit.
    return Optional.of(readings.size() == 1 ? readings.getFirst() : lower);
  }

  /** No word ends in a prefix that is spelt out, and only F-nu in a u. Many end in an n or an m. */
  private static boolean endsWithThePrefix(String word, String before, String prefix) {
    if (!before.endsWith(prefix)) {
      return false;
    }
    String stem = before.substring(0, before.length() - prefix.length());
    // Lower case can be longer than the word, as for a dotted I.
    String lastHump = words(word.substring(0, Math.min(stem.length(), word.length()))).getLast();
    return prefix.length() > 1
        || (prefix.equals("u") && !stem.endsWith("n"))
        || BEFORE_JANSKY.matcher(stem).matches()
        || (lastHump.length() > 1 && BEFORE_JANSKY.matcher(lastHump).matches());
  }

  private static void add(List<Declaration> all, Aspect aspect, Matcher word) {
    if (word.matches()) {
      String value = word.group(word.group(1) == null ? 2 : 1);
      all.add(new Declaration(aspect, aspect == Aspect.UNIT ? value : Declarations.upper(value)));
    }
  }
}
