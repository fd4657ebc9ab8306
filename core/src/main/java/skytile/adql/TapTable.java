package skytile.adql;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.exposure.Band;

/** A table that a query may name. */
public sealed interface TapTable {
  String schemaName();

  /** As a query writes it. */
  String name();

  String description();

  List<TapColumn> columns();

  /** Has those columns, by the same names. */
  ObjectSchema schema();

  /** All that its columns of text may hold. */
  List<String> texts();

  /** What stands for one of those in the language of {@code where}. */
  String literal(String text);

  default Optional<TapColumn> column(String name) {
    return columns().stream().filter(it -> it.name().equalsIgnoreCase(name)).findFirst();
  }

  /** Each row's value in a column of {@link #schema}. */
  IntFunction<@Nullable Object> values(ObjectRows rows, int column);

  /** The table of objects. */
  record OfObjects(ObjectSchema schema, List<TapColumn> columns) implements TapTable {
    /** It is worked out, so {@code *} leaves it out. */
    private static final TapColumn GAL_LAT =
        new TapColumn("galLat", "double", "deg", "pos.galactic.lat", "Galactic latitude");

    OfObjects(ObjectSchema schema) {
      this(schema, schema.columns().stream().map(TapColumn::of).toList());
    }

    /** VOSI's name for no schema. */
    @Override
    public String schemaName() {
      return "default";
    }

    @Override
    public String name() {
      return "objects";
    }

    @Override
    public String description() {
      return "A row for each object, which sums up its detections that are not withdrawn";
    }

    @Override
    public List<String> texts() {
      return Arrays.stream(Band.values()).map(Band::letter).toList();
    }

    @Override
    public String literal(String text) {
      return "'" + text + "'";
    }

    @Override
    public Optional<TapColumn> column(String name) {
      return name.equalsIgnoreCase(GAL_LAT.name())
          ? Optional.of(GAL_LAT)
          : TapTable.super.column(name);
    }

    @Override
    public IntFunction<@Nullable Object> values(ObjectRows rows, int column) {
      return row -> rows.value(column, row);
    }
  }

  /**
   * A table of {@code TAP_SCHEMA}. It poses as objects with declared columns, so that their filters
   * and orders run on it. Those know only numbers, so a text is its place among the sorted texts.
   */
  record OfMetadata(
      String name, String description, List<TapColumn> columns, List<String> texts, ObjectRows rows)
      implements TapTable {
    @Override
    public String schemaName() {
      return TapSchema.NAME;
    }

    @Override
    public ObjectSchema schema() {
      return rows.schema();
    }

    @Override
    public String literal(String text) {
      return Integer.toString(Collections.binarySearch(texts, text));
    }

    @Override
    public IntFunction<@Nullable Object> values(ObjectRows some, int column) {
      return row ->
          some.value(column, row) instanceof Long code
              ? texts.get(code.intValue())
              : some.value(column, row);
    }
  }
}
