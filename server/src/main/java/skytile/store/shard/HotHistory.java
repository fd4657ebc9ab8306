package skytile.store.shard;

import java.util.ArrayList;
import java.util.List;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.wire.ByteSink;

/**
 * The start of one object's light curve as Avro records, which only grows. Any thread may use it.
 * Several may append the same tail at once, since a record that it has is passed over.
 */
final class HotHistory implements ByteSink {
  private static final int CHUNK_BYTES = 4 << 10;

  /** Whole records. */
  private static final class Chunk {
    final byte[] bytes = new byte[CHUNK_BYTES];
    int end;
    long lastId;
  }

  private final List<Chunk> chunks = new ArrayList<>(List.of(new Chunk()));
  private long through;

  /** It has every detection up to this exposure. */
  synchronized long through() {
    return through;
  }

  synchronized void completeThrough(long exposureId) {
    through = Math.max(through, exposureId);
  }

  /** The records must leave no gap after those that it has. */
  @Override
  public synchronized void append(byte[] records, int from, int to) {
    Chunk last = chunks.getLast();
    for (var record = new DetectionCodec.Reader(records, from, to); record.next(); ) {
      int length = record.end() - record.start();
      if (record.id() > last.lastId) {
        if (last.end + length > CHUNK_BYTES) {
          last = new Chunk();
          chunks.add(last);
        }
        System.arraycopy(records, record.start(), last.bytes, last.end, length);
        last.end += length;
        last.lastId = record.id();
      }
    }
  }

  synchronized void write(long throughExposure, ByteSink out) {
    for (Chunk chunk : chunks) {
      if (chunk.lastId > Ids.lastOf(throughExposure)) {
        out.append(
            chunk.bytes, 0, DetectionCodec.endOf(throughExposure, chunk.bytes, 0, chunk.end));
        return;
      }
      out.append(chunk.bytes, 0, chunk.end);
    }
  }

  synchronized long memoryBytes() {
    return 256 + (CHUNK_BYTES + 64L) * chunks.size();
  }
}
