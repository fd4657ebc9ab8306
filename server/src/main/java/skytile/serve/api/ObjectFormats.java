package skytile.serve.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryData;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectColumn;
import skytile.alert.ObjectRecords;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.arrow.TableWriter;
import skytile.filter.ObjectNames;
import skytile.filter.Watchlist;
import skytile.filter.Where;
import skytile.publish.objects.ObjectView;
import skytile.serve.api.ObjectPlaces.Place;
import skytile.serve.http.Call;
import skytile.serve.http.Json;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/** Some columns of objects' rows, as pages and as batches of a table. */
final class ObjectFormats {
  /** A column that the query adds to the table's. */
  private record Added(String name, Schema type, LongFunction<@Nullable Object> ofObject) {}

  private static final Schema TEXT =
      SchemaBuilder.unionOf().nullType().and().stringType().endUnion();

  /** A batch of a table ends with the row that brings it to this. Only names take it so far. */
  private static final int BATCH_BYTES = 2 << 20;

  /**
   * How many copies of two batches there are, in buffers that grow, while they become a table's.
   */
  private static final int BATCH_COPIES = 12;

  /** A value as JSON, with the marks around its name. */
  private static final int MOST_VALUE_TEXT = 28;

  private static final int ESCAPE_BYTES = 6;

  private final int longestNameBytes;
  private final List<ObjectColumn> own;
  private final List<Added> added = new ArrayList<>();

  /** Those that are added count after the table's own. */
  private final int[] chosen;

  /** Without a list of names, with commas between, it has every column. */
  ObjectFormats(ObjectSchema schema, Optional<Vector> centre, Place place, Optional<String> names) {
    own = schema.columns();
    longestNameBytes = place.watchlist().map(Watchlist::longestNameBytes).orElse(0);
    centre.ifPresent(
        at ->
            added.add(
                new Added(
                    ObjectNames.SEPARATION,
                    Schema.create(Schema.Type.DOUBLE),
                    id -> at.separationArcsec(Healpix.shownCentre(id)))));
    place
        .watchlist()
        .ifPresent(
            list -> {
              added.add(new Added("row", Schema.create(Schema.Type.INT), place.rows()::get));
              added.add(
                  new Added("name", TEXT, id -> list.nameOf(place.rows().get(id)).orElse(null)));
            });
    chosen =
        names
            .map(list -> Arrays.stream(list.split(",", -1)).mapToInt(this::indexOf))
            .orElse(IntStream.range(0, names().size()))
            .distinct()
            .toArray();
  }

  /** At least the length of a page of so many rows, in either format. */
  long pageBytes(long rows) {
    List<String> names = names();
    long cells =
        Arrays.stream(chosen).mapToLong(it -> names.get(it).length() + MOST_VALUE_TEXT).sum();
    return rows * (cells + (long) ESCAPE_BYTES * longestNameBytes);
  }

  /** The most memory that it takes to send a table of so many rows. */
  long tableMemoryBytes(long rows, int batchRows) {
    long names = Math.min(BATCH_BYTES, Math.min(rows, batchRows) * longestNameBytes);
    return ObjectView.batchBytes(rows) + BATCH_COPIES * (names + longestNameBytes);
  }

  /** False if the ids alone give all its columns. */
  boolean hasValues() {
    return Arrays.stream(chosen)
        .anyMatch(column -> column > ObjectSchema.DEC && column < own.size());
  }

  Schema avroSchema() {
    return ObjectRecords.schema(
        Arrays.stream(chosen)
            .mapToObj(
                column ->
                    column < own.size()
                        ? ObjectRecords.field(own.get(column))
                        : new Schema.Field(added(column).name, added(column).type))
            .toList());
  }

  /** Gives rows as batches of a table. Other threads encode each while the next is gathered. */
  @SuppressWarnings("ByteBufferBackingArray") // It wraps a whole array.
  void batches(
      Consumer<Consumer<ObjectRows>> all,
      TableWriter table,
      Executor threads,
      Consumer<byte[]> out) {
    Queue<CompletableFuture<Supplier<byte[]>>> encoding = new ArrayDeque<>();
    all.accept(
        rows -> {
          for (int row = 0; row < rows.size(); ) {
            ByteBuffer records = ByteBuffer.allocate(rows.size() * chosen.length * Float.BYTES);
            while (row < rows.size() && records.position() < BATCH_BYTES) {
              records = append(rows, row++, records);
            }
            ByteBuffer full = records;
            encoding.add(
                CompletableFuture.supplyAsync(
                    () -> table.batch(full.array(), full.position()), threads));
            if (encoding.size() > 1) {
              out.accept(Call.await(encoding.remove()).get());
            }
          }
        });
    encoding.forEach(batch -> out.accept(Call.await(batch).get()));
  }

