package skytile.alert;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Edition;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * How some alerts are encoded. Whatever reads, frames or names alerts goes by this, and not by the
 * {@link Recipe} that worked out their values.
 */
public final class AlertSchema {
  /** Set in every id that is a hash, so that it is positive and is no id of an early schema. */
  private static final int HASHED = 1 << 30;

  private static final int MAX_CORE_HEAD_BYTES = 160;

  /** Readers match records by their short names, so this keeps that of the entries. */
  private static final String HISTORY_SPACE = "skytile.history";

  /**
   * An array that is always empty. It follows a detection whose record the entries do not share,
   * and defines theirs, so that {@code history} can name its type as it does in earlier schemas.
   * fastavro matches no definition in a writer's schema with a name in a reader's.
   */
  static final String HISTORY_TYPE = "historyType";

  private final Schema avro;
  private final int id;
  private final List<AlertField> fields;
  private final boolean listsWithdrawn;
  private final List<Column> columns;
  private final DetectionLayout detection;
  private final DetectionLayout history;

  /** For the schemas that were published under a small number. */
  AlertSchema(Schema avro, int id) {
    this(avro, id, List.of());
  }

  AlertSchema(Schema avro) {
    this(avro, hash(avro));
  }

  private AlertSchema(Schema avro, int id, List<Column> columns) {
    this.columns = List.copyOf(columns);
    detection = DetectionLayout.of(columns);
    history = detection.ofHistories();
    this.avro = avro;
    this.id = id;
    Schema own = avro.getField("detection").schema();
    fields =
        AlertField.ALL.stream()
            .filter(
                it -> avro.getField(it.fieldName()) != null || own.getField(it.fieldName()) != null)
            .toList();
    listsWithdrawn = avro.getField("withdrawnIds") != null;
  }

  /** The same with a survey's columns, of a schema that has none. */
  AlertSchema with(List<Column> declared) {
    DetectionLayout all = DetectionLayout.of(declared);
    Schema own = record(avro.getNamespace(), all);
    boolean areAlike = all.ofHistories().equals(all);
    Schema entries = Schema.createArray(areAlike ? own : record(HISTORY_SPACE, all.ofHistories()));
    List<Schema.Field> wider = new ArrayList<>();
    for (Schema.Field field : avro.getFields()) {
      boolean isOwn = field.name().equals("detection");
      wider.add(
          new Schema.Field(
              field, isOwn ? own : field.name().equals("history") ? entries : field.schema()));
      if (isOwn && !areAlike) {
        wider.add(
            new Schema.Field(
                HISTORY_TYPE,
                entries,
                "Always empty. It defines the type of the history",
                List.of()));
      }
    }
    Schema alert = Schema.createRecord(avro.getName(), null, avro.getNamespace(), false, wider);
    return new AlertSchema(alert, hash(alert), declared);
  }

  private Schema record(String namespace, DetectionLayout layout) {
    Schema core = avro.getField("detection").schema();
    Stream<Schema.Field> first =
        core.getFields().stream().map(it -> new Schema.Field(it, it.schema()));
    return Schema.createRecord(
        core.getName(),
        null,
        namespace,
        false,
        Stream.concat(first, layout.avroFields().stream()).toList());
  }

  /** Those that a survey with these columns may have had, oldest first. */
  public static List<AlertSchema> all(List<Column> declared) {
    Stream<Recipe> widening =
        IntStream.rangeClosed(1, declared.size())
            .mapToObj(count -> Recipe.of(new Edition(Recipe.NEWEST, declared.subList(0, count))));
    return Stream.concat(Recipe.ALL.stream(), widening).map(Recipe::schema).distinct().toList();
  }

  /** Refuses a new column whose schema would have an earlier schema's id. */
  public static void requireNewIds(List<Column> declared, List<Column> added) {
    List<Column> columns = Stream.concat(declared.stream(), added.stream()).toList();
    Set<Integer> ids = new HashSet<>();
    for (AlertSchema schema : all(columns)) {
      int readersId = ReadersSchema.of(schema).id();
      boolean isNew = ids.add(schema.id) && (readersId == schema.id || ids.add(readersId));
      if (!isNew && schema.columns.size() > declared.size()) {
        throw new BadInput(
            "with %s, the alerts' schema would by chance have the id %s of an earlier one; choose another name"
                .formatted(schema.columns.getLast().name(), schema.id));
      }
    }
  }

  /** The one that a stream names in its header. */
  public static AlertSchema of(Schema avro) {
    int hash = hash(avro);
    Recipe withColumns = Recipe.of(new Edition(Recipe.NEWEST, columnsOf(avro)));
    return Stream.concat(Recipe.ALL.stream(), Stream.of(withColumns))
        .map(Recipe::schema)
        .filter(known -> hash(known.avro) == hash)
        .findFirst()
        .orElseThrow(() -> new Unavailable("the alerts have a later schema: upgrade this program"));
  }

  /** No core field of a detection is a union. */
  private static List<Column> columnsOf(Schema alert) {
    Schema entry = alert.getField("history").schema().getElementType();
    List<Column> columns = new ArrayList<>();
    for (Schema.Field field : alert.getField("detection").schema().getFields()) {
      for (Column.Type type : Column.Type.values()) {
        if (field.schema().isUnion() && field.schema().getIndexNamed(type.label()) != null) {
          columns.add(new Column(field.name(), type, entry.getField(field.name()) != null));
        }
      }
    }
    return columns;
  }

  /** Of the canonical form, which Avro's specification fixes, and which leaves out all remarks. */
  static int hash(Schema avro) {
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

  /** The survey's own columns, by number. */
  public List<Column> columns() {
    return columns;
  }

  /** The record of an alert's own detection. */
  public DetectionLayout detection() {
    return detection;
  }

  /** The record of each entry of a history. */
  public DetectionLayout history() {
    return history;
  }

  /** The length of {@link #HISTORY_TYPE}, which is a zero byte if there is such a field. */
  int historyTypeBytes() {
    return history.size() < detection.size() ? 1 : 0;
  }

  /** No alert's head is longer, but for its {@code withdrawnIds}. */
  public int maxHeadBytes() {
    return MAX_CORE_HEAD_BYTES + detection.maxAddedBytes() + historyTypeBytes();
  }

  /** Whether {@code withdrawnIds} lies between the scalar fields and the history. */
  boolean listsWithdrawn() {
    return listsWithdrawn;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AlertSchema schema && id == schema.id && columns.equals(schema.columns);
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
