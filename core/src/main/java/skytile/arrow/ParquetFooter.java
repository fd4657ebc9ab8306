package skytile.arrow;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** What a flat Parquet file has around its {@linkplain ParquetGroup row groups}. */
public final class ParquetFooter {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  /** How much a file holds, and where its footer begins. */
  public record Extent(long rows, int groups, long footerOffset) {}

  private final String name;
  private final List<SchemaElement> fields;
  private final List<RowGroup> groups = new ArrayList<>();
  private final Map<String, String> notes = new TreeMap<>();
  private long offset = MAGIC.length;

  public ParquetFooter(String name, List<SchemaElement> fields) {
    this.name = name;
    this.fields = fields;
  }

  /** Adds entries to the file's metadata. */
  public ParquetFooter with(Map<String, String> moreNotes) {
    notes.putAll(moreNotes);
    return this;
  }

  public static byte[] header() {
    return MAGIC.clone();
  }

  /** Notes the group whose bytes come next in the file. */
  public void add(RowGroup about) {
    place(about);
    groups.add(about);
  }

  /** The same for a caller that keeps the groups itself. */
  void place(RowGroup about) {
    for (ColumnChunk column : about.columns) {
      column.meta_data.data_page_offset += offset;
      column.meta_data.dictionary_page_offset += offset;
    }
    offset += about.total_compressed_size;
  }

  public Extent extent() {
    return new Extent(
        groups.stream().mapToLong(RowGroup::getNum_rows).sum(), groups.size(), offset);
  }

  /**
   * The end of the file.
   *
   * @param longsWithNulls pandas reads whole numbers beside a null as floats, which lose an id's
   *     digits, unless they are named here
   */
  public byte[] bytes(Collection<String> longsWithNulls) {
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    write(extent().rows(), groups, longsWithNulls, footer);
    return footer.toByteArray();
  }

  /** The same, for a summary of other files' groups. It gets each from the list once, in order. */
  public void write(
      long rows, List<RowGroup> itsGroups, Collection<String> longsWithNulls, OutputStream out) {
    List<SchemaElement> schema = new ArrayList<>(fields);
    schema.addFirst(new SchemaElement(name).setNum_children(fields.size()));
    // Readers trust minima and maxima only with a named writer and a stated order.
    FileMetaData about =
        new FileMetaData(1, schema, rows, itsGroups)
            .setCreated_by("skytile version 4")
            .setColumn_orders(
                Collections.nCopies(fields.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    if (!longsWithNulls.isEmpty()) {
      about.addToKey_value_metadata(new KeyValue("pandas").setValue(noteForPandas(longsWithNulls)));
    }
    notes.forEach((key, note) -> about.addToKey_value_metadata(new KeyValue(key).setValue(note)));
    CountingOutputStream counted = new CountingOutputStream(out);
    try {
      Util.writeFileMetaData(about, counted);
      BytesUtils.writeIntLittleEndian(out, counted.getCount());
      out.write(MAGIC);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String noteForPandas(Collection<String> longsWithNulls) {
    ObjectNode note = JsonNodeFactory.instance.objectNode();
    note.putArray("index_columns");
    note.putArray("column_indexes");
    ArrayNode columns = note.putArray("columns");
    for (String name : longsWithNulls) {
      columns
          .addObject()
          .put("name", name)
          .put("field_name", name)
          .put("pandas_type", "int64")
          .put("numpy_type", "Int64")
          .putNull("metadata");
    }
    return note.toString();
  }
}
