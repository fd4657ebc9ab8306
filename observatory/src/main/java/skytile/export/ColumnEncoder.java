package skytile.export;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.util.ByteBufferBackedOutputStream;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.values.bitpacking.BytePacker;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import skytile.alert.ObjectColumn;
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

  private static final long[] NO_DICTIONARY = {};
  private static final int GROUP = 8;
  private static final int HEADER_BYTES = 64;

  private final Rows rows;
  private final long[] values;
  private final int[] codes;
  private final ByteBuffer page;
  private final Long2IntOpenHashMap known = new Long2IntOpenHashMap(1 << 14, Hash.FAST_LOAD_FACTOR);
  private final LongArrayList distinct = new LongArrayList();

  /** How many of the column's values are not null. */
  private int count;

  // Their range, as ranks.
  private long least;
  private long greatest;

  /** It reads this buffer, which is empty now, whenever it writes. */
  ColumnEncoder(Rows rows) {
    this.rows = rows;
    values = new long[rows.room()];
    codes = new int[rows.room() + GROUP];
    page = buffer((Long.BYTES + 1) * rows.room() + HEADER_BYTES);
  }

  void write(Field field, SchemaElement element, ParquetGroup into) {
    page.clear();
    ObjectColumn.Type type = field.type();
    gather(field.value());
    if (field.isOptional()) {
      dropNulls(field.present());
      page.putInt(0);
      putRun(rows.size(), 1);
      page.putInt(0, page.position() - Integer.BYTES);
    }
    findRange(type);
    long[] entries =
        field.repeats() && type != ObjectColumn.Type.BOOLEAN ? index(type) : NO_DICTIONARY;
    ColumnMetaData written;
    if (entries.length > 0) {
      ByteBuffer dictionary = buffer(Long.BYTES * entries.length);
      putPlain(type, entries, entries.length, dictionary);
      int width = Math.max(1, BytesUtils.getWidthFromMaxInt(entries.length - 1));

      page.put((byte) width);
      putRun(count, width);
      written = into.addIndexed(element, entries.length, dictionary, page);
    } else {
      putPlain(type, values, count, page);
      written = into.addPlain(element, page);
    }
    Statistics statistics = type == ObjectColumn.Type.BAND ? rangeOfLetters() : range(type);
    written.setStatistics(statistics.setNull_count((long) rows.size() - count));
  }

  private void gather(Bits value) {
    long[] words = rows.word(value);
    for (int row = 0; row < rows.size(); row++) {
      values[row] = value.of(words[row]);
    }
    count = rows.size();
  }

  /** Leaves in the codes which rows have a value. */
  private void dropNulls(Bits present) {
    long[] words = rows.word(present);
    int found = 0;
    for (int row = 0; row < rows.size(); row++) {
      int has = (int) present.of(words[row]);
      codes[row] = has;
      values[found] = values[row];
      found += has;
    }
    count = found;
  }

  private void findRange(ObjectColumn.Type type) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    int unused = unusedBits(type);
    long magnitude = magnitudeBits(type);
    for (int at = 0; at < count; at++) {
      long rank = rank(values[at], unused, magnitude);
      low = Math.min(low, rank);
      high = Math.max(high, rank);
    }
    least = low;
    greatest = high;
  }

  /** Gives a dictionary, and each value its code in that, unless it would be too long. */
  private long[] index(ObjectColumn.Type type) {
    int most = Math.max(Band.values().length, count / LEAST_REPEATS);
    boolean isNarrow = count > 0 && Long.compareUnsigned(greatest - least, most) < 0;
    return isNarrow && !type.isReal() ? indexRange() : indexDistinct(most);
  }

  private long[] indexRange() {
    for (int at = 0; at < count; at++) {
      codes[at] = (int) (values[at] - least);
    }
    return LongStream.rangeClosed(least, greatest).toArray();
  }

  private long[] indexDistinct(int most) {
    known.clear();
    distinct.clear();
    for (int at = 0; at < count; at++) {
      int code = known.getOrDefault(values[at], -1);
      if (code < 0) {
        code = distinct.size();
        if (code == most) {
          return NO_DICTIONARY;
        }
        known.put(values[at], code);
        distinct.add(values[at]);
      }
      codes[at] = code;
    }
    return distinct.toLongArray();
  }

  /** Writes the first codes as one bit-packed run of Parquet's hybrid encoding. */
  private void putRun(int size, int width) {
    int header = Math.ceilDiv(size, GROUP) << 1 | 1;
    Uncheck.accept(BytesUtils::writeUnsignedVarInt, header, new ByteBufferBackedOutputStream(page));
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

  private void putPlain(ObjectColumn.Type type, long[] values, int count, ByteBuffer out) {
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
      case BOOLEAN -> {
        for (int at = 0; at < count; at++) {
          codes[at] = (int) values[at];
        }
        putCodes(count, 1);
      }
    }
  }

  private Statistics rangeOfLetters() {
    int seen = 0;
    for (int at = 0; at < count; at++) {
      seen |= 1 << (int) values[at];
    }
    var letters =
        BitSet.valueOf(new long[] {seen}).stream().map(it -> letter(it)).summaryStatistics();
    least = letters.getMin();
    greatest = letters.getMax();
    return range(ObjectColumn.Type.BAND);
  }

  /** The least and the greatest value, by which readers skip groups. A NaN leaves them unknown. */
  private Statistics range(ObjectColumn.Type type) {
    long infinity =
        type == ObjectColumn.Type.FLOAT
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
  private static long rank(long bits, int unused, long magnitude) {
    long signed = bits << unused >> unused;
    return signed ^ ((signed >> 63) & magnitude);
  }

  private static int unusedBits(ObjectColumn.Type type) {
    return type == ObjectColumn.Type.LONG || type == ObjectColumn.Type.DOUBLE ? 0 : Integer.SIZE;
  }

  /** The bits in which a negative value differs from its rank. */
  private static long magnitudeBits(ObjectColumn.Type type) {
    return type.isReal() ? Long.MAX_VALUE >>> unusedBits(type) : 0;
  }

  private static byte[] bound(ObjectColumn.Type type, long rank) {
    int length =
        switch (type) {
          case BOOLEAN, BAND -> 1;
          case INT, FLOAT -> Integer.BYTES;
          case LONG, DOUBLE -> Long.BYTES;
        };
    byte[] word = new byte[Long.BYTES];
    ByteBuffer.wrap(word)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(rank(rank, unusedBits(type), magnitudeBits(type)));
    return Arrays.copyOf(word, length);
  }

  private static byte letter(long bandCode) {
    return Band.ofCode((int) bandCode).letter().getBytes(US_ASCII)[0];
  }

  private static ByteBuffer buffer(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
