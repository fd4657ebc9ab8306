package skytile.store.block;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.avro.io.BinaryData;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import skytile.exposure.Ids;
import skytile.exposure.Visit;
import skytile.wire.BitPacking;

/**
 * A visit's stored form. It starts with its size and the steps between its object ids, as Avro
 * longs. Then each 256 rows have a {@link BitPacking} block of chips and one of sources. Format 1
 * has each key in four big-endian bytes instead.
 */
public final class VisitCodec {
  private static final int BLOCK_ROWS = 256;

  private VisitCodec() {}

  public static byte[] encode(Visit visit) {
    int blocks = Math.ceilDiv(visit.size(), BLOCK_ROWS);
    byte[] bytes = new byte[10 + 14 * visit.size() + 2 * blocks * BitPacking.maxBytes(1)];
    int at = BinaryData.encodeLong(visit.size(), bytes, 0);
    long previous = 0;
    for (long id : visit.objectIds()) {
      at += BinaryData.encodeLong(id - previous, bytes, at);
      previous = id;
    }
    long[] chips = new long[Math.min(BLOCK_ROWS, visit.size())];
    long[] sources = new long[chips.length];
    for (int first = 0; first < visit.size(); first += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, visit.size() - first);
      for (int i = 0; i < count; i++) {
        chips[i] = Ids.chipOf(visit.keys()[first + i]);
        sources[i] = Ids.sourceOf(visit.keys()[first + i]);
      }
      at = BitPacking.pack(sources, count, bytes, BitPacking.pack(chips, count, bytes, at));
    }
    return Arrays.copyOf(bytes, at);
  }

  public static Visit decode(long exposureId, byte[] bytes) {
    ByteBuffer rest = ByteBuffer.wrap(bytes);
    long[] ids = readObjectIds(bytes, rest);
    int[] keys = new int[ids.length];
    long[] chips = new long[Math.min(BLOCK_ROWS, ids.length)];
    long[] sources = new long[chips.length];
    for (int first = 0, at = rest.position(); first < keys.length; first += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, keys.length - first);
      at = BitPacking.unpack(bytes, BitPacking.unpack(bytes, at, chips, count), sources, count);
      for (int i = 0; i < count; i++) {
        keys[first + i] = Ids.key((int) chips[i], (int) sources[i]);
      }
    }
    return new Visit(exposureId, ids, keys);
  }

  public static Visit decodeFormat1(long exposureId, byte[] bytes) {
    ByteBuffer rest = ByteBuffer.wrap(bytes);
    long[] ids = readObjectIds(bytes, rest);
    int[] keys = new int[ids.length];
    rest.asIntBuffer().get(keys);
    return new Visit(exposureId, ids, keys);
  }

  /** Leaves the buffer, which wraps the bytes, after them. */
  private static long[] readObjectIds(byte[] bytes, ByteBuffer in) {
    BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
    try {
      long[] ids = new long[decoder.readInt()];
      for (int row = 0; row < ids.length; row++) {
        ids[row] = (row == 0 ? 0 : ids[row - 1]) + decoder.readLong();
      }
      in.position(in.limit() - decoder.inputStream().available());
      return ids;
    } catch (IOException e) {
      throw new IllegalStateException("a visit that passed its checksum does not parse", e);
    }
  }
}
