package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.exposure.Band;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.limit.Origin;
import skytile.limit.Rota;
import skytile.owner.AlertKeys;
import skytile.owner.BuiltAlerts;
import skytile.owner.ListScope;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Outline;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Span;
import skytile.world.ManualClock;
import skytile.world.Unavailable;

/** A stock of one sheet, whose chunks come when the test says so. Ten alerts fill a chunk. */
class StockTest {
  private static final int ROWS = 400;
  private static final int ALERT_BYTES = 20_000;
  private static final int CHUNK_BYTES = 10 * ALERT_BYTES;
  private static final Origin CLIENT = new Origin("straggler", "");
  private static final Span SPAN =
      new Span(
          List.of(
              new DecidedExposure(
                  ExposureRecord.of(Exposure.blank(1, 61_000, Band.R, 0), Recipe.NEWEST),
                  HistoryDigest.origin(2))),
          Recipe.of(Recipe.NEWEST),
          ListScope.ALL,
          false,
          Optional.empty());

  private record Fetch(AlertKeys keys, CompletableFuture<ChunkBytes> chunk) {}

  private final List<Fetch> pending = new ArrayList<>();
  private final List<List<Integer>> built = new ArrayList<>();
  private final ManualClock clock = new ManualClock();

  @Test
  void smallOrdersAreBuiltTogetherByRangeAndNoRowTwice() {
    Stock stock = stock(100, 4);
    List<Stock.Order> orders =
        IntStream.range(0, 11).mapToObj(at -> order(stock, 0, 100 + at, 300 - at)).toList();
    while (!pending.isEmpty()) {
      deliver(0);
    }

    assertThat(orders).allMatch(it -> it.ready().isDone());
    assertThat(built).containsExactly(List.of(0, 100, 300), range(101, 111), range(290, 300));
  }

  @Test
  void streamsThatTrailAndThoseThatKeepUpGetHalfEach() {
    Stock stock = stock(100, 1);
    for (int from = 0; from < 100; from += 10) {
      straggle(stock, 1, IntStream.range(200 + from, 210 + from).toArray());
    }
    for (int from = 0; from < 100; from += 10) {
      order(stock, IntStream.range(from, from + 10).toArray());
    }
    IntStream.range(0, 10).forEach(_ -> deliver(0));

    assertThat(built.subList(1, 11)).filteredOn(rows -> rows.getFirst() < 200).hasSize(5);
  }

  @Test
  void aNarrowOrderPassesBroadOnesThatWait() {
    Stock stock = stock(100, 1);
    for (int from = 0; from < 200; from += 10) {
      order(stock, IntStream.range(from, from + 10).toArray());
    }
    Stock.Order narrow = order(stock, 399);
    deliver(0);
    deliver(0);

    assertThat(narrow.ready()).isCompleted();
  }

  @Test
  void narrowOrdersWithoutEndDoNotStarveABroadOne() {
    Stock stock = stock(100, 1);
    order(stock, 10);
    Stock.Order broad = order(stock, IntStream.range(0, 10).toArray());
    for (int row = 11; row < 40; row++) {
      order(stock, row);
      deliver(0);
    }

    assertThat(broad.ready()).isCompleted();
  }

  @Test
  void threeQuartersOfTheBytesGoToTheRearAndTheRestAlsoToReplays() {
    Stock stock = stock(100, 1);
    order(stock, 0);
    for (int sheet = 101; sheet < 120; sheet++) {
      var replay = new Rota.Place(new Origin("replayer", ""), true, 1, sheet);
      var _ = stock.order(pick(sheet, new int[] {sheet}), 0, true, CHUNK_BYTES, replay);
    }
    IntStream.of(9, 8, 7, 6, 5, 4, 3, 2, 1).forEach(sheet -> straggle(stock, sheet, sheet));
    IntStream.range(0, 8).forEach(_ -> deliver(0));

    assertThat(built).map(List::getFirst).containsExactly(0, 1, 101, 2, 3, 4, 9, 5, 6);
  }

  @Test
  void aLargeTurnOfTheRearEarnsSeveralSmallOnesForOthers() {
    Stock stock = stock(100, 1);
    order(stock, 0);
    straggle(stock, 3, 30);
    straggle(stock, 4, 40);
    straggle(stock, 1, IntStream.range(10, 20).toArray());
    straggle(stock, 2, 20, 21);
    while (!pending.isEmpty()) {
      deliver(0);
    }

    assertThat(built)
        .containsExactly(List.of(0), range(10, 20), List.of(30), List.of(40), range(20, 22));
  }

  @Test
  void atOnePlaceAWholeStreamGoesFirstAndAFilterNeedsNoChunkOfItsOwn() {
    Stock stock = stock(100, 1);
    order(stock, 0);
    Stock.Order filter = straggle(stock, 1, 3, 7);
    straggle(stock, 1, IntStream.range(0, ROWS).toArray());
    deliver(0);

    assertThat(filter.isGranted()).isTrue();
    assertThat(built).containsExactly(List.of(0), range(0, 10));
  }

