package skytile.alert;

import java.util.List;
import java.util.function.Function;
import org.apache.avro.Schema;

/**
 * The form of a schema with which the alerts of all its survey's schemas can be read.
 *
 * <p>fastavro matches no definition in a writer's schema with a name in a reader's. Entries of a
 * history that have their own record only name the type of {@code band}, which older schemas define
 * there. This form defines it again. Alerts are never written under it, since a reader that holds
 * the plain form could then not read them, for the same reason.
 */
public record ReadersSchema(int id, Schema avro) {
  /** It encodes as the given schema does, and is that very schema where the records are shared. */
  public static ReadersSchema of(AlertSchema written) {
    Schema alert = written.avro();
    if (alert.getField(AlertSchema.HISTORY_TYPE) == null) {
      return new ReadersSchema(written.id(), alert);
    }
    Schema entry = alert.getField("history").schema().getElementType();
    Schema band = entry.getField("band").schema();
    Schema ownBand =
        Schema.createEnum(band.getName(), null, entry.getNamespace(), band.getEnumSymbols());
    Schema entries = Schema.createArray(with(entry, List.of("band"), ownBand));
    Schema avro = with(alert, List.of(AlertSchema.HISTORY_TYPE, "history"), entries);
    return new ReadersSchema(AlertSchema.hash(avro), avro);
  }

  /** A record with another type for some fields. */
  private static Schema with(Schema record, List<String> names, Schema type) {
    Function<Schema.Field, Schema.Field> copy =
        field -> new Schema.Field(field, names.contains(field.name()) ? type : field.schema());
    return Schema.createRecord(
        record.getName(),
        null,
        record.getNamespace(),
        false,
        record.getFields().stream().map(copy).toList());
  }
}
