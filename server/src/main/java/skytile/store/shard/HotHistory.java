package skytile.store.shard;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.wire.ByteSink;

/**
 * The start of one object's light curve as Avro records, which only grows. Any thread may use it.
 * Several may append the same tail at once, since a record that it has is passed over.
 */
final class HotHistory implements ByteSink {
  /** It has every detection up to this exposure, whose core records take so many bytes. */
  record Mark(long through, long bytes) {}

  private static final Mark START = new Mark(0, 0);
  private static final int LEAST_CHUNK_BYTES = 4 << 10;
  private static final int MOST_CHUNK_BYTES = 128 << 10;
  private static final int CHUNK_OVERHEAD_BYTES = 64;

  /** Whole records. */
  private static final class Chunk {
    final byte[] bytes;
    int end;
    long lastId;

    Chunk(int length) {
      bytes = new byte[length];
    }
  }

  private final List<Chunk> chunks = new ArrayList<>();
  private final DetectionLayout layout;
  private final long expectedBytes;
  private Chunk last = new Chunk(0);
  private long bytes;
  private long coreBytes;
  private long memoryBytes = 256;
  private volatile Mark mark = START;

  /** As {@link Histories#withdrawnList}. */
  volatile byte[] withdrawnList = ByteArrays.EMPTY_ARRAY;

  HotHistory(DetectionLayout layout, long expectedBytes) {
    this.layout = layout;
    this.expectedBytes = expectedBytes;
  }

  /** How many declared columns its records have. Within a survey, that tells which. */
  int columns() {
    return layout.size();
  }

  static Mark markOf(@Nullable HotHistory history) {
    return history == null ? START : history.mark;
  }

  /** If another thread has appended later rows meanwhile, the mark is left to that one. */
  synchronized void completeThrough(long exposureId) {
    if (exposureId > mark.through && last.lastId <= Ids.lastOf(exposureId)) {
      mark = new Mark(exposureId, coreBytes);
    }
  }

  /** The records must leave no gap after those that it has. */
  @Override
  public synchronized void append(byte[] records, int from, int to) {

    for (var record = layout.reader(records, from, to); record.next(); ) {
      int length = record.end() - record.start();
      if (record.id() > last.lastId) {
        if (last.end + length > last.bytes.length) {
          chunks.add(
              new Chunk(Math.clamp(expectedBytes - bytes, LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES)));
          last = chunks.getLast();
          memoryBytes += last.bytes.length + CHUNK_OVERHEAD_BYTES;
        }
        System.arraycopy(records, record.start(), last.bytes, last.end, length);
        last.end += length;
        bytes += length;
        coreBytes += DetectionCodec.length(record.id(), record.flags());
        last.lastId = record.id();
      }
    }
  }

  synchronized void write(long throughExposure, ByteSink out) {
    for (Chunk chunk : chunks) {
      if (chunk.lastId > Ids.lastOf(throughExposure)) {
        out.append(chunk.bytes, 0, layout.endOf(throughExposure, chunk.bytes, 0, chunk.end));
        return;
      }
      out.append(chunk.bytes, 0, chunk.end);
    }
  }

  synchronized long memoryBytes() {
    return memoryBytes + withdrawnList.length;
  }
}
