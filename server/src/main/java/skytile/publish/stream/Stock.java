package skytile.publish.stream;

import static java.util.Comparator.comparingLong;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertSchema;
import skytile.limit.Rota;
import skytile.owner.AlertKeys;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.sheet.Sheet;
import skytile.world.Futures;
import skytile.world.Invariants;
import skytile.world.Scheduler;

/**
 * The alerts' bytes of one lane, and the one queue for building them. A stream places an {@link
 * Order} for its next rows. Only rows that no chunk has are built, so nothing is built that nobody
 * takes, and nothing twice while it is here. Any thread may use it.
 *
 * <p>Orders are granted fairly by their bytes, so a narrow stream goes before broad ones. The small
 * orders for one sheet are granted together, and their rows are cut into chunks by range.
 *
 * <p>The orders of streams that are behind, or that {@linkplain Horizon trail}, go by a {@link
 * Rota} instead. While both kinds wait, each gets half of the bytes.
 *
 * <p>A granted order pins its chunks, and no order is granted while the budget is pinned. So under
 * any load, what is built is also sent. That cannot deadlock: an order needs nothing more once it
 * is granted, and one that lies unread is revoked if others wait.
 */
final class Stock {
  private static final Duration UNREAD = Duration.ofMillis(250);

  private static final int MOST_ROWS = 4096;
  private static final int CHUNKS_A_BATCH = 16;

  /** Asking for a chunk costs about as much as building so many bytes. */
  private static final int CALL_BYTES = 16 << 10;

  /** So does finding a history whose neighbours are not wanted. */
  private static final int SCATTERED_ROW_BYTES = 24 << 10;

  private static final Comparator<Order> FAIRLY =
      comparingLong((Order it) -> it.rank).thenComparingLong(it -> it.number);

  /** What is built: a sheet's alerts, with their histories or without. */
  record Kind(Sheet.Key sheet, boolean history) {
    long cost(AlertKeys keys, int row) {
      AlertSchema schema = sheet.span().recipe().schema();
      return history ? keys.cost(row, schema) : schema.maxHeadBytes();
    }
  }

  /** Has a chunk built. */
  interface Maker {
    /**
     * The rows say where the keys lie in the sheet. Each is in one of the picks.
     *
     * @param isLate whether it is for a stream that is behind, or trails
     */
    CompletableFuture<ChunkBytes> make(
        Kind kind, int[] rows, AlertKeys keys, List<Pick> picks, boolean isLate);
  }

  /**
   * How many chunks may be on their way at once.
   *
   * @param byRota few enough that the rota decides who goes on. With more, all orders would be
   *     granted at once, and would share the threads equally
   */
  record Fetches(int inAll, int byRota) {}

  private final Maker maker;
  private final Executor executor;
  private final Scheduler loop;
  private final LongSupplier budget;
  private final int chunkBytes;
  private final Fetches mostFetches;

  private final Map<Kind, Shelf> shelves = new HashMap<>();
  private final NavigableSet<Order> queue = new TreeSet<>(FAIRLY);
  private final Rota<Order> rota = new Rota<>();
  private final Horizon horizon = new Horizon();

  /** Chunks that no order pins, the longest unused first. */
  private final SequencedSet<Chunk> spare = new LinkedHashSet<>();

  /** Orders that are ready and are not being read, the longest unread first. */
  private final SequencedSet<Order> unread = new LinkedHashSet<>();

  /** What is to be done once the lock is released. */
  private List<Runnable> due = new ArrayList<>();

  private final AtomicLong heldBytes = new AtomicLong();
  private volatile long pinnedBytes;
  private int fetches;
  private int fetchesByRota;
  private long orders;

  /** The bytes that a stream would have been granted, had it always been waiting. */
  private long fairBytes;

  /** While this is positive, the rota goes before the queue. */
  private long owedToRotaBytes;

  /** How much more than its budget it may keep of chunks that nobody pins; or how much less. */
  private volatile LongSupplier borrowedBytes = () -> 0;

  private boolean willRetry;

  Stock(
      Maker maker,
      Executor executor,
      Scheduler loop,
      LongSupplier budget,
      Fetches mostFetches,
      int chunkBytes) {
    this.maker = maker;
    this.executor = executor;
    this.loop = loop;
    this.chunkBytes = chunkBytes;
    this.budget = budget;
    this.mostFetches = mostFetches;
  }

  /** The chunks of one kind, by their rows in the sheet. */
  private static final class Shelf {
    final Kind kind;
    final RowMap<Chunk> byRow = new RowMap<>();
    final NavigableSet<Order> small = new TreeSet<>(FAIRLY);

