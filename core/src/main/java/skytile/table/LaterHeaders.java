package skytile.table;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.table.Table.Column;

/**
 * Follows the lines of a text table that are no rows, for one that would give the rows below it
 * another meaning than the header does, as where files were joined.
 */
final class LaterHeaders {
  static final String OTHER_NAMES =
      "it names the columns in another way than the header; send the tables apart, or remove it";
  private static final String OTHER_UNITS =
      "it gives units that the header does not; put each after its column's name, as in flux[uJy],"
          + " and send tables with different units apart";
  private static final String NO_UNITS =
      "it begins a table without the units of the one above; send the tables apart";

  /**
   * One line of a list of columns, such as "3 flux [uJy]". After a remark's first word is prose.
   */
  private static final Pattern LISTED =
      Pattern.compile(
          "(?i)[# \t]*+(?:col(?:umn)?\\.? *+)?\\(?([0-9]{1,3})[:.)]*+\\s++([\\w.-]++)"
              + "(?: *+[(\\[]([^)\\]]*+)[)\\]] *+|(?: *+[:(\\[]| {2}|\t| - )"
              + "(?:[^\\[]*+\\[([^\\]]*+)\\] *+|.*))?");

  private static final int MAX_REMEMBERED = 1000;

  record Problem(long line, String text) {}

  private enum Says {
    NO_UNITS,
    SAME_UNITS,
    OTHER_UNITS
  }

  private final CsvShape header;
  private final long namesLine;
  private final CsvComments comments;
  private final HeaderUnits units;
  private final boolean areUnitsApart;
  private final Matcher listed = LISTED.matcher("");
  private final Map<String, Says> remembered = new HashMap<>();
  private final Set<String> harmless = new HashSet<>();

  /** For each known column that comments have listed since the last row, its number's lead. */
  private final Map<Integer, Integer> leads = new HashMap<>();

  /** Its header is YAML, which {@link AstropyHeader} reads. */
  private boolean isEcsv;

  private @Nullable Problem inList;
  private @Nullable Problem found;
  private boolean isFoundOfAllRows;

  /** Of a repeat of the names, until the units are repeated too. */
  private @Nullable Problem unitless;

  LaterHeaders(CsvHeader header, CsvComments comments, HeaderUnits units) {
    this.header = header.shape();
    namesLine = header.namesLine();
    this.comments = comments;
    this.units = units;
    areUnitsApart = units.areApartFromNames();
  }

  void seeAboveHeader(long line, String comment) {
    isEcsv |= comment.stripLeading().startsWith("%ECSV");
    Optional<List<String>> ofEachColumn = UnitLine.inComment(header, comment);
    if (ofEachColumn.filter(units::differFrom).isPresent()) {
      note(line, OTHER_UNITS);
    } else if (ofEachColumn.isEmpty() && (!isEcsv || comment.stripLeading().startsWith("#"))) {
      seeRemark(line, comment, false);
    }
    seeListed(line, comment, false);
  }

  void seeAboveHeader(long line, List<String> cells) {
    Optional<List<String>> ofEachColumn = UnitLine.inCells(header, header.separator(), cells);
    if (ofEachColumn.filter(units::differFrom).isPresent()) {
      note(line, OTHER_UNITS);
    } else if (ofEachColumn.isEmpty() && line < namesLine) {
      seeRemark(line, String.join(" ", cells), false);
    }
  }

  /** Returns whether the comment is a line of units. */
  boolean see(long line, String comment, boolean isBelowARow) {
    if (found != null || heed(line, saysOfUnits(comment))) {
      return true;
    } else if (comments.contradicts(comment, isBelowARow)) {
      note(line, OTHER_NAMES);
    } else if (areUnitsApart && unitless == null && comments.listsNames(comment)) {
      unitless = new Problem(line, NO_UNITS);
    }
    seeRemark(line, comment, isBelowARow);
    seeListed(line, comment, isBelowARow);
    return false;
  }

