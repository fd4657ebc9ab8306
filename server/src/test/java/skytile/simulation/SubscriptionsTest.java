package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.limit.Holder;
import skytile.owner.StreamPart;
import skytile.publish.pull.PartCounts;
import skytile.publish.pull.Pull;
import skytile.publish.pull.PulledAlert;
import skytile.publish.pull.StreamSubscriptions;
import skytile.publish.pull.Subscriptions;
import skytile.publish.pull.WantedAlerts;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Pulled alerts and their counts are those of the stream that is pushed. */
class SubscriptionsTest {
  private static final WantedAlerts ALL =
      new WantedAlerts(Optional.empty(), StreamPart.WHOLE, true);

  private static final int SHARE_BYTES = 512 << 10;

  /** What a pull may hold beyond the share. */
  private static final long LEAST_BYTES = 8 << 10;

  private final Site site = Site.where(it -> it.machines.size() == 3);
  private final Map<Long, byte[]> pushedBytes = new HashMap<>();
  private long last;

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void anyPositionGivesTheRestOfThePushedStreamAndCountsAgreeWithIt(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int parts = random.nextInt(1, 6);
    Optional<Filter> filter =
        Optional.of("alertId % 7 < " + seed).filter(_ -> seed < 4).map(Where::parse);
    site.timeline.rest(Duration.ofSeconds(30));
    Pull<PartCounts> counting = open(it -> it.counts(filter, parts, 1, Holder.NODE));
    IntStream.range(0, 12).forEach(it -> expose(it == 3 ? 0 : random.nextInt(1, 90)));
    List<PartCounts> counts = drain(counting);

    for (int part = 0; part < parts; part++) {
      var subscription = new WantedAlerts(filter, new StreamPart(part, parts), seed % 2 == 0);
      List<Long> pushed = pushed(subscription, 1);
      int index = part;
      assertThat(
              counts.stream()
                  .flatMap(it -> IntStream.range(0, it.byPart().get(index)).mapToObj(_ -> it))
                  .map(it -> it.exposure().id()))
          .containsExactlyElementsOf(pushed.stream().map(Ids::exposureOf).toList());

      int from = random.nextInt(pushed.size());
      long exposureId = Ids.exposureOf(pushed.get(from));
      long skipped =
          pushed.stream().limit(from).filter(it -> Ids.exposureOf(it) == exposureId).count();
      List<PulledAlert> pulled =
          drain(open(it -> it.alerts(subscription, exposureId, (int) skipped, Holder.NODE)));
      assertThat(pulled.stream().map(PulledAlert::alertId))
          .containsExactlyElementsOf(pushed.subList(from, pushed.size()));
      for (PulledAlert alert : pulled) {
        assertThat(((PulledAlert.InMemory) alert).bytes())
            .isEqualTo(pushedBytes.get(alert.alertId()));
      }
    }
  }

  @Test
  void littleIsMadeAheadOfACallerThatTakesNothing() {
    site.timeline.rest(Duration.ofSeconds(30));
    IntStream.range(0, 8).forEach(_ -> expose(500));
    Pull<PulledAlert> pull = open(it -> it.alerts(ALL, 1, 0, Holder.NODE));
    site.timeline.rest(Duration.ofSeconds(60));

    Pull.Batch<PulledAlert> ready = pull.take();

    assertThat(heapBytesOf(ready.items().stream())).isBetween(256L << 10, 257L << 10);
    assertThat(ready.items().size() + drain(pull).size()).isEqualTo(4000);
  }