  @Test
  void scatteredRowsCountForMoreThanTheirBytesAgainstTheRear() {
    Stock stock = stock(1000, 1);
    order(stock, 0);
    IntStream.range(100, 200).forEach(sheet -> straggle(stock, sheet, 1, 100, 200, 300));
    IntStream.range(1, 41).forEach(it -> straggle(stock, it, IntStream.range(0, ROWS).toArray()));
    IntStream.range(0, 40).forEach(_ -> deliver(0));

    assertThat(built).filteredOn(rows -> rows.size() == 4).hasSizeBetween(10, 12);
  }

  @Test
  void aBorrowerKeepsMoreChunksOnlyWhileTheLenderDoesWithout() {
    Stock lender = stock(8, 1);
    Stock borrower = stock(2, 1);
    AtomicBoolean isLent = new AtomicBoolean(true);
    lender.lend(borrower, isLent::get);
    for (int sheet = 0; sheet < 40; sheet++) {
      Stock.Order order =
          straggle(sheet < 20 ? lender : borrower, sheet, IntStream.range(0, 10).toArray());
      deliver(0);
      order.release();
    }
    assertThat(borrower.heldBytes()).isGreaterThan(4L * CHUNK_BYTES);
    assertThat(borrower.heldBytes() + lender.heldBytes()).isLessThanOrEqualTo(10L * CHUNK_BYTES);

    isLent.set(false);
    borrower.trim();
    assertThat(borrower.heldBytes()).isLessThanOrEqualTo(2L * CHUNK_BYTES);
  }

  @Test
  void thoseWhoWaitForTheSameAlertsAreGrantedInOneTurn() {
    Stock stock = stock(100, 1);
    order(stock, 0);
    List<Stock.Order> fellows =
        IntStream.range(0, 9)
            .mapToObj(_ -> straggle(stock, 1, IntStream.range(0, 10).toArray()))
            .toList();
    deliver(0);

    assertThat(fellows).allMatch(Stock.Order::isGranted);
  }

  @Test
  void aStragglerDoesNotWaitForAllWhoAreFurtherBack() {
    Stock stock = stock(100, 1);
    order(stock, 0);
    straggle(stock, 99, 399);
    IntStream.rangeClosed(1, 50).forEach(sheet -> straggle(stock, sheet, 1));
    IntStream.range(0, 10).forEach(_ -> deliver(0));

    assertThat(built).contains(List.of(399));
  }

  @Test
  void whileTheBudgetIsPinnedNothingIsBuiltUntilWhatLiesUnreadIsRevoked() {
    Stock stock = stock(2, 4);
    Stock.Order read = order(stock, IntStream.range(0, 10).toArray());
    Stock.Order unread = order(stock, IntStream.range(10, 20).toArray());
    Stock.Order waiting = order(stock, 399);
    deliver(0);
    deliver(0);
    assertThat(read.open()).isTrue();
    clock.advance(Duration.ofMillis(100));
    assertThat(waiting.isGranted()).isFalse();

    clock.advance(Duration.ofSeconds(1));
    assertThat(waiting.isGranted()).isTrue();
    assertThat(unread.open()).isFalse();
    assertThat(read.run(0, 10).chunk().alertId(9)).isEqualTo(Ids.alertId(1, 9));
  }

  @Test
  void aFailureReachesAllWhoWaitAndIsNotKept() {
    Stock stock = stock(1, 1);
    List<Stock.Order> failing = List.of(order(stock, 1, 2), order(stock, 2));
    pending.removeFirst().chunk.completeExceptionally(new Unavailable("away"));
    assertThat(failing).allMatch(it -> it.ready().isCompletedExceptionally());

    Stock.Order again = order(stock, 2);
    deliver(0);
    assertThat(again.ready()).isCompleted();
  }

