package skytile.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
              + "(?:(?: *+[:(\\[]| {2}|\t| - ).*)?");

  private static final int MAX_REMEMBERED = 1000;

  record Problem(long line, String text) {}

  private enum Says {
    NO_UNITS,
    SAME_UNITS,
    OTHER_UNITS
  }

  private final CsvShape header;
  private final CsvComments comments;
  private final HeaderUnits units;
  private final boolean areUnitsApart;
  private final Matcher listed = LISTED.matcher("");
  private final Map<String, Says> remembered = new HashMap<>();

  /** For each known column that comments have listed since the last row, its number's lead. */
  private final Map<Integer, Integer> leads = new HashMap<>();

  private @Nullable Problem inList;
  private @Nullable Problem found;

  /** Of a repeat of the names, until the units are repeated too. */
  private @Nullable Problem unitless;

  LaterHeaders(CsvHeader header, CsvComments comments, HeaderUnits units) {
    this.header = header.shape();
    this.comments = comments;
    this.units = units;
    areUnitsApart = units.areApartFromNames();
  }

  void seeAboveHeader(long line, String comment) {
    if (judge(UnitLine.inComment(header, comment)) == Says.OTHER_UNITS) {
      note(line, OTHER_UNITS);
    }
  }

  void seeAboveHeader(long line, List<String> cells) {
    if (judge(UnitLine.inCells(header, header.separator(), cells)) == Says.OTHER_UNITS) {
      note(line, OTHER_UNITS);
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
    if (isBelowARow) {
      seeListed(line, comment);
    }
    return false;
  }

  /**
   * Takes a line that is no comment and has no measurements. Returns whether it has units or names.
   */
  boolean see(long line, List<String> cells) {
    if (heed(line, judge(UnitLine.inCells(header, header.separator(), cells)))) {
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
          UnitLine.hasAUnit(comment) && comments.mayJudge(comment)
              ? judge(UnitLine.inComment(header, comment))
              : Says.NO_UNITS;
      if (remembered.size() < MAX_REMEMBERED) {
        remembered.put(comment, says);
      }
    }
    return says;
  }

  private Says judge(Optional<List<String>> ofEachColumn) {
    return ofEachColumn
        .map(each -> units.differFrom(each) ? Says.OTHER_UNITS : Says.SAME_UNITS)
        .orElse(Says.NO_UNITS);
  }

  private boolean heed(long line, Says says) {
    if (says == Says.OTHER_UNITS) {
      note(line, OTHER_UNITS);
    } else if (says == Says.SAME_UNITS) {
      unitless = null;
    }
    return says != Says.NO_UNITS;
  }

  private void seeListed(long line, String comment) {
    int column = listed.reset(comment).matches() ? header.knownColumn(listed.group(2)) : Row.ABSENT;
    if (column != Row.ABSENT && comments.mayJudge(comment)) {
      int lead = Integer.parseInt(listed.group(1)) - column;
      if (!leads.isEmpty() && !leads.containsValue(lead)) {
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
