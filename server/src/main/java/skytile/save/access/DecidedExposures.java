package skytile.save.access;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import skytile.cluster.Timeouts;
import skytile.exposure.DecidedExposure;
import skytile.save.ledger.Lineage;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Watch;

/**
 * The newest decided exposures, kept up by one long poll for all who wait on this node. The control
 * thread owns it.
 */
public final class DecidedExposures {
  public static final int PAGE = 1024;

  private final Scheduler loop;
  private final LongFunction<CompletableFuture<List<DecidedExposure>>> poll;
  private final Watch watch;
  private final DecisionTimes decisionTimes;
  private final List<Runnable> listeners = new ArrayList<>();

  /** Every decided exposure past {@code keptAfter}, up to {@code last}. */
  private final NavigableMap<Long, DecidedExposure> recent = new TreeMap<>();

  private long keptAfter = Long.MAX_VALUE;
  private volatile Lineage lineage = Lineage.NONE;

  /**
   * Prepares to follow.
   *
   * @param poll gives a page of the decided exposures past an id, or none after a while
   */
  public DecidedExposures(
      Scheduler loop, LongFunction<CompletableFuture<List<DecidedExposure>>> poll) {
    this.decisionTimes = new DecisionTimes(loop);
    this.loop = loop;
    this.poll = poll;
    this.watch = new Watch(loop);
  }

  /** Starts from what a leader has decided, which continues what this node's disk holds. */
  public void begin(Lineage decided) {
    lineage = decided;
    keptAfter = last();
    add(List.of());
  }

  /** Whether a leader has been heard since this node started. */
  public boolean isKnown() {
    return keptAfter != Long.MAX_VALUE;
  }

  /** The last exposure that this node knows to be decided. */
  public long last() {
    return lineage.exposureId();
  }

  /** All that this node knows to be decided. No proved shard passes it. Any thread may ask. */
  public Lineage lineage() {
    return lineage;
  }

  public Optional<DecidedExposure> nextWithDigest(long after) {
    return Optional.ofNullable(recent.higherEntry(after))
        .filter(_ -> after >= keptAfter)
        .map(Map.Entry::getValue);
  }

  public void onAdvance(Runnable listener) {
    listeners.add(listener);
  }

  /** Any thread may ask. */
  DecisionTimes times() {
    return decisionTimes;
  }

  /** As {@link #await}, from an id on and for any thread. */
  CompletableFuture<List<DecidedExposure>> awaitFrom(long fromId) {
    return Futures.on(loop, () -> await(Math.max(0, fromId - 1)));
  }

  /**
   * The next ones past an id, or none after a while. None is past the {@link #lineage}: what is
   * built from them is cached by id, and {@link HistoryCheck} restarts a node only for the loss of
   * what its lineage has.
   */
  public CompletableFuture<List<DecidedExposure>> await(long after) {
    return watch
        .until(() -> last() > after, Timeouts.LATE)
        .thenCompose(
            _ ->
                after < Math.min(keptAfter, last())
                    ? ask(after).thenApply(this::known)
                    : CompletableFuture.completedFuture(
                        List.copyOf(recent.tailMap(after, false).values())));
  }

  private List<DecidedExposure> known(List<DecidedExposure> page) {
    return page.stream().takeWhile(it -> it.id() <= last()).toList();
  }

  private CompletableFuture<List<DecidedExposure>> ask(long after) {
    return poll.apply(after).exceptionally(_ -> List.of());
  }

  private void add(List<DecidedExposure> exposures) {
    for (DecidedExposure exposure : exposures) {
      recent.put(exposure.id(), exposure);
      decisionTimes.add(exposure.id());
      lineage = Lineage.of(exposure);
    }
    while (recent.size() > PAGE) {
      keptAfter = recent.pollFirstEntry().getKey();
    }
    listeners.forEach(Runnable::run);
    watch.signal();
    Futures.listen(loop, ask(last()), this::add, _ -> add(List.of()));
  }
}
