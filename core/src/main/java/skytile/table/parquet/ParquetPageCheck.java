package skytile.table.parquet;

import static org.apache.parquet.bytes.BytesUtils.readUnsignedVarInt;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import skytile.table.ReadBudget;

/**
 * Holds the counts inside a page's encodings against the page's own count of values, which is paid
 * for. Parquet's decoders size their buffers by those counts, so five bytes could ask for
 * gigabytes.
 */
public final class ParquetPageCheck {
  /** Writers fill up a page's last run or block. */
  private static final int MAX_PADDING = 4096;

  private final int values;
  private final int levelBits;
  private final ReadBudget budget;

  public ParquetPageCheck(int values, int maxLevel, ReadBudget budget) {
    this.values = values;
    levelBits = BytesUtils.getWidthFromMaxInt(maxLevel);
    this.budget = budget;
    budget.spend((long) Integer.BYTES * values);
  }

  /** Checks the levels that open a page, and returns the rest of it. */
  ByteBuffer levelsOfVersion1(Encoding encoding, byte[] page) throws IOException {
    ByteBuffer rest = ByteBuffer.wrap(page);
    if (levelBits == 0) {
      return rest;
    } else if (encoding == Encoding.RLE) {
      runs(prefixed(rest), levelBits);
      return rest;
    }
    require(encoding.name().equals("BIT_PACKED"));
    return rest.position(Math.toIntExact(Math.ceilDiv((long) values * levelBits, Byte.SIZE)));
  }

  void levels(byte[] runs) throws IOException {
    runs(ByteBuffer.wrap(runs), levelBits);
  }

  public void values(Encoding encoding, ByteBuffer bytes) throws IOException {
    if (!bytes.hasRemaining()) {
      return;
    } else if (encoding.usesDictionary()) {
      int bits = bytes.get();
      runs(bytes, bits);
      return;
    }
    switch (encoding) {
      case PLAIN, BYTE_STREAM_SPLIT -> {}
      case RLE -> runs(prefixed(bytes), 1);
      case DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY ->
          deltas(ByteBufferInputStream.wrap(bytes));
      case DELTA_BYTE_ARRAY -> sharedPrefixes(ByteBufferInputStream.wrap(bytes));
      default -> throw new IOException("values cannot be encoded as " + encoding);
    }
  }

  private static ByteBuffer prefixed(ByteBuffer bytes) {
    int length = bytes.order(ByteOrder.LITTLE_ENDIAN).getInt();
    ByteBuffer part = bytes.slice(bytes.position(), length);
    bytes.position(bytes.position() + length);
    return part;
  }

  /** A run is one value that is repeated, or groups of eight packed values. */
  private void runs(ByteBuffer bytes, int bits) throws IOException {
    require(bits >= 0 && bits <= Integer.SIZE);
    ByteBufferInputStream in = ByteBufferInputStream.wrap(bytes);
    for (long seen = 0; seen < values && in.available() > 0; ) {
      int header = readUnsignedVarInt(in);
      boolean isPacked = (header & 1) == 1;
      long count = (long) (header >>> 1) * (isPacked ? Byte.SIZE : 1);
      seen += count;
      require(!isPacked || seen <= (long) values + MAX_PADDING);
      long size = isPacked ? count * bits / Byte.SIZE : Math.ceilDiv(bits, Byte.SIZE);
      in.skipFully(Math.min(size, in.available()));
    }
  }

  /** Returns how many numbers follow, and leaves the stream where it was. */
  private int deltas(ByteBufferInputStream in) throws IOException {
    in.mark(Integer.MAX_VALUE);
    int blockSize = readUnsignedVarInt(in);
    int miniBlocks = readUnsignedVarInt(in);
    int count = readUnsignedVarInt(in);
    in.reset();
    require(miniBlocks > 0 && miniBlocks <= blockSize && blockSize <= MAX_PADDING);
    require(count >= 0 && count <= values);
    budget.spend((long) Long.BYTES * blockSize);
    return count;
  }

  /** Each value starts with some bytes of the one before, which the decoder copies. */
  private void sharedPrefixes(ByteBufferInputStream in) throws IOException {
    int size = in.available();
    int count = deltas(in);
    DeltaBinaryPackingValuesReader prefixes = new DeltaBinaryPackingValuesReader();
    prefixes.initFromPage(count, in);
    for (int at = 0; at < count; at++) {
      int length = prefixes.readInteger();
      require(length <= size);
      budget.spend(length);
    }
    deltas(in);
  }

  private static void require(boolean holds) throws IOException {
    if (!holds) {
      throw new IOException("a page's encoding declares more than the page holds");
    }
  }
}
