package skytile.feed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import skytile.exposure.ExposureRecord;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Watch;

/**
 * The newest decided exposures, kept up by one long poll of the leader for all who wait on this
 * node. The control thread owns it.
 */
public final class DecidedExposures {
  static final int PAGE = 1024;

  private static final Duration WAIT = Duration.ofSeconds(1);
  private static final Duration POLL_LIMIT = Duration.ofSeconds(5);
  private static final long UNKNOWN = -1;

  private final Scheduler loop;
  private final LeaderCalls leader;
  private final Watch watch;
  private final List<Runnable> listeners = new ArrayList<>();

  /** Every decided exposure past {@code keptAfter}, up to {@code last}. */
  private final NavigableMap<Long, ExposureRecord> recent = new TreeMap<>();

  private long keptAfter = Long.MAX_VALUE;
  private long last = UNKNOWN;

  DecidedExposures(Scheduler loop, Heartbeat heartbeat, LeaderCalls leader) {
    this.loop = loop;
    this.leader = leader;
    this.watch = new Watch(loop);
    heartbeat.onAnswer(
        () -> {
          if (!isKnown() && heartbeat.leader() != Heartbeat.NOBODY) {
            last = heartbeat.marks().lastDecided();
            keptAfter = last;
            add(List.of());
          }
        });
  }

  /** Whether a leader has been heard since this node started. */
  public boolean isKnown() {
    return last != UNKNOWN;
  }

  /** The last exposure that this node knows to be decided. */
  public long last() {
    return last;
  }

  public void onAdvance(Runnable listener) {
    listeners.add(listener);
  }

  CompletableFuture<List<ExposureRecord>> await(long after) {
    if (after < keptAfter) {
      return ask(after);
    }
    return watch
        .until(() -> last > after, WAIT)
        .thenCompose(
            _ ->
                after < keptAfter
                    ? ask(after)
                    : CompletableFuture.completedFuture(
                        List.copyOf(recent.tailMap(after, false).values())));
  }

  private CompletableFuture<List<ExposureRecord>> ask(long after) {
    return leader.call(new Questions.AwaitDecided(after), POLL_LIMIT).exceptionally(_ -> List.of());
  }

  private void add(List<ExposureRecord> exposures) {
    for (ExposureRecord exposure : exposures) {
      recent.put(exposure.id(), exposure);
      last = exposure.id();
    }
    while (recent.size() > PAGE) {
      keptAfter = recent.pollFirstEntry().getKey();
    }
    listeners.forEach(Runnable::run);
    watch.signal();
    Futures.listen(loop, ask(last), this::add, _ -> add(List.of()));
  }
}
