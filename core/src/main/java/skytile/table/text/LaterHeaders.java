package skytile.table.text;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.ColumnNames;
import skytile.table.NameHints;
import skytile.table.Row;
import skytile.table.Table.Column;

/**
 * Follows the lines of a text table that are no rows, for one that would give the rows below it
 * another meaning than the header does, as where files were joined. A line that could be a header
 * must repeat the first one word for word.
 */
final class LaterHeaders {
  static final String OTHER_NAMES =
      "it names the columns in another way than the header; send the tables apart, or remove it";
  private static final String OTHER_UNITS =
      "it gives units that the header does not; put each after its column's name, as in flux[uJy],"
          + " and send tables with different units apart";
  private static final String NO_UNITS =
      "it begins a table without the units of the one above; send the tables apart";

  private static final String BETWEEN_WORDS = " \t,;|:#()[]{}<>'\"`\u2018\u2019\u201c\u201d\ufeff";

  private static final Pattern LABEL = Pattern.compile("(?i)^([^:]*+: |[# ]*+columns (are )?)");
  private static final Pattern BRACKETS = Pattern.compile("[(\\[][^()\\[\\]]*+[)\\]]");
  private static final Pattern NUMBERING =
      Pattern.compile("(?<![\\w.-])[(\\[]?[0-9]{1,3}([:.)\\]] ?| )(?=[\\p{L}'\"])");
  private static final Set<String> USUAL = Set.of("deg", "degrees", "j2000", "icrs", "njy");

  /** One line of a list of columns, such as "3 flux" or "Column 3: flux". */
  private static final Pattern LISTED =
      Pattern.compile("(?i)[# \t]*+(?:col(?:umn)?\\.? *+)?\\(?[0-9]{1,3}[:.)]*+\\s++([\\w.-]++)");

  /** Besides the header's own names, what a name or unit of a measurement has in it. */
  private static final String STEMS =
      "(?i)flux|mag|jy|adu|count|erg|arc|hour|(?<![a-z])(?:ra|de|[ge]?l(?:on|at)|alpha|[lh](?![a-z])";

  /** Judging a comment costs far more than reading a row, and anyone may send a watchlist. */
  private static final int MAX_JUDGED_CHARS = 2 << 20;

  private static final int MAX_REMEMBERED = 1000;

  record Problem(long line, String text) {}

  private final CsvShape header;
  private final HeaderUnits units;
  private final boolean areUnitsApart;
  private final List<String> headerWords;
  private final Matcher stem;
  private final int enoughNames;

  /** Each of the files that were joined may have these above its header. */
  private final Set<String> preamble;

  private final Set<String> remarks = new HashSet<>();
  private final Set<String> repeats = new HashSet<>();
  private final Set<String> sameUnits = new HashSet<>();

  /** The columns that numbered comments have named since the last row. */
  private final BitSet listed = new BitSet();

  private long judgedChars;
  private @Nullable Problem found;

  /** Of a repeat of the names, until the units are repeated too. */
  private @Nullable Problem unitless;

  LaterHeaders(CsvShape header, HeaderUnits units, Set<String> preamble) {
    this.header = header;
    this.units = units;
    this.preamble = preamble;
    areUnitsApart = units.areApartFromNames();
    headerWords =
        essence(header.columns().stream().map(Column::title).collect(Collectors.joining(" ")));
    enoughNames = Math.clamp(header.measuredColumns().length, 1, CsvShape.NEEDED_NAMES);
    stem =
        Pattern.compile(
                header.columns().stream()
                    .filter(header::isKnown)
                    .map(it -> StringUtils.left(ColumnNames.lastPart(it.name()), 2))
                    .distinct()
                    .map(start -> "|" + Pattern.quote(start))
                    .collect(Collectors.joining("", STEMS, ")")))
            .matcher("");
  }

  /** Takes the units that a line above the header gives, if it is a line of units. */
  void seeAboveHeader(long line, Optional<List<String>> ofEachColumn) {
    if (ofEachColumn.filter(units::differFrom).isPresent()) {
      note(line, OTHER_UNITS);
    }
  }

  /**
   * Takes a comment. Returns whether it is a header or a line of units, and so no free text.
   *
   * @param mayBeAHeader false just below a header that is no comment, where columns are explained
   */
  boolean see(long line, String comment, boolean mayBeAHeader) {
    if (repeats.contains(comment)) {
      return seeRepeat(line);
    } else if (sameUnits.contains(comment)) {
      unitless = null;
      return true;
    } else if (remarks.contains(comment) || !stem.reset(comment).find()) {
      return false;
    }
    judgedChars += comment.length();
    if (isPastLimit()) {
      return false;
    } else if (seeUnits(line, UnitLine.inComment(header, comment))) {
      remember(sameUnits, comment);
      return true;
    } else if (isARepeat(comment)) {
      remember(repeats, comment);
      return seeRepeat(line);
    } else if (!mayBeAHeader || preamble.contains(comment)) {
      return false;
    }
    Matcher item = LISTED.matcher(comment);
    int column = item.lookingAt() ? header.knownColumn(item.group(1)) : Row.ABSENT;
    if (column != Row.ABSENT) {
      listed.set(column);
    }
    if (couldBeAHeader(comment) || listed.cardinality() >= Math.max(2, enoughNames)) {
      note(line, OTHER_NAMES);
    } else if (column == Row.ABSENT) {
      remember(remarks, comment);
    }
    return false;
  }

