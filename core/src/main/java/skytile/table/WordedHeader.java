package skytile.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import skytile.table.Table.Column;

/**
 * Judges a comment that has a cell for each of the header's columns, though the cells have several
 * words, as in {@code flux in uJy} or {@code signal to noise}.
 *
 * @param isBelowARow false where a table's columns are often explained in other words
 */
record WordedHeader(CsvShape header, boolean isBelowARow) {
  static final String QUOTES = "'\"`<>{}\u2018\u2019\u201c\u201d";

  private static final Pattern NUMBERING =
      Pattern.compile("(?i)(?<![\\w.:)\\]])(?:col|[$(\\[])?[0-9]{1,3}[:=.)\\]] ?(?=[\\p{L}'\"])");

  /** These make a cell a statement about a column, and no name. */
  private static final Set<String> VERBS = Set.of("is", "are", "was", "were", "has", "have");

  private static final Set<String> HARMLESS = Set.of("decimal", "1", "sigma", "1-sigma", "tai");

  /** Turns {@code 1:dec 2:ra} into {@code dec ra}. A single number is a label's. */
  static String withoutNumbering(String comment) {
    return NUMBERING.matcher(comment).results().limit(2).count() < 2
        ? comment
        : NUMBERING.matcher(comment).replaceAll("");
  }

  boolean differsIn(String comment) {
    String text =
        CsvComments.RIGHT_ASCENSION.matcher(StringUtils.stripStart(comment, "# ")).replaceAll("ra");
    for (char separator : CsvHeaderSearch.SEPARATORS) {
      // Between spaces, only quotes and brackets can give a name several words.
      if (separator != ' ' || StringUtils.containsAny(text, "'\"([")) {
        List<String> cells = cells(text, separator);
        if (cells.size() == header.width()
            && cells.stream().filter(this::isName).limit(CsvShape.ENOUGH).count() == CsvShape.ENOUGH
            && IntStream.range(0, cells.size()).anyMatch(at -> differs(at, cells.get(at)))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isName(String cell) {
    List<String> words = words(cell);
    // Two cells are too few to tell "sorted by dec, ra" from names with words before them.
    return words.stream().noneMatch(VERBS::contains)
        && words.stream()
            .limit(header.width() > CsvShape.ENOUGH ? words.size() : 1)
            .map(Column::titled)
            .anyMatch(word -> header.isKnown(word) || NameHints.isMeasurement(word));
  }

  private boolean differs(int at, String cell) {
    Column own = header.columns().get(at);
    if (!header.isKnown(own)) {
      return isBelowARow && header.isKnown(Column.titled(String.join(" ", words(cell))));
    }
    List<String> words = words(cell);
    List<String> ownWords = words(own.title());
    List<String> name = words(own.name());
    int from = words.indexOf(name.getFirst());
    // A label may stand before the first name.
    List<String> said = at == 0 && from > 0 ? words.subList(from, words.size()) : words;
    Set<String> units = units(own, said);
    if (!units(own, ownWords).containsAll(units)) {
      return true;
    } else if (!isBelowARow) {
      return !words.isEmpty() && isOtherCoordinate(own, words.getFirst());
    }
    return !(words.containsAll(name) || keys(words).contains(ColumnNames.key(own.name())))
        || !units.equals(units(own, ownWords))
        || (said.stream().noneMatch(VERBS::contains)
            && !said.stream().allMatch(word -> ownWords.contains(word) || isHarmless(own, word)));
  }

  private static boolean isOtherCoordinate(Column own, String word) {
    return (Field.RA.isCalled(word) && !Field.RA.isCalled(own.name()))
        || (Field.DEC.isCalled(word) && !Field.DEC.isCalled(own.name()));
  }

  private static boolean isHarmless(Column own, String word) {
    return ColumnNames.key(word).equals(ColumnNames.key(own.name()))
        || HARMLESS.contains(word)
        || CsvComments.LITTLE_WORDS.contains(word)
        || isUsual(own, word);
  }

  /** Those that would change how the column is read. */
  private static Set<String> units(Column own, List<String> words) {
    return words.stream()
        .filter(word -> !word.contains("flux") && CsvComments.isUnit(word) && !isUsual(own, word))
        .collect(Collectors.toSet());
  }

  private static boolean isUsual(Column own, String word) {
    return CsvComments.isUsual(own, word.equals("njy") ? "nJy" : word);
  }

  private static List<String> keys(List<String> words) {
    return words.stream().map(ColumnNames::key).toList();
  }

  private static List<String> words(String cell) {
    return List.of(StringUtils.split(cell.toLowerCase(Locale.ROOT), " \t,;:#()[]" + QUOTES));
  }

  /** A separator in brackets or quotes is text. */
  private static List<String> cells(String text, char separator) {
    List<String> cells = new ArrayList<>();
    int from = 0;
    char closer = 0;
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      int opener = "([\"'".indexOf(next);
      if (closer != 0) {
        closer = next == closer ? 0 : closer;
      } else if (opener >= 0 && (opener < 2 || at == from)) {
        closer = ")]\"'".charAt(opener);
      } else if (next == separator && !text.startsWith(" (", at) && !text.startsWith(" [", at)) {
        cells.add(text.substring(from, at));
        from = at + 1;
      }
    }
    cells.add(text.substring(from));
    if (separator == ' ') {
      cells.removeIf(String::isEmpty);
    } else if (cells.getLast().isBlank()) {
      cells.removeLast();
    }
    return cells;
  }
}