    /** Its orders that wait in the rota. */
    final SequencedSet<Order> behind = new LinkedHashSet<>();

    /** Chunks of a batch that are on their way. Meanwhile small orders gather for the next. */
    int batched;

    /** Its chunks, and the orders that wait for it. */
    int uses;

    Shelf(Kind kind) {
      this.kind = kind;
    }
  }

  private static final class Chunk {
    final Shelf shelf;
    final int[] rows;
    final boolean isDense;
    final boolean isByRota;
    final List<Order> awaiting = new ArrayList<>();
    @Nullable ChunkBytes bytes;
    long weight;
    int pins;

    /** The number of the last order that pinned it. */
    long pinnedBy;

    Chunk(Shelf shelf, int[] rows, Order first) {
      this.shelf = shelf;
      this.rows = rows;
      isDense = first.pick.isDense();
      isByRota = first.isByRota();
    }
  }

  /** Alerts of an order that lie side by side in one chunk. */
  record Run(ChunkBytes chunk, int from, int to) {}

  /** A claim on some consecutive alerts of a pick. It waits, is granted, is ready, and ends. */
  final class Order {
    private final Pick pick;
    private final int from;
    private final int to;
    private final long bytes;
    private final Shelf shelf;
    private final long number = ++orders;
    private final long rank;
    private final Rota.@Nullable Place place;
    private final Chunk[] chunkOf;
    private final List<Chunk> pinned = new ArrayList<>();
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private volatile boolean isGranted;
    private boolean hasEnded;
    private int missing;
    private long unreadNanos;

    private Order(
        Pick pick,
        int from,
        int to,
        long bytes,
        Shelf shelf,
        int weight,
        Rota.@Nullable Place place) {
      this.pick = pick;
      this.from = from;
      this.to = to;
      this.bytes = bytes;
      this.shelf = shelf;
      rank = fairBytes + bytes * weight;
      this.place = place;
      chunkOf = new Chunk[to - from];
    }

    /** The index in the pick after its last alert. */
    int to() {
      return to;
    }

    Stock stock() {
      return Stock.this;
    }

    long bytes() {
      return bytes;
    }

    boolean isGranted() {
      return isGranted;
    }

    boolean isByRota() {
      return place != null;
    }

    CompletableFuture<?> ready() {
      return ready;
    }

    /** Begins to read an order that is ready. False if it has been revoked. */
    boolean open() {
      synchronized (Stock.this) {
        unread.remove(this);
        return !hasEnded;
      }
    }

    /** While it is open: the longest run from an alert of the pick on, and before another. */
    Run run(int index, int limit) {
      Chunk chunk = chunkOf[index - from];
      ChunkBytes alerts = Objects.requireNonNull(chunk.bytes);
      int first = Arrays.binarySearch(chunk.rows, pick.rows()[index]);
      int count = 1;
      while (index + count < limit
          && first + count < chunk.rows.length
          && chunk.rows[first + count] == pick.rows()[index + count]) {
        count++;
      }
      Invariants.check(
          alerts.alertId(first) == pick.keys().alertIds()[index],
          "a sheet has the same rows whenever it is listed");
      return new Run(alerts, first, first + count);
    }

    /** Stops reading for now. */
    void putAside() {
      synchronized (Stock.this) {
        awaitReader(this);
      }
    }

    /** Ends it, in any state. It may be called more than once. */
    void release() {
      change(() -> end(this));
      ready.complete(null);
    }

    private void lineUp() {
      if (place == null) {
        queue.add(this);
        return;
      }
      if (pick.isDense()) {
        rota.add(this, place, CALL_BYTES + bytes);
      } else {
        rota.addLast(this, place, CALL_BYTES + bytes + scatteringBytes(to - from));
      }
      shelf.behind.add(this);
    }

    private long scatteringBytes(int rows) {
      return pick.isDense() || !shelf.kind.history()
          ? 0
          : (long) SCATTERED_ROW_BYTES * Math.min(rows, Sheet.NARROW_ROWS);
    }

    private void leaveLine() {
      if (place == null) {
        queue.remove(this);
      } else {
        rota.remove(this);
        shelf.behind.remove(this);
      }
    }

    private boolean isSmall() {
      return !pick.isDense() && bytes < chunkBytes / 2;
    }