  @Test
  void callersThatTakeNothingHoldLittleMoreThanTheShareAndGiveItBack() {
    site.timeline.rest(Duration.ofSeconds(30));
    IntStream.range(0, 8).forEach(_ -> expose(500));
    Subscriptions shared = open(CompletableFuture::completedFuture);
    for (int round = 0; round < 2; round++) {
      List<Pull<PulledAlert>> pulls =
          IntStream.range(0, 10)
              .mapToObj(_ -> open(_ -> shared.alerts(ALL, 1, 0, Holder.NODE)))
              .toList();
      site.timeline.rest(Duration.ofSeconds(60));

      List<List<PulledAlert>> held = pulls.stream().map(it -> it.take().items()).toList();

      assertThat(heapBytesOf(held.stream().flatMap(List::stream)))
          .isBetween(SHARE_BYTES - 1024L, SHARE_BYTES + 10 * LEAST_BYTES);
      assertThat(held.getLast().size() + drain(pulls.getLast()).size()).isEqualTo(4000);
      pulls.forEach(Pull::close);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void largeAlertsAreNotCopiedPastTheShareAndStillComeWhole(int pauseSeconds) {
    site.timeline.rest(Duration.ofSeconds(30));
    expose(1500, 0);
    expose(12, 0);
    expose(3, 0);
    List<Long> large = pushed(ALL, 2);
    assertThat(pushedBytes.get(large.getFirst()).length).isGreaterThan(50_000);
    Subscriptions shared = open(CompletableFuture::completedFuture);
    List<Pull<PulledAlert>> pulls =
        IntStream.range(0, 40)
            .mapToObj(_ -> open(_ -> shared.alerts(ALL, 2, 0, Holder.NODE)))
            .toList();
    site.timeline.rest(Duration.ofSeconds(60));

    List<List<PulledAlert>> held = pulls.stream().map(it -> it.take().items()).toList();
    site.timeline.rest(Duration.ofSeconds(60));

    assertThat(heapBytesOf(held.stream().flatMap(List::stream))).isLessThanOrEqualTo(SHARE_BYTES);
    // The others keep the share, and hold nobody up.
    List<byte[]> read = new ArrayList<>();
    for (List<PulledAlert> batch = held.getLast(); ; batch = next(pulls.getLast()).items()) {
      site.timeline.rest(Duration.ofSeconds(pauseSeconds));
      batch.forEach(it -> read.add(bytesOf(it)));
      if (read.size() == large.size()) {
        break;
      }
    }
    assertThat(read).containsExactlyElementsOf(large.stream().map(pushedBytes::get).toList());

    var unread = (PulledAlert.Withheld) held.get(30).getFirst();
    pulls.get(30).close();
    assertThat(unread.bytes().get().exceptionNow()).isInstanceOf(Unavailable.class);
  }

  private byte[] bytesOf(PulledAlert alert) {
    if (alert instanceof PulledAlert.Withheld withheld) {
      CompletableFuture<byte[]> bytes = withheld.bytes().get();
      site.timeline.runUntil(bytes::isDone, Duration.ofMinutes(1));
      return bytes.resultNow();
    }
    return ((PulledAlert.InMemory) alert).bytes();
  }

  private static long heapBytesOf(Stream<PulledAlert> alerts) {
    return alerts
        .filter(PulledAlert.InMemory.class::isInstance)
        .mapToLong(it -> PulledAlert.OBJECT_BYTES + it.length())
        .sum();
  }

  @Test
  void aPositionPastAnExposuresAlertsIsRefusedAndAClosedPullFails() {
    site.timeline.rest(Duration.ofSeconds(30));
    expose(5);
    CompletableFuture<?> past = ask(it -> it.alerts(ALL, 1, 6, Holder.NODE));
    Pull<PulledAlert> atTheEnd = open(it -> it.alerts(ALL, 1, 5, Holder.NODE));
    assertThat(drain(atTheEnd)).isEmpty();
    CompletableFuture<?> ready = atTheEnd.ready();

    atTheEnd.close();

    assertThat(past.exceptionNow()).isInstanceOf(BadInput.class).hasMessageContaining("has 5");
    assertThat(ready.exceptionNow()).isInstanceOf(Unavailable.class);
  }

  private <T> List<T> drain(Pull<T> pull) {
    List<T> all = new ArrayList<>();
    for (long through = 0; through < last; ) {
      Pull.Batch<T> batch = next(pull);
      assertThat(batch.completeThrough()).isGreaterThanOrEqualTo(through);
      for (T item : batch.items()) {
        assertThat(
                item instanceof PulledAlert alert
                    ? alert.exposureId()
                    : ((PartCounts) item).exposure().id())
            .isGreaterThan(through);
      }
      all.addAll(batch.items());
      through = batch.completeThrough();
    }
    return all;
  }

  private <T> Pull.Batch<T> next(Pull<T> pull) {
    CompletableFuture<?> ready = pull.ready();
    site.timeline.runUntil(ready::isDone, Duration.ofMinutes(1));
    assertThat(ready).isCompleted();
    return pull.take();
  }

  private List<Long> pushed(WantedAlerts of, long from) {
    List<Long> ids = new ArrayList<>();
    Taker taker =
        new Taker(
            ids,
            chunk ->
                IntStream.range(0, chunk.alerts().size())
                    .forEach(row -> pushedBytes.put(chunk.alertId(row), chunk.bytes(row))));
    var selection = new Selection(Bounds.between(from, last), of.part(), of.filter(), of.history());
    Site.Machine node = site.machines.getFirst();
    node.life.execute(
        () -> {
          var _ =
              node.services
                  .streams()
                  .open(selection)
                  .thenAccept(it -> it.deliverTo(taker, node.life));
        });
    site.timeline.rest(Duration.ofSeconds(30));
    return ids;
  }

  private <T> T open(Function<Subscriptions, CompletableFuture<T>> request) {
    return ask(request).resultNow();
  }

  private <T> CompletableFuture<T> ask(Function<Subscriptions, CompletableFuture<T>> request) {
    Site.Machine node = site.machines.get(1);
    CompletableFuture<T> answer =
        CompletableFuture.completedFuture(
                new StreamSubscriptions(node.services.streams(), SHARE_BYTES))
            .thenComposeAsync(request, node.life);
    site.timeline.runUntil(answer::isDone, Duration.ofMinutes(1));
    return answer;
  }

  private void expose(int rows) {
    expose(rows, 0.1);
  }

  private void expose(int rows, double stepDeg) {
    Exposure exposure = Exposure.blank(++last, 61_000.0 + last, Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * stepDeg;
    }
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), _ -> {});
    site.timeline.rest(Duration.ofSeconds(2));
  }
}
