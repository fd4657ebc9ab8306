package skytile.export;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.util.ByteBufferBackedOutputStream;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.values.bitpacking.BytePacker;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import skytile.alert.ObjectColumn.Type;
import skytile.arrow.ParquetGroup;
import skytile.export.Layout.Bits;
import skytile.export.Layout.Field;
import skytile.exposure.Band;

/**
 * Makes Parquet's pages of some rows, a column at a time. It uses only the plain encoding and
 * dictionaries, which every reader knows.
 */
final class ColumnEncoder {
  /** A dictionary is given up once it has over one value for so many rows. */
  private static final int LEAST_REPEATS = 4;

  private static final int GROUP = 8;
  private static final int HEADER_BYTES = 64;

  private final Rows rows;
  private final long[] values;
  private final int[] codes;
  private final ByteBuffer page;
  private final Long2IntOpenHashMap indexes = new Long2IntOpenHashMap(1024, 0.25f);

  /** How many of the column's values are not null. */
  private int count;

  ColumnEncoder(Rows rows) {
    this.rows = rows;
    values = new long[rows.size()];
    codes = new int[rows.size() + GROUP];
    page = buffer((Long.BYTES + 1) * rows.size() + HEADER_BYTES);
    indexes.defaultReturnValue(-1);
  }

  void write(Field field, SchemaElement element, ParquetGroup into) {
    page.clear();
    gather(field);
    Type type = field.type();
    Statistics statistics;
    ColumnMetaData written;
    if (field.repeats() && type != Type.BOOLEAN && index()) {
      long[] distinct = new long[indexes.size()];
      indexes.long2IntEntrySet().fastForEach(it -> distinct[it.getIntValue()] = it.getLongKey());
      ByteBuffer dictionary = buffer(Long.BYTES * distinct.length);
      putPlain(type, distinct, distinct.length, dictionary);
      // Whole bytes, because Zstandard finds nothing in codes that straddle them.
      int width = Math.max(1, BytesUtils.getWidthFromMaxInt(distinct.length - 1));
      width = width <= 2 ? width : width <= 4 ? 4 : Byte.SIZE * Math.ceilDiv(width, Byte.SIZE);
      page.put((byte) width);
      putRun(count, width);
      statistics = range(type, distinct, distinct.length);
      written = into.addIndexed(element, distinct.length, dictionary, page);
    } else {
      if (type == Type.BOOLEAN) {
        for (int at = 0; at < count; at++) {
          codes[at] = (int) values[at];
        }
        putCodes(count, 1);
      } else {
        putPlain(type, values, count, page);
      }
      statistics = range(type, values, count);
      written = into.addPlain(element, page);
    }
    written.setStatistics(statistics.setNull_count((long) rows.size() - count));
  }

  /** Collects the values that are not null, and starts the page with which those are. */
  private void gather(Field field) {
    Bits value = field.value();
    if (!field.isOptional()) {
      for (int row = 0; row < values.length; row++) {
        values[row] = rows.get(row, value);
      }
      count = values.length;
      return;
    }
    Bits present = field.present();
    int found = 0;
    for (int row = 0; row < values.length; row++) {
      codes[row] = (int) rows.get(row, present);
      values[found] = rows.get(row, value);
      found += codes[row];
    }
    count = found;
    page.putInt(0);
    putRun(values.length, 1);
    page.putInt(0, page.position() - Integer.BYTES);
  }

  /** Numbers the distinct values, unless there are none or too many. */
  private boolean index() {
    indexes.clear();
    int most = Math.max(Band.values().length, count / LEAST_REPEATS);
    for (int at = 0, code = 0; at < count; at++) {
      if (at == 0 || values[at] != values[at - 1]) {
        code = indexes.get(values[at]);
        if (code < 0) {
          code = indexes.size();
          if (code == most) {
            return false;
          }
          indexes.put(values[at], code);
        }
      }
      codes[at] = code;
    }
    return count > 0;
  }

  /** Writes the first codes as one bit-packed run of Parquet's hybrid encoding. */
  private void putRun(int size, int width) {
    try {
      BytesUtils.writeUnsignedVarInt(
          Math.ceilDiv(size, GROUP) << 1 | 1, new ByteBufferBackedOutputStream(page));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    putCodes(size, width);
  }

  private void putCodes(int size, int width) {
    Arrays.fill(codes, size, size + GROUP, 0);
    BytePacker packer = Packer.LITTLE_ENDIAN.newBytePacker(width);
    int end = page.position();
    for (int at = 0; at < size; at += GROUP, end += width) {
      packer.pack8Values(codes, at, page.array(), page.arrayOffset() + end);
    }
    page.position(end);
  }

  private static void putPlain(Type type, long[] values, int count, ByteBuffer out) {
    switch (type) {
      case LONG, DOUBLE -> {
        out.asLongBuffer().put(values, 0, count);
        out.position(out.position() + Long.BYTES * count);
      }
      case INT, FLOAT -> {
        for (int at = 0; at < count; at++) {
          out.putInt((int) values[at]);
        }
      }
      case BAND -> {
        for (int at = 0; at < count; at++) {
          out.putInt(1).put(letter(values[at]));
        }
      }
      case BOOLEAN -> throw new IllegalArgumentException("booleans are packed as bits");
    }
  }

  /** The least and the greatest value, by which readers skip groups. A NaN leaves them unknown. */
  private static Statistics range(Type type, long[] values, int count) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int at = 0; at < count; at++) {
      long rank = type == Type.BAND ? letter(values[at]) : rank(type, values[at]);
      least = Math.min(least, rank);
      greatest = Math.max(greatest, rank);
    }
    long infinity =
        type == Type.FLOAT
            ? Float.floatToRawIntBits(Float.POSITIVE_INFINITY)
            : Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    if (count == 0 || (type.isReal() && (least < ~infinity || greatest > infinity))) {
      return new Statistics();
    }
    // Parquet wants a range that ends at a zero to hold both zeros.
    return new Statistics()
        .setMin_value(bound(type, type.isReal() && least == 0 ? -1 : least))
        .setMax_value(bound(type, type.isReal() && greatest == -1 ? 0 : greatest));
  }

  /** A signed number that orders values as they are ordered. It is its own inverse. */
  private static long rank(Type type, long bits) {
    if (type == Type.DOUBLE) {
      return bits ^ (bits >> 63 >>> 1);
    }
    int low = (int) bits;
    return type == Type.LONG ? bits : type == Type.FLOAT ? low ^ (low >> 31 >>> 1) : low;
  }

  private static byte[] bound(Type type, long rank) {
    int length =
        switch (type) {
          case BOOLEAN, BAND -> 1;
          case INT, FLOAT -> Integer.BYTES;
          case LONG, DOUBLE -> Long.BYTES;
        };
    byte[] word = new byte[Long.BYTES];
    ByteBuffer.wrap(word).order(ByteOrder.LITTLE_ENDIAN).putLong(rank(type, rank));
    return Arrays.copyOf(word, length);
  }

  private static byte letter(long bandCode) {
    return Band.ofCode((int) bandCode).letter().getBytes(US_ASCII)[0];
  }

  private static ByteBuffer buffer(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
