package skytile.publish.chunk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.owner.BuiltAlerts;
import skytile.world.Futures;

/**
 * The alerts of some of a chunk's rows, from one source.
 *
 * @param rows rising
 */
record ChunkPart(int[] rows, BuiltAlerts alerts) {
  /** A shorter alert costs less to copy beside its neighbours than to send apart from them. */
  private static final int LEAST_SHARED_BYTES = 8 << 10;

  /** One that has no rows unless the alerts are present. */
  static ChunkPart of(int[] rows, Optional<BuiltAlerts> alerts) {
    return alerts.map(it -> new ChunkPart(rows, it)).orElseGet(ChunkPart::none);
  }

  static ChunkPart none() {
    AlertBytes empty = new AlertBytes.Builder(0, 0).build();
    return new ChunkPart(new int[0], new BuiltAlerts(empty, Collections.emptyNavigableMap()));
  }

  /**
   * All the rows of a chunk. It releases the parts, also if one fails.
   *
   * @param rest is asked for the rows that no part has, if there are any
   */
  static CompletableFuture<BuiltAlerts> complete(
      int size,
      List<CompletableFuture<ChunkPart>> parts,
      Function<int[], CompletableFuture<BuiltAlerts>> rest) {
    CompletableFuture<BuiltAlerts> all =
        Futures.all(parts)
            .thenCompose(
                found -> {
                  BitSet lacking = new BitSet(size);
                  lacking.set(0, size);
                  found.forEach(part -> IntStream.of(part.rows).forEach(lacking::clear));
                  if (lacking.isEmpty()) {
                    return CompletableFuture.completedFuture(merge(size, found));
                  }
                  int[] rows = lacking.stream().toArray();
                  return rest.apply(rows).thenApply(it -> new ChunkPart(rows, it).add(size, found));
                });
    Futures.whenDone(
        all, () -> parts.forEach(part -> Futures.listen(part, ChunkPart::release, _ -> {})));
    // A caller that gives up must not release what is being merged.
    return all.copy();
  }

  private BuiltAlerts add(int size, List<ChunkPart> others) {
    List<ChunkPart> all = new ArrayList<>(others);
    all.add(this);
    try {
      return merge(size, all);
    } finally {
      release();
    }
  }

  private void release() {
    alerts.bytes().release();
  }

  /** Whether an alert goes into the chunk where it lies, beside its neighbours or being long. */
  private boolean shares(int at) {
    return rows[rows.length - 1] - rows[0] < rows.length
        || alerts.bytes().length(at) >= LEAST_SHARED_BYTES;
  }

  private static BuiltAlerts merge(int size, List<ChunkPart> parts) {
    ChunkPart[] partOf = new ChunkPart[size];
    int[] placeOf = new int[size];
    long copiedBytes = 0;
    for (ChunkPart part : parts) {
      if (part.rows.length == size) {
        return new BuiltAlerts(part.alerts.bytes().retain(), part.alerts.leftOut());
      }
      for (int at = 0; at < part.rows.length; at++) {
        partOf[part.rows[at]] = part;
        placeOf[part.rows[at]] = at;
        copiedBytes += part.shares(at) ? 0 : part.alerts.bytes().length(at);
      }
    }
    AlertBytes.Builder all = new AlertBytes.Builder(size, copiedBytes);
    NavigableMap<Integer, LongHistory> leftOut = new TreeMap<>();
    for (int row = 0; row < size; row++) {
      BuiltAlerts source = partOf[row].alerts;
      if (partOf[row].shares(placeOf[row])) {
        all.share(source.bytes(), placeOf[row]);
      } else {
        all.copy(source.bytes(), placeOf[row]);
      }
      LongHistory history = source.leftOut().isEmpty() ? null : source.leftOut().get(placeOf[row]);
      if (history != null) {
        leftOut.put(row, history);
      }
    }
    return new BuiltAlerts(all.build(), leftOut);
  }
}
