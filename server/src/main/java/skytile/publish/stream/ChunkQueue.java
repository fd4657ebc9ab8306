package skytile.publish.stream;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.limit.ReadQueue;
import skytile.owner.AlertKeys;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.sheet.Sheet;
import skytile.world.Futures;

/**
 * Has alerts built for streams, a few chunks at a time and within a bound on memory. A stream that
 * takes a few of a sheet's rows gets a chunk of its own. Those that take the same many share
 * theirs, and the latest of these are kept while there is room. Any thread may use it.
 *
 * <p>No chunk is begun while those that streams hold fill the memory. So under any load, what is
 * built is also sent. That cannot deadlock: a stream orders more only once its earlier chunks are
 * begun, and one whose reader takes nothing lets go of them.
 */
final class ChunkQueue {
  /** Asking for a chunk costs about as much as building so many bytes. */
  private static final int CALL_BYTES = 16 << 10;

  /** A stream's own chunk has at most so many rows, which bounds the keys of those that wait. */
  private static final int MOST_OWN_ROWS = 1024;

  /**
   * A stream may hold this part of the free memory. On busy cores a chunk takes 25 ms, so one that
   * gets a gigabyte a second needs 25 MB on its way. More would hold up others' readings of a slow
   * store.
   */
  private static final int AHEAD_PART = 6;

  /** Has a chunk built. */
  interface Maker {
    /**
     * The rows say where the keys lie in the sheet.
     *
     * @param crowd how many streams wait along with one that takes a few rows, or else 1
     */
    CompletableFuture<ChunkBytes> make(
        Sheet.Key sheet, boolean history, int[] rows, AlertKeys keys, int crowd);
  }

  private record SharedKey(Sheet.Key sheet, boolean history, IntList rows) {}

  /** It waits for a turn, is on its way, and has come or has failed. */
  private static final class Chunk {
    final @Nullable SharedKey key;
    final Set<Order> orders = new LinkedHashSet<>();

    /** Null once it is begun. */
    @Nullable IntFunction<CompletableFuture<ChunkBytes>> job;

    boolean isOnItsWay;
    volatile @Nullable ChunkBytes bytes;
    volatile @Nullable Throwable failure;
    long weight;

    Chunk(@Nullable SharedKey key, long weight, IntFunction<CompletableFuture<ChunkBytes>> job) {
      this.key = key;
      this.weight = weight;
      this.job = job;
    }
  }

  /** One stream's hold on some of its next alerts, which lie in one chunk. */
  final class Order {
    private final Chunk chunk;
    private final int from;
    private final int count;
    private final long cost;
    private final Runnable wake;
    private volatile boolean isBegun;

    private Order(Chunk chunk, int from, int count, Runnable wake) {
      this.chunk = chunk;
      this.from = from;
      this.count = count;
      this.wake = wake;
      cost = chunk.weight;
    }

    /** The row of its first alert in the chunk. */
    int from() {
      return from;
    }

    int count() {
      return count;
    }

    /** About how much memory it holds. */
    long cost() {
      return cost;
    }

    boolean isBegun() {
      return isBegun;
    }

    /** Null until they have come. They are valid until it is released. */
    @Nullable ChunkBytes bytes() {
      return chunk.bytes;
    }

    @Nullable Throwable failure() {
      return chunk.failure;
    }

    /** How much its stream may order ahead: less as the memory fills, so that all get a share. */
    long aheadBytes() {
      long freeBytes = budget.getAsLong() - heldBytes;
      return Math.min((long) sharedLine.mostOnTheirWay * chunkBytes, freeBytes / AHEAD_PART);
    }

    /** Called once, in any state. */
    void release() {
      change(
          () -> {
            lineOf(chunk).waiting.remove(this);
            chunk.orders.remove(this);
            settle(chunk);
          });
    }
  }

  /**
   * Own and shared chunks wait and are counted apart, so that no narrow filter is behind the whole
   * streams.
   */
  private static final class Line {
    final ReadQueue<Order> waiting;
    final int mostOnTheirWay;
    int onTheirWay;

    Line(ReadQueue<Order> waiting, int mostOnTheirWay) {
      this.waiting = waiting;
      this.mostOnTheirWay = mostOnTheirWay;
    }
  }

  private final Maker maker;
  private final Executor executor;
  private final LongSupplier nanoTime;
  private final Line ownLine;
  private final Line sharedLine;
  private final LongSupplier budget;
  private final int chunkBytes;
  private final Map<SharedKey, Chunk> shared = new HashMap<>();

