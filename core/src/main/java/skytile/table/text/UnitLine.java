package skytile.table.text;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import skytile.table.Field;
import skytile.table.Row;
import skytile.table.Units;

/** Tells a text table's line of units, such as {@code ,deg,deg,uJy,uJy}, from remarks and rows. */
final class UnitLine {
  private static final Pattern LABEL = Pattern.compile("(?i)^[# \t]*+units?+ *+[:=] *+");
  private static final Pattern BRIGHTNESS =
      Pattern.compile(
          "(?i)[-+0-9.*^e ]*+(\\p{L}{0,5}(jy|janskys?)|(ab|vega)?"
              + " ?mag(s|nitudes?)?|adu|dn|counts?|cts?|electrons?|(nano)?magg(y|ies)|n?mgy)(/\\p{L}+)?|ergs?[/"
              + " ].*");
  private static final Pattern NUMBER = Pattern.compile("[-+]?+\\.?+[0-9][-+0-9.eE]*+");
  private static final Pattern SPACED_CELL = Pattern.compile("\\[[^\\[\\]]*+\\](?!\\S)|\\S++");
  private static final Pattern BLANK = Pattern.compile("(?i)[-.]*+|none|n/a");
  private static final Pattern USUAL_DEGREES =
      Pattern.compile("(?i)(decimal )?deg(\\.|rees?)?( ?\\(?(J2000|ICRS)\\)?)?");
  private static final int MAX_UNIT_CHARS = 24;

  private UnitLine() {}

  /** The unit of each column, if the comment has a cell for each under some separator. */
  static Optional<List<String>> inComment(CsvShape header, String comment) {
    String text = LABEL.matcher(StringUtils.stripStart(comment, "#")).replaceFirst("");
    for (char separator : CsvHeaderSearch.SEPARATORS) {
      String[] cells =
          separator == ' '
              ? SPACED_CELL.matcher(text).results().map(MatchResult::group).toArray(String[]::new)
              : StringUtils.splitPreserveAllTokens(text, separator);
      Optional<List<String>> units = inCells(header, separator, List.of(cells));
      if (units.isPresent()) {
        return units;
      }
    }
    return Optional.empty();
  }

  /** The same for any line. Only measurements count, since other columns may have any unit. */
  static Optional<List<String>> inCells(CsvShape header, char separator, List<String> all) {
    List<String> cells = all.stream().filter(cell -> separator != ' ' || !cell.isEmpty()).toList();
    if (header.width() < CsvShape.ENOUGH
        || cells.size() < header.width()
        || !cells.stream().skip(header.width()).allMatch(String::isBlank)) {
      return Optional.empty();
    }
    List<String> units =
        cells.stream()
            .limit(header.width())
            .map(cell -> LABEL.matcher(cell).replaceFirst(""))
            .map(UnitLine::bare)
            .toList();
    List<String> stated =
        IntStream.of(header.measuredColumns())
            .mapToObj(units::get)
            .filter(it -> !it.isEmpty())
            .toList();
    long recognized = stated.stream().filter(UnitLine::isUnit).count();
    boolean isProse = stated.stream().anyMatch(it -> isNumber(it) || hasLittleWords(it));
    // A column may be named for its unit, as ATLAS's uJy is, and as mjd is.
    boolean isHeader =
        IntStream.of(header.measuredColumns())
            .filter(at -> !units.get(at).equalsIgnoreCase(Field.MJD.label()))
            .anyMatch(at -> !isUnit(units.get(at)) && header.hasNameOf(at, units.get(at)));
    return recognized >= Math.clamp(stated.size(), 1, CsvShape.ENOUGH) && !isProse && !isHeader
        ? Optional.of(units)
        : Optional.empty();
  }

  /** A line with only dashes and empty cells, which gives no column a unit. */
  static Optional<List<String>> ofNone(List<String> cells) {
    String all = String.join("", cells);
    return all.contains("-") && StringUtils.containsOnly(all, "- ")
        ? Optional.of(List.of())
        : Optional.empty();
  }

  private static boolean hasLittleWords(String text) {
    return Arrays.stream(words(lower(text))).anyMatch(CsvShape.LITTLE_WORDS::contains);
  }

  private static boolean isUnit(String text) {
    return !text.isEmpty()
        && text.length() <= MAX_UNIT_CHARS
        && (Units.scale(Field.RA, text) != null || BRIGHTNESS.matcher(text).matches());
  }

  /** Without its brackets, and empty if it stands for no unit. */
  private static String bare(String cell) {
    String text = cell.strip();
    boolean isWrapped =
        text.length() > 1
            && List.of("[]", "()", "\"\"")
                .contains("" + text.charAt(0) + text.charAt(text.length() - 1));
    String unit = isWrapped ? text.substring(1, text.length() - 1).strip() : text;
    if (USUAL_DEGREES.matcher(unit).matches()) {
      return "deg";
    }
    return BLANK.matcher(unit).matches() || Row.meansNoValue(unit) ? "" : unit;
  }

  private static String[] words(String text) {
    return StringUtils.split(text, " \t,;|#[]()\"");
  }

  private static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
