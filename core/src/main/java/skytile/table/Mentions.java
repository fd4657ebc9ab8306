package skytile.table;

import static skytile.table.RemarkWords.OPENINGS;
import static skytile.table.RemarkWords.PLAIN;
import static skytile.table.RemarkWords.PROSE;
import static skytile.table.RemarkWords.TURNS;
import static skytile.table.RemarkWords.words;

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
 * in any words and any language, so an unknown word counts where a unit would stand, or outside
 * English prose. In that, only the words that are known to give one do.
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
          phrase(
              "\\bper (?=star|source|object|row|line|band|chip|detection|exposure|visit)", "of "),
          phrase(
              "\\b(not|must|should|needs?)( yet| been| to| be){0,3} conver[st][a-z]*",
              "unconverted"),
          phrase("\\b[0-9][0-9.]{3,12} (subtracted|removed)|\\bcount(s|ed) from", "minus"),
          phrase("\\bab( system)?(?=,? (in |\\()?njy\\b)", ""),
          phrase("\\brelative to (the |a )?(template|reference image)\\b", "from the template"),
          phrase("(?<=[0-9]) ?percent(?= floor| systematic)", ""),
          phrase(
              "(?<=errors )(are |were )?(re)?scaled(?= by 1\\.[0-9]{1,2}($|[;,]|\\.(?!\\S)))", ""),
          phrase("\\boffsets(?= [^;.]{0,30}\\bare (below|under) 0?\\.[0-9]+ arcsec)", "errors"),
          phrase(
              "\\b(to|must|should|will) be (calibrated|converted)(?= from e[-/])", "unconverted"),
          phrase(
              "(?<![0-9] |calibrated from )\\be(-(?![a-z0-9])|(?=/s(ec)?\\b))(?!\\S{0,9} (in)?to"
                  + " njy)",
              "electrons"),
          phrase("\\bzero[-_ ]?point", "zeropoint"),
          phrase(
              "\\b(0 ?(to|-|\\.\\.)|runs over) ?24 ?h(ours|rs)?\\b|\\bas time\\b|\\btime +units",
              "24h"),
          phrase("\\bequinox of (the )?date\\b", "ofdate"),
          phrase(
              "\\b(start|beginning|end) of (the |each"
                  + " )?(exposure|visit|integration)|\\b(exposure|visit) (start|end)\\b",
              "notmiddle"),
          phrase("\\bnot (yet )?(flux[- ])?calibrated\\b", "uncalibrated"),
          phrase(
              "31\\.4 ?- ?2\\.5[ *]{0,3}log(10)? ?\\(flux\\)|log(10)? ?\\(flux\\) ?\\+ ?31\\.4",
              "1"),
          phrase("\\bconverted (?=from)|\\b(was|were) multiplied (?=by 15\\b)", ""),
          phrase("\\[[a-z]{1,9}\\] ?(?== ?[-+]?[0-9])", ""),
          phrase("[(\\[][0-9]{1,3}[)\\]](?= ?[\"']?[a-z])", " "));

  private static final Pattern NUMBER = Pattern.compile("[-+]?\\.?[0-9].*");
  private static final Pattern RELEASE = Pattern.compile("(e?dr|v|ps|dp|float)[0-9]+");

  private static final Set<String> DETERMINERS = words("the this these our my each all");
  private static final Set<String> COPULAS = words("is are was were be holds contains uses");
  private static final Set<String> ENDS = words("; .");
  private static final Set<String> ARITHMETIC =
      words("* / ^ \u00d7 \u00f7 x times per divided multiplied");

  private final Field field;
  private final String name;
  private final Set<String> columns;
  private final Set<String> synonyms;
  private final List<String> spellings;
  private final Set<String> defaults;
  private final Pattern telltales;

  /** The columns are all the table's, in lower case. */
  Mentions(Field field, String name, Set<String> columns) {
    this.field = field.quantity();
    this.name = name.toLowerCase(Locale.ROOT);
    this.columns = columns;
    telltales = RemarkWords.telltalesOf(this.field);
    // A dec and a fluxErr are settled with their partners.
    synonyms =
        switch (this.field) {
          case RA -> words("ra r.a dec decl ascension ascensions declination declinations");
          case FLUX -> words("flux fluxes fluxerr flux_err psfflux fluss flujo flusso fluxo");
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
          case RA -> words("deg degs degree degrees \u00b0 degr\u00e9s grad grados gradi graus");
          case FLUX -> words("njy nanojansky nanojanskys nanojanskies");
          case RADIUS -> words("arcsec arcsecs arcsecond arcseconds");
          default -> words("tai atomic");
        };
  }

  private static Map.Entry<Pattern, String> phrase(String pattern, String plain) {
    return Map.entry(Pattern.compile(pattern), plain);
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
    boolean isProse = false;
    boolean isPredicate = false;
    for (int at = mention + 1; !ENDS.contains(wordAt(words, at)); at++) {
      String word = words.get(at);
      String next = wordAt(words, at + 1);
      isPredicate |= COPULAS.contains(word);
      if (defaults.contains(word)) {
        boolean isScaled = ARITHMETIC.contains(next) && !isKnown(wordAt(words, at + 2));
        return words.subList(Math.max(mention, at - 3), at).contains("not")
            ? Optional.of("not")
            : Optional.of(next).filter(_ -> isScaled);
      } else if (isMention(word)) {
        break;
      } else if (isTelltale(word) && !isOfAQuantity(words, at)) {
        return Optional.of(word);
      } else if (!hasValue
          && (word.equals("(") || (word.equals(",") && ENDS.contains(wordAt(words, at + 2))))) {
        hasTurned = false; // An aside, or one last word after a comma, is as likely a unit.
        isProse = false;
      } else if (OPENINGS.contains(word)) {
        awaitsUnit = !takesNoUnit(word, next);
        hasTurned = !awaitsUnit;
        isProse = false;
      } else if (word.equals("icrs") || word.equals("j2000")) {
        awaitsUnit &= !TURNS.contains(next);
      } else if (TURNS.contains(word)) {
        hasTurned |= !awaitsUnit;
      } else if (isValue(word)
          && !awaitsUnit
          && (!words.get(at - 1).equals("(") || next.equals("sigma"))) {
        hasValue |= !hasTurned;
        hasTurned = true;
      } else if (!hasTurned && !isKnown(word) && !(word.equals("/") && isKnown(next))) {
        // What a column "is" or "holds" is as likely a unit.
        isProse =
            !awaitsUnit
                && (PROSE.matcher(word).matches()
                    || (!isPredicate && (isProse || isEnglish(next))));
        if (!isProse || (ARITHMETIC.contains(word) && isValue(next))) {
          return Optional.of(word);
        }
      } else if (columns.contains(word) && !awaitsUnit) {
        break; // What follows is about that column.
      }
    }
    return hasValue ? Optional.empty() : unknownBefore(words, mention);
  }

  /** As in "in the paper" and "as reported". */
  private static boolean takesNoUnit(String opening, String next) {
    return DETERMINERS.contains(next)
        || (opening.equals("as") && next.endsWith("ed") && next.length() > 6);
  }

  private static boolean isEnglish(String word) {
    return word.length() > 1
        && (PLAIN.contains(word) || TURNS.contains(word) || PROSE.matcher(word).matches());
  }

  /** As in "3 hours", "mag 24" and "from magnitudes". But "1e-29 erg" is a scale. */
  private boolean isOfAQuantity(List<String> words, int at) {
    String before = words.get(at - 1);
    if (field == Field.FLUX) {
      return words.get(at).matches("mag(nitude)?s?")
          && (before.equals("from") || isValue(before) || isValue(wordAt(words, at + 1)));
    }
    return isValue(before) && !isValue(words.get(at));
  }

  /** As in "log flux" and "Heures: RA". */
  private Optional<String> unknownBefore(List<String> words, int mention) {
    int at = mention - 1;
    while (":=()[]".contains(wordAt(words, at))) {
      at--;
    }
    int head = at;
    while (List.of("of", "the", "psf", "aperture", "forced", "total")
        .contains(wordAt(words, head))) {
      head--;
    }
    if (isTelltale(wordAt(words, head))) {
      return Optional.of(words.get(head));
    }
    String word = wordAt(words, at);
    boolean isAHeading = at < mention - 1 && !wordAt(words, mention - 1).equals("(");
    boolean standsAlone =
        ENDS.contains(wordAt(words, at - 1))
            && (ENDS.contains(wordAt(words, mention + 1)) || at < mention - 1);
    return Optional.of(word)
        .filter(_ -> isAHeading || standsAlone)
        .filter(it -> Character.isLetter(it.charAt(0)) && !isKnown(it) && !isEnglish(it));
  }

  private static String wordAt(List<String> words, int at) {
    return at >= 0 && at < words.size() ? words.get(at) : ".";
  }

  private boolean isTelltale(String word) {
    return telltales.matcher(word).matches() && !columns.contains(word);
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
