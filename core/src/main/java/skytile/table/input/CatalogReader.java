package skytile.table.input;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.exposure.Column;
import skytile.sky.Position;
import skytile.table.Binding;
import skytile.table.Declaration.Aspect;
import skytile.table.DeclaredColumn;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.Row;
import skytile.table.Table;
import skytile.world.BadInput;

/**
 * Reads a table as a catalogue: cones as in a watchlist, and beside them every column of numbers.
 * Those are {@code ra}, {@code dec}, {@code radius} if there is one, and then the table's own.
 */
public final class CatalogReader {
  /** Takes a row: longs, and the bits of doubles. A null is NaN. It must not keep the arrays. */
  public interface Visitor {
    void row(long[] values, boolean[] areWhole);
  }

  /** A match has these beside its columns. */
  private static final List<String> TAKEN = List.of("row", "separationArcsec");

  private final Table table;
  private final Binding binding;
  private final boolean isChosen;
  private final List<String> names = new ArrayList<>(List.of("ra", "dec"));
  private final int firstOwn;
  private final boolean[] hasReals;
  private final boolean[] hasText;
  private final Map<String, String> leftOut = new LinkedHashMap<>();

  /**
   * Finds the columns.
   *
   * @param only the own columns that are wanted, or empty for all that hold only numbers
   */
  public CatalogReader(Table table, Mapping mapping, Optional<List<String>> only) {
    this.table = table;
    isChosen = only.isPresent();
    Binding cones = Binding.ofColumns(table, Field.OF_CONE, mapping);
    List<Column> own =
        only
            .orElseGet(
                () -> cones.unread().stream().filter(this::mayBeKept).map(it -> it.name()).toList())
            .stream()
            .map(name -> new Column(name, Column.Type.DOUBLE, false))
            .toList();
    BadInput.require(
        own.size() <= Column.MAX_COUNT,
        "a catalog may have %s columns of its own; choose them with --only"
            .formatted(Column.MAX_COUNT));
    binding = Binding.ofColumns(table, Field.OF_CONE, mapping.with(own));
    if (binding.has(Field.RADIUS)) {
      names.add(Field.RADIUS.label());
    }
    firstOwn = names.size();
    for (Column wanted : own) {
      BadInput.require(
          binding.declared().stream().anyMatch(it -> it.column().equals(wanted)),
          "the table has no column " + Row.quote(wanted.name()));
      names.add(nameFor(wanted.name()));
    }
    hasReals = new boolean[names.size()];
    hasText = new boolean[names.size()];
  }

  private boolean mayBeKept(Table.Column column) {
    column.declarations().stream()
        .filter(it -> it.aspect() == Aspect.UNSUPPORTED)
        .forEach(it -> leftOut.put(column.name(), "it holds " + it.value()));
    if (TAKEN.stream().anyMatch(column.name()::equalsIgnoreCase) || column.name().isBlank()) {
      leftOut.put(column.name(), "it needs another name");
    }
    return !leftOut.containsKey(column.name()) && !column.title().endsWith(".mask");
  }

  /** Filters and Avro take only letters, digits and underscores, after a letter. */
  private String nameFor(String inTable) {
    String plain = inTable.replaceAll("\\W", "_").replaceFirst("^(?![A-Za-z])", "c");
    String name = plain.substring(0, Math.min(plain.length(), 64));
    BadInput.require(
        names.stream().noneMatch(name::equalsIgnoreCase)
            && TAKEN.stream().noneMatch(name::equalsIgnoreCase),
        "the column %s would be called %s, and that name is taken in any letter case; rename it, or choose the columns with --only"
            .formatted(Row.quote(inTable), name));
    return name;
  }

  /** How many values each row has. */
  public int width() {
    return names.size();
  }

  /** Shows the visitor every row in order. One bad row refuses the table. */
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
          cones.visit(row, place);
          for (int at = firstOwn; at < values.length; at++) {
            if (!hasText[at]) {
              read(row, at, values, areWhole);
            }
          }
          visitor.row(values, areWhole);
        });
  }

  private void read(Row row, int at, long[] values, boolean[] areWhole) {
    DeclaredColumn column = binding.declared().get(at - firstOwn);
    try {
      Number value = column.number(row);
      areWhole[at] = value instanceof Long;
      values[at] = areWhole[at] ? value.longValue() : Double.doubleToLongBits(value.doubleValue());
      hasReals[at] |= !areWhole[at] && !Double.isNaN(value.doubleValue());
    } catch (BadInput e) {
      String fault = row.fault("", column.name(), String.valueOf(e.getMessage())).message();
      BadInput.require(!isChosen, fault);
      hasText[at] = true;
      leftOut.put(column.name(), fault);
    }
  }

  /** After the scan: the column of one of a row's values, unless it is left out. */
  public Optional<Column> column(int at) {
    Column.Type type = at < firstOwn || hasReals[at] ? Column.Type.DOUBLE : Column.Type.LONG;
    return Optional.of(new Column(names.get(at), type, false)).filter(_ -> !hasText[at]);
  }

  /** After the scan: the table's other columns, each with the reason. */
  public Map<String, String> leftOut() {
    return leftOut;
  }
}
