package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.exposure.Ids;
import skytile.limit.Origin;
import skytile.limit.ReadQueue;
import skytile.owner.AlertKeys;
import skytile.owner.BuiltAlerts;
import skytile.owner.ListScope;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Span;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/** A queue for one sheet, whose chunks come when the test says so. Ten alerts fill a chunk. */
class ChunkQueueTest {
  private static final Recipe RECIPE = Recipe.of(Recipe.NEWEST);
  private static final Span.Key SPAN = new Span.Key(1, 1, RECIPE, ListScope.ALL, "");
  private static final int ROWS = 200;
  private static final int ALERT_BYTES = 20_000;
  private static final int CHUNK_BYTES = 10 * ALERT_BYTES;

  private record Build(AlertKeys keys, CompletableFuture<ChunkBytes> chunk) {}

  private final SheetHits sheet = sheet(new Sheet.Key(SPAN, 0, 0));
  private final List<Build> pending = new ArrayList<>();
  private int builds;
  private long nowNanos;
  private final List<AlertBytes> made = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @Test
  void thoseWhoTakeTheSameManyRowsShareEachChunkAlsoLater() {
    ChunkQueue queue = queue(8, 1);
    order(queue, taking(50), 0, "blocker");
    var crowd =
        IntStream.range(0, 9).mapToObj(it -> order(queue, taking(1), it, "c" + it)).toList();
    deliver(0);
    deliver(0);

    assertThat(crowd).allMatch(it -> it.bytes() != null);
    crowd.forEach(ChunkQueue.Order::release);
    assertThat(order(queue, taking(1), 9, "late").bytes()).isNotNull();
    assertThat(builds).isEqualTo(2);
  }

  @Test
  void aNarrowOrderPassesBroadOnesThatWait() {
    ChunkQueue queue = queue(100, 1);
    IntStream.range(0, 10).forEach(it -> order(queue, taking(1), 10 * it, "broad " + it));
    ChunkQueue.Order narrow = order(queue, taking(ROWS), 0, "narrow");
    deliver(0);

    assertThat(narrow.isBegun()).isTrue();
  }

  @Test
  void narrowOrdersWithoutEndDoNotStarveABroadOne() {
    ChunkQueue queue = queue(100, 1);
    IntStream.range(0, 3).forEach(it -> order(queue, taking(ROWS), 0, "narrow " + it));
    ChunkQueue.Order broad = order(queue, taking(1), 0, "broad");
    for (int turn = 0; turn < 40; turn++) {
      order(queue, taking(ROWS), 0, "narrow " + turn % 3);
      deliver(0);
    }

    assertThat(broad.bytes()).isNotNull();
  }

  /** Three quarters are its due. With one chunk on its way at a time, it would get an eighth. */
  @Test
  void theRearGetsMostTurnsThoughThoseAheadAlwaysHaveOrdersWaiting() {
    ChunkQueue queue = queue(100, 8, ReadQueue::new);
    var ahead = IntStream.range(2, 18).mapToObj(it -> new Eager(queue, it)).toList();
    ahead.forEach(Eager::run);
    Eager rear = new Eager(queue, 1);
    rear.run();
    for (int turn = 0; turn < 400; turn++) {
      nowNanos += Duration.ofMillis(10).toNanos();
      deliver(0);
    }

    assertThat(rear.sent).isBetween(250, 320);
    assertThat(ahead).allMatch(it -> it.sent > 0);
  }

