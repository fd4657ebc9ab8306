package skytile.table.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.io.api.PrimitiveConverter;
import skytile.table.AstropyHeader;
import skytile.table.Declaration.Aspect;
import skytile.table.FileFormat;
import skytile.table.FileText;
import skytile.table.FormatErrors;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.SegmentStream;
import skytile.table.Table;
import skytile.table.votable.VoTableFile;
import skytile.world.BadInput;

/** A Parquet file, read a page at a time. A nested column has a dotted name. */
public final class ParquetTable implements Table {
  /** Columns with longer names are left out. */
  static final int MAX_NAME_CHARS = 200;

  private static final int MAX_DEPTH = 32;
  private static final int TRAILER_BYTES = 8;

  /** What a byte of the footer can take once it is parsed. */
  private static final int FOOTER_COST = 32;

  public static final ValueLayout.OfInt LENGTH =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final MemorySegment bytes;
  private final ReadBudget budget;
  private final List<RowGroup> rowGroups;
  private final List<ColumnDescriptor> leaves;

  /** The leaf of each column. */
  private final int[] leafOf;

  /** The last column, which has no leaf. */
  private final Optional<PandasIndex> index;

  private final List<Column> columns;
  private final Metadata metadata;

  public static Table open(MemorySegment bytes, ReadBudget budget) {
    try {
      return new ParquetTable(bytes, readFooter(bytes, budget), budget);
    } catch (IOException | RuntimeException | StackOverflowError e) {
      // Thrift recurses over the fields that it does not know.
      throw FormatErrors.of("Parquet", e);
    }
  }

  private ParquetTable(MemorySegment bytes, FileMetaData footer, ReadBudget budget)
      throws IOException {
    this.bytes = bytes;
    this.budget = budget;
    rowGroups = footer.getRow_groups();
    checkDepth(footer.getSchema());
    ParquetJoins.refuse(bytes, rowGroups);
    // Given the row groups, the converter would keep their columns' names for ever.
    leaves =
        new ParquetMetadataConverter()
            .fromParquetMetadata(
                new FileMetaData(footer.getVersion(), footer.getSchema(), 0, List.of()))
            .getFileMetaData()
            .getSchema()
            .getColumns();
    leafOf = IntStream.range(0, leaves.size()).filter(leaf -> isColumn(leaves.get(leaf))).toArray();
    Map<String, String> notes = new TreeMap<>();
    if (footer.isSetKey_value_metadata()) {
      footer
          .getKey_value_metadata()
          .forEach(note -> notes.put(note.getKey(), Objects.toString(note.getValue(), "")));
    }
    // Parquet has no place for units, so Astropy, Arrow and the IVOA each keep theirs in a note.
    Table described = voTable(take(notes, "IVOA.VOTable-Parquet.content"), budget);
    FileText text = described.metadata().text();
    AstropyHeader astropy = AstropyHeader.parse(take(notes, "table_meta_yaml"), text, budget);
    ArrowSchema arrow = new ArrowSchema(take(notes, "ARROW:schema"), text);
    notes.forEach(text::addNote);
    List<Column> plain =
        IntStream.of(leafOf).mapToObj(leaves::get).map(ParquetCells::column).toList();
    List<Column> stored = describe(arrow.describe(astropy.describe(plain)), described.columns());
    long rows = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
    index = PandasIndex.of(notes.getOrDefault("pandas", ""), stored, rows);
    columns = Stream.concat(stored.stream(), index.map(PandasIndex::column).stream()).toList();
    metadata =
        new Metadata(
            Stream.concat(astropy.parameters().stream(), described.metadata().own().stream())
                .toList(),
            notes.entrySet().stream()
                .map(note -> Parameter.of(note.getKey(), note.getValue()))
                .toList(),
            described.metadata().declarations(),
            text);
  }

  private static String take(Map<String, String> notes, String key) {
    return Objects.requireNonNullElse(notes.remove(key), "");
  }

  private static FileMetaData readFooter(MemorySegment bytes, ReadBudget budget)
      throws IOException {
    long end = bytes.byteSize() - TRAILER_BYTES;
    if (end < 0 || FileFormat.of(bytes.asSlice(end + Integer.BYTES)) != FileFormat.PARQUET) {
      throw new EOFException();
    }
    int length = bytes.get(LENGTH, end);
    if (length <= 0 || length > end) {
      throw new EOFException();
    }
    budget.spend((long) FOOTER_COST * length);
    return Util.readFileMetaData(new SegmentStream(bytes.asSlice(end - length, length)), length);
  }