  /** The same for a line that is no comment, and has no measurements. */
  boolean see(long line, List<String> cells) {
    if (seeUnits(line, UnitLine.inCells(header, header.separator(), cells))) {
      return true;
    }
    List<Column> names = cells.stream().map(String::strip).map(Column::titled).toList();
    boolean hasWords =
        IntStream.of(units.columns())
                .filter(at -> at < cells.size() && !Row.meansNoValue(cells.get(at).strip()))
                .filter(at -> !cells.get(at).isBlank())
                .count()
            >= CsvShape.ENOUGH;
    if (names.stream().filter(header::isKnown).count() < CsvShape.ENOUGH
        && !(hasWords && NameHints.measurements(names) >= CsvShape.ENOUGH)) {
      return false;
    } else if (!isARepeat(String.join(" ", cells))) {
      note(line, OTHER_NAMES);
    }
    return seeRepeat(line);
  }

  /** Why a row that came now would be misread. */
  @Nullable Problem beforeARow() {
    listed.clear();
    return found == null ? unitless : found;
  }

  /** If so, comments are no longer judged, and the table must be refused. */
  boolean isPastLimit() {
    return judgedChars > MAX_JUDGED_CHARS;
  }

  private boolean seeRepeat(long line) {
    if (areUnitsApart && unitless == null) {
      unitless = new Problem(line, NO_UNITS);
    }
    return true;
  }

  private boolean seeUnits(long line, Optional<List<String>> ofEachColumn) {
    seeAboveHeader(line, ofEachColumn);
    unitless = ofEachColumn.isPresent() ? null : unitless;
    return ofEachColumn.isPresent();
  }

  /** In any letter case and with any separator, perhaps after a label such as "columns:". */
  private boolean isARepeat(String text) {
    return Stream.of(text, LABEL.matcher(text).replaceFirst(""))
        .anyMatch(names -> essence(names).equals(headerWords));
  }

  /** The words of a list of names, without its numbering and the default units. */
  private List<String> essence(String names) {
    return words(withoutNumbering(names)).stream()
        .filter(word -> !units.areAllUsual() || !USUAL.contains(word))
        .toList();
  }

  private static String withoutNumbering(String names) {
    return NUMBERING.matcher(names).results().count() < 2
        ? names
        : NUMBERING.matcher(names).replaceAll(" ");
  }

  /** It names two measurements, and has a cell for each column or is mostly names. */
  private boolean couldBeAHeader(String comment) {
    String names = BRACKETS.matcher(withoutNumbering(comment)).replaceAll(" ");
    List<String> words = words(names);
    List<Column> all = words.stream().distinct().map(Column::titled).toList();
    long known = all.stream().filter(this::isMeasured).count();
    if (known < CsvShape.ENOUGH
        && (NameHints.measurements(all) < CsvShape.ENOUGH || NameHints.position(all).isEmpty())) {
      return false;
    }
    List<String> cells = words(LABEL.matcher(names).replaceFirst(""));
    long named =
        cells.stream()
            .filter(it -> headerWords.contains(it) || NameHints.isMeasurement(Column.titled(it)))
            .count();
    return (cells.size() == header.width() && Collections.disjoint(cells, CsvShape.LITTLE_WORDS))
        || (words.size() >= header.width() && 2 * named > cells.size())
        || ",;\t|"
            .chars()
            .anyMatch(it -> StringUtils.countMatches(names, (char) it) == header.width() - 1)
        || "'\""
            .chars()
            .anyMatch(it -> StringUtils.countMatches(names, (char) it) == 2 * header.width());
  }

  private boolean isMeasured(Column word) {
    return IntStream.of(header.measuredColumns()).anyMatch(at -> header.hasNameOf(at, word.name()));
  }

  private static List<String> words(String text) {
    return Stream.of(StringUtils.split(text.toLowerCase(Locale.ROOT), BETWEEN_WORDS)).toList();
  }

  private static void remember(Set<String> alike, String comment) {
    if (alike.size() < MAX_REMEMBERED) {
      alike.add(comment);
    }
  }

  private void note(long line, String problem) {
    if (found == null) {
      found = new Problem(line, problem);
    }
  }
}
