package skytile.table;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import skytile.table.Table.Column;

/**
 * Tells a remark below a table's header from the header of other rows. A header is a list of names,
 * in any letter case and with any separator. A remark has numbers or little words among its names.
 */
final class CsvComments {
  static final Set<String> LITTLE_WORDS =
      Set.of(
          "after", "and", "are", "as", "at", "be", "before", "by", "for", "from", "has", "have",
          "in", "is", "not", "now", "of", "on", "or", "the", "then", "to", "was", "were", "with");

  /** A word with the brackets that follow it, or a colon. */
  private static final Pattern WORD =
      Pattern.compile("([^\\s,;|:#\"(\\[]++)((?: ?[(\\[][^()\\[\\]]{0,64}+[)\\]]){0,3})|:");

  private static final Pattern NUMBER = Pattern.compile("[-+]?+[0-9][-+0-9.:]*+");

  /** Round brackets hold an aside as often as they hold a unit, a frame or a time scale. */
  private static final Pattern FRAME_OR_SCALE =
      Pattern.compile("(?i)\\b(gal|ecl)|fk4|\\bb?19[0-9]{2}\\b|\\b(utc|tt|tdb|[bh]?jd)\\b");

  /** The shortest pair of names is "l b". */
  private static final int SHORT_LETTERS = 4;

  /** Besides the header's own names, what every name of a measurement has in it. */
  private static final String STEMS =
      "(?i)flux|mag|jy|(?<![a-z])(?:ra|de|[ge]?l(?:on|at)|alpha|[lb](?![a-z])";

