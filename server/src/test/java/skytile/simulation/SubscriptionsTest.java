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
      List<Long> pushed = pushed(subscription);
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

    assertThat(ready.items().stream().mapToLong(PulledAlert::length).sum())
        .isBetween(256L << 10, 257L << 10);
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

      assertThat(held.stream().flatMap(List::stream).mapToLong(PulledAlert::length).sum())
          .isBetween((long) SHARE_BYTES, SHARE_BYTES + 10 * (17L << 10));
      assertThat(held.getLast().size() + drain(pulls.getLast()).size()).isEqualTo(4000);
      pulls.forEach(Pull::close);
    }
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
      CompletableFuture<?> ready = pull.ready();
      site.timeline.runUntil(ready::isDone, Duration.ofMinutes(1));
      assertThat(ready).isCompleted();
      Pull.Batch<T> batch = pull.take();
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

  private List<Long> pushed(WantedAlerts of) {
    List<Long> ids = new ArrayList<>();
    Taker taker =
        new Taker(
            ids,
            chunk ->
                IntStream.range(0, chunk.alerts().size())
                    .forEach(row -> pushedBytes.put(chunk.alertId(row), chunk.bytes(row))));
    var selection = new Selection(Bounds.between(1, last), of.part(), of.filter(), of.history());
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
    Exposure exposure = Exposure.blank(++last, 61_000.0 + last, Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.1;
    }
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), _ -> {});
    site.timeline.rest(Duration.ofSeconds(2));
  }
}