  /**
   * What a page holds.
   *
   * @param rows gives them to a taker, a batch at a time
   */
  record Page(long asOf, Consumer<Consumer<ObjectRows>> rows, Optional<String> next) {}

  /** If the rows fail, nothing is written that looks like the page's end. */
  void writeAvro(Page page, OutputStream bytes) throws IOException {
    var out = new DataFileWriter<>(new GenericDatumWriter<>());
    out.setFlushOnEveryBlock(false);
    out.setMeta("skytile.asOf", page.asOf);
    page.next.ifPresent(text -> out.setMeta("skytile.next", text));
    out.create(avroSchema(), bytes);
    page.rows.accept(
        rows ->
            Uncheck.run(
                () -> {
                  ByteBuffer record = ByteBuffer.allocate(0);
                  for (int row = 0; row < rows.size(); row++) {
                    record = append(rows, row, record.clear());
                    out.appendEncoded(record.flip());
                  }
                }));
    out.close();
  }

  /** Likewise. */
  void writeJson(Page page, OutputStream bytes) throws IOException {
    List<SerializedString> names = names().stream().map(SerializedString::new).toList();
    JsonGenerator json = Json.MAPPER.createGenerator(bytes);
    json.writeStartObject();
    json.writeNumberField("asOf", page.asOf);
    json.writeArrayFieldStart("objects");
    page.rows.accept(rows -> Uncheck.run(() -> writeJson(rows, names, json)));
    json.writeEndArray();
    json.writeStringField("next", page.next.orElse(null));
    json.writeEndObject();
    json.close();
  }

  private void writeJson(ObjectRows rows, List<SerializedString> names, JsonGenerator json)
      throws IOException {
    for (int row = 0; row < rows.size(); row++) {
      json.writeStartObject();
      for (int column : chosen) {
        json.writeFieldName(names.get(column));
        writeJson(rows, column, row, json);
      }
      json.writeEndObject();
    }
  }

  private void writeJson(ObjectRows rows, int column, int row, JsonGenerator json)
      throws IOException {
    switch (value(rows, column, row)) {
      case null -> json.writeNull();
      case Boolean value -> json.writeBoolean(value);
      case Integer value -> json.writeNumber(value);
      case Number value when Double.isInfinite(value.doubleValue()) -> json.writeNull();
      case Float value -> json.writeNumber(value);
      case Double value -> json.writeNumber(value);
      case Object longOrBand -> json.writeString(longOrBand.toString());
    }
  }

  /** Gives the buffer, or a larger one, with a row's Avro record. */
  @SuppressWarnings("ByteBufferBackingArray") // It wraps a whole array.
  private ByteBuffer append(ObjectRows rows, int row, ByteBuffer records) {
    byte[] out = records.array();
    int at = records.position();
    for (int column : chosen) {
      out = ByteArrays.grow(out, at + ObjectRecords.MAX_VALUE_BYTES);
      if (column < own.size()) {
        at = ObjectRecords.write(rows, column, row, out, at);
        continue;
      }
      switch (value(rows, column, row)) {
        case null -> at += BinaryData.encodeInt(0, out, at);
        case Integer number -> at += BinaryData.encodeInt(number, out, at);
        case Double number -> at += BinaryData.encodeDouble(number, out, at);
        case Object name -> {
          byte[] text = name.toString().getBytes(StandardCharsets.UTF_8);
          at += BinaryData.encodeInt(1, out, at);
          at += BinaryData.encodeInt(text.length, out, at);
          out = ByteArrays.grow(out, at + text.length);
          System.arraycopy(text, 0, out, at, text.length);
          at += text.length;
        }
      }
    }
    return ByteBuffer.wrap(out).position(at);
  }

  private @Nullable Object value(ObjectRows rows, int column, int row) {
    return column < own.size()
        ? rows.value(column, row)
        : added(column).ofObject.apply(rows.ids()[row]);
  }

  private Added added(int column) {
    return added.get(column - own.size());
  }

  private List<String> names() {
    return Stream.concat(own.stream().map(ObjectColumn::name), added.stream().map(Added::name))
        .toList();
  }

  private int indexOf(String name) {
    List<String> names = names();
    return IntStream.range(0, names.size())
        .filter(column -> names.get(column).equalsIgnoreCase(name.strip()))
        .findAny()
        .orElseThrow(
            () ->
                new Where.UnknownName(
                    "columns has '%s', but the columns are %s"
                        .formatted(name, String.join(", ", names))));
  }
}
