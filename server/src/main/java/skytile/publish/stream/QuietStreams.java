package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Requester;
import skytile.exposure.ExposureRecord;
import skytile.filter.FilterIndex;
import skytile.limit.Holder;
import skytile.owner.ListScope;
import skytile.publish.range.StreamPoint;
import skytile.publish.range.StreamRange;
import skytile.publish.sheet.Sheets;
import skytile.sky.Cone;
import skytile.world.SerialExecutor;

/**
 * Lets filtered streams sleep through exposures that have nothing for them. Most of a node's
 * streams are such, and to wake each for every exposure would cost more than all their alerts. One
 * {@link Watch} has the next sheet loaded and sifted for all who sleep at an exposure, and wakes
 * those with hits. It waits for no stream. Any thread may use it.
 */
final class QuietStreams {
  /**
   * Streams that get nothing are told how far they are at most this often. At 20 exposures a second
   * their progress records would otherwise cost more than all alerts.
   */
  private static final long QUIET_NANOS = Duration.ofMillis(500).toNanos();

  /** More sleepers are taken to want every field, since asking would cost more than it saves. */
  private static final int MOST_ASKED = 16;

  private final Streams streams;

  /** By the exposure that each waits for, until it has looked at the first sheet there. */
  private final Map<Long, Watch> watches = new HashMap<>();

  /** Those who have passed an exposure that their subscribers have not heard of. */
  private List<Sleeper> drowsy = new ArrayList<>();

  private long nextRousingNanos;

  QuietStreams(Streams streams) {
    this.streams = streams;
    nextRousingNanos = streams.loop().nanoTime();
  }

  /** One sleep of one stream. Nothing changes once it is awake. */
  static final class Sleeper {
    private final long until;

    /** Null once it is awake, so that no watch keeps a closed stream's watchlist. */
    private volatile @Nullable Interest stream;

    private @Nullable ListedSpan passed;
    private boolean mayHaveHits;

    /** Guarded by the outer lock. */
    private boolean isDrowsy;

    private Sleeper(Interest stream, long until) {
      this.stream = stream;
      this.until = until;
    }

    boolean isAwake() {
      return stream == null;
    }

    /** The last span that had nothing for it, like all since it fell asleep. */
    synchronized @Nullable ListedSpan passed() {
      return passed;
    }

    /** Whether it was woken for the span after that, and not merely to tell its progress. */
    synchronized boolean mayHaveHits() {
      return mayHaveHits;
    }

    synchronized void cancel() {
      stream = null;
    }

    private synchronized void pass(ListedSpan span) {
      passed = stream == null ? passed : span;
    }

    private synchronized void pass(StreamPoint point) {
      Interest asleep = stream;
      if (asleep != null) {
        asleep.sleptThrough(point);
      }
    }

    private void wake(boolean isForHits) {
      Interest woken;
      synchronized (this) {
        woken = stream;
        mayHaveHits |= woken != null && isForHits;
        stream = null;
      }
      if (woken != null) {
        woken.wake();
      }
    }

    private boolean wants(SheetWalk.Stop stop) {
      Interest asleep = stream;
      if (asleep == null || until <= stop.listed().lastId()) {
        return true;
      }
      SheetHits hits = stop.hits();
      if (hits != null) {
        return !hits.hasNothingFor(Objects.requireNonNull(asleep.indexed()));
      }
      // The sheet was passed over for those who slept when it was chosen.
      boolean hasSheet = stop.index() < stop.outline().sheets();
      return (hasSheet
              ? asleep.reaches(stop.outline().field(stop.index()))
              : stop.listed().span().isBlank())
          && stop.listed().span().exposures().stream()
              .anyMatch(it -> asleep.reaches(it.exposure()));
    }
  }

  /**
   * Lets a live stream sleep from the start of an exposure on.
   *
   * @param stream has a filter in the node's index, and has all alerts listed
   */
  Sleeper sleep(long exposureId, StreamRange range, Interest stream) {
    Sleeper sleeper = new Sleeper(stream, range.until());
    Watch begun = null;
    synchronized (this) {
      Watch watch = watches.get(exposureId);
      if (watch == null) {
        watch = begun = new Watch(exposureId, range.withoutEnd());
        watches.put(exposureId, watch);
      }
      watch.newcomers.add(sleeper);
    }
    if (begun != null) {
      begun.wake();
    }
    return sleeper;
  }

  /** Has some woken before long, together with all others who have only progress to tell. */
  synchronized void rouseSoon(List<Sleeper> sleepers) {
    boolean wasEmpty = drowsy.isEmpty();
    for (Sleeper sleeper : sleepers) {
      if (!sleeper.isDrowsy) {
        sleeper.isDrowsy = true;
        drowsy.add(sleeper);
      }
    }
    if (wasEmpty && !drowsy.isEmpty()) {
      long waitNanos = Math.max(0, nextRousingNanos - streams.loop().nanoTime());
      Executor senders = streams.senders(true).forMany();
      streams.loop().schedule(Duration.ofNanos(waitNanos), () -> senders.execute(this::rouse));
    }
  }