    /**
     * The chunk to read an alert from, if there is one. Streams that take everything would have to
     * copy short alerts that lie scattered, so for them those are built again.
     */
    private @Nullable Chunk find(int index) {
      Chunk chunk = shelf.byRow.get(pick.rows()[index]);
      boolean isScattered = chunk != null && pick.isDense() && !chunk.isDense;
      return isScattered && shelf.kind.cost(pick.keys(), index) < ChunkBytes.LONG_BYTES
          ? null
          : chunk;
    }

    private boolean isInStock() {
      for (int index = from; index < to; index++) {
        if (find(index) == null) {
          return false;
        }
      }
      return true;
    }
  }

  long heldBytes() {
    return heldBytes.get();
  }

  /** How much a live stream may order ahead: less as the budget fills, so that all get a share. */
  long aheadBytes() {
    return Math.min((long) mostFetches.inAll * chunkBytes, (budget.getAsLong() - pinnedBytes) / 8);
  }

  /**
   * The same for one that is behind, whose share the rota sets. The rear must be able to use all
   * fetches while it sends what has come, or its turns go to those that it is to catch.
   */
  long aheadBytesToCatchUp() {
    long fetchedBytes = (long) mostFetches.byRota * chunkBytes;
    return Math.clamp(mostBytesOfOneStream(), fetchedBytes + chunkBytes, 3 * fetchedBytes);
  }

  /** Orders that wait together may be granted in any order, and must leave room for the first. */
  long mostBytesOfOneStream() {
    return budget.getAsLong() / 2;
  }

  /** Whether a stream that takes this pick {@linkplain Horizon trails}. */
  boolean hasPassed(Pick pick, boolean history) {
    return horizon.hasPassed(new Kind(pick.sheetKey(), history), pick.isDense());
  }

  /**
   * Orders a pick's alerts from one on, up to about so many bytes, and at least one. A stream that
   * takes everything gets the rest of the first chunk too, which it pins anyway.
   *
   * @param weight how many times its bytes count in the queue
   */
  Order order(Pick pick, int from, boolean history, long mostBytes, int weight) {
    return order(pick, from, history, mostBytes, weight, null);
  }

  /** The same for a stream that is behind, or trails. */
  Order order(Pick pick, int from, boolean history, long mostBytes, Rota.Place place) {
    return order(pick, from, history, mostBytes, 1, place);
  }

  private Order order(
      Pick pick,
      int from,
      boolean history,
      long mostBytes,
      int weight,
      Rota.@Nullable Place place) {
    Kind kind = new Kind(pick.sheetKey(), history);
    int to = from;
    long bytes = 0;
    int lastPinned = pick.isDense() ? endOfDenseChunk(kind, pick.rows()[from]) : -1;
    while (to < pick.size()
        && to - from < MOST_ROWS
        && (bytes < Math.min(mostBytes, chunkBytes) || pick.rows()[to] <= lastPinned)) {
      bytes += kind.cost(pick.keys(), to++);
    }
    Order order;
    List<Runnable> tasks;
    synchronized (this) {
      Shelf shelf = shelves.computeIfAbsent(kind, Shelf::new);
      shelf.uses++;
      order = new Order(pick, from, to, bytes, shelf, weight, place);
      if (order.isInStock()) {
        grant(order);
      } else if (!(order.isSmall() && shelf.small.add(order) && shelf.batched > 0)) {
        order.lineUp();
      }
      tasks = settle();
    }
    tasks.forEach(Runnable::run);
    return order;
  }

  /** The last row of the chunk that has this one among its neighbours, or else -1. */
  private synchronized int endOfDenseChunk(Kind kind, int row) {
    Shelf shelf = shelves.get(kind);
    Chunk chunk = shelf == null ? null : shelf.byRow.get(row);
    return chunk == null || !chunk.isDense ? -1 : chunk.rows[chunk.rows.length - 1];
  }

  /** While this holds, another keeps its spare chunks in up to half of this one's memory. */
  void lend(Stock borrower, BooleanSupplier isLent) {
    LongSupplier lent = () -> isLent.getAsBoolean() ? budget.getAsLong() / 2 : 0;
    borrowedBytes = () -> -lent.getAsLong();
    borrower.borrowedBytes =
        () -> Math.clamp(budget.getAsLong() - heldBytes(), 0, lent.getAsLong());
  }

  /** Frees what it may no longer keep. */
  void trim() {
    change(() -> {});
  }

  /** Frees every chunk that no order pins. */
  void clear() {
    change(
        () -> {
          spare.forEach(this::discard);
          spare.clear();
        });
  }