  /**
   * Takes a line that is no comment and has no measurements. Returns whether it has units or names.
   */
  boolean see(long line, List<String> cells) {
    String text = String.join(" ", cells);
    if (heed(line, judge(UnitLine.inCells(header, header.separator(), cells), text))) {
      return true;
    }
    List<Column> names = cells.stream().map(String::strip).map(Column::titled).toList();
    boolean hasWords =
        IntStream.of(units.columns())
                .filter(at -> at < cells.size() && !Row.meansNoValue(cells.get(at).strip()))
                .filter(at -> !cells.get(at).isBlank())
                .count()
            >= CsvShape.ENOUGH;
    if (names.stream().filter(header::isKnown).count() >= CsvShape.ENOUGH
        || (hasWords && NameHints.measurements(names) >= CsvShape.ENOUGH)) {
      if (IntStream.range(0, header.width()).anyMatch(at -> differs(at, names))) {
        note(line, OTHER_NAMES);
      } else if (areUnitsApart) {
        unitless = new Problem(line, NO_UNITS);
      }
      return true;
    }
    seeRemark(line, text, true);
    return false;
  }

  /** Why a row that came now would be misread. */
  @Nullable Problem beforeARow() {
    if (!leads.isEmpty()) {
      boolean isWholeList = leads.size() >= Math.max(CsvShape.ENOUGH, header.knownNames());
      found = found == null && isWholeList ? inList : found;
      inList = null;
      leads.clear();
    }
    return found == null ? unitless : found;
  }

  /** Why the rows so far would be misread. A remark below the last row still speaks of them. */
  @Nullable Problem atTheEnd() {
    return isFoundOfAllRows ? found : null;
  }

  private boolean differs(int at, List<Column> names) {
    Column theirs = at < names.size() ? names.get(at) : Column.titled("");
    return (isRead(header.columns().get(at)) || isRead(theirs))
        && !header.isNameOf(at, theirs.title());
  }

  private boolean isRead(Column column) {
    return header.isKnown(column) || units.isDeclared(column);
  }

  private Says saysOfUnits(String comment) {
    Says says = remembered.get(comment);
    if (says == null) {
      says =
          !UnitLine.unitWords(comment).stream().allMatch(String::isEmpty)
                  && comments.mayJudge(comment)
              ? judge(UnitLine.inComment(header, comment), comment)
              : Says.NO_UNITS;
      if (remembered.size() < MAX_REMEMBERED) {
        remembered.put(comment, says);
      }
    }
    return says;
  }

  private Says judge(Optional<List<String>> ofEachColumn, String text) {
    if (ofEachColumn.isPresent()) {
      return units.differFrom(ofEachColumn.get()) ? Says.OTHER_UNITS : Says.SAME_UNITS;
    }
    return UnitLine.isLoose(header, text) && units.mayDifferFrom(UnitLine.unitWords(text))
        ? Says.OTHER_UNITS
        : Says.NO_UNITS;
  }

  private void seeRemark(long line, String text, boolean isBelowARow) {
    if (found != null
        || harmless.contains(text)
        || !units.remarks(isBelowARow).mayRaiseDoubt(text)
        || !comments.mayJudge(text)) {
      return;
    }
    Optional<String> doubt = units.remarks(isBelowARow).doubt(text);
    if (doubt.isPresent() && !comments.repeatsHeader(text)) {
      note(line, doubt.get());
      isFoundOfAllRows = units.remarks(false).doubt(text).isPresent();
    } else if (isBelowARow && harmless.size() < MAX_REMEMBERED) {
      harmless.add(text);
    }
  }

  private boolean heed(long line, Says says) {
    if (says == Says.OTHER_UNITS) {
      note(line, OTHER_UNITS);
    } else if (says == Says.SAME_UNITS) {
      unitless = null;
    }
    return says != Says.NO_UNITS;
  }

  private void seeListed(long line, String comment, boolean isBelowARow) {
    int column = listed.reset(comment).matches() ? header.knownColumn(listed.group(2)) : Row.ABSENT;
    if (column != Row.ABSENT && comments.mayJudge(comment)) {
      int lead = Integer.parseInt(listed.group(1)) - column;
      String unit = listed.group(listed.group(3) == null ? 4 : 3);
      if (unit != null && UnitLine.isUnit(unit) && units.differFrom(column, unit)) {
        inList = new Problem(line, OTHER_UNITS);
      } else if (isBelowARow && !leads.isEmpty() && !leads.containsValue(lead)) {
        inList = new Problem(line, OTHER_NAMES);
      }
      leads.put(column, lead);
    }
  }

  private void note(long line, String problem) {
    if (found == null) {
      found = new Problem(line, problem);
    }
  }
}
