package skytile.publish.lookup;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import skytile.alert.Nights;
import skytile.exposure.ExposureRecord;
import skytile.publish.lookup.OutburstRanking.Candidate;
import skytile.publish.range.Selection;

/**
 * Ranks slow outbursts over the last nights, by a filtered replay of each, which reads the head
 * log. Each night's ranking is kept, and an exposure is read once however many ask. The search
 * advances only while somebody asks, and is one stream at a time. Any thread that can block may
 * call.
 */
public final class OutburstSearch {
  public static final int MAX_NIGHTS = 180;

  /** After this long a caller gets what has been found so far. */
  private static final Duration TURN = Duration.ofSeconds(5);

  private static final int STEP_EXPOSURES = 1000;

  /** Where exposures and their alerts come from. */
  public interface Survey {
    /** The first saved exposures in a range of time that are at or past an id. */
    List<ExposureRecord> exposures(long fromId, double fromMjd, double untilMjd, int limit);

    /** Tells which alerts' detections are withdrawn as of an exposure. */
    LongPredicate withdrawn(long asOf);

    /** It may end after any exposure, once it is late. */
    Ranked rank(Selection.Bounds bounds, LongPredicate isWithdrawn, BooleanSupplier isLate);
  }

  /** The best of a replay's alerts, of which it has seen all up to an exposure. */
  public record Ranked(long through, List<Candidate> best) {}

  /**
   * The best so far.
   *
   * @param lastNight with which the nights end
   * @param searchedNights how many of the nights are wholly searched, up to {@code asOf}
   */
  public record Found(long asOf, int lastNight, int searchedNights, List<Candidate> candidates) {}

  private static final class Night {
    final OutburstRanking ranking = new OutburstRanking();
    long searchedThrough;

    /** Then its alerts must be ranked again. A withdrawal of any other changes nothing. */
    boolean ranksAny(LongPredicate isWithdrawn) {
      return ranking.bestFirst().stream().mapToLong(Candidate::alertId).anyMatch(isWithdrawn);
    }
  }

  private final Survey survey;
  private final LongSupplier nanoTime;
  private final InstantSource clock;
  private final NavigableMap<Integer, Night> nights = new TreeMap<>();
  private final Lock turn = new ReentrantLock();
  private volatile long lastAsOf;

  public OutburstSearch(Survey survey, LongSupplier nanoTime, InstantSource clock) {
    this.clock = clock;
    this.survey = survey;
    this.nanoTime = nanoTime;
  }

  /** Searches for a turn at most, in so many nights that end with the {@link LatestNight}. */
  public Found search(ExposureRecord lastPublished, int count) {
    long asOf = lastPublished.id();
    carryForward(asOf);
    LongPredicate isWithdrawn = survey.withdrawn(asOf);
    int newest = LatestNight.of(survey, lastPublished, isWithdrawn, Nights.at(clock.instant()));
    long startNanos = nanoTime.getAsLong();
    BooleanSupplier isLate = () -> nanoTime.getAsLong() - startNanos >= TURN.toNanos();
    if (awaitTurn()) {
      try {
        forget(newest, isWithdrawn);
        int[] left = unsearched(newest, count, asOf);
        while (left.length > 0 && !isLate.getAsBoolean()) {
          step(left[0], asOf, isWithdrawn, isLate);
          left = unsearched(newest, count, asOf);
        }
      } finally {
        turn.unlock();
      }
    }
    return found(newest, count, asOf, isWithdrawn);
  }

  /** A night that was searched stays so, unless one of the exposures since then belongs to it. */
  private void carryForward(long asOf) {
    long before = lastAsOf;
    if (asOf <= before) {
      return;
    }
    List<ExposureRecord> since =
        survey.exposures(before + 1, 0, Double.POSITIVE_INFINITY, STEP_EXPOSURES);
    long listed = since.size() < STEP_EXPOSURES ? asOf : Math.min(asOf, since.getLast().id());
    Set<Integer> grown = since.stream().map(it -> Nights.of(it.mjd())).collect(toSet());
    synchronized (this) {
      for (int night : List.copyOf(nights.keySet())) {
        if (searchedThrough(night) >= before && !grown.contains(night)) {
          record(night, listed, List.of());
        }
      }
    }
    lastAsOf = asOf;
  }

  private boolean awaitTurn() {
    try {
      return turn.tryLock(TURN.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private synchronized void forget(int newest, LongPredicate isWithdrawn) {
    nights.keySet().removeIf(night -> Math.abs(night - newest) >= MAX_NIGHTS);
    nights.values().removeIf(night -> night.ranksAny(isWithdrawn));
  }

  /** Ranks the night's next exposures, or finds that it has no more. */
  private void step(int night, long asOf, LongPredicate isWithdrawn, BooleanSupplier isLate) {
    List<ExposureRecord> next =
        survey.exposures(
            searchedThrough(night) + 1,
            Nights.firstMjd(night),
            Nights.lastMjd(night),
            STEP_EXPOSURES);
    if (next.isEmpty() || next.getFirst().id() > asOf) {
      record(night, asOf, List.of());
      return;
    }
    long until = Math.min(asOf, next.getLast().id());
    var bounds =
        new Selection.Bounds(
            Optional.of(next.getFirst().id()),
            Optional.of(Nights.firstMjd(night)),
            Optional.empty(),
            Optional.empty(),
            until,
            Nights.lastMjd(night),
            true);
    Ranked ranked = survey.rank(bounds, isWithdrawn, isLate);
    boolean isAll = ranked.through() >= until && next.size() < STEP_EXPOSURES;
    record(night, isAll ? asOf : Math.min(until, ranked.through()), ranked.best());
  }

  private synchronized void record(int night, long through, List<Candidate> best) {
    Night known = nights.computeIfAbsent(night, _ -> new Night());
    best.forEach(known.ranking::add);
    known.searchedThrough = Math.max(known.searchedThrough, through);
  }

  private synchronized long searchedThrough(int night) {
    return nights.containsKey(night) ? nights.get(night).searchedThrough : 0;
  }

  /** The nights that are not searched up to this exposure, newest first. */
  private synchronized int[] unsearched(int newest, int count, long asOf) {
    return IntStream.range(0, count)
        .map(back -> newest - back)
        .filter(night -> searchedThrough(night) < asOf)
        .toArray();
  }

  private synchronized Found found(int newest, int count, long asOf, LongPredicate isWithdrawn) {
    OutburstRanking all = new OutburstRanking();
    int searched = 0;
    for (Night night : nights.subMap(newest - count, false, newest, true).values()) {
      night.ranking.bestFirst().stream()
          .filter(it -> !isWithdrawn.test(it.alertId()))
          .forEach(all::add);
      searched += night.searchedThrough >= asOf && !night.ranksAny(isWithdrawn) ? 1 : 0;
    }
    return new Found(asOf, newest, searched, all.bestFirst());
  }
}
