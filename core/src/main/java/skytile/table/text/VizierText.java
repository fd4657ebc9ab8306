package skytile.table.text;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import skytile.table.Conversion;
import skytile.table.FileFormat;
import skytile.table.FileText;
import skytile.table.KnownColumns;
import skytile.table.Mapping;
import skytile.table.NameHints;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.Table.Piece;
import skytile.world.BadInput;

/**
 * VizieR puts all tables of a catalogue into one text, each below a comment {@code #Table}. Such a
 * comment begins a table only if a header follows. Otherwise the table above goes on.
 */
public final class VizierText {
  private static final String MARK = "#Table\t";

  /** The names, the units and the dashes. */
  private static final int HEADER_LINES = 3;

  /**
   * From a mark to the next one that has more than comments above it.
   *
   * @param firstLines up to {@link #HEADER_LINES} that are no comments
   */
  private record Section(long offset, long linesAbove, List<String> firstLines) {}

  private VizierText() {}

  /** Any other text is one table. */
  public static List<Table> tables(MemorySegment bytes, Mapping mapping, ReadBudget budget) {
    List<Section> sections =
        FileFormat.start(bytes, CsvHeader.MAX_OFFSET_BYTES).contains("\n" + MARK)
            ? sections(bytes, budget)
            : List.of();
    FileText text = new FileText();
    List<Integer> headed = new ArrayList<>();
    for (int at = 0; at < sections.size() && sections.size() > 1; at++) {
      if (hasHeader(sections.get(at), slice(bytes, sections, at, at + 1), mapping, budget)) {
        headed.add(at);
      }
    }
    if (headed.isEmpty() || (headed.size() == 1 && headed.getFirst() == 0)) {
      return List.of(CsvTable.open(bytes, mapping, text, budget));
    }
    headed.add(sections.size());
    List<Table> tables = new ArrayList<>();
    for (int at = 0; at < headed.size() - 1; at++) {
      // What is above the first header is a title, or is refused as rows.
      int from = at == 0 ? 0 : headed.get(at);
      int to = headed.get(at + 1);
      int head = headed.get(at);
      if (to - from > 1
          && !KnownColumns.hasPositions(
              CsvTable.open(slice(bytes, sections, head, head + 1), mapping, text, budget),
              mapping)) {
        Section astray = sections.get(from < head ? from : from + 1);
        throw new BadInput(
            "the rows below line %s have no header; give each '#Table' its own"
                .formatted(astray.linesAbove + 1));
      }
      Table table = CsvTable.open(slice(bytes, sections, from, to), mapping, text, budget);
      long linesAbove = sections.get(from).linesAbove;
      Piece whole =
          (row, visitor) -> {
            row.moveToLine(linesAbove);
            table.scan(row, visitor);
          };
      tables.add(new Table.Assembled(table.columns(), table.metadata(), List.of(whole)));
    }
    return tables;
  }

  private static List<Section> sections(MemorySegment bytes, ReadBudget budget) {
    List<Section> sections = new ArrayList<>(List.of(new Section(0, 0, new ArrayList<>())));
    boolean hasMark = false;
    long lines = 0;
    for (long at = 0, next; at < bytes.byteSize(); at = next, lines++) {
      next = nextLine(bytes, at, lines);
      MemorySegment line = bytes.asSlice(at, next - at);
      String start = FileFormat.start(line, MARK.length());
      List<String> firstLines = sections.getLast().firstLines;
      // A table without rows has only comments, which join the next table's.
      if (start.equals(MARK) && hasMark && !firstLines.isEmpty()) {
        budget.spend(ReadBudget.TABLE_BYTES);
        sections.add(new Section(at, lines, new ArrayList<>()));
      } else if ("#\r\n".indexOf(start.charAt(0)) < 0 && firstLines.size() < HEADER_LINES) {
        firstLines.add(FileFormat.start(line, Row.MAX_TEXT_BYTES).replace('\t', ' ').strip());
      }
      hasMark |= start.equals(MARK);
    }
    if (sections.getLast().firstLines.isEmpty()) {
      sections.removeLast();
    }
    return sections;
  }

  /** A table may be passed over, so its first line must be shown to be no row. */
  private static boolean hasHeader(
      Section section, MemorySegment text, Mapping mapping, ReadBudget budget) {
    if (section.firstLines.stream().skip(1).anyMatch(CsvHeader.RULE.asMatchPredicate())
        && Arrays.stream(StringUtils.split(section.firstLines.getFirst(), " ,;|"))
            .allMatch(name -> Double.isNaN(Conversion.number(name)))) {
      return true;
    }
    Table table = CsvTable.open(text, mapping, new FileText(), budget);
    return KnownColumns.hasPositions(table, mapping)
        || NameHints.position(table.columns()).isPresent();
  }

  private static MemorySegment slice(MemorySegment bytes, List<Section> all, int from, int to) {
    long start = all.get(from).offset;
    return bytes.asSlice(start, (to < all.size() ? all.get(to).offset : bytes.byteSize()) - start);
  }

  /** Zeros in a table that is passed over could hide the mark of one that is not. */
  private static long nextLine(MemorySegment bytes, long from, long linesAbove) {
    for (long at = from; at < bytes.byteSize(); at++) {
      byte next = bytes.get(ValueLayout.JAVA_BYTE, at);
      if (next == '\n') {
        return at + 1;
      } else if (next == 0) {
        throw new BadInput("line " + (linesAbove + 1) + ": " + CsvRows.ZERO_BYTE);
      }
    }
    return bytes.byteSize();
  }
}