  private void rouse() {
    List<Sleeper> sleepers;
    synchronized (this) {
      sleepers = drowsy;
      drowsy = new ArrayList<>();
      nextRousingNanos = streams.loop().nanoTime() + QUIET_NANOS;
    }
    sleepers.forEach(it -> it.wake(false));
  }

  /** Goes through the sheets for some sleepers, until it has none or meets another watch. */
  private final class Watch implements Interest {
    private final SheetWalk walk;
    private final Executor steps = new SerialExecutor(this::runInTurn, this::giveUp);

    /** Guarded by the outer lock. */
    final List<Sleeper> newcomers = new ArrayList<>();

    /** It is replaced, and never changed. */
    private volatile List<Sleeper> sleepers = List.of();

    private StreamPoint position;

    Watch(long exposureId, StreamRange range) {
      position = StreamPoint.startOf(exposureId);
      walk = new SheetWalk(streams, range, this);
    }

    /** A crowd's steps go first, since each would otherwise wait for a round of all clients. */
    private void runInTurn(Runnable step) {
      var pool = streams.senders(true);
      (sleepers.size() > MOST_ASKED ? pool.first() : pool.forMany()).execute(step);
    }

    private void step() {
      if (walk.hasLeft() || !gather(false)) {
        return;
      }
      SheetWalk.Stop stop = walk.at(position);
      if (stop == null) {
        return;
      }
      boolean _ = gather(true);
      boolean endsSpan = stop.end().exposureId() > stop.listed().lastId();
      List<Sleeper> due = new ArrayList<>();
      List<Sleeper> quiet = new ArrayList<>();
      for (Sleeper sleeper : sleepers) {
        (sleeper.wants(stop) ? due : quiet).add(sleeper);
      }
      sleepers = quiet;
      position = stop.end();
      quiet.forEach(it -> it.pass(position));
      if (endsSpan) {
        quiet.forEach(it -> it.pass(stop.listed()));
        rouseSoon(quiet);
        arrive();
      }
      wake();
      due.forEach(it -> it.wake(true));
    }

    /**
     * Takes in the newcomers, and ends the watch if nobody sleeps.
     *
     * @param departs whether it is about to move, so that nobody may join it here any more
     */
    private boolean gather(boolean departs) {
      List<Sleeper> all = new ArrayList<>(sleepers);
      all.removeIf(Sleeper::isAwake);
      synchronized (QuietStreams.this) {
        all.addAll(newcomers);
        newcomers.clear();
        if (departs || all.isEmpty()) {
          watches.remove(position.exposureId(), this);
        }
      }
      sleepers = all;
      if (all.isEmpty()) {
        walk.close();
      }
      return !all.isEmpty();
    }

    private void arrive() {
      synchronized (QuietStreams.this) {
        Watch other = walk.hasLeft() ? null : watches.putIfAbsent(position.exposureId(), this);
        if (other != null) {
          other.newcomers.addAll(sleepers);
          sleepers = List.of();
          walk.close();
        }
      }
    }

    private void giveUp(Throwable why) {
      boolean _ = gather(true);
      walk.close();
      sleepers.stream().map(it -> it.stream).filter(Objects::nonNull).forEach(it -> it.fail(why));
      sleepers = List.of();
    }

    private boolean anyone(Predicate<Interest> wants) {
      List<Sleeper> all = sleepers;
      return all.size() > MOST_ASKED
          || all.stream().map(it -> it.stream).filter(Objects::nonNull).anyMatch(wants);
    }

    @Override
    public boolean reaches(ExposureRecord exposure) {
      return exposure.detections() > 0 && anyone(it -> it.reaches(exposure));
    }

    @Override
    public boolean reaches(Cone field) {
      return anyone(it -> it.reaches(field));
    }

    @Override
    public ListScope scope() {
      return ListScope.ALL;
    }

    @Override
    public Optional<String> screen() {
      return Optional.empty();
    }

    @Override
    public Sheets.Asker asker(Requester requester) {
      return new Sheets.Asker(requester, Holder.NODE.origin(), true, false);
    }

    @Override
    public FilterIndex.@Nullable Entry indexed() {
      return null;
    }

    @Override
    public boolean needsHeads() {
      return true;
    }

    @Override
    public boolean isServedBy(SheetHits hits) {
      return hits.isSifted();
    }

    @Override
    public void wake() {
      steps.execute(this::step);
    }

    @Override
    public void fail(Throwable why) {
      steps.execute(() -> giveUp(why));
    }
  }
}
