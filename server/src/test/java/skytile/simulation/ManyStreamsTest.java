package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Where;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.limit.StreamLimits;
import skytile.owner.AlertKeys;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.publish.stream.KeySubscriber;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;

/** Many live streams on one node. A row's flux is its key. */
class ManyStreamsTest {
  private static final Bounds ALL = Bounds.between(1, Long.MAX_VALUE);

  private final Site site =
      Site.where(each -> each.machines.size() == 1 && each.streams.chunkBytes() == 32_768);
  private final Site.Machine machine = site.machines.getFirst();
  private final List<Long> heads = new ArrayList<>();
  private final List<Long> histories = new ArrayList<>();
  private CompletableFuture<?> listingGate = CompletableFuture.completedFuture(true);
  private final List<OpenStream> opened = new ArrayList<>();
  private long last;

  /** Takes one alert at a time, and then pauses. */
  private class Reader implements Subscriber {
    final List<Long> alertIds = new ArrayList<>();
    final List<Long> completions = new ArrayList<>();
    long largestChunk;
    long takenBytes;
    LongSupplier pauseNanos = () -> 0;
    CompletableFuture<?> room = CompletableFuture.completedFuture(true);

    @Override
    public CompletableFuture<?> room() {
      return room;
    }

    @Override
    public int take(ChunkBytes alerts, int from, int to) {
      assertThat(completions).allMatch(id -> id < Ids.exposureOf(alerts.alertId(from)));
      alertIds.add(alerts.alertId(from));
      largestChunk = Math.max(largestChunk, alerts.alerts().length(0, alerts.alerts().size()));
      takenBytes += alerts.alerts().length(from);
      long pause = pauseNanos.getAsLong();
      if (pause > 0) {
        room = new CompletableFuture<>();
        site.timeline.after(pause, () -> room.complete(null));
      }
      return from + 1;
    }

    @Override
    public void completed(long exposureId) {
      completions.add(exposureId);
    }

    @Override
    public void ended() {}

    @Override
    public void failed(Throwable why) {
      throw new AssertionError(why);
    }
  }

