package skytile.alert;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import org.apache.avro.Schema;

/**
 * A schema as a container's header has it, where a subscriber may take it to read older alerts.
 *
 * <p>For those, fastavro needs a history's own record to define {@code Band}, while readers that
 * hold an earlier header need it only to name that. So the schema stays as it is, and gains the two
 * properties with which fastavro stores a schema that it has parsed. It heeds them in a reader's
 * schema and not in a file's, and no other library heeds them at all.
 */
public final class HeaderSchema {
  private static final ObjectMapper JSON = new ObjectMapper();

  private HeaderSchema() {}

  /**
   * It has the record's canonical form, and is that very record if the entries share a detection's.
   *
   * @param record the alert, or a record around it
   */
  public static Schema of(Schema record, Schema alert) {
    if (alert.getField(AlertSchema.HISTORY_TYPE) == null) {
      return record;
    }
    Schema entry = alert.getField("history").schema().getElementType();
    Schema band = entry.getField("band").schema();
    // Written out alone, the entry defines the band.
    ObjectNode named = JSON.createObjectNode();
    named.set(entry.getFullName(), asJson(entry));
    named.set(band.getFullName(), asJson(band));
    named.set(band.getName(), asJson(band));
    Schema header =
        Schema.createRecord(
            record.getName(),
            record.getDoc(),
            record.getNamespace(),
            false,
            record.getFields().stream().map(it -> new Schema.Field(it, it.schema())).toList());
    header.addProp("__fastavro_parsed", true);
    header.addProp("__named_schemas", named);
    return header;
  }

  private static JsonNode asJson(Schema schema) {
    try {
      return JSON.readTree(schema.toString());
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
