package skytile.table;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import skytile.table.Table.Piece;
import skytile.world.BadInput;

/** VizieR puts all tables of a catalogue into one text, each below a comment {@code #Table}. */
final class VizierText {
  private static final String MARK = "#Table\t";

  private VizierText() {}

  /** Any other text is one table. */
  static List<Table> tables(MemorySegment bytes, Mapping mapping, ReadBudget budget) {
    List<Table> tables = new ArrayList<>();
    long from = 0;
    long linesAbove = 0;
    if (FileFormat.start(bytes, CsvHeader.MAX_OFFSET_BYTES).contains("\n" + MARK)) {
      long lines = 0;
      boolean hasMark = false;
      boolean hasContent = false;
      for (long at = 0; at < bytes.byteSize(); at = nextLine(bytes, at), lines++) {
        String start = FileFormat.start(bytes.asSlice(at), MARK.length());
        // A table without rows has only comments, which join the next table's.
        if (start.equals(MARK) && hasMark && hasContent) {
          tables.add(part(bytes.asSlice(from, at - from), linesAbove, mapping, budget));
          from = at;
          linesAbove = lines;
          hasContent = false;
        }
        hasMark |= start.equals(MARK);
        hasContent |= "#\r\n".indexOf(start.charAt(0)) < 0;
      }
      if (hasContent && !tables.isEmpty()) {
        tables.add(part(bytes.asSlice(from), linesAbove, mapping, budget));
      }
    }
    return tables.isEmpty() ? List.of(CsvTable.open(bytes, mapping, budget)) : tables;
  }

  private static Table part(
      MemorySegment bytes, long linesAbove, Mapping mapping, ReadBudget budget) {
    budget.spend(ReadBudget.TABLE_BYTES);
    Table table = CsvTable.open(bytes, mapping, budget);
    BadInput.require(
        table.columns().stream()
            .noneMatch(
                it -> CsvShape.NUMBER.matcher(it.title()).lookingAt() && it.title().contains(".")),
        "the rows below line %s have no header; give each '#Table' its own"
            .formatted(linesAbove + 1));
    Piece whole =
        (row, visitor) -> {
          row.moveToLine(linesAbove);
          table.scan(row, visitor);
        };
    return new Table.Assembled(table.columns(), table.metadata(), List.of(whole));
  }

  private static long nextLine(MemorySegment bytes, long from) {
    long at = from;
    while (at < bytes.byteSize() && bytes.get(ValueLayout.JAVA_BYTE, at) != '\n') {
      at++;
    }
    return at + 1;
  }
}