  @BeforeEach
  void observe() {
    site.timeline.rest(Duration.ofSeconds(30));
    OwnerCalls.intercept(
        machine,
        call -> {
          if (call.kind() != OwnerCalls.Kind.LISTING) {
            (call.givesHeads() ? heads : histories).addAll(call.alertIds());
          }
          return call.lists() ? listingGate : CompletableFuture.completedFuture(null);
        });
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void headsComeOnceAndOnlyHistoriesThatAreTakenThoughAReaderStalls() {
    stallOneOfForty(1 << 20);
  }

  @Test
  void soItIsOnceItsHitsHaveLeftTheCache() {
    stallOneOfForty(1 << 14);
  }

  @Test
  void aCrowdWhoseHitsHaveLeftTheCacheHasEachSheetLoadedOnceMore() {
    var budget = new StreamLimits.Budget(1 << 14, 1 << 14, 1 << 14, 2, 1);
    restartWith(budget, site.streams.replay(), site.streams.spoolBytes());
    List<Reader> readers =
        IntStream.range(0, 40).mapToObj(key -> open(ALL, "flux = " + key)).toList();
    readers.subList(1, 40).forEach(it -> it.room = new CompletableFuture<>());
    IntStream.range(0, 12).forEach(_ -> expose(1100, Duration.ofSeconds(3)));
    readers.forEach(it -> it.room.complete(null));
    site.timeline.rest(Duration.ofSeconds(5));

    assertThat(readers).allMatch(reader -> reader.alertIds.size() == 12);
    assertThat(heads.size()).isBetween(13 * 1100, 25 * 1100);
  }

  private void stallOneOfForty(int sheetBytes) {
    var budget = new StreamLimits.Budget(1 << 14, sheetBytes, 1 << 14, 2, 1);
    restartWith(budget, site.streams.replay(), site.streams.spoolBytes());
    List<Reader> readers =
        IntStream.range(0, 40).mapToObj(key -> open(ALL, "flux = " + key)).toList();
    Reader stalled = readers.getFirst();
    stalled.room = new CompletableFuture<>();
    // These are more sheets than the cache holds.
    IntStream.range(0, 12).forEach(_ -> expose(1100, Duration.ofSeconds(3)));
    assertThat(readers.subList(1, 40)).allMatch(reader -> reader.alertIds.size() == 12);
    stalled.room.complete(null);
    site.timeline.rest(Duration.ofSeconds(5));

    assertThat(stalled.alertIds).hasSize(12);
    assertThat(heads.size()).as("and its own few again").isBetween(12 * 1100, 12 * 1101);
    // From the third exposure on, the spool has them.
    assertThat(histories)
        .filteredOn(id -> Ids.exposureOf(id) > 1 && !stalled.alertIds.contains(id))
        .doesNotHaveDuplicates()
        .hasSize(39)
        .allMatch(id -> Ids.exposureOf(id) == 2);
  }

  @Test
  void chunksKeepTheirSizeWhereACounterHasListedTheSheetFirst() {
    IntStream.range(0, 60).forEach(_ -> expose(200, Duration.ofSeconds(1)));
    site.timeline.rest(Duration.ofMinutes(2));
    class Counter extends Reader implements KeySubscriber {
      @Override
      public void take(AlertKeys keys, int from, int to) {}
    }
    var all = new Selection(Bounds.between(50, last), StreamPart.WHOLE, Optional.empty(), true);
    site.insist(node -> node.streams().open(all), it -> it.deliverTo(new Counter(), machine.life));
    site.timeline.rest(Duration.ofSeconds(5));

    Reader whole = open(all.bounds(), "");
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(whole.alertIds).hasSize(11 * 200);
    assertThat(whole.largestChunk).isLessThan(2L * site.streams.chunkBytes());
  }

  /** Their histories are over 16 KiB, no field returns, and the memory holds about two. */
  @Test
  void lateReadersOfDeepFieldsShareThemToo() {
    restartWith(site.streams.live(), site.streams.replay(), 1 << 20);
    IntStream.range(0, 360).forEach(_ -> expose(8 * 20, Duration.ofSeconds(1)));
    site.timeline.rest(Duration.ofMinutes(2));
    Bounds next = Bounds.between(last + 1, Long.MAX_VALUE);
    List<Reader> readers = IntStream.range(0, 4).mapToObj(_ -> open(next, "")).toList();
    readers.subList(1, 4).forEach(it -> it.room = new CompletableFuture<>());
    for (int field = 0; field < 8; field++) {
      save(20, 20 * field);
      site.timeline.rest(Duration.ofSeconds(3));
    }
    for (Reader reader : readers) {
      reader.room.complete(null);
      site.timeline.runUntil(() -> reader.completions.contains(last), Duration.ofMinutes(5));
    }

    assertThat(readers).map(it -> it.alertIds.size()).containsOnly(8 * 20);
    assertThat(readers.getFirst().takenBytes).isGreaterThan(8 * 20 * 14_000);
    assertThat(histories.size()).isLessThan(8 * 20 * 3 / 2); // apart, it is four times
  }

  @Test
  void aStareToAWholeStreamSoonNeedsOnlyHeads() {
    IntStream.range(0, 120).forEach(_ -> expose(40, Duration.ofSeconds(1)));
    Reader reader = open(Bounds.between(last + 1, Long.MAX_VALUE), "");
    IntStream.range(0, 6).forEach(_ -> expose(40, Duration.ofSeconds(2)));

    assertThat(reader.alertIds).hasSize(6 * 40);
    assertThat(histories).hasSize(40);
  }

  @Test
  void aReaderThatLagsHasNoLongHistoryWalkedForItsHeadAgain() {
    IntStream.range(0, 110).forEach(_ -> expose(1, Duration.ofSeconds(1)));
    Reader stalled = open(Bounds.between(last + 1, Long.MAX_VALUE), "flux = 0");
    stalled.room = new CompletableFuture<>();
    IntStream.range(0, 20).forEach(_ -> expose(1100, Duration.ofSeconds(2)));
    stalled.room.complete(null);
    site.timeline.rest(Duration.ofSeconds(10));

    assertThat(stalled.alertIds).hasSize(20);
    assertThat(heads).hasSize(20 * 1100);
  }

  @Test
  void whoeverJoinsAStreamThatHasFallenBehindIsNotLimitedToItsPatch() {
    IntStream.range(0, 5).forEach(_ -> expose(1100, Duration.ofSeconds(10)));
    Reader cone = open(ALL, "cone(10, 0, 5)");
    expose(1100, Duration.ofSeconds(10));
    cone.room = new CompletableFuture<>();
    IntStream.range(0, 16).forEach(_ -> expose(1100, Duration.ofSeconds(10)));
    listingGate = new CompletableFuture<>();
    cone.room.complete(null);
    site.timeline.rest(Duration.ofSeconds(2));

    List<Reader> others =
        LongStream.rangeClosed(1, last)
            .mapToObj(id -> open(Bounds.between(id, last), "flux = 500"))
            .toList();
    listingGate.complete(null);
    site.timeline.rest(Duration.ofMinutes(2));

    for (int skipped = 0; skipped < last; skipped++) {
      assertThat(others.get(skipped).alertIds).hasSize((int) last - skipped);
    }
  }

  @Test
  void streamsThatHaveFallenBehindOneByOneShareTheirWork() {
    List<Reader> readers = IntStream.range(0, 8).mapToObj(_ -> open(ALL, "")).toList();
    for (Reader reader : readers) {
      reader.room = new CompletableFuture<>();
      IntStream.range(0, 2).forEach(_ -> expose(1100, Duration.ofSeconds(2)));
    }
    IntStream.range(0, 8).forEach(_ -> expose(1100, Duration.ofSeconds(10)));
    histories.clear();
    readers.forEach(reader -> reader.room.complete(null));
    site.timeline.rest(Duration.ofMinutes(5));

    assertThat(readers).allMatch(reader -> reader.alertIds.size() == 24 * 1100);
    assertThat(histories.size()).isLessThan(3 * 24 * 1100); // apart, it is nearly six times
  }

  @Test
  void soDoLiveStreamsThatTrail() {
    var small = new StreamLimits.Budget(1 << 19, 1 << 14, 1 << 14, 2, 1);
    site.streams = new StreamLimits(64, 64, 1 << 20, 1 << 14, 1 << 20, small, small);
    machine.life.kill();
    site.start(machine);
    observe();
    List<Reader> readers = IntStream.range(0, 8).mapToObj(_ -> open(ALL, "")).toList();
    for (Reader reader : readers) {
      reader.room = new CompletableFuture<>();
      IntStream.range(0, 2).forEach(_ -> expose(1100, Duration.ofSeconds(1)));
    }
    IntStream.range(0, 8).forEach(_ -> expose(1100, Duration.ofSeconds(1)));
    site.timeline.rest(Duration.ofSeconds(5));
    assertThat(opened).allMatch(OpenStream::isLive);
    histories.clear();
    readers.forEach(reader -> reader.room.complete(null));
    site.timeline.runUntil(
        () -> readers.stream().allMatch(it -> it.completions.contains(last)),
        Duration.ofMinutes(5));

    assertThat(readers).allMatch(reader -> reader.alertIds.size() == 24 * 1100);
    assertThat(histories.size()).isLessThan(3 * 24 * 1100);
  }

  @Test
  void soDoesACrowdThatReconnectsAtManyPlaces() {
    IntStream.range(0, 24).forEach(_ -> expose(1100, Duration.ofSeconds(10)));
    CompletableFuture<?> together = new CompletableFuture<>();
    List<Reader> readers =
        IntStream.range(0, 8)
            .mapToObj(
                each ->
                    open(
                        Bounds.between(1 + 2 * each, Long.MAX_VALUE),
                        "",
                        client("c" + each),
                        together))
            .toList();
    histories.clear();
    together.complete(null);
    site.timeline.rest(Duration.ofMinutes(5));

    assertThat(readers)
        .map(reader -> reader.alertIds.size() / 1100.0)
        .containsExactly(24., 22., 20., 18., 16., 14., 12., 10.);
    assertThat(histories.size()).isLessThan(3 * 24 * 1100); // apart, it is nearly six times
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "flux < 600", "flux < 9"})
  void oneClientsManyStreamsFurtherBackDoNotHoldUpAnothers(String where) {
    CompletableFuture<?> together = new CompletableFuture<>();
    List<Reader> many = new ArrayList<>();
    for (int each = 0; each < 12; each++) {
      many.add(open(Bounds.between(last + 1, Long.MAX_VALUE), where, client("many"), together));
      IntStream.range(0, 3).forEach(_ -> expose(1100, Duration.ofSeconds(1)));
    }
    Reader other =
        open(Bounds.between(last + 1, Long.MAX_VALUE), "flux = 700", client("other"), together);
    site.timeline.rest(Duration.ofSeconds(5));
    IntStream.range(0, 4).forEach(_ -> expose(1100, Duration.ofSeconds(40)));
    together.complete(null);
    site.timeline.runUntil(() -> other.alertIds.size() == 4, Duration.ofMinutes(5));

    assertThat(other.alertIds).hasSize(4);
    assertThat(many.getFirst().completions).hasSizeLessThan(20);
    site.timeline.rest(Duration.ofMinutes(5));
    assertThat(many).allMatch(reader -> reader.completions.contains(last));
  }