  private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}0-9_./-]++");
  static final Pattern RIGHT_ASCENSION = Pattern.compile("(?i)right ascension");

  /** Judging a comment costs far more than reading a row, and anyone may send a watchlist. */
  private static final int MAX_JUDGED_CHARS = 2 << 20;

  private static final int MAX_REMEMBERED = 1000;

  /** A header's names begin within so many others. */
  private static final int MAX_LEADING_NAMES = 16;

  private final Set<String> remarks = new HashSet<>();
  private final Matcher stem;
  private long judgedChars;
  private String repeat = "";
  private final CsvShape header;
  private final List<Column> known;
  private final Set<String> knownKeys;
  private final Set<String> keys;
  private final Set<String> headerWords;
  private final boolean hasUnits;
  private final int enoughNames;
  private final int enoughLetters;

  CsvComments(CsvShape header) {
    this.header = header;
    known = header.columns().stream().filter(header::isKnown).toList();
    knownKeys = keys(known);
    keys = keys(header.columns());
    headerWords =
        header.columns().stream()
            .flatMap(column -> words(column).stream())
            .collect(Collectors.toSet());
    hasUnits =
        known.stream()
            .anyMatch(
                it -> it.declarations().stream().anyMatch(unit -> !isUsual(it, unit.value())));
    stem =
        Pattern.compile(
                knownKeys.stream()
                    .map(key -> StringUtils.left(ColumnNames.lastPart(key), 2))
                    .distinct()
                    .map(start -> "|" + Pattern.quote(start))
                    .collect(Collectors.joining("", STEMS, ")")))
            .matcher("");
    enoughNames = Math.min(CsvShape.ENOUGH, known.size());
    enoughLetters =
        Math.min(SHORT_LETTERS, known.stream().mapToInt(it -> letters(it.name())).sum());
  }

  /** Whether a comment that names known columns is likelier a remark than a header. */
  static boolean isRemark(CsvShape comment) {
    List<String> words = comment.columns().stream().flatMap(it -> words(it).stream()).toList();
    // A header may name an aperture or a wavelength by its number.
    return words.stream().anyMatch(LITTLE_WORDS::contains)
        || (words.stream().anyMatch(CsvComments::isProse)
            && NameHints.measurements(comment.columns()) < CsvShape.NEEDED_NAMES);
  }

  /**
   * Whether a comment would give the rows below it another meaning than the header does.
   *
   * @param isBelowARow false where a table's columns are often explained
   */
  boolean contradicts(String comment, boolean isBelowARow) {
    // A file may have millions of comments, so most are ruled out before they are split.
    if (known.isEmpty() || (letters(comment) < enoughLetters && comment.indexOf('l') < 0)) {
      return false;
    }
    if (remarks.contains(comment)
        || !stem.reset(comment).find()
        || (enoughNames > 1 && !stem.find())) {
      return false;
    }
    boolean contradicts = mayJudge(comment) && judgeBare(comment, isBelowARow);
    if (!contradicts && isBelowARow && remarks.size() < MAX_REMEMBERED) {
      remarks.add(comment);
    }
    return contradicts;
  }

  boolean repeatsHeader(String comment) {
    if (!comment.equals(repeat) && !known.isEmpty() && stem.reset(comment).find()) {
      CsvShape other = header.ofComment(header.separator(), comment);
      repeat = other.width() == header.width() && agrees(other) ? comment : repeat;
    }
    return comment.equals(repeat);
  }

  /** Whether a comment has the header's names, in any form. */
  boolean listsNames(String comment) {
    if (knownKeys.isEmpty() || !knownKeys.stream().allMatch(ColumnNames.key(comment)::contains)) {
      return false;
    }
    List<String> words =
        Stream.of(StringUtils.split(comment, " \t,;|:#()[]" + WordedHeader.QUOTES))
            .map(ColumnNames::key)
            .toList();
    return (words.containsAll(knownKeys) && !words.contains("and")) || repeatsHeader(comment);
  }

  /** Counts a comment towards the limit. */
  boolean mayJudge(String comment) {
    judgedChars += comment.length();
    return !isPastLimit();
  }

  /** If so, comments are no longer judged, and the table must be refused. */
  boolean isPastLimit() {
    return judgedChars > MAX_JUDGED_CHARS;
  }

  private boolean judgeBare(String comment, boolean isBelowARow) {
    String unnumbered = WordedHeader.withoutNumbering(comment);
    String bare = StringUtils.replaceChars(unnumbered, WordedHeader.QUOTES, "");
    return new WordedHeader(header, isBelowARow).differsIn(unnumbered) || judge(bare, isBelowARow);
  }

  private boolean judge(String comment, boolean isBelowARow) {
    for (char separator : CsvHeaderSearch.SEPARATORS) {
      if ((separator != ' ' || header.separator() == ' ')
          && StringUtils.countMatches(comment, separator) >= header.width() - 1) {
        // Between spaces, what follows a label such as "note:" is as likely a sentence.
        String names =
            separator == ' '
                ? comment.replace(" (", "(").replace(" [", "[")
                : comment.substring(comment.lastIndexOf(": ") + 1);
        CsvShape other = header.ofComment(separator, names);
        if (isListOfNames(other) && agrees(other)) {
          return false;
        } else if (isListOfNames(other) && isBelowARow) {
          return true;
        }
      }
    }
    return known.size() >= CsvShape.ENOUGH && hasOtherRun(comment);
  }

  private boolean isListOfNames(CsvShape other) {
    return other.width() == header.width()
        && (hasUnits || other.columns().stream().noneMatch(CsvComments::isExplained))
        && (other.knownNames() >= enoughNames
            || NameHints.measurements(
                    other.columns().stream().filter(CsvComments::isPlain).toList())
                >= CsvShape.ENOUGH)
        && other.columns().stream()
            .flatMap(column -> words(column).stream())
            .noneMatch(word -> isProse(word) && !headerWords.contains(word));
  }

  /** Whether the other, which is as wide, would be read as the header is. */
  boolean agrees(CsvShape other) {
    return IntStream.range(0, header.width())
        .allMatch(
            at -> {
              Column own = header.columns().get(at);
              Column theirs = other.columns().get(at);
              return (!header.isKnown(own) && !header.isKnown(theirs))
                  || meaning(own, false).equals(meaning(theirs, false));
            });
  }

  /**
   * Finds the names behind a label, numbered, or in a sentence: between colons and little words.
   */
  private boolean hasOtherRun(String comment) {
    List<List<Column>> runs = new ArrayList<>(List.of(new ArrayList<>()));
    boolean isSentence = false;
    for (Matcher match = WORD.matcher(RIGHT_ASCENSION.matcher(comment).replaceAll("ra"));
        match.find(); ) {
      String word = match.group().toLowerCase(Locale.ROOT);
      boolean isLittle = LITTLE_WORDS.contains(word) && !keys.contains(word);
      isSentence |= isLittle;
      if (isLittle || word.equals(":")) {
        runs.add(new ArrayList<>());
      } else {
        runs.getLast().add(Column.titled(match.group()));
      }
    }
    // A sentence such as "sorted by dec, ra" has two names in a row.
    int fewest = Math.max(known.size(), CsvShape.ENOUGH + (isSentence ? 1 : 0));
    for (List<Column> run : runs) {
      // Two or three names with other words between them are more often a remark.
      int ifApart = run.size() > header.width() ? Math.max(fewest, CsvShape.NEEDED_NAMES) : fewest;
      if (isOtherRun(run, ifApart)) {
        return true;
      }
      boolean isNumbered = keys(run).containsAll(List.of("1", "2"));
      for (int from = 0, to = 0; to <= run.size(); to++) {
        if (to == run.size() || !mayBeInAHeader(run.get(to), isNumbered)) {
          if (isOtherRun(run.subList(from, to), fewest)) {
            return true;
          }
          from = to + 1;
        }
      }
    }
    return false;
  }

  /** A name, a unit or a column's number. */
  private boolean mayBeInAHeader(Column word, boolean isNumbered) {
    return keys.contains(key(word))
        || isMeasurement(word)
        || Units.scale(Field.RA, word.name()) != null
        || (isNumbered && StringUtils.isNumeric(word.name()));
  }

  private static boolean isMeasurement(Column word) {
    return isPlain(word) && NameHints.isMeasurement(word);
  }

  private static boolean isPlain(Column word) {
    return PLAIN_NAME.matcher(word.name()).matches();
  }

  private boolean isOtherRun(List<Column> run, int fewest) {
    if (run.size() < fewest) {
      return false;
    }
    List<Column> own = run.stream().filter(word -> keys.contains(key(word))).toList();
    if (own.size() >= fewest && keys(own).equals(keys) && !holds(own, header.columns())) {
      return true;
    }
    List<Column> names =
        run.stream()
            .filter(
                word ->
                    keys.contains(key(word)) ? knownKeys.contains(key(word)) : isMeasurement(word))
            .toList();
    return names.size() >= fewest
        && (keys(names).containsAll(knownKeys) || NameHints.position(names).isPresent())
        && !holds(names, known);
  }

  private boolean holds(List<Column> run, List<Column> names) {
    return Collections.indexOfSubList(
            run.stream()
                .limit(names.size() + (long) MAX_LEADING_NAMES)
                .map(word -> meaning(word, true))
                .toList(),
            names.stream().map(name -> meaning(name, true)).toList())
        >= 0;
  }

  /** The name, and those of its brackets that would change how it is read. */
  private String meaning(Column column, boolean mayHaveAsides) {
    return key(column)
        + column.declarations().stream()
            .map(Declaration::value)
            .filter(unit -> header.isKnown(column) && (hasUnits || !isUsual(column, unit)))
            .filter(unit -> !mayHaveAsides || column.title().contains("[") || isUnit(unit))
            .toList();
  }

  private static boolean isExplained(Column column) {
    return column.title().contains(" (")
        && column.declarations().stream()
            .anyMatch(note -> note.value().contains(" ") && !isUnit(note.value()));
  }

  static boolean isUnit(String text) {
    return Units.scale(Field.RA, text) != null
        || NameHints.isBrightness(text)
        || FRAME_OR_SCALE.matcher(text).find();
  }

  static boolean isUsual(Column column, String unit) {
    return unit.equalsIgnoreCase("J2000")
        || unit.equalsIgnoreCase("ICRS")
        || List.of(Field.RA, Field.DEC, Field.FLUX, Field.FLUX_ERR, Field.RADIUS).stream()
            .anyMatch(
                field ->
                    field.isCalled(column.name())
                        && Double.valueOf(1).equals(Units.scale(field, unit)));
  }

  private static boolean isProse(String word) {
    return LITTLE_WORDS.contains(word)
        || word.endsWith(":")
        || word.endsWith(",")
        || NUMBER.matcher(word).matches();
  }

  private static List<String> words(Column column) {
    return List.of(StringUtils.split(column.name().toLowerCase(Locale.ROOT)));
  }

  private static String key(Column column) {
    return ColumnNames.key(column.name());
  }

  private static Set<String> keys(List<Column> columns) {
    return columns.stream().map(CsvComments::key).collect(Collectors.toSet());
  }

  private static int letters(String text) {
    int count = 0;
    for (int at = 0; at < text.length(); at++) {
      count += Character.isLetter(text.charAt(at)) ? 1 : 0;
    }
    return count;
  }
}
