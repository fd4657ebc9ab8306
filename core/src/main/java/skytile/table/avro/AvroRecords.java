package skytile.table.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import skytile.table.Row;
import skytile.table.SegmentStream;
import skytile.world.BadInput;

/** The records of one unpacked Avro block, read in time that follows its size. */
final class AvroRecords {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_DECIMAL_BYTES = 32;

  /** Nulls and empty records take no bytes, so a few bytes can declare any number of them. */
  private static final int MAX_VALUES_PER_BYTE = 8;

  /** A larger block is read where it lies, which may be a file of more than the heap's size. */
  private static final int MAX_COPIED_BYTES = 256 << 10;

  private final AvroLayout.Part[] fields;
  private final BinaryDecoder in;
  private long valuesLeft;

  AvroRecords(AvroLayout layout, MemorySegment block) {
    fields = layout.fields();
    in =
        block.byteSize() <= MAX_COPIED_BYTES
            ? DecoderFactory.get().binaryDecoder(block.toArray(ValueLayout.JAVA_BYTE), null)
            : DecoderFactory.get().binaryDecoder(new SegmentStream(block), null);
    valuesLeft = MAX_VALUES_PER_BYTE * block.byteSize();
  }

  void scan(long records, Row row, Consumer<Row> visitor) throws IOException {
    for (long record = 0; record < records; record++) {
      if (in.isEnd()) {
        throw new EOFException();
      }
      readFields(fields, row);
      visitor.accept(row.complete(null));
    }
    if (!in.isEnd()) {
      throw new IOException("a block holds more than the records that it declares");
    }
  }

  private void readFields(AvroLayout.Part[] parts, Row row) throws IOException {
    spend(parts.length + 1);
    for (AvroLayout.Part part : parts) {
      AvroSchema schema = part.schema();
      if (part.fields().length > 0) {
        if (schema.type() == Schema.Type.UNION
            && choose(schema.branches()).type() == Schema.Type.NULL) {
          row.setEmpty(part.first(), part.end());
        } else {
          readFields(part.fields(), row);
        }
      } else if (row.slotOf(part.first()) == Row.ABSENT) {
        skip(schema, 0);
      } else {
        read(schema, row, row.slotOf(part.first()));
      }
    }
  }

  private void read(AvroSchema schema, Row row, int slot) throws IOException {
    switch (schema.type()) {
      case DOUBLE -> row.setReal(slot, in.readDouble());
      case FLOAT -> row.setReal(slot, in.readFloat());
      case INT -> row.setInteger(slot, in.readInt());
      case LONG -> row.setInteger(slot, in.readLong());
      case BOOLEAN -> row.setBoolean(slot, in.readBoolean());
      case NULL -> row.setEmpty(slot);
      case UNION -> read(choose(schema.branches()), row, slot);
      case ENUM -> row.parse(slot, choose(schema.symbols()));
      case STRING -> readText(row, slot);
      default -> {
        if (schema.isDecimal()) {
          readDecimal(schema, row, slot);
        } else {
          skip(schema, 0);
          row.parse(slot, "a value of type " + schema.type().getName());
        }
      }
    }
  }

  private void readDecimal(AvroSchema schema, Row row, int slot) throws IOException {
    long length = schema.type() == Schema.Type.FIXED ? schema.fixedBytes() : in.readLong();
    if (length == 0 || length > MAX_DECIMAL_BYTES) {
      skipBytes(length);
      row.parse(slot, "a decimal of " + length + " bytes");
      return;
    }
    byte[] unscaled = new byte[checkLength(length)];
    in.readFixed(unscaled);
    row.parse(
        slot, new BigDecimal(new BigInteger(unscaled), schema.properties().scale()).toString());
  }

  private void readText(Row row, int slot) throws IOException {
    long length = in.readLong();
    if (length > Row.MAX_TEXT_BYTES) {
      skipBytes(length);
      row.setOverlong(slot, length);
      return;
    }
    byte[] text = new byte[checkLength(length)];
    in.readFixed(text);
    row.parse(slot, new String(text, UTF_8));
  }

  private void skip(AvroSchema schema, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new BadInput("an Avro value is nested deeper than the limit of " + MAX_DEPTH);
    }
    switch (schema.type()) {
      case NULL -> {}
      case BOOLEAN -> in.skipFixed(1);
      case INT, LONG, ENUM -> in.readLong();
      case FLOAT -> in.skipFixed(Float.BYTES);
      case DOUBLE -> in.skipFixed(Double.BYTES);
      case FIXED -> skipBytes(schema.fixedBytes());
      case STRING, BYTES -> skipBytes(in.readLong());
      case UNION -> skip(choose(schema.branches()), depth + 1);
      case ARRAY -> skipItems(schema.item(), false, depth + 1);
      case MAP -> skipItems(schema.item(), true, depth + 1);
      case RECORD -> {
        spend(schema.members().size());
        for (AvroSchema.Member field : schema.members()) {
          skip(field.schema(), depth + 1);
        }
      }
    }
  }

  private void skipItems(AvroSchema item, boolean keyed, int depth) throws IOException {
    for (long count = in.readLong(); count != 0; count = in.readLong()) {
      if (count < 0) {
        skipBytes(in.readLong());
      }
      for (long at = 0; at < count; at++) {
        spend(1);
        skipBytes(keyed ? in.readLong() : 0);
        skip(item, depth);
      }
    }
  }

  private <T> T choose(List<T> choices) throws IOException {
    int index = in.readInt();
    if (index < 0 || index >= choices.size()) {
      throw new IOException("a value is choice " + index + " of only " + choices.size());
    }
    return choices.get(index);
  }

  private void skipBytes(long length) throws IOException {
    in.skipFixed(checkLength(length));
  }

  private static int checkLength(long length) throws EOFException {
    if (length < 0 || length > AvroCodec.MAX_BLOCK_BYTES) {
      throw new EOFException();
    }
    return (int) length;
  }

  private void spend(int values) {
    valuesLeft -= values;
    if (valuesLeft < 0) {
      throw new BadInput(
          "an Avro block declares more than the limit of "
              + MAX_VALUES_PER_BYTE
              + " values a byte");
    }
  }
}