  @Test
  void aFailureReachesAllWhoWaitAndIsNotKept() {
    ChunkQueue queue = queue(8, 1);
    var both = Stream.of("one", "other").map(it -> order(queue, taking(1), 0, it)).toList();
    pending.removeFirst().chunk.completeExceptionally(new Unavailable("no replica"));
    ChunkQueue.Order next = order(queue, taking(1), 0, "next");
    deliver(0);

    assertThat(both).allMatch(it -> it.failure() instanceof Unavailable);
    assertThat(next.bytes()).isNotNull();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void readersThatPauseAndLetGoAtRandomAllGetTheirAlertsWithinTheBounds(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int chunks = random.nextInt(1, 6);
    int atOnce = random.nextInt(1, 4);
    ChunkQueue queue = queue(chunks, atOnce);
    List<Reader> readers =
        IntStream.range(0, 10)
            .mapToObj(it -> new Reader(queue, taking(List.of(1, 1, 3, 40).get(it % 4)), "r" + it))
            .toList();

    for (int step = 0; step < 100_000 && !readers.stream().allMatch(Reader::isDone); step++) {
      Reader reader = readers.get(random.nextInt(readers.size()));
      int draw = random.nextInt(100);
      if (draw < 3) {
        reader.letGo();
      } else if (draw < 70) {
        reader.step(random.nextBoolean() ? CHUNK_BYTES : ALERT_BYTES);
      } else if (!pending.isEmpty() && draw < 98) {
        deliver(random.nextInt(pending.size()));
      } else if (!pending.isEmpty()) {
        pending.removeFirst().chunk.completeExceptionally(new Unavailable("no replica"));
      }
      assertThat(pending).hasSizeLessThanOrEqualTo(2 * atOnce);
      assertThat(unfreed()).as("alerts in memory").isLessThanOrEqualTo(10 * (chunks + atOnce));
    }

    assertThat(readers).allMatch(Reader::isDone);
    while (!pending.isEmpty()) {
      deliver(0);
    }
    queue.clear();
    assertThat(unfreed()).isZero();
  }

  /** It orders as a {@link Cursor} does. */
  private static final class Reader {
    final ChunkQueue queue;
    final TakenRows taken;
    final String name;
    final Deque<ChunkQueue.Order> orders = new ArrayDeque<>();
    int sent;
    int ordered;

    Reader(ChunkQueue queue, TakenRows taken, String name) {
      this.queue = queue;
      this.taken = taken;
      this.name = name;
    }

    boolean isDone() {
      return sent == taken.count();
    }

    void step(int mostBytes) {
      if (ordered < taken.count() && (orders.isEmpty() || orders.getLast().isBegun())) {
        orders.add(
            queue.order(taken, ordered, taken.count(), true, mostBytes, place(name), () -> {}));
        ordered += orders.getLast().count();
      }
      ChunkQueue.Order first = orders.peek();
      if (first != null && first.failure() != null) {
        letGo();
      } else if (first != null && first.bytes() != null) {
        first.bytes().alerts().retain().release(); // fails if the chunk has been freed
        for (int row = first.from(); row < first.from() + first.count(); row++) {
          assertThat(first.bytes().alertId(row)).isEqualTo(Ids.alertId(1, taken.rows()[sent++]));
        }
        orders.remove().release();
      }
    }

    void letGo() {
      orders.forEach(ChunkQueue.Order::release);
      orders.clear();
      ordered = sent;
    }
  }

  /** It takes whole sheets of one exposure without end, and acts only when it is woken. */
  private static final class Eager implements Runnable {
    final ChunkQueue queue;
    final int exposureId;
    final Deque<ChunkQueue.Order> orders = new ArrayDeque<>();
    int sent;

    Eager(ChunkQueue queue, int exposureId) {
      this.queue = queue;
      this.exposureId = exposureId;
    }

    @Override
    public void run() {
      while (!orders.isEmpty() && orders.element().bytes() != null) {
        sent++;
        orders.remove().release();
      }
      while (orders.size() < 8 && (orders.isEmpty() || orders.getLast().isBegun())) {
        SheetHits next = sheet(new Sheet.Key(SPAN, exposureId, sent + orders.size()));
        var place = new ReadQueue.Position(new Origin("c" + exposureId, ""), false, exposureId, 0);
        orders.add(queue.order(taking(next, 1), 0, ROWS, true, CHUNK_BYTES, place, this));
      }
    }
  }

  private ChunkQueue queue(int chunks, int atOnce) {
    return queue(chunks, atOnce, ReadQueue::byClient);
  }

  private ChunkQueue queue(int chunks, int atOnce, Supplier<ReadQueue<ChunkQueue.Order>> order) {
    ChunkQueue.Maker maker =
        (_, _, _, keys, _) -> {
          builds++;
          pending.add(new Build(keys, new CompletableFuture<>()));
          return pending.getLast().chunk;
        };
    return new ChunkQueue(
        maker,
        Runnable::run,
        () -> nowNanos,
        order,
        () -> (long) chunks * CHUNK_BYTES,
        atOnce,
        atOnce,
        CHUNK_BYTES);
  }

  private void deliver(int index) {
    Build build = pending.remove(index);
    int rows = build.keys.size();
    var bytes = new AlertBytes.Builder(rows, (long) rows * ALERT_BYTES);
    IntStream.range(0, rows).forEach(_ -> bytes.add(new byte[ALERT_BYTES]));
    var alerts = new BuiltAlerts(bytes.build(), Collections.emptyNavigableMap());
    made.add(alerts.bytes());
    build.chunk.complete(new ChunkBytes(build.keys, RECIPE.schema(), alerts));
  }

  private int unfreed() {
    made.removeIf(it -> catchThrowable(() -> it.retain().release()) instanceof Invariants.Broken);
    return made.stream().mapToInt(AlertBytes::size).sum();
  }

  private static ChunkQueue.Order order(
      ChunkQueue queue, TakenRows taken, int from, String client) {
    return queue.order(taken, from, taken.count(), true, CHUNK_BYTES, place(client), () -> {});
  }

  private static ReadQueue.Position place(String client) {
    return new ReadQueue.Position(new Origin(client, ""), false, 1, 0);
  }

  /** One row in so many. */
  private TakenRows taking(int step) {
    return taking(sheet, step);
  }

  private static TakenRows taking(SheetHits sheet, int step) {
    int[] rows = IntStream.range(0, ROWS).filter(row -> row % step == 0).toArray();
    int[] cuts = sheet.cuts(rows, true);
    return new TakenRows(
        null, sheet, rows, rows.length, cuts, StreamPoint.startOf(1), StreamPoint.startOf(2));
  }

  private static SheetHits sheet(Sheet.Key key) {
    int[] curveBytes = new int[ROWS];
    Arrays.fill(curveBytes, ALERT_BYTES - RECIPE.schema().maxHeadBytes());
    long[] ids = IntStream.range(0, ROWS).mapToLong(row -> Ids.alertId(1, row)).toArray();
    return new SheetHits(
        key, new Sheet(new AlertKeys(ids, ids, curveBytes), null, false), CHUNK_BYTES);
  }
}
