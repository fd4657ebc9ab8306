package skytile.store.shard;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.function.Function;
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

  private final HotHistories cache;
  private final long token;
  private final DetectionLayout layout;
  private final long[] objectIds;
  private final @Nullable HotHistory[] hot;
  private final FoundCurves found;
  private final OpenCurves open;
  private int expected = -1;

  /** The function finds each object's detections after an exposure. */
  Histories(
      HotHistories cache,
      long token,
      DetectionLayout layout,
      long[] objectIds,
      Function<long[], FoundCurves> finder) {
    this.cache = cache;
    this.token = token;
    this.layout = layout;
    this.objectIds = objectIds;
    hot = cache.hold(token, objectIds, layout);
    long[] afters = new long[objectIds.length];
    for (int object = 0; object < afters.length; object++) {
      afters[object] = HotHistory.markOf(hot[object]).through();
    }
    try {
      found = finder.apply(afters);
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
    long last = found.within(through);
    try {
      if (HotHistory.markOf(history).through() < last) {
        open.write(object, last, layout, history);
        history.completeThrough(last);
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
