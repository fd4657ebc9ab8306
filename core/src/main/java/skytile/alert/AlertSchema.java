package skytile.alert;

import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.jspecify.annotations.Nullable;
import skytile.world.Unavailable;

/**
 * How some alerts are encoded. Whatever reads, frames or names alerts goes by this, and not by the
 * {@link Recipe} that worked out their values. Two are equal if their ids are.
 */
public final class AlertSchema {
  /** Set in every id that is a hash, so that it is positive and is no id of an early schema. */
  private static final int HASHED = 1 << 30;

  private final Schema avro;
  private final int id;
  private final List<AlertField> fields;
  private final boolean listsWithdrawn;

  /** For the schemas that were published under a small number. */
  AlertSchema(Schema avro, int id) {
    this.avro = avro;
    this.id = id;
    Schema detection = avro.getField("detection").schema();
    fields =
        AlertField.ALL.stream()
            .filter(
                it ->
                    avro.getField(it.fieldName()) != null
                        || detection.getField(it.fieldName()) != null)
            .toList();
    listsWithdrawn = avro.getField("withdrawnIds") != null;
  }

  AlertSchema(Schema avro) {
    this(avro, hash(avro));
  }

  /** Those that alerts may have, oldest first. */
  public static List<AlertSchema> all() {
    return Recipe.ALL.stream().map(Recipe::schema).distinct().toList();
  }

  /** The one that a stream names in its header. */
  public static AlertSchema of(Schema avro) {
    int hash = hash(avro);
    return all().stream()
        .filter(known -> hash(known.avro) == hash)
        .findFirst()
        .orElseThrow(() -> new Unavailable("the alerts have a later schema: upgrade this program"));
  }

  /** Of the canonical form, which Avro's specification fixes, and which leaves out all remarks. */
  private static int hash(Schema avro) {
    return HASHED | ((int) SchemaNormalization.parsingFingerprint64(avro) & (HASHED - 1));
  }

  public Schema avro() {
    return avro;
  }

  /**
   * Its id on Kafka and in the registry. Consumers cache ids, even across a restore, so an id
   * follows from the schema and is never counted out.
   */
  public int id() {
    return id;
  }

  /** The scalar fields, which are a start of {@link AlertField#ALL}. */
  public List<AlertField> fields() {
    return fields;
  }

  /** Whether {@code withdrawnIds} lies between those and the history. */
  boolean listsWithdrawn() {
    return listsWithdrawn;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AlertSchema schema && id == schema.id;
  }

  @Override
  public int hashCode() {
    return id;
  }

  @Override
  public String toString() {
    return "alert schema " + id;
  }
}
