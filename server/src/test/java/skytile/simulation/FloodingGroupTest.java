package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.filter.Where;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.limit.StreamLimits;
import skytile.owner.StreamPart;
import skytile.publish.pull.Pull;
import skytile.publish.pull.PulledAlert;
import skytile.publish.pull.StreamSubscriptions;
import skytile.publish.pull.WantedAlerts;
import skytile.world.Futures;

/**
 * Groups pull their alerts as Kafka's front does, from a node whose memory holds about one
 * exposure. Reading the store takes simulated time, in which live streams go first.
 */
class FloodingGroupTest {
  private static final int ROWS = 2000;
  private static final int GROUPS = 30;
  private static final int FLOODS_CONSUMERS = 20;
  private static final int EXPOSURES = 3;
  private static final long ROW_NANOS = 200_000;
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Site site = Site.where(it -> it.machines.size() == 1);
  private final Site.Machine node = site.machines.getFirst();
  private StreamSubscriptions subscriptions;
  private long last;

  /** It reads from an exposure on. One that rereads goes back there whenever it has all. */
  private final class Consumer {
    final WantedAlerts wanted;
    final Holder client;
    final long from;
    final boolean rereads;
    long completed;

    Consumer(String group, Optional<String> where, long from, boolean rereads) {
      wanted = new WantedAlerts(where.map(Where::parse), StreamPart.WHOLE, true);
      client = Holder.pinned(new Origin("group " + group, ""));
      this.from = from;
      this.rereads = rereads;
      seek();
    }

    void seek() {
      site.insist(_ -> subscriptions.alerts(wanted, from, 0, client), this::poll);
    }

    void poll(Pull<PulledAlert> pull) {
      completed = pull.take().completeThrough();
      if (rereads && completed >= last) {
        pull.close();
        site.timeline.after(100 * Timeline.MILLI, this::seek);
      } else {
        Futures.listen(
            node.life,
            pull.ready(),
            _ -> poll(pull),
            why -> {
              throw new AssertionError(why);
            });
      }
    }
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aGroupThatKeepsRereadingRecentAlertsCostsTheOthersUnderATenth() {
    start();
    List<Consumer> groups =
        IntStream.range(0, GROUPS)
            .mapToObj(it -> new Consumer("g" + it, Optional.of("alertId % 60 = " + it), 1, false))
            .toList();
    waitOf(groups); // Their objects have histories from here on.
    long calmNanos = waitOf(groups);

    for (int each = 0; each < FLOODS_CONSUMERS; each++) {
      new Consumer("flood", Optional.empty(), last - each % EXPOSURES, true);
    }

    assertThat((double) waitOf(groups) / calmNanos).as("times the calm wait").isLessThan(1.1);
  }

  private void start() {
    var budget = new StreamLimits.Budget(1 << 18, 1 << 20, 1 << 20, 8, 1);
    site.streams = new StreamLimits(64, 64, 1 << 20, 1 << 14, 1 << 18, budget, budget);
    site.restartAll();
    site.timeline.rest(Duration.ofSeconds(30));
    subscriptions = new StreamSubscriptions(node.services.streams(), 1 << 20);
    long[] freeNanos = new long[2];
    OwnerCalls.intercept(
        node,
        call -> {
          long now = site.timeline.now();
          int lane = call.isLive() ? 0 : 1;
          long startNanos = Math.max(now, Math.max(freeNanos[0], freeNanos[lane]));
          freeNanos[lane] = startNanos + call.alertIds().size() * ROW_NANOS;
          CompletableFuture<Void> turn = new CompletableFuture<>();
          node.life.schedule(Duration.ofNanos(freeNanos[lane] - now), () -> turn.complete(null));
          return turn;
        });
  }

  /** How long it takes until all have the next few exposures, as the sum over those. */
  private long waitOf(List<Consumer> groups) {
    long nanos = 0;
    for (int each = 0; each < EXPOSURES; each++) {
      site.timeline.rest(INTERVAL);
      save();
      long savedNanos = site.timeline.now();
      site.timeline.runUntil(
          () -> groups.stream().allMatch(it -> it.completed == last), Duration.ofMinutes(5));
      assertThat(groups).allMatch(it -> it.completed == last);
      nanos += site.timeline.now() - savedNanos;
    }
    return nanos;
  }

  private void save() {
    Exposure exposure = Exposure.blank(last + 1, 61_001.0 + last, Band.R, ROWS);
    for (int row = 0; row < ROWS; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.02;
    }
    site.insist(it -> it.ledger().save(exposure, exposure.id() - 1, false), _ -> last++);
    site.timeline.runUntil(() -> last == exposure.id(), Duration.ofMinutes(1));
  }
}
