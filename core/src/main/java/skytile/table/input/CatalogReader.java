package skytile.table.input;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Column;
import skytile.sky.Position;
import skytile.table.Binding;
import skytile.table.ColumnNames;
import skytile.table.Declaration.Aspect;
import skytile.table.DeclaredColumn;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.Row;
import skytile.table.SurveyUnits;
import skytile.table.Table;
import skytile.world.BadInput;
import skytile.world.Bisection;

/**
 * Reads a table as a catalogue: cones as in a watchlist, and beside them every column of numbers.
 * Those are {@code ra}, {@code dec}, {@code radius} if there is one, and then the table's own. A
 * fault in a column that the user did not ask for leaves only that column out, with a note.
 */
public final class CatalogReader {
  /** Takes a row: longs, and the bits of doubles. A null is NaN. It must not keep the arrays. */
  public interface Visitor {
    void row(long[] values, boolean[] areWhole);
  }

  private final Table table;
  private final Binding binding;
  private final boolean isChosen;
  private final boolean skipsBadRows;
  private final boolean isOfRelease50;
  private final List<String> names = new ArrayList<>(List.of("ra", "dec"));
  private final int firstOwn;
  private final boolean[] hasReals;

  /** Whether a column has a whole number that no double holds. */
  private final boolean[] needsALong;

  private final boolean[] isLeftOut;
  private final List<String> notes = new ArrayList<>();

  /** For each row that is left out, how many above it are kept. */
  private final IntArrayList gaps = new IntArrayList();

  private String firstGap = "";

  /**
   * Finds the columns.
   *
   * @param only the own columns that are wanted, or empty for all that hold only numbers
   * @param skipsBadRows whether a row that is no cone is left out, as one with no position always
   *     is
   */
  public CatalogReader(
      Table table, Mapping given, Optional<List<String>> only, boolean skipsBadRows) {
    this.table = table;
    this.skipsBadRows = skipsBadRows;
    isChosen = only.isPresent();
    isOfRelease50 = given.surveyUnits().isOfRelease50();
    Mapping mapping = withUsableRadius(given);
    Binding cones = Binding.ofCatalog(table, mapping);
    int[] own =
        only.map(chosen -> chosen.stream().mapToInt(this::find).distinct())
            .orElseGet(() -> cones.unreadNumbers().filter(this::mayBeKept))
            .toArray();
    BadInput.require(
        own.length <= Column.MAX_COUNT,
        "a catalog may have %s columns of its own; choose them with --only"
            .formatted(Column.MAX_COUNT));
    binding = Binding.ofCatalog(table, mapping, own);
    if (binding.has(Field.RADIUS)) {
      names.add(Field.RADIUS.label());
    }
    firstOwn = names.size();
    List<Table.Column> kept = IntStream.of(own).mapToObj(table.columns()::get).toList();
    names.addAll(isOfRelease50 ? CatalogNames.ofRelease50(kept) : CatalogNames.of(kept));
    hasReals = new boolean[names.size()];
    needsALong = new boolean[names.size()];
    isLeftOut = new boolean[names.size()];
  }

  /**
   * The ways in which release 5.0 may have read a table, which give other hashes. It rounded long
   * ids, and took some radii for arcsec that are none, so they only bring back what it stored.
   */
  public static List<Mapping> ofRelease50(Mapping given) {
    Map<Field, String> inArcsec = new HashMap<>(given.units());
    inArcsec.putIfAbsent(Field.RADIUS, "arcsec");
    return Stream.of(given.units(), inArcsec)
        .distinct()
        .map(units -> new Mapping(given.columns(), units, given.values(), given.skipsOtherTables()))
        .map(it -> it.ignoringRemarks().with(SurveyUnits.NONE.asInRelease50()))
        .toList();
  }

  /** A column that is only called radius may be a star's, and is then one like any other. */
  private Mapping withUsableRadius(Mapping given) {
    if (isOfRelease50
        || given.columns().containsKey(Field.RADIUS)
        || given.units().containsKey(Field.RADIUS)) {
      return given;
    }
    Map<Field, String> columns = new HashMap<>(given.columns());
    columns.put(Field.RADIUS, "");
    Mapping without = new Mapping(columns, given.units(), given.values());
    Binding _ = Binding.ofCatalog(table, without);
    try {
      Binding _ = Binding.ofCatalog(table, given);
      return given;
    } catch (BadInput ofTheRadius) {
      notes.add("The catalog has no radius on the sky: " + ofTheRadius.getMessage());
      return without;
    }
  }

  private int find(String name) {
    int column = ColumnNames.find(table.columns(), name);
    BadInput.require(column != Row.ABSENT, "the table has no column " + Row.quote(name));
    return column;
  }