  @Test
  void whoeverResumesWhereALateNodeHasGotToIsLive() {
    Reader foremost = open(ALL, "flux = 0");
    expose(1, Duration.ofSeconds(1));
    listingGate = new CompletableFuture<>();
    IntStream.range(0, 50).forEach(_ -> expose(1, Duration.ofMillis(150)));
    assertThat(foremost.alertIds).hasSize(1);
    Reader resumed = open(Bounds.between(2, Long.MAX_VALUE), "flux < 1");
    assertThat(opened.getLast().isLive()).isTrue();
    listingGate.complete(null);
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(resumed.alertIds).hasSize(50);
    listingGate = new CompletableFuture<>();
    open(Bounds.between(2, 2), "flux < 2");
    assertThat(opened.getLast().isLive()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterSharesItsHistoriesWithAWholeStreamAndNeverWaitsForIt(boolean isSlow) {
    site.streams = StreamLimits.at(256);
    machine.life.kill();
    site.start(machine);
    observe();
    expose(8000, Duration.ofSeconds(5));
    Bounds next = Bounds.between(2, Long.MAX_VALUE);
    Reader whole = open(next, "");
    whole.pauseNanos =
        () -> whole.alertIds.size() % 256 > 0 ? 0 : (isSlow ? 500 : 10) * Timeline.MILLI;
    Reader third = open(next, "alertId % 3 = 0");
    expose(8000, Duration.ofSeconds(3));
    assertThat(third.alertIds).hasSizeBetween(2666, 2667);
    if (isSlow) {
      assertThat(whole.alertIds).hasSizeLessThan(4000);
    } else {
      assertThat(whole.alertIds).hasSize(8000);
      assertThat(histories).hasSizeLessThan(8400); // the first sheet's may come too soon
    }
  }

  @Test
  void aReaderThatIsSlowButSteadyHoldsUpNoFilter() {
    site.streams = StreamLimits.at(256);
    machine.life.kill();
    site.start(machine);
    Reader whole = open(ALL, "");
    whole.pauseNanos = () -> whole.alertIds.size() % 256 > 0 ? 0 : 30 * Timeline.MILLI;
    Reader tenth = open(ALL, "alertId % 10 = 0");
    expose(40_000, Duration.ofMillis(2500));
    assertThat(tenth.alertIds.size()).isEqualTo(4000);
    assertThat(whole.alertIds.size()).isBetween(10_000, 30_000);
  }

  @Test
  void equalCostlyFiltersThatShareTheirHitsEachGetThemWhereverTheyStart() {
    site.streams = StreamLimits.at(1024);
    machine.life.kill();
    site.start(machine);
    String costly =
        IntStream.range(0, 60)
            .mapToObj(it -> "flux * " + it + " > -1")
            .collect(Collectors.joining(" AND ", "alertId % 7 = 0 AND ", ""));
    assertThat(Where.parse(costly).isCostly()).isTrue();
    List<Long> plain = open(ALL, "").alertIds;
    expose(8000, Duration.ofSeconds(10));

    for (int skipped : List.of(3000, 1, 2048, 7999, 2049)) {
      Reader reader = open(Bounds.after(plain.get(skipped - 1)), costly);
      site.timeline.rest(Duration.ofSeconds(5));
      assertThat(reader.alertIds)
          .isEqualTo(plain.stream().skip(skipped).filter(id -> id % 7 == 0).toList());
      assertThat(reader.completions).endsWith(last);
    }
  }

  @Test
  void aStreamThatGetsNothingHearsOfFewOfManyFastExposuresAndOfTheLast() {
    Reader quiet = open(ALL, "flux < 0");
    Reader whole = open(ALL, "");
    IntStream.range(0, 60).forEach(_ -> expose(1, Duration.ofMillis(100)));
    site.timeline.runUntil(() -> whole.completions.size() == 60, Duration.ofMinutes(5));
    site.timeline.rest(Duration.ofSeconds(1));

    assertThat(quiet.completions).hasSizeLessThan(30).isSorted().endsWith(60L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void streamsThatJoinAnywhereAndPauseGetTheirShareOfThePlainStream(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Long> plain = open(ALL, "").alertIds;
    Map<Reader, Supplier<List<Long>>> expected = new LinkedHashMap<>();
    expose(50, Duration.ofSeconds(5));
    for (int each = 0; each < 30; each++) {
      if (each % 3 == 0) {
        expose(List.of(0, 7, 300, 1100, 2300).get(random.nextInt(5)), Duration.ofMillis(300));
      }
      int modulus = List.of(1, 2, 3, 50, 700).get(random.nextInt(5));
      int skipped = random.nextInt(plain.size());
      Bounds bounds = skipped == 0 ? ALL : Bounds.after(plain.get(skipped - 1));
      Reader reader = open(bounds, "alertId % " + modulus + " = 0");
      long longest = random.nextBoolean() ? 1 : 5 * Timeline.SECOND;
      reader.pauseNanos = () -> random.nextInt(100) == 0 ? random.nextLong(longest) : 0;
      expected.put(
          reader, () -> plain.stream().skip(skipped).filter(id -> id % modulus == 0).toList());
    }
    site.timeline.rest(Duration.ofMinutes(15));

    expected.forEach(
        (reader, alertIds) -> {
          assertThat(reader.alertIds).isEqualTo(alertIds.get());
          assertThat(reader.completions).isSorted().doesNotHaveDuplicates().endsWith(last);
        });
  }

  private void expose(int rows, Duration rest) {
    save(rows, 0);
    site.timeline.rest(rest);
  }

  private void save(int rows, int firstStar) {
    Exposure exposure = Exposure.blank(++last, 61_000.0 + last, Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + (firstStar + row) * 0.02;
      exposure.flux()[row] = row;
    }
    CompletableFuture<Object> saved = new CompletableFuture<>();
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), saved::complete);
    site.timeline.runUntil(saved::isDone, Duration.ofMinutes(1));
  }

  private void restartWith(StreamLimits.Budget live, StreamLimits.Budget replay, long spoolBytes) {
    site.streams =
        new StreamLimits(64, 64, 1 << 20, site.streams.chunkBytes(), spoolBytes, live, replay);
    machine.life.kill();
    site.start(machine);
    observe();
  }

  private static Holder client(String address) {
    return Holder.pinned(new Origin(address, ""));
  }

  private Reader open(Bounds bounds, String where) {
    return open(bounds, where, Holder.NODE, CompletableFuture.completedFuture(true));
  }

  private Reader open(Bounds bounds, String where, Holder client, CompletableFuture<?> room) {
    Selection selection =
        new Selection(
            bounds,
            StreamPart.WHOLE,
            Optional.of(where).filter(text -> !text.isEmpty()).map(Where::parse),
            true);
    Reader reader = new Reader();
    reader.room = room;
    site.insist(
        node ->
            client.equals(Holder.NODE)
                ? node.streams().open(selection)
                : node.streams().open(selection, client),
        it -> {
          opened.add(it);
          it.deliverTo(reader, machine.life);
        });
    site.timeline.rest(Duration.ofMillis(200));
    return reader;
  }
}
