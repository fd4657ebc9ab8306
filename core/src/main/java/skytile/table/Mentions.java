package skytile.table;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * Finds the words beside a column's name in a remark that are not understood. A unit can be given
 * in any words and any language, so the lists here are of words that are known to give none.
 */
final class Mentions {
  /** A path, a number, a word, or a sign that matters. Other scripts need no spaces. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<![^\\s=:])\\.{0,2}/[a-z/]\\S*+|[-+]?\\.?[0-9][0-9a-z.:+-]*+"
              + "|\\p{IsLatin}[\\p{IsLatin}0-9_]*+(?:\\.[a-z]{2,7}\\b)?|[\\p{L}&&\\P{IsLatin}]++"
              + "|\\.(?!\\S)|[;,:=()\\[\\]*/^\u00d7\u00f7\u00b0]");

  /** Those that their words would misrepresent, each with a plainer form. */
  private static final List<Map.Entry<Pattern, String>> PHRASES =
      List.of(
          phrase("\\br\\.a\\b\\.?", "ra"),
          phrase("\\bmjd ?- ?(?=[0-9])", "mjd -"),
          phrase("\\bmjd-(?=[a-z])", "mjd_"),
          phrase("_?(units?)\\b", " $1"),
          phrase("\\b(nano|arc)[- ]", "$1"),
          phrase("\\bj?2000(\\.0)?\\b(?!\\.[0-9])", "j2000"),
          phrase("\\b([hd]{1,2}[ :]mm?[ :]ss?(\\.s+)?|hms|dms)\\b", "sexagesimal"),
          phrase("[|\\t]|[\"'] {1,9}[\"']", ","),
          phrase("\\bthe log\\b(?! of)", "the list"),
          phrase("\\bper (?=star|source|object)", "of "),
          phrase("\\bconverted (?=from)|\\b(was|were) multiplied (?=by 15\\b)", ""),
          phrase("\\[[a-z]{1,9}\\] ?(?== ?[-+]?[0-9])", ""),
          phrase("[(\\[][0-9]{1,3}[)\\]](?= ?[\"']?[a-z])", " "));

  private static final Pattern NUMBER = Pattern.compile("[-+]?\\.?[0-9].*");
  private static final Pattern RELEASE = Pattern.compile("(e?dr|v|ps|dp)[0-9]+");

  /** They say nothing of a unit, though what follows them may. */
  private static final Set<String> PLAIN =
      words(
          """
          : = ( ) [ ] a an the and or is are was were be in as all each both its their this these
          here only also then may can negative note notes description comment comments format unit
          units value values column columns col given listed expressed measured error errors err
          uncertainty uncertainties sigma name names id ids right coordinate coordinates coords
          position positions equatorial decimal sexagesimal icrs fk5 j2000 equinox frame epoch psf
          aperture difference diff forced modified julian date time mid midpoint middle effective
          exposure visit mean average median typical total peak min max minimum maximum ascending
          descending increasing decreasing sorted order ordered select target targets source
          sources object objects star stars field pointing boresight center centre centroid
          central search match matching cone gaia sdss ztf lsst rubin fit low high new too jan feb
          mar apr jun jul aug sep oct nov early late photometry astrometry campaign survey sample
          run season night tonight today data file output pipeline test check checked estimate
          estimated approximate nominal best final preliminary updated rounded observed detected
          detection detections candidate candidates transient transients host galaxy galaxies
          optical positive missing empty blank required optional unknown valid good bad contains
          includes has have must should will it we our my some many no first last next same
          accuracy precision variability
          """);

  /** They turn from the column to its origin or its use, which may have any name. */
  private static final Set<String> TURNS =
      words(
          """
          , of from for by with at on to near around against between above below over under within
          where range limit limits limited cut threshold catalog catalogue table list calibrated
          calibration measurements recalibrated recomputed refit drifted when if see using via
          after before
          """);

  /** After a turn, these may still bring a unit. */
  private static final Set<String> OPENINGS = words("[ in as unit units en em");

  /** No turn excuses these. */
  private static final Pattern TELLTALE =
      Pattern.compile(
          "log(10)?|logarithm|ln|sqrt|per|divided|multiplied|scaled|normali[sz]ed|zp|zero(point)?"
              + "|adus?|counts|electrons|ergs?|maggies|rad|radians?|b19[0-9.]+|fk4|(0-)?24h");

  private static final Set<String> ENDS = words("; .");
  private static final Set<String> ARITHMETIC =
      words("* / ^ \u00d7 \u00f7 x times per divided multiplied");

  private final Field field;
  private final String name;
  private final Set<String> columns;
  private final Set<String> synonyms;
  private final List<String> spellings;
  private final Set<String> defaults;

  /** The columns are all the table's, in lower case. */
  Mentions(Field field, String name, Set<String> columns) {
    this.field = field.quantity();
    this.name = name.toLowerCase(Locale.ROOT);
    this.columns = columns;
    // A dec and a fluxErr are settled with their partners.
    synonyms =
        switch (this.field) {
          case RA -> words("ra r.a dec decl ascension ascensions declination declinations");
          case FLUX -> words("flux fluxes fluxerr flux_err psfflux");
          case RADIUS -> words("radius radii");
          case MJD -> words("mjd mjds");
          default -> Set.of();
        };
    spellings =
        synonyms.isEmpty()
            ? List.of()
            : Stream.concat(synonyms.stream(), Stream.of(this.name)).toList();
    defaults =
        switch (this.field) {
          case RA -> words("deg degs degree degrees \u00b0");
          case FLUX -> words("njy nanojansky nanojanskys nanojanskies");
          case RADIUS -> words("arcsec arcsecs arcsecond arcseconds");
          default -> words("tai atomic");
        };
  }

  private static Map.Entry<Pattern, String> phrase(String pattern, String plain) {
    return Map.entry(Pattern.compile(pattern), plain);
  }

  private static Set<String> words(String all) {
    return Set.of(all.strip().split("\\s+", -1));
  }

  /** A quick test of a text in lower case, which allocates nothing. */
  boolean mayBeIn(String text) {
    for (int at = 0; at < spellings.size(); at++) {
      if (hasWord(text, spellings.get(at))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasWord(String text, String word) {
    for (int at = text.indexOf(word); at >= 0 && !word.isEmpty(); at = text.indexOf(word, at + 1)) {
      int end = at + word.length();
      if (!isLetter(text, at - 1) && (!isLetter(text, end) || text.startsWith("unit", end))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLetter(String text, int at) {
    return at >= 0 && at < text.length() && text.charAt(at) >= 'a' && text.charAt(at) <= 'z';
  }

  /** The first word that may give the column a unit, in a text in lower case. */
  Optional<String> unknownWord(String text) {
    String plain = text;
    for (Map.Entry<Pattern, String> each : PHRASES) {
      plain = each.getKey().matcher(plain).replaceAll(each.getValue());
    }
    List<String> words =
        TOKEN
            .matcher(isAHeader(plain) ? plain.replace(',', ';') : plain)
            .results()
            .map(MatchResult::group)
            .toList();
    for (int at = 0; at < words.size(); at++) {
      Optional<String> unknown =
          isMention(words.get(at)) ? unknownAround(words, at) : Optional.empty();
      if (unknown.isPresent()) {
        return unknown;
      }
    }
    return Optional.empty();
  }

  /** If so, each of its cells speaks only of its own column. */
  private boolean isAHeader(String text) {
    return StringUtils.countMatches(text, ',') == columns.size() - 1
        && Stream.of(text.split("\\W+", -1)).filter(columns::contains).distinct().count()
            >= CsvShape.NEEDED_NAMES;
  }

  private Optional<String> unknownAround(List<String> words, int mention) {
    boolean hasTurned = false;
    boolean hasValue = false;
    boolean awaitsUnit = false;
    for (int at = mention + 1; !ENDS.contains(wordAt(words, at)); at++) {
      String word = words.get(at);
      String next = wordAt(words, at + 1);
      if (defaults.contains(word)) {
        boolean isScaled = ARITHMETIC.contains(next) && !isKnown(wordAt(words, at + 2));
        return Optional.of(next).filter(_ -> isScaled);
      } else if (isMention(word)) {
        break;
      } else if (isTelltale(word)) {
        return Optional.of(word);
      } else if (!hasValue
          && (word.equals("(") || (word.equals(",") && ENDS.contains(wordAt(words, at + 2))))) {
        hasTurned = false; // An aside, or one last word after a comma, is as likely a unit.
      } else if (OPENINGS.contains(word) && !(hasTurned && next.equals("the"))) {
        awaitsUnit = true;
        hasTurned = false;
      } else if (TURNS.contains(word)) {
        hasTurned |= !awaitsUnit;
      } else if (isValue(word)
          && !awaitsUnit
          && (!words.get(at - 1).equals("(") || next.equals("sigma"))) {
        hasValue |= !hasTurned;
        hasTurned = true;
      } else if (!hasTurned && !isKnown(word) && !(word.equals("/") && isKnown(next))) {
        return Optional.of(word);
      } else if (columns.contains(word) && !awaitsUnit) {
        break; // What follows is about that column.
      }
    }
    return hasValue ? Optional.empty() : unknownBefore(words, mention);
  }

  /** As in "log flux" and "Heures: RA". */
  private Optional<String> unknownBefore(List<String> words, int mention) {
    int at = mention - 1;
    while (":=()[]".contains(wordAt(words, at))) {
      at--;
    }
    int head = at;
    while (List.of("of", "the").contains(wordAt(words, head))) {
      head--;
    }
    if (isTelltale(wordAt(words, head))) {
      return Optional.of(words.get(head));
    }
    return Optional.of(wordAt(words, at))
        .filter(
            it ->
                !isKnown(it)
                    && !ENDS.contains(it)
                    && !TURNS.contains(it)
                    && !isValue(it)
                    && !it.equals("/"));
  }

  private static String wordAt(List<String> words, int at) {
    return at >= 0 && at < words.size() ? words.get(at) : ".";
  }

  private boolean isTelltale(String word) {
    return TELLTALE.matcher(word).matches() && !columns.contains(word);
  }

  private boolean isMention(String word) {
    return synonyms.contains(word) || word.equals(name);
  }

  /** In "MJD-50000" the number is an origin. */
  private boolean isValue(String word) {
    return NUMBER.matcher(word).matches() && !(field == Field.MJD && word.startsWith("-"));
  }

  private boolean isKnown(String word) {
    return PLAIN.contains(word)
        || isMention(word)
        || defaults.contains(word)
        || columns.contains(word)
        || RELEASE.matcher(word).matches();
  }
}
