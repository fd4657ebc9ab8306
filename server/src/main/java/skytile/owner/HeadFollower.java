package skytile.owner;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.ExposureRecord;
import skytile.heads.HeadLog;
import skytile.save.access.DecidedExposures;
import skytile.save.access.LedgerClient;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Has the heads of each new exposure made in the shards that this node owns, whether anybody reads
 * them or not. It gives the maker one exposure at a time, so however far it lags, a reader's
 * exposure waits for only one other. Any thread may use it.
 */
final class HeadFollower {
  /** It forgets the earliest past this many, whose heads are then made when they are read. */
  private static final int MOST_WAITING = 1 << 15;

  /** Up to so many are made before one that is asked for, so that states take them in order. */
  private static final int MOST_AHEAD_OF_A_READER = 32;

  private final Scheduler loop;
  private final LedgerClient ledger;
  private final ReplicaCalls replicas;
  private final Shards shards;
  private final HeadLog log;
  private final HeadMaker maker;
  private final HeadMaker behind;
  private final NavigableSet<Long> waiting = new TreeSet<>();

  /** Those that wait up to this one have been given to the maker for a reader's sake. */
  private long hurriedThrough;

  /** Readers have taken the states past these. They must be walked, and so give way. */
  private long overtakenBefore;

  // The control thread owns these.
  private long seen = -1;
  private boolean isBusy;

  HeadFollower(
      Scheduler loop,
      LedgerClient ledger,
      ReplicaCalls replicas,
      Shards shards,
      HeadLog log,
      HeadMaker maker,
      HeadMaker behind) {
    this.behind = behind;
    this.loop = loop;
    this.ledger = ledger;
    this.replicas = replicas;
    this.shards = shards;
    this.log = log;
    this.maker = maker;
    ledger.decided().onAdvance(this::advance);
  }

  /** Whether it has yet to come to an exposure. */
  synchronized boolean awaits(long exposureId) {
    return waiting.contains(exposureId);
  }

  /** Gives the maker an exposure now, with some more shards. */
  synchronized HeadMaker.Job hurry(long exposureId, List<Integer> asked) {
    List<Integer> owned = owned();
    if (exposureId > hurriedThrough) {
      List<Long> earlier =
          waiting.subSet(hurriedThrough, false, exposureId, false).stream()
              .limit(MOST_AHEAD_OF_A_READER + 1)
              .toList();
      if (earlier.size() <= MOST_AHEAD_OF_A_READER) {
        earlier.forEach(id -> maker.make(id, owned));
      } else {
        overtakenBefore = exposureId;
      }
      hurriedThrough = exposureId;
    }
    return maker.make(exposureId, ownedAnd(asked));
  }

  /** The shards that this node owns, and some more. */
  List<Integer> ownedAnd(List<Integer> more) {
    return Stream.concat(owned().stream(), more.stream()).distinct().toList();
  }

  private List<Integer> owned() {
    return ledger.map().map(replicas::shardsAskedFirst).orElse(List.of());
  }

  private void advance() {
    DecidedExposures decided = ledger.decided();
    if (seen < 0) {
      log.start();
    }
    for (Optional<ExposureRecord> next = decided.next(seen);
        next.isPresent();
        next = decided.next(next.get().id())) {
      log.noteLast(next.get());
      if (next.get().detections() > 0) {
        add(next.get().id());
      }
    }
    seen = decided.last();
    if (!isBusy) {
      goOn();
    }
  }

  private synchronized void add(long exposureId) {
    waiting.add(exposureId);
    if (waiting.size() > MOST_WAITING) {
      waiting.removeFirst();
    }
  }

  private synchronized Optional<Long> first() {
    return waiting.stream().findFirst();
  }

  /** Shards that are catching up are not waited for: other replicas serve their readers. */
  private void goOn() {
    Optional<Long> next = first();
    isBusy = next.isPresent();
    next.ifPresent(
        id ->
            Futures.listen(
                loop,
                shards.unlessBehind(owned(), id).thenCompose(_ -> start(id).underWay()),
                _ -> goOn(),
                _ -> goOn()));
  }

  private synchronized HeadMaker.Job start(long exposureId) {
    HeadMaker.Job job = (exposureId < overtakenBefore ? behind : maker).make(exposureId, owned());
    waiting.remove(exposureId);
    return job;
  }
}
