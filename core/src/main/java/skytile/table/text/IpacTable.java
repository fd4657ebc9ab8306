package skytile.table.text;

import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.Declaration.Aspect;
import skytile.table.FileFormat;
import skytile.table.FileText;
import skytile.table.FormatErrors;
import skytile.table.Row;
import skytile.table.SegmentStream;
import skytile.table.Table;
import skytile.world.BadInput;

/**
 * An IPAC table: keywords, then lines of names, types, units and null markers between bars, then
 * rows that keep to those bars. STIL would read a bad cell in it as an empty one.
 */
public final class IpacTable implements Table {
  private static final Pattern TYPE =
      Pattern.compile(
          "(?i)c(h|ha|har)?|i(n|nt|nteger)?|l(ong)?|d(o|ou|oub|oubl|ouble|ate)?|f(loat)?|r(eal)?");

  private final MemorySegment bytes;
  private final long headerLines;
  private final int[] bars;
  private final List<Column> columns = new ArrayList<>();
  private final List<Parameter> keywords = new ArrayList<>();

  private final FileText text = new FileText();

  /** Empty if the text is not in this format. */
  public static Optional<Table> open(MemorySegment bytes) {
    List<String> head =
        FileFormat.startAsText(bytes, CsvHeader.MAX_OFFSET_BYTES)
            .lines()
            .takeWhile(line -> line.isBlank() || line.startsWith("\\") || line.startsWith("|"))
            .toList();
    List<String> barred = head.stream().filter(line -> line.startsWith("|")).toList();
    boolean isIpac =
        barred.size() >= 2
            && barred.size() <= 4
            && !cells(barred, 1).isEmpty()
            && cells(barred, 1).stream().allMatch(type -> TYPE.matcher(unpadded(type)).matches());
    return isIpac ? Optional.of(new IpacTable(bytes, head, barred)) : Optional.empty();
  }

  private IpacTable(MemorySegment bytes, List<String> head, List<String> barred) {
    this.bytes = bytes;
    headerLines = head.size();
    String first = barred.getFirst();
    bars = IntStream.range(0, first.length()).filter(at -> first.charAt(at) == '|').toArray();
    List<List<String>> lines = IntStream.range(0, 4).mapToObj(line -> cells(barred, line)).toList();
    for (int at = 0; at < bars.length - 1; at++) {
      String type = unpadded(cell(lines.get(1), at));
      columns.add(
          Column.titled(unpadded(cell(lines.get(0), at)))
              .with(
                  Aspect.TYPE,
                  type.equals("float") ? "float32" : type.equals("int") ? "int32" : null)
              .with(Aspect.UNIT, unpadded(cell(lines.get(2), at)))
              .with(Aspect.NULL, cell(lines.get(3), at)));
    }
    for (String line : head) {
      String[] keyword = line.split("=", 2);
      if (line.startsWith("\\") && !line.startsWith("\\ ") && keyword.length == 2) {
        keywords.add(
            Parameter.of(keyword[0].substring(1).strip(), keyword[1].replaceAll("['\"]", "")));
      }
      if (line.startsWith("\\")) {
        text.add(line.substring(1));
      }
    }
  }

  private static List<String> cells(List<String> barred, int line) {
    List<String> cells = List.of((line < barred.size() ? barred.get(line) : "|").split("\\|", -1));
    return cells.subList(1, cells.size() - 1);
  }

  private static String cell(List<String> cells, int at) {
    return at < cells.size() ? cells.get(at) : "";
  }

  /** A header's cells may be filled up with dashes. */
  private static String unpadded(String cell) {
    return StringUtils.strip(cell, "- ");
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public Metadata metadata() {
    return Metadata.of(Parameter.ofOneHeader(keywords), text);
  }

  @Override
  public List<Piece> pieces() {
    return List.of(this::scanLines);
  }

  private void scanLines(Row row, Consumer<Row> visitor) {
    int[] wanted = row.wantedColumns();
    try {
      // With marks that no text holds, the CSV reader gives numbered lines of a bounded length.
      for (CsvRecord line :
          CsvHeader.dialect('\u001f')
              .quoteCharacter('\u001e')
              .commentStrategy(CommentStrategy.NONE)
              .ofCsvRecord(new SegmentStream(bytes))) {
        requireWhole(line);
        if (line.getStartingLineNumber() > headerLines && !line.getField(0).isBlank()) {
          row.moveToLine(line.getStartingLineNumber());
          visitor.accept(row.complete(fill(row, wanted, line.getField(0))));
        }
      }
    } catch (CsvParseException e) {
      throw FormatErrors.of("IPAC", e);
    }
  }

  /** Refuses what would lose or misread other rows if it were skipped as one bad row. */
  private void requireWhole(CsvRecord line) {
    long number = line.getStartingLineNumber();
    if (line.getFields().stream().anyMatch(field -> field.indexOf(0) >= 0)) {
      throw new BadInput("line " + number + ": " + CsvRows.ZERO_BYTE);
    }
    if (number > headerLines && line.getField(0).startsWith("|")) {
      throw new BadInput("line " + number + ": another header begins here; send the tables apart");
    }
  }

  /** Returns the row's defect, if it has one. */
  private @Nullable String fill(Row row, int[] wanted, String line) {
    if (line.length() <= bars[bars.length - 2] + 1) {
      return "the row ends before its last column";
    }
    for (int column : wanted) {
      int end = Math.min(bars[column + 1], line.length());
      if (line.charAt(bars[column]) != ' ' || (end < line.length() && line.charAt(end) != ' ')) {
        return "a value of "
            + Row.quote(columns.get(column).title())
            + " lies under a bar of the header";
      }
      row.parse(row.slotOf(column), line.substring(bars[column], end).strip());
    }
    return null;
  }
}