  private void change(Runnable step) {
    List<Runnable> tasks;
    synchronized (this) {
      step.run();
      tasks = settle();
    }
    tasks.forEach(Runnable::run);
  }

  /** Grants what can be granted, and gives what is to be done outside the lock. */
  private List<Runnable> settle() {
    while ((!queue.isEmpty() || rotaMayGo()) && fetches < mostFetches.inAll && makeRoom()) {
      if (queue.isEmpty() || !rotaMayGo()) {
        serve(queue.isEmpty() ? rota.next() : queue.first());
      } else {
        owedToRotaBytes += owedToRotaBytes > 0 ? -serve(rota.next()) : serve(queue.first());
      }
    }
    while (heldBytes() > budget.getAsLong() + borrowedBytes.getAsLong() && !spare.isEmpty()) {
      Chunk oldest = spare.removeFirst();
      horizon.noteDiscarded(oldest.shelf.kind, oldest.isDense);
      discard(oldest);
    }
    if (due.isEmpty()) {
      return List.of();
    }
    List<Runnable> tasks = due;
    due = new ArrayList<>();
    return tasks;
  }

  private boolean rotaMayGo() {
    return !rota.isEmpty() && fetchesByRota < mostFetches.byRota;
  }

  private boolean makeRoom() {
    while (pinnedBytes >= budget.getAsLong()
        && !unread.isEmpty()
        && loop.nanoTime() - unread.getFirst().unreadNanos >= UNREAD.toNanos()) {
      end(unread.getFirst());
    }
    if (pinnedBytes >= budget.getAsLong() && !willRetry) {
      willRetry = true;
      loop.schedule(UNREAD.dividedBy(4), () -> change(() -> willRetry = false));
    }
    return pinnedBytes < budget.getAsLong();
  }

  /** Gives the bytes that it has granted. */
  private long serve(Order first) {
    Shelf shelf = first.shelf;
    List<Order> batch = new ArrayList<>(List.of(first));
    if (shelf.small.remove(first)) {
      long room =
          Math.min((long) CHUNKS_A_BATCH * chunkBytes, (budget.getAsLong() - pinnedBytes) / 2);
      for (room -= first.bytes; room > 0 && !shelf.small.isEmpty(); room -= batch.getLast().bytes) {
        batch.add(shelf.small.removeFirst());
      }
    }
    batch.forEach(Order::leaveLine);
    long bytes = batch.stream().mapToLong(Order::bytes).sum();
    fairBytes += Math.ceilDiv(bytes, queue.size() + batch.size());
    int rows = build(batch, first.isSmall() && shelf.small.isEmpty());
    if (first.isByRota()) {
      rota.charge(first.scatteringBytes(rows) - first.scatteringBytes(first.to - first.from));
    }
    batch.forEach(this::grant);
    // Those who wait for the same alerts need no turn, and the chunk might be gone by theirs.
    for (Order fellow : shelf.behind.stream().filter(Order::isInStock).toList()) {
      fellow.leaveLine();
      shelf.small.remove(fellow);
      grant(fellow);
    }
    return bytes;
  }