  @Test
  void listingsThatDifferInTheMiddleOfARunShareNoChunk() {
    Stock stock = stock(100, 4);
    Stock.Order first = stock.order(listed(1, 2, 4), 0, true, CHUNK_BYTES, 1);
    Stock.Order second = stock.order(listed(1, 3, 4), 0, true, CHUNK_BYTES, 1);
    while (!pending.isEmpty()) {
      deliver(0);
    }

    assertThat(first.open() && second.open()).isTrue();
    assertThat(first.run(0, 3).chunk().alertId(1)).isEqualTo(Ids.alertId(1, 2));
    assertThat(second.run(0, 3).chunk().alertId(1)).isEqualTo(Ids.alertId(1, 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void readersThatPauseAndLetGoAtRandomAllGetTheirAlerts(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Stock stock = stock(random.nextInt(1, 12), random.nextInt(1, 5));
    List<Reader> readers = new ArrayList<>();
    for (int each = 0; each < 12; each++) {
      double share = each % 4 == 0 ? 1 : Math.pow(random.nextDouble(), 4);
      int[] rows = IntStream.range(0, ROWS).filter(_ -> random.nextDouble() < share).toArray();
      readers.add(new Reader(stock, pick(rows)));
    }
    for (int step = 0; step < 50_000; step++) {
      Reader reader = readers.get(random.nextInt(readers.size()));
      int choice = random.nextInt(100);
      if (choice == 0) {
        reader.letGo();
      } else if (choice < 3) {
        clock.advance(Duration.ofMillis(100));
      } else if (choice < 30 && !pending.isEmpty()) {
        deliver(random.nextInt(pending.size()));
      } else {
        reader.step(random.nextInt(1, 2 * CHUNK_BYTES));
      }
    }
    for (Reader reader : readers) {
      assertThat(reader.got)
          .isEqualTo(LongStream.of(reader.pick.keys().alertIds()).boxed().toList());
    }
  }

  private static final class Reader {
    final Stock stock;
    final Pick pick;
    final List<Long> got = new ArrayList<>();
    final Deque<Stock.Order> orders = new ArrayDeque<>();

    Reader(Stock stock, Pick pick) {
      this.stock = stock;
      this.pick = pick;
    }

    void step(int mostBytes) {
      int ordered = orders.isEmpty() ? got.size() : orders.getLast().to();
      if (ordered < pick.size()
          && orders.size() < 3
          && orders.stream().allMatch(Stock.Order::isGranted)) {
        orders.add(stock.order(pick, ordered, true, mostBytes, 1));
      }
      if (orders.isEmpty() || !orders.element().ready().isDone()) {
        return;
      }
      Stock.Order order = orders.element();
      if (!order.open()) {
        letGo();
        return;
      }
      Stock.Run run = order.run(got.size(), order.to());
      run.chunk().alerts().retain().release(); // fails if the chunk has been freed
      IntStream.range(run.from(), run.to()).forEach(row -> got.add(run.chunk().alertId(row)));
      if (got.size() == order.to()) {
        orders.remove().release();
      } else {
        order.putAside();
      }
    }

    void letGo() {
      orders.forEach(Stock.Order::release);
      orders.clear();
    }
  }

  private Stock stock(int chunks, int fetches) {
    Stock.Maker maker =
        (_, rows, keys, _, _) -> {
          built.add(IntStream.of(rows).boxed().toList());
          pending.add(new Fetch(keys, new CompletableFuture<>()));
          return pending.getLast().chunk;
        };
    return new Stock(
        maker,
        Runnable::run,
        clock,
        () -> (long) chunks * CHUNK_BYTES,
        new Stock.Fetches(fetches, fetches),
        CHUNK_BYTES);
  }

  private void deliver(int index) {
    Fetch fetch = pending.remove(index);
    int rows = fetch.keys.size();
    var bytes = new AlertBytes.Builder(rows, (long) rows * ALERT_BYTES);
    IntStream.range(0, rows).forEach(_ -> bytes.add(new byte[ALERT_BYTES]));
    var alerts = new BuiltAlerts(bytes.build(), Collections.emptyNavigableMap());
    fetch.chunk.complete(new ChunkBytes(fetch.keys, Recipe.of(Recipe.NEWEST).schema(), alerts));
  }

  private static Stock.Order order(Stock stock, int... rows) {
    return stock.order(pick(rows), 0, true, CHUNK_BYTES, 1);
  }

  private static Stock.Order straggle(Stock stock, int sheet, int... rows) {
    return stock.order(
        pick(sheet, rows), 0, true, CHUNK_BYTES, new Rota.Place(CLIENT, false, 1, sheet));
  }

  private static Pick pick(int[] rows) {
    return pick(0, rows);
  }

  private static Pick pick(int sheet, int[] rows) {
    int[] curveBytes = new int[rows.length];
    Arrays.fill(curveBytes, ALERT_BYTES - Recipe.of(Recipe.NEWEST).schema().maxHeadBytes());
    long[] ids = IntStream.of(rows).mapToLong(row -> Ids.alertId(1, row)).toArray();
    AlertKeys keys = new AlertKeys(ids, ids, curveBytes);
    var key = new Sheet.Key(SPAN.key(), sheet, 0);
    return new Pick(SPAN, key, keys, rows, rows.length == ROWS, true, null, StreamPoint.startOf(2));
  }

  /** All of a span's only sheet, as a replica listed it. */
  private static Pick listed(int... numbers) {
    long[] ids = IntStream.of(numbers).mapToLong(it -> Ids.alertId(1, it)).toArray();
    AlertKeys keys = new AlertKeys(ids, ids, new int[ids.length]);
    Outline outline = new Outline(SPAN.key(), keys, ROWS, false, false, 0);
    int[] rows = IntStream.range(0, ids.length).toArray();
    return new Pick(SPAN, outline.key(0), keys, rows, true, false, null, outline.endOf(0));
  }

  private static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }
}