  private boolean mayBeKept(int at) {
    Table.Column column = table.columns().get(at);
    Optional<String> fault =
        column.declarations().stream()
            .filter(it -> it.aspect() == Aspect.UNSUPPORTED)
            .map(it -> "it holds " + it.value())
            .findFirst()
            .or(() -> Optional.of("it needs a name").filter(_ -> column.name().isBlank()));
    fault.ifPresent(why -> noteLeftOut(column.title(), why));
    boolean hadNoName = isOfRelease50 && CatalogNames.isOfAMatch(column.name());
    return fault.isEmpty() && !hadNoName && !column.title().endsWith(".mask");
  }

  private void noteLeftOut(String what, String why) {
    notes.add("Left out %s: %s".formatted(what, why));
  }

  /** How many values each row has. */
  public int width() {
    return names.size();
  }

  /** Shows the visitor every row that is kept, in order. */
  public void scan(Visitor visitor) {
    WatchlistReader cones = new WatchlistReader(binding, Double.NaN);
    long[] values = new long[width()];
    boolean[] areWhole = new boolean[width()];
    WatchlistReader.Visitor place =
        (raDeg, decDeg, radiusArcsec, _) -> {
          WatchlistReader.check(raDeg, decDeg, Double.isNaN(radiusArcsec) ? 0 : radiusArcsec);
          double[] cone = {Position.wrapRa(raDeg), decDeg, radiusArcsec};
          for (int at = 0; at < firstOwn; at++) {
            values[at] = Double.doubleToLongBits(cone[at]);
          }
        };
    table.scan(
        binding.newRow(),
        row -> {
          try {
            cones.visit(row, place);
          } catch (BadInput fault) {
            skip(row, fault);
            return;
          }
          for (int at = firstOwn; at < values.length; at++) {
            if (!isLeftOut[at]) {
              read(row, at, values, areWhole);
            }
          }
          visitor.row(values, areWhole);
        });
    finish();
  }

  private void skip(Row row, BadInput fault) {
    BadInput.require(
        skipsBadRows || (row.isWellShaped() && lacks(row, Field.RA) && lacks(row, Field.DEC)),
        fault.getMessage() + "; correct it, or give --skip-bad-rows");
    firstGap = gaps.isEmpty() ? String.valueOf(fault.getMessage()) : firstGap;
    gaps.add(Math.toIntExact(row.number() - 1 - gaps.size()));
  }

  private boolean lacks(Row row, Field field) {
    return binding.isEmpty(row, field)
        || (!row.isText(field.slot) && Double.isNaN(row.real(field.slot)));
  }

  private void read(Row row, int at, long[] values, boolean[] areWhole) {
    DeclaredColumn column = binding.declared().get(at - firstOwn);
    try {
      Number value = isOfRelease50 ? column.numberAsWritten(row) : column.number(row);
      areWhole[at] = value instanceof Long;
      values[at] = areWhole[at] ? value.longValue() : Double.doubleToLongBits(value.doubleValue());
      hasReals[at] |= !areWhole[at] && !Double.isNaN(value.doubleValue());
      needsALong[at] |=
          areWhole[at]
              && (values[at] == Long.MAX_VALUE || values[at] != (long) (double) values[at]);
      BadInput.require(
          !hasReals[at] || !needsALong[at] || isOfRelease50,
          "it has both reals and whole numbers that would lose digits as reals");
    } catch (BadInput e) {
      String fault = row.fault("", column.name(), String.valueOf(e.getMessage())).message();
      BadInput.require(!isChosen, fault);
      isLeftOut[at] = true;
      noteLeftOut(column.name(), fault);
    }
  }

  private void finish() {
    for (int at = firstOwn; at < width(); at++) {
      String title = binding.declared().get(at - firstOwn).name();
      if (!isLeftOut[at] && !names.get(at).equals(title)) {
        notes.add("The column %s is called %s".formatted(Row.quote(title), names.get(at)));
      }
    }
    if (!gaps.isEmpty()) {
      noteLeftOut(gaps.size() == 1 ? "1 row" : gaps.size() + " rows, such as", firstGap);
    }
  }

  /** After the scan: the column of one of a row's values, unless it is left out. */
  public Optional<Column> column(int at) {
    Column.Type type = at < firstOwn || hasReals[at] ? Column.Type.DOUBLE : Column.Type.LONG;
    return Optional.of(new Column(names.get(at), type, false)).filter(_ -> !isLeftOut[at]);
  }

  /** After the scan: the number in the table of the row that the visitor got as this one. */
  public int numberInTable(int shown) {
    return shown + Bisection.first(gaps.size(), at -> gaps.getInt(at) > shown);
  }

  /** After the scan: what is left out or has another name, each with the reason. */
  public List<String> notes() {
    return notes;
  }
}
