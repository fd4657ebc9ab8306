package skytile.table.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.ColumnNames;
import skytile.table.Declaration.Aspect;
import skytile.table.FileText;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/** The schema that Arrow keeps in a Parquet footer, where a field's metadata may hold its unit. */
final class ArrowSchema {
  private static final Map<String, Aspect> KEYS =
      Map.of(
          "unit", Aspect.UNIT,
          "units", Aspect.UNIT,
          "ucd", Aspect.UCD,
          "frame", Aspect.FRAME,
          "equinox", Aspect.EQUINOX,
          "timesys", Aspect.TIME_SCALE,
          "timescale", Aspect.TIME_SCALE);
  private static final int MAX_DECLARATIONS = 16;

  private final Map<String, Column> byName = new HashMap<>();
  private final FileText text;

  /** Offsets may point at one part many times over, so the walk is held to the schema's size. */
  private int stepsLeft;

  ArrowSchema(String base64, FileText text) {
    this.text = text;
    if (base64.isEmpty()) {
      return;
    }
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getDecoder().decode(base64)).order(ByteOrder.LITTLE_ENDIAN);
    stepsLeft = bytes.remaining() / Integer.BYTES;
    // A message opens with its length, which newer writers put after a marker of -1.
    bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(bytes.slice()).header(new Schema());
    for (int at = 0; at < schema.fieldsLength(); at++) {
      read(schema.fields(at), "");
    }
  }

  List<Column> describe(List<Column> columns) {
    return columns.stream()
        .map(c -> c.with(byName.getOrDefault(c.title(), Column.titled("")).declarations()))
        .toList();
  }

  private void read(org.apache.arrow.flatbuf.Field field, String prefix) {
    String name =
        prefix + StringUtils.left(text(field.nameAsByteBuffer()), ParquetTable.MAX_NAME_CHARS);
    // Parquet stores a duration as a plain number.
    Column facts =
        Column.titled("")
            .with(Aspect.UNSUPPORTED, field.typeType() == Type.Duration ? "durations" : null);
    for (int at = 0; at < field.customMetadataLength(); at++) {
      KeyValue entry = field.customMetadata(at);
      String key = text(entry.keyAsByteBuffer());
      String value = text(entry.valueAsByteBuffer());
      Aspect aspect = KEYS.get(ColumnNames.key(key));
      if (aspect == null) {
        text.speakOf(name);
        text.addNote(key, value);
        text.speakOf("");
      } else {
        facts = facts.with(aspect, StringUtils.left(value, ParquetTable.MAX_NAME_CHARS));
        require(facts.declarations().size() <= MAX_DECLARATIONS);
      }
    }
    if (!facts.declarations().isEmpty()) {
      byName.put(name, facts);
    }
    for (int at = 0;
        at < field.childrenLength() && name.length() < ParquetTable.MAX_NAME_CHARS;
        at++) {
      read(field.children(at), name + ".");
    }
  }

  private String text(@Nullable ByteBuffer bytes) {
    stepsLeft -= 1 + (bytes == null ? 0 : bytes.remaining() / Long.BYTES);
    require(stepsLeft >= 0);
    return bytes == null ? "" : UTF_8.decode(bytes).toString();
  }

  private static void require(boolean holds) {
    BadInput.require(holds, "the Arrow schema in the Parquet file repeats itself");
  }
}
