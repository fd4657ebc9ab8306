package skytile.table.input;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import skytile.sky.Healpix;
import skytile.sky.SortedIds;
import skytile.table.Binding;
import skytile.table.ColumnNames;
import skytile.table.Field;
import skytile.table.FileFormat;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.Table;
import skytile.world.BadInput;

/** Reads objects' ids from a table in any format, within the bounds of a watchlist. */
public final class ObjectIdReader {
  private static final Field ID = Field.OBJECT_ID;
  private static final Mapping MAPPING = new Mapping(Map.of(ID, ID.label()), Map.of(), Map.of());

  private ObjectIdReader() {}

  /** The distinct ids in every table of the file that has the column, rising. */
  public static long[] read(byte[] file, int maxRows) {
    ReadBudget budget = ReadBudget.ofPublicTable(maxRows);
    MemorySegment bytes = FileFormat.unpacked(MemorySegment.ofArray(file), budget);
    List<Table> all = FileTables.open(bytes, MAPPING, budget);
    List<Table> tables =
        all.stream().filter(table -> ColumnNames.find(table.columns(), ID) != Row.ABSENT).toList();
    if (tables.isEmpty()) {
      throw ColumnNames.missing(all.getFirst().columns(), ID.label(), "");
    }
    for (Table other : all) {
      if (!tables.contains(other)) {
        other.scan(
            new Row(other),
            _ -> {
              throw new BadInput(
                  "table %s has no column objectId; give it one, or remove it"
                      .formatted(all.indexOf(other) + 1));
            });
      }
    }
    LongArrayList ids = new LongArrayList();
    for (Table table : tables) {
      Binding binding = Binding.ofColumns(table, List.of(ID), Mapping.NONE);
      table.scan(
          binding.newRow(),
          row -> {
            if (ids.size() == maxRows) {
              throw new BadInput.TooLarge(
                  "the table has more than the limit of " + maxRows + " rows");
            }
            ids.add(id(binding, row));
          });
    }
    long[] sorted = ids.toLongArray();
    Arrays.sort(sorted);
    return SortedIds.withoutRepeats(sorted);
  }

  private static long id(Binding binding, Row row) {
    try {
      row.checkShape();
      long id = binding.integer(row, ID);
      if (id < 0 || id >= Healpix.cellCount(Healpix.MAX_ORDER)) {
        throw new BadInput(id + " cannot be an object's id");
      }
      if (row.isReal(ID.slot)) {
        throw new BadInput(
            Row.quote(row.text(ID.slot))
                + " is a floating-point number, and may have lost digits; save ids as integers or"
                + " text");
      }
      return id;
    } catch (BadInput e) {
      throw new BadInput(
          row.fault("", binding.nameOf(ID), String.valueOf(e.getMessage())).message());
    }
  }
}