  private static void checkDepth(List<SchemaElement> schema) {
    Deque<Integer> childrenLeft = new ArrayDeque<>();
    for (SchemaElement element : schema) {
      BadInput.require(
          element.getNum_children() <= schema.size() && childrenLeft.size() <= MAX_DEPTH,
          "the Parquet schema is damaged, or nested deeper than the limit of " + MAX_DEPTH);
      if (!childrenLeft.isEmpty()) {
        childrenLeft.push(childrenLeft.pop() - 1);
      }
      childrenLeft.push(element.isSetType() ? 0 : element.getNum_children());
      while (!childrenLeft.isEmpty() && childrenLeft.peek() <= 0) {
        childrenLeft.pop();
      }
    }
  }

  private static boolean isColumn(ColumnDescriptor leaf) {
    return leaf.getMaxRepetitionLevel() == 0
        && Stream.of(leaf.getPath()).mapToLong(String::length).sum() < MAX_NAME_CHARS;
  }

  private static Table voTable(String xml, ReadBudget budget) {
    List<Table> tables =
        xml.isEmpty()
            ? List.of()
            : VoTableFile.tables(MemorySegment.ofArray(xml.getBytes(UTF_8)), budget);
    return tables.isEmpty()
        ? new Assembled(List.of(), Metadata.of(List.of(), new FileText()), List.of())
        : tables.getFirst();
  }

  /** A VOTable's fields go with the columns by name, or else in order. Parquet's own types hold. */
  private static List<Column> describe(List<Column> columns, List<Column> fields) {
    Map<String, Column> byTitle = new HashMap<>();
    fields.forEach(field -> byTitle.put(field.title(), field));
    List<Column> described = new ArrayList<>();
    for (Column column : columns) {
      Column inOrder =
          fields.size() == columns.size() ? fields.get(described.size()) : Column.titled("");
      described.add(
          column.with(
              byTitle.getOrDefault(column.title(), inOrder).declarations().stream()
                  .filter(each -> each.aspect() != Aspect.TYPE)
                  .toList()));
    }
    return described;
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public Metadata metadata() {
    return metadata;
  }

  @Override
  public List<Piece> pieces() {
    return List.of(this::scanRowGroups);
  }

  private void scanRowGroups(Row row, Consumer<Row> visitor) {
    int[] wanted = IntStream.of(row.wantedColumns()).filter(at -> at < leafOf.length).toArray();
    int indexSlot = row.slotOf(leafOf.length);
    long number = 0;
    try {
      for (RowGroup group : rowGroups) {
        ColumnReader[] cursors = new ColumnReader[wanted.length];
        for (int at = 0; at < wanted.length && group.getNum_rows() != 0; at++) {
          cursors[at] = cursor(group, leafOf[wanted[at]]);
        }
        for (long left = group.getNum_rows(); left > 0; left--) {
          for (int at = 0; at < cursors.length; at++) {
            ParquetCells.set(row, row.slotOf(wanted[at]), cursors[at]);
            cursors[at].consume();
          }
          if (indexSlot != Row.ABSENT) {
            row.setInteger(indexSlot, index.orElseThrow().at(number++));
          }
          visitor.accept(row.complete(null));
        }
      }
    } catch (UncheckedIOException e) {
      throw e;
    } catch (IOException | RuntimeException | StackOverflowError e) {
      throw FormatErrors.of("Parquet", e);
    }
  }

  private ColumnReader cursor(RowGroup group, int leaf) throws IOException {
    ColumnDescriptor column = leaves.get(leaf);
    ColumnMetaData chunk = group.getColumns().get(leaf).getMeta_data();
    if (chunk == null
        || group.getColumns().get(leaf).isSetFile_path()
        || chunk.getNum_values() != group.getNum_rows()
        || !chunk.getPath_in_schema().equals(List.of(column.getPath()))) {
      throw new IOException("a column is encrypted, in another file, or not as its row group says");
    }
    return new ColumnReaderImpl(
        column, new ParquetPages(bytes, column, chunk, budget), new PrimitiveConverter() {}, null);
  }
}
