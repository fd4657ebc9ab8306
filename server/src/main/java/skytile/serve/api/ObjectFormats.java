package skytile.serve.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryData;
import skytile.alert.ObjectColumn;
import skytile.alert.ObjectRecords;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.arrow.TableWriter;
import skytile.filter.ObjectNames;
import skytile.serve.http.Json;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.BadInput;

/** Some columns of objects' rows, as pages and as batches of a table. */
final class ObjectFormats {
  private static final ObjectColumn SEPARATION =
      new ObjectColumn(
          ObjectNames.SEPARATION,
          ObjectColumn.Type.DOUBLE,
          false,
          "arcsec",
          "pos.angDistance",
          "The anchor's distance from the centre of the cone");

  /** The schema's, and then the separation if there is a centre. */
  private final List<ObjectColumn> offered;

  private final int separation;
  private final Optional<Vector> centre;
  private final int[] chosen;

  /** Without a list of names, with commas between, it has every column. */
  ObjectFormats(ObjectSchema schema, Optional<Vector> centre, Optional<String> names) {
    this.centre = centre;
    offered = new ArrayList<>(schema.columns());
    separation = offered.size();
    centre.ifPresent(_ -> offered.add(SEPARATION));
    chosen =
        names
            .map(list -> Arrays.stream(list.split(",", -1)).mapToInt(this::indexOf))
            .orElse(IntStream.range(0, offered.size()))
            .distinct()
            .toArray();
  }

  int columns() {
    return chosen.length;
  }

  /** False if the ids alone give all its columns. */
  boolean hasValues() {
    return Arrays.stream(chosen)
        .anyMatch(column -> column > ObjectSchema.DEC && column < separation);
  }

  Schema avroSchema() {
    return ObjectRecords.schema(
        Arrays.stream(chosen).mapToObj(offered::get).map(ObjectRecords::field).toList());
  }

  byte[] batch(ObjectRows rows, TableWriter table) {
    byte[] records = new byte[rows.size() * chosen.length * ObjectRecords.MAX_VALUE_BYTES];
    int end = 0;
    for (int row = 0; row < rows.size(); row++) {
      end = writeRecord(rows, row, records, end);
    }
    return table.batch(records, end).get();
  }

  byte[] avroPage(long asOf, List<ObjectRows> batches, Optional<String> next) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var out = new DataFileWriter<>(new GenericDatumWriter<>())) {
      out.setMeta("skytile.asOf", asOf);
      next.ifPresent(text -> out.setMeta("skytile.next", text));
      out.create(avroSchema(), bytes);
      byte[] record = new byte[chosen.length * ObjectRecords.MAX_VALUE_BYTES];
      for (ObjectRows rows : batches) {
        for (int row = 0; row < rows.size(); row++) {
          out.appendEncoded(ByteBuffer.wrap(record, 0, writeRecord(rows, row, record, 0)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  byte[] jsonPage(long asOf, List<ObjectRows> batches, Optional<String> next) {
    List<SerializedString> names =
        offered.stream().map(it -> new SerializedString(it.name())).toList();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
      json.writeStartObject();
      json.writeNumberField("asOf", asOf);
      json.writeArrayFieldStart("objects");
      for (ObjectRows rows : batches) {
        for (int row = 0; row < rows.size(); row++) {
          json.writeStartObject();
          for (int column : chosen) {
            json.writeFieldName(names.get(column));
            writeJson(rows, column, row, json);
          }
          json.writeEndObject();
        }
      }
      json.writeEndArray();
      json.writeStringField("next", next.orElse(null));
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private void writeJson(ObjectRows rows, int column, int row, JsonGenerator json)
      throws IOException {
    switch (column == separation ? (Object) separationArcsec(rows, row) : rows.value(column, row)) {
      case null -> json.writeNull();
      case Boolean value -> json.writeBoolean(value);
      case Integer value -> json.writeNumber(value);
      case Number value when Double.isInfinite(value.doubleValue()) -> json.writeNull();
      case Float value -> json.writeNumber(value);
      case Double value -> json.writeNumber(value);
      case Object longOrBand -> json.writeString(longOrBand.toString());
    }
  }

  private int writeRecord(ObjectRows rows, int row, byte[] out, int offset) {
    int at = offset;
    for (int column : chosen) {
      at =
          column == separation
              ? at + BinaryData.encodeDouble(separationArcsec(rows, row), out, at)
              : ObjectRecords.write(rows, column, row, out, at);
    }
    return at;
  }

  private double separationArcsec(ObjectRows rows, int row) {
    return centre.orElseThrow().separationArcsec(Healpix.centreVector(rows.ids()[row]));
  }

  private int indexOf(String name) {
    List<String> names = offered.stream().map(ObjectColumn::name).toList();
    return IntStream.range(0, names.size())
        .filter(column -> names.get(column).equalsIgnoreCase(name.strip()))
        .findAny()
        .orElseThrow(
            () ->
                new BadInput(
                    "columns has '%s', but the columns are %s"
                        .formatted(name, String.join(", ", names))));
  }
}
