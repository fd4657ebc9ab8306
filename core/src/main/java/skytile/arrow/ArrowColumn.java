package skytile.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import skytile.exposure.DetectionCodec;

/** Collects Avro values of one field in Arrow's columnar layout, for one record batch. */
final class ArrowColumn {
  /** What a decoder reads. */
  private record Source(byte[] array, int limit) {}

  private static final ByteBuffer NONE = ByteBuffer.allocate(0);

  private final ArrowField field;
  private final Schema.Type type;
  private final ArrowColumn[] children;
  private final BitSet nulls = new BitSet(0);
  private final BitSet truths = new BitSet(0);

  /** Numbers, or the offsets at which strings or lists end. */
  private ByteBuffer values = NONE;

  private ByteBuffer text = NONE;
  private int rows;

  ArrowColumn(ArrowField field) {
    this.field = field;
    type = field.schema().getType();
    children = field.children().stream().map(ArrowColumn::new).toArray(ArrowColumn[]::new);
    if (type == Schema.Type.ARRAY || field.isText()) {
      room(Integer.BYTES).putInt(0);
    }
  }

  /** Collects the records that lie end to end in the first bytes of an array. */
  static ArrowColumn of(ArrowField record, byte[] records, int length) {
    ArrowColumn table = new ArrowColumn(record);
    try {
      BinaryDecoder in = DecoderFactory.get().binaryDecoder(records, 0, length, null);
      while (!in.isEnd()) {
        table.append(in, new Source(records, length));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return table;
  }

  ArrowField field() {
    return field;
  }

  boolean isNull(int row) {
    return nulls.get(row);
  }

  /** A bit for each row, set unless it is null. */
  ByteBuffer validity() {
    BitSet valid = (BitSet) nulls.clone();
    valid.flip(0, rows);
    return bitmap(valid);
  }

  List<ArrowColumn> children() {
    return List.of(children);
  }

  int rows() {
    return rows;
  }

  int nullCount() {
    return nulls.cardinality();
  }

  private void append(BinaryDecoder in, Source source) throws IOException {
    if (field.nullBranch() >= 0 && in.readIndex() == field.nullBranch()) {
      appendNull();
      return;
    }
    switch (type) {
      case LONG -> room(Long.BYTES).putLong(in.readLong());
      case INT -> room(Integer.BYTES).putInt(in.readInt());
      case FLOAT -> room(Float.BYTES).putFloat((float) orNull(rows, in.readFloat()));
      case DOUBLE -> room(Double.BYTES).putDouble(orNull(rows, in.readDouble()));
      case BOOLEAN -> truths.set(rows, in.readBoolean());
      case ENUM -> appendText(field.symbol(in.readEnum()));
      case STRING -> appendText(in.readString().getBytes(UTF_8));
      case RECORD -> {
        for (ArrowColumn child : children) {
          child.append(in, source);
        }
      }
      case ARRAY -> {
        for (long count = in.readArrayStart(); count > 0; count = in.arrayNext()) {
          children[0].append(count, in, source);
        }
        room(Integer.BYTES).putInt(children[0].rows);
      }
      default -> throw new IllegalStateException("no column has the type " + type);
    }
    rows++;
  }

  /** Nearly all bytes are in histories, which are read without asking each field for its type. */
  private void append(long count, BinaryDecoder in, Source source) throws IOException {
    if (!field.isPlainDetection()) {
      for (long i = 0; i < count; i++) {
        append(in, source);
      }
      return;
    }
    int from = source.limit() - in.inputStream().available();
    in.skipFixed(appendDetections(Math.toIntExact(count), source, from) - from);
  }

  private int appendDetections(int count, Source source, int from) {
    // Room for all the entries that may follow, so that no column is copied as it grows.
    int most = (source.limit() - from) / DetectionCodec.MIN_BYTES;
    ArrowColumn band = children[2];
    band.text = band.text.remaining() < most ? grown(band.text, most) : band.text;
    ByteBuffer ids = children[0].room(most * Long.BYTES);
    ByteBuffer mjds = children[1].room(most * Double.BYTES);
    ByteBuffer letterEnds = band.room(most * Integer.BYTES);
    ByteBuffer ras = children[3].room(most * Double.BYTES);
    ByteBuffer decs = children[4].room(most * Double.BYTES);
    ByteBuffer fluxes = children[5].room(most * Float.BYTES);
    ByteBuffer errors = children[6].room(most * Float.BYTES);
    ByteBuffer flags = children[7].room(most * Integer.BYTES);
    var next = new DetectionCodec.Reader(source.array(), from, source.limit());
    for (int row = rows; row < rows + count && next.next(); row++) {
      ids.putLong(next.id());
      mjds.putDouble(children[1].orNull(row, next.mjd()));
      letterEnds.putInt(band.text.put(band.field.symbol(next.bandCode())[0]).position());
      ras.putDouble(children[3].orNull(row, next.ra()));
      decs.putDouble(children[4].orNull(row, next.dec()));
      fluxes.putFloat((float) children[5].orNull(row, next.flux()));
      errors.putFloat((float) children[6].orNull(row, next.fluxErr()));
      flags.putInt(next.flags());
    }
    for (ArrowColumn child : children) {
      child.rows += count;
    }
    rows += count;
    return next.end();
  }

  /** Its own buffers, in the order that Arrow's format gives for its type. */
  List<ByteBuffer> buffers() {
    List<ByteBuffer> buffers = new ArrayList<>();
    buffers.add(nulls.isEmpty() ? NONE : validity());
    if (type == Schema.Type.BOOLEAN) {
      buffers.add(bitmap(truths));
    } else if (type != Schema.Type.RECORD) {
      buffers.add(values.slice(0, values.position()));
    }
    if (field.isText()) {
      buffers.add(text.slice(0, text.position()));
    }
    return buffers;
  }

  /** A null still takes a row in the buffers, and in those of a record's fields. */
  private void appendNull() {
    nulls.set(rows++);
    switch (type) {
      case LONG, DOUBLE -> room(Long.BYTES).putLong(0);
      case INT, FLOAT -> room(Integer.BYTES).putInt(0);
      case ENUM, STRING -> appendText(new byte[0]);
      case ARRAY -> room(Integer.BYTES).putInt(children[0].rows);
      default -> children().forEach(ArrowColumn::appendNull);
    }
  }

  /** NaN becomes a null, which is stored as zero. */
  private double orNull(int row, double value) {
    if (Double.isNaN(value)) {
      nulls.set(row);
      return 0;
    }
    return value;
  }

  private void appendText(byte[] utf8) {
    if (text.remaining() < utf8.length) {
      text = grown(text, utf8.length);
    }
    text.put(utf8);
    room(Integer.BYTES).putInt(text.position());
  }

  private ByteBuffer room(int bytes) {
    if (values.remaining() < bytes) {
      values = grown(values, bytes);
    }
    return values;
  }

  private ByteBuffer bitmap(BitSet bits) {
    return ByteBuffer.allocate(Math.ceilDiv(rows, 8)).put(bits.toByteArray()).clear();
  }

  private static ByteBuffer grown(ByteBuffer full, int more) {
    return ByteBuffer.allocate(Math.max(64, 2 * full.position() + more))
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(full.slice(0, full.position()));
  }
}