  /** Shared chunks that no stream holds, the longest unused first. */
  private final SequencedSet<Chunk> spare = new LinkedHashSet<>();

  /** What is to be done once the lock is released. */
  private List<Runnable> due = new ArrayList<>();

  /** Of the chunks that are begun, and are not spare. */
  private volatile long heldBytes;

  private long spareBytes;
  private boolean wasOwnLast;

  /**
   * Makes an empty one.
   *
   * @param executor begins the chunks that have had to wait
   * @param queues makes the queues in which those wait
   */
  ChunkQueue(
      Maker maker,
      Executor executor,
      LongSupplier nanoTime,
      Supplier<ReadQueue<Order>> queues,
      LongSupplier budget,
      int ownAtOnce,
      int sharedAtOnce,
      int chunkBytes) {
    this.maker = maker;
    this.executor = executor;
    this.nanoTime = nanoTime;
    ownLine = new Line(queues.get(), ownAtOnce);
    sharedLine = new Line(queues.get(), sharedAtOnce);
    this.budget = budget;
    this.chunkBytes = chunkBytes;
  }

  /**
   * Orders the alerts of some rows, from an index on: at least one, and up to about so many bytes.
   * If nobody is waiting, the caller's thread begins the chunk, which may then be ready at once.
   *
   * @param limit the index before which alerts may be built
   * @param wake is run, on any thread, when a chunk that had to wait is begun, and when one that
   *     was not ready has come or has failed
   */
  Order order(
      TakenRows taken,
      int from,
      int limit,
      boolean history,
      long mostBytes,
      ReadQueue.Position place,
      Runnable wake) {
    SheetHits sheet = Objects.requireNonNull(taken.sheet());
    if (taken.cuts().length > 0) {
      int found = Arrays.binarySearch(taken.cuts(), from);
      int index = found >= 0 ? found : -found - 2;
      int first = taken.cuts()[index];
      int end = taken.cuts()[index + 1];
      int count = Math.min(end, taken.count()) - from;
      int[] rows = Arrays.copyOfRange(taken.rows(), first, end);
      var key = new SharedKey(sheet.key(), history, IntArrayList.wrap(rows));
      Order order = join(key, from - first, count, place, wake);
      if (order != null) {
        return order;
      }
      // A slow reader would seldom finish a whole chunk before it had to let go of it.
      if (mostBytes >= chunkBytes && from + count <= limit) {
        return place(newChunk(key, sheet, rows, history), from - first, count, place, wake);
      }
    }
    int to = from;
    int most = Math.min(limit, from + MOST_OWN_ROWS);
    for (long bytes = 0; to < most && (to == from || bytes < Math.min(mostBytes, chunkBytes)); ) {
      bytes += sheet.cost(taken.rows()[to++], history);
    }
    int[] rows = Arrays.copyOfRange(taken.rows(), from, to);
    return place(newChunk(null, sheet, rows, history), 0, to - from, place, wake);
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Frees every chunk that no stream holds. */
  void clear() {
    change(() -> trim(0));
  }

  private Chunk newChunk(@Nullable SharedKey key, SheetHits sheet, int[] rows, boolean history) {
    Sheet.Key sheetKey = sheet.key();
    AlertKeys keys = sheet.keys().select(rows);
    long bytes = 0;
    for (int row : rows) {
      bytes += sheet.cost(row, history);
    }
    return new Chunk(key, bytes, crowd -> maker.make(sheetKey, history, rows, keys, crowd));
  }

  /** Null if there is no such chunk. */
  private synchronized @Nullable Order join(
      SharedKey key, int from, int count, ReadQueue.Position place, Runnable wake) {
    Chunk chunk = shared.get(key);
    return chunk == null ? null : hold(chunk, from, count, place, wake);
  }

  private Order place(Chunk fresh, int from, int count, ReadQueue.Position place, Runnable wake) {
    Order order;
    Runnable begin = () -> {};
    synchronized (this) {
      Chunk chunk = fresh.key == null ? fresh : shared.computeIfAbsent(fresh.key, _ -> fresh);
      if (chunk.job != null && lineOf(chunk).waiting.isEmpty() && hasRoom(lineOf(chunk))) {
        begin = begin(chunk, 0, _ -> {});
      }
      order = hold(chunk, from, count, place, wake);
    }
    begin.run();
    return order;
  }

  private Order hold(Chunk chunk, int from, int count, ReadQueue.Position place, Runnable wake) {
    Order order = new Order(chunk, from, count, wake);
    chunk.orders.add(order);
    order.isBegun = chunk.job == null;
    if (!order.isBegun) {
      lineOf(chunk).waiting.add(order, place, CALL_BYTES + chunk.weight);
    } else if (spare.remove(chunk)) {
      spareBytes -= chunk.weight;
      addHeld(chunk.weight);
    }
    return order;
  }

  private Line lineOf(Chunk chunk) {
    return chunk.key == null ? ownLine : sharedLine;
  }

  private boolean hasRoom(Line line) {
    return line.onTheirWay < line.mostOnTheirWay && heldBytes < budget.getAsLong();
  }

  /** A line in which somebody can begin, if there is one. They take turns at the memory. */
  private @Nullable Line nextLine() {
    boolean ownCan = !ownLine.waiting.isEmpty() && hasRoom(ownLine);
    boolean sharedCan = !sharedLine.waiting.isEmpty() && hasRoom(sharedLine);
    if (!ownCan && !sharedCan) {
      return null;
    }
    wasOwnLast = ownCan && !(sharedCan && wasOwnLast);
    return wasOwnLast ? ownLine : sharedLine;
  }

  /**
   * Counts a chunk as begun, and gives what then builds it.
   *
   * @param charge is given its time, since a miss costs a hundred times what its bytes suggest
   */
  private Runnable begin(Chunk chunk, int followers, LongConsumer charge) {
    var job = Objects.requireNonNull(chunk.job);
    chunk.job = null;
    chunk.isOnItsWay = true;
    lineOf(chunk).onTheirWay++;
    addHeld(chunk.weight);
    for (Order order : chunk.orders) {
      lineOf(chunk).waiting.remove(order);
      order.isBegun = true;
    }
    int crowd = chunk.key == null ? 1 + followers : 1;
    long startNanos = nanoTime.getAsLong();
    BiConsumer<@Nullable ChunkBytes, @Nullable Throwable> end =
        (made, failure) ->
            change(
                () -> {
                  charge.accept(nanoTime.getAsLong() - startNanos);
                  arrive(chunk, made, failure);
                });
    return () ->
        Futures.listen(
            Futures.attempt(() -> job.apply(crowd)),
            made -> end.accept(made, null),
            why -> end.accept(null, why));
  }

  private void arrive(Chunk chunk, @Nullable ChunkBytes made, @Nullable Throwable failure) {
    lineOf(chunk).onTheirWay--;
    chunk.isOnItsWay = false;
    long weight = made == null ? 0 : made.weight();
    addHeld(weight - chunk.weight);
    chunk.weight = weight;
    chunk.bytes = made;
    chunk.failure = failure;
    if (failure != null) {
      shared.remove(chunk.key, chunk);
    }
    chunk.orders.forEach(order -> due.add(order.wake));
    settle(chunk);
  }

  /** Keeps or drops a chunk, if nobody needs it any more. */
  private void settle(Chunk chunk) {
    if (!chunk.orders.isEmpty() || chunk.isOnItsWay) {
      return;
    }
    addHeld(chunk.job == null ? -chunk.weight : 0);
    if (chunk.key != null && chunk.bytes != null) {
      spare.add(chunk);
      spareBytes += chunk.weight;
    } else {
      drop(chunk);
    }
  }

  private void drop(Chunk chunk) {
    shared.remove(chunk.key, chunk);
    ChunkBytes bytes = chunk.bytes;
    if (bytes != null) {
      due.add(bytes::free);
    }
  }

  private void trim(long mostBytes) {
    while (!spare.isEmpty() && heldBytes + spareBytes > mostBytes) {
      Chunk oldest = spare.removeFirst();
      spareBytes -= oldest.weight;
      drop(oldest);
    }
  }

  private synchronized void addHeld(long bytes) {
    heldBytes += bytes;
  }

  /** Takes a step under the lock, begins what may then begin, and does the rest outside it. */
  private void change(Runnable step) {
    List<Runnable> tasks;
    synchronized (this) {
      step.run();
      for (Line line = nextLine(); line != null; line = nextLine()) {
        Chunk next = line.waiting.next().chunk;
        Runnable build =
            begin(next, line.waiting.followersOfLastTurn(), line.waiting.chargerOfLastTurn());
        due.add(() -> executor.execute(build));
        // Only now may they order their next, without which the rear would miss its turns.
        next.orders.forEach(order -> due.add(order.wake));
      }
      trim(budget.getAsLong());
      tasks = due;
      due = new ArrayList<>();
    }
    tasks.forEach(Runnable::run);
  }
}