  /** Has the rows built that these orders lack, in chunks of neighbours. Gives how many. */
  private int build(List<Order> batch, boolean isBatched) {
    Shelf shelf = batch.getFirst().shelf;
    var gathered = new AlertKeys.Builder(batch.getFirst().chunkOf.length);
    // A row of the sheet in the upper half, and its place among the gathered keys in the lower.
    LongArrayList places = new LongArrayList();
    BitSet seen = new BitSet();
    for (Order order : batch) {
      int[] rows = order.pick.rows();
      for (int index = order.from; index < order.to; index++) {
        int first = index;
        for (; index < order.to && !seen.get(rows[index]) && order.find(index) == null; index++) {
          seen.set(rows[index]);
          places.add((long) rows[index] << Integer.SIZE | places.size());
        }
        if (index > first) {
          gathered.add(order.pick.keys(), first, index);
        }
      }
    }
    long[] sorted = places.toLongArray();
    Arrays.sort(sorted);
    AlertKeys keys = gathered.take();
    List<Pick> picks = batch.stream().map(order -> order.pick).toList();
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      long bytes = 0;
      while (to < sorted.length && to - from < MOST_ROWS && bytes < chunkBytes) {
        bytes += shelf.kind.cost(keys, (int) sorted[to++]);
      }
      int[] rows = new int[to - from];
      int[] chosen = new int[to - from];
      for (int at = from; at < to; at++) {
        rows[at - from] = (int) (sorted[at] >>> Integer.SIZE);
        chosen[at - from] = (int) sorted[at];
      }
      Chunk chunk = new Chunk(shelf, rows, batch.getFirst());
      fetch(
          chunk,
          () -> maker.make(shelf.kind, rows, keys.select(chosen), picks, chunk.isByRota),
          bytes,
          isBatched);
    }
    return sorted.length;
  }

  private void fetch(
      Chunk chunk, Supplier<CompletableFuture<ChunkBytes>> make, long bytes, boolean isBatched) {
    Shelf shelf = chunk.shelf;
    shelf.uses++;
    shelf.batched += isBatched ? 1 : 0;
    for (int row : chunk.rows) {
      shelf.byRow.put(row, chunk);
    }
    fetches++;
    fetchesByRota += chunk.isByRota ? 1 : 0;
    pin(chunk);
    weigh(chunk, bytes);
    due.add(
        () ->
            Futures.listen(
                CompletableFuture.completedFuture(true).thenComposeAsync(_ -> make.get(), executor),
                made -> change(() -> arrive(chunk, made, isBatched)),
                why -> change(() -> lose(chunk, why, isBatched))));
  }

  private void arrive(Chunk chunk, ChunkBytes made, boolean isBatched) {
    chunk.bytes = made;
    weigh(chunk, made.weight());
    for (Order order : chunk.awaiting) {
      if (--order.missing == 0) {
        hand(order);
      }
    }
    endFetch(chunk, isBatched);
  }

  private void lose(Chunk chunk, Throwable why, boolean isBatched) {
    for (Order order : chunk.awaiting) {
      end(order);
      due.add(() -> order.ready.completeExceptionally(why));
    }
    endFetch(chunk, isBatched);
    spare.remove(chunk);
    discard(chunk);
  }

  private void endFetch(Chunk chunk, boolean isBatched) {
    chunk.awaiting.clear();
    fetches--;
    fetchesByRota -= chunk.isByRota ? 1 : 0;
    unpin(chunk);
    if (isBatched && --chunk.shelf.batched == 0) {
      chunk.shelf.small.forEach(Order::lineUp);
    }
  }

  private void grant(Order order) {
    for (int index = order.from; index < order.to; index++) {
      Chunk chunk = Objects.requireNonNull(order.shelf.byRow.get(order.pick.rows()[index]));
      order.chunkOf[index - order.from] = chunk;
      if (chunk.pinnedBy != order.number) {
        chunk.pinnedBy = order.number;
        order.pinned.add(chunk);
        pin(chunk);
        if (chunk.bytes == null) {
          chunk.awaiting.add(order);
          order.missing++;
        }
      }
    }
    order.isGranted = true;
    leave(order.shelf);
    if (order.missing == 0) {
      hand(order);
    }
  }

  private void hand(Order order) {
    awaitReader(order);
    due.add(() -> order.ready.complete(null));
  }

  private void awaitReader(Order order) {
    if (!order.hasEnded) {
      order.unreadNanos = loop.nanoTime();
      unread.addLast(order);
    }
  }

  private void end(Order order) {
    if (!order.hasEnded && !order.isGranted) {
      order.leaveLine();
      order.shelf.small.remove(order);
      leave(order.shelf);
    }
    order.hasEnded = true;
    unread.remove(order);
    order.pinned.forEach(this::unpin);
    order.pinned.clear();
  }

  private void pin(Chunk chunk) {
    if (chunk.pins++ == 0) {
      spare.remove(chunk);
      addPinned(chunk.weight);
    }
  }

  private void unpin(Chunk chunk) {
    if (--chunk.pins == 0) {
      spare.add(chunk);
      addPinned(-chunk.weight);
    }
  }

  /** Of a chunk that is pinned. */
  private void weigh(Chunk chunk, long weight) {
    heldBytes.addAndGet(weight - chunk.weight);
    addPinned(weight - chunk.weight);
    chunk.weight = weight;
  }

  private synchronized void addPinned(long bytes) {
    pinnedBytes += bytes;
  }

  private void discard(Chunk chunk) {
    heldBytes.addAndGet(-chunk.weight);
    for (int row : chunk.rows) {
      chunk.shelf.byRow.remove(row, chunk);
    }
    leave(chunk.shelf);
    if (chunk.bytes != null) {
      due.add(chunk.bytes::free);
      chunk.bytes = null;
    }
  }

  private void leave(Shelf shelf) {
    if (--shelf.uses == 0) {
      shelves.remove(shelf.kind);
    }
  }
}
