package skytile.store.shard;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import skytile.exposure.DetectionLayout;
import skytile.wire.ByteSink;

/**
 * One thread's writing of some objects' histories, as Avro records of one layout. Of an object that
 * is {@linkplain HotHistories hot}, only what is new is looked up and decoded. Objects are best
 * taken in their order.
 */
public final class Histories implements AutoCloseable {
  // When a read has few objects, each piece costs a leaf and a block, however short it is.
  private static final int FEW_OBJECTS = 16;
  private static final int MANY_PIECES = 4;

  /** A stream that lags would otherwise read the same block again for each of its exposures. */
  private static final int EXPOSURES_AHEAD = 64;

  /** Those exposures may pile any number of detections on an object, so a longer tail waits. */
  private static final int MOST_BYTES_AHEAD = 64 << 10;

  private final HotHistories cache;
  private final long token;
  private final DetectionLayout layout;
  private final long[] objectIds;
  private final @Nullable HotHistory[] hot;
  private final FoundCurves found;
  private final OpenCurves open;
  private final long wanted;
  private final long reach;
  private int expected = -1;

  /** Finds each object's detections after an exposure of its own, and up to a common one. */
  interface Finder {
    FoundCurves find(long[] objectIds, long[] afters, long through);
  }

  /**
   * Prepares to write up to an exposure.
   *
   * @param applied the shard's last. What is kept of a history must be complete as far as it says
   */
  Histories(
      HotHistories cache,
      long token,
      DetectionLayout layout,
      long[] objectIds,
      long through,
      long applied,
      Finder finder) {
    wanted = Math.min(through, applied);
    this.cache = cache;
    this.token = token;
    this.layout = layout;
    this.objectIds = objectIds;
    hot = cache.hold(token, objectIds, layout);
    long[] afters = new long[objectIds.length];
    boolean anyHot = false;
    for (int object = 0; object < afters.length; object++) {
      long kept = HotHistory.markOf(hot[object]).through();
      afters[object] = hot[object] != null && kept >= wanted ? applied : kept;
      anyHot |= hot[object] != null;
    }
    reach = anyHot ? Math.min(wanted + EXPOSURES_AHEAD, applied) : wanted;
    try {
      found = finder.find(objectIds, afters, reach);
    } catch (RuntimeException e) {
      release();
      throw e;
    }
    open = found.open(layout.wanted());
  }

  /** Whether writing them would leave the disk alone, going by a sample. */
  public boolean isCached() {
    return found.isCached();
  }

  /** Says that a history which is about to be written will soon be wanted again. */
  public void expectAgain(int object) {
    expected = object;
  }

  private @Nullable HotHistory admit(int object) {
    int mostBytes = hot[object] == null ? layout.mostBytes(open.recordBytes(object)) : 0;
    boolean isScattered = objectIds.length <= FEW_OBJECTS && open.pieces(object) >= MANY_PIECES;
    if (mostBytes >= HotHistories.LEAST_BYTES || (mostBytes > 0 && isScattered)) {
      hot[object] = cache.admit(token, objectIds[object], layout, mostBytes, object == expected);
    }
    return hot[object];
  }

  /** Writes the detections of the object with this index, up to an exposure. */
  public void write(int object, long through, ByteBuffer out) {
    HotHistory history = admit(object);
    if (history == null) {
      open.write(object, through, layout, ByteSink.into(out));
      return;
    }
    long last = Math.min(through, wanted);
    try {
      if (HotHistory.markOf(history).through() < last) {
        long end = layout.mostBytes(open.recordBytes(object)) > MOST_BYTES_AHEAD ? wanted : reach;
        open.write(object, end, layout, history);
        history.completeThrough(end);
      }
    } finally {
      cache.used(token, objectIds[object], history.memoryBytes());
    }
    history.write(last, out);
  }

  /** What was last kept of a hot object's {@code withdrawnIds}, or else no bytes. */
  public byte[] withdrawnList(int object) {
    HotHistory history = hot[object];
    return history == null ? ByteArrays.EMPTY_ARRAY : history.withdrawnList;
  }

  public void keepWithdrawnList(int object, byte[] list) {
    HotHistory history = hot[object];
    if (history != null) {
      history.withdrawnList = list;
    }
  }

  @Override
  public void close() {
    open.close();
    found.close();
    release();
  }

  private void release() {
    for (int object = 0; object < hot.length; object++) {
      HotHistory history = hot[object];
      hot[object] = null;
      if (history != null) {
        history.release();
      }
    }
  }
}
