package skytile.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.flatbuffers.FlatBufferBuilder;
import java.util.List;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Type;
import org.apache.avro.Schema;

/**
 * An Avro field as Arrow types it. A record is a struct, an array a list, and {@code flags} is
 * unsigned. An enum is a string, because DuckDB cannot read a dictionary inside a list.
 */
final class ArrowField {
  private static final List<String> DETECTION =
      List.of("detectionId", "mjd", "band", "ra", "dec", "flux", "fluxErr", "flags");

  private final String name;
  private final Schema schema;
  private final int nullBranch;
  private final List<ArrowField> children;
  private final byte[][] symbols;
  private final boolean isPlainDetection;

  ArrowField(String name, Schema declared) {
    this.name = name;
    if (declared.isUnion() && (declared.getTypes().size() != 2 || !declared.isNullable())) {
      throw new IllegalArgumentException(name + " is a union of more than a type and null");
    }
    nullBranch = declared.isUnion() ? declared.getIndexNamed("null") : -1;
    schema = declared.isUnion() ? declared.getTypes().get(1 - nullBranch) : declared;
    children =
        switch (schema.getType()) {
          case RECORD ->
              schema.getFields().stream().map(f -> new ArrowField(f.name(), f.schema())).toList();
          case ARRAY -> List.of(new ArrowField("item", schema.getElementType()));
          default -> List.of();
        };
    List<String> names = schema.getType() == Schema.Type.ENUM ? schema.getEnumSymbols() : List.of();
    symbols = names.stream().map(symbol -> symbol.getBytes(UTF_8)).toArray(byte[][]::new);
    isPlainDetection = children.stream().map(ArrowField::name).toList().equals(DETECTION);
  }

  /** Whether it is a record that {@link skytile.exposure.DetectionCodec} reads. */
  boolean isPlainDetection() {
    return isPlainDetection;
  }

  String name() {
    return name;
  }

  boolean isUnsigned() {
    return name.equals("flags");
  }

  /** Without the union that may make it optional. */
  Schema schema() {
    return schema;
  }

  /** Which branch of that union is null, or -1 if there is no union. */
  int nullBranch() {
    return nullBranch;
  }

  List<ArrowField> children() {
    return children;
  }

  boolean isText() {
    return schema.getType() == Schema.Type.ENUM || schema.getType() == Schema.Type.STRING;
  }

  byte[] symbol(int index) {
    return symbols[index];
  }

  /** Writes the vector of its children's descriptions, and returns its offset. */
  int describeChildren(FlatBufferBuilder out) {
    return Field.createChildrenVector(
        out, children.stream().mapToInt(child -> child.describe(out)).toArray());
  }

  private int describe(FlatBufferBuilder out) {
    record Typed(byte kind, int offset) {}
    Typed type =
        switch (schema.getType()) {
          case LONG -> new Typed(Type.Int, Int.createInt(out, Long.SIZE, true));
          case INT -> new Typed(Type.Int, Int.createInt(out, Integer.SIZE, !isUnsigned()));
          case FLOAT ->
              new Typed(
                  Type.FloatingPoint, FloatingPoint.createFloatingPoint(out, Precision.SINGLE));
          case DOUBLE ->
              new Typed(
                  Type.FloatingPoint, FloatingPoint.createFloatingPoint(out, Precision.DOUBLE));
          case BOOLEAN -> new Typed(Type.Bool, emptyTable(out));
          case ENUM, STRING -> new Typed(Type.Utf8, emptyTable(out));
          case RECORD -> new Typed(Type.Struct_, emptyTable(out));
          case ARRAY -> new Typed(Type.List, emptyTable(out));
          default -> throw new IllegalArgumentException(name + " has no Arrow type: " + schema);
        };
    int nameOffset = out.createString(name);
    int childrenOffset = describeChildren(out);
    // Every field is nullable, as in tables that users make, so that the two can be joined up.
    return Field.createField(
        out, nameOffset, true, type.kind(), type.offset(), 0, childrenOffset, 0);
  }

  private static int emptyTable(FlatBufferBuilder out) {
    out.startTable(0);
    return out.endTable();
  }
}
