package skytile.mirror.feed;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static skytile.publish.feed.SliceRange.SLICES;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skytile.exposure.ExposureRecord;
import skytile.mirror.feed.DataConnection.Request;
import skytile.publish.feed.Feed;
import skytile.publish.feed.FileHead;
import skytile.publish.feed.SliceRange;
import skytile.world.Scheduler;

/**
 * Pulls one file in slices, over all data connections at once, and asks again elsewhere for those
 * that are late. It is <em>due</em> once the file is known to exist: its first byte has come, or
 * the news has named it. journal/pulled-feed.md has the figures behind the rules. The control
 * thread owns this.
 */
final class Download {
  sealed interface Outcome {
    record Whole(ExposureRecord exposure, byte[] file) implements Outcome {}

    record Gone(long through) implements Outcome {}

    record Failed(String why) implements Outcome {}
  }

  /** An upstream that has sent nothing by then, while another has, loses its share. */
  private static final long SILENT_NANOS = Duration.ofMillis(100).toNanos();

  /** While no upstream has sent anything, the file may still be on its way from a disk. */
  private static final int PATIENCE_FOR_FIRST_BYTE = 5;

  /** Slices are late after this many times the time that half of them took, plus the slack. */
  private static final double LATE_AFTER_HALVES = 1.5;

  private static final long SLACK_NANOS = Duration.ofMillis(50).toNanos();

  /** Stands in for the time of half the file, if most connections trickle. */
  private static final long LONGEST_HALF_NANOS = Duration.ofMillis(600).toNanos();

  /** The share of the file that may be asked for twice when it is first late. It then grows. */
  private static final double HEDGED_SHARE = 0.25;

  private static final int HEDGES_A_CONNECTION = 3;

  /** A smaller range is not worth a request of its own. */
  private static final int RANGE_BYTES = 64 << 10;

  /** The time that connections get to finish the last file's hedges before the next is posted. */
  private static final Duration SETTLING = Duration.ofMillis(300);

  private final Scheduler loop;
  private final SliceRange name;
  private final BitSet held = new BitSet();

  /** The last request for each slice. */
  private final @Nullable Request[] asked = new Request[SLICES];

  /** When each upstream began to send. */
  private final Map<UpstreamLink, Long> heard = new HashMap<>();

  private final Set<UpstreamLink> silent = new HashSet<>();
  private final Set<UpstreamLink> failed = new HashSet<>();
  private final Set<UpstreamLink> lacking = new HashSet<>();
  private Optional<ExposureRecord> expected = Optional.empty();
  private Optional<FileHead> head = Optional.empty();
  private Optional<Outcome> outcome = Optional.empty();
  private byte[] file = new byte[0];
  private long dueNanos;
  private long endedNanos;
  private OptionalLong halfNanos = OptionalLong.empty();
  private long goneThrough = Long.MAX_VALUE;
  private int hedgedSlices;
  private int heldAtLastFailure;
  private boolean isPosted;

  Download(Scheduler loop, long after, SliceRange.Kind kind, String tag) {
    this.loop = loop;
    name = new SliceRange(after, kind, 0, SLICES, tag);
    dueNanos = loop.nanoTime();
  }

  /** Hears which exposure the news has named. */
  void expect(ExposureRecord exposure) {
    fallDue();
    expected = Optional.of(exposure);
    if (head.filter(it -> !it.isOf(exposure)).isPresent()) {
      finish(new Outcome.Failed("a copy is of another exposure than the news names"));
    }
  }

  private void fallDue() {
    if (!isDue()) {
      dueNanos = loop.nanoTime();
    }
  }

  private void finish(Outcome how) {
    if (isOpen()) {
      endedNanos = loop.nanoTime();
    }
    outcome = Optional.of(how);
  }

  long endedNanos() {
    return endedNanos;
  }

  Optional<Outcome> outcome() {
    return outcome;
  }

  boolean isOpen() {
    return outcome.isEmpty();
  }

  boolean isWhole() {
    return outcome.filter(Outcome.Whole.class::isInstance).isPresent();
  }

  boolean isDue() {
    return expected.isPresent() || head.isPresent();
  }

  /** When it fell due, or until then when it was made. */
  long dueNanos() {
    return dueNanos;
  }

  /** Also lets go of the bytes, which a slow request would otherwise keep in memory. */
  void close() {
    finish(new Outcome.Failed("it is not wanted"));
    file = new byte[0];
  }

  /** Where a slice begins. It is an estimate until the first answer, and 0 until it is due. */
  int offset(int slice) {
    boolean isRows = name.kind() == SliceRange.Kind.ROWS;
    return SliceRange.offset(
        slice,
        head.map(it -> (long) it.bytes())
            .or(() -> expected.map(isRows ? Feed::rowsBytes : Feed::decisionBytes))
            .orElse(0L));
  }

  /** Asks for every slice that no request covers. */
  void deal(List<DataConnection> all) {
    if (!isOpen() || all.isEmpty() || nextUncovered(0) == SLICES) {
      return;
    }
    List<DataConnection> willing = willing(all);
    if (willing.isEmpty()) {
      giveUpOrStartOver();
      return;
    }
    List<DataConnection> clear = willing.stream().filter(it -> !it.hasBacklog()).toList();
    if (!isDue() && !isPosted) {
      if (clear.size() < willing.size() && !loop.hasPassed(SETTLING, dueNanos)) {
        return;
      }
      // All mirrors with as many connections post the same ranges, so a relay fetches each once.
      askEvenly(0, SLICES, willing, clear);
    }
    isPosted = true;
    for (int from = nextUncovered(0); from < SLICES; from = nextUncovered(from)) {
      int to = from;
      while (to < SLICES && !isCovered(to)) {
        to++;
      }
      List<DataConnection> least =
          (clear.isEmpty() ? willing : clear)
              .stream()
                  .sorted(
                      comparingLong(DataConnection::owedBytes)
                          .thenComparingInt(DataConnection::owedRequests))
                  .limit(isDue() ? 1 + (offset(to) - offset(from)) / RANGE_BYTES : SLICES)
                  .toList();
      askEvenly(from, to, least, least);
    }
  }

  private List<DataConnection> willing(List<DataConnection> all) {
    return all.stream()
        .filter(
            it ->
                !lacking.contains(it.link)
                    && !failed.contains(it.link)
                    && !silent.contains(it.link))
        .toList();
  }

  private void giveUpOrStartOver() {
    if (!silent.isEmpty()) {
      silent.clear();
    } else if (!lacking.isEmpty()) {
      finish(new Outcome.Gone(goneThrough));
    } else if (isDue() && held.cardinality() == heldAtLastFailure) {
      finish(new Outcome.Failed("no upstream gives it"));
    } else {
      heldAtLastFailure = held.cardinality();
      failed.clear();
    }
  }

  private boolean isCovered(int slice) {
    Request request = asked[slice];
    return held.get(slice) || (request != null && !request.isOver());
  }

  private int nextUncovered(int from) {
    int slice = from;
    while (slice < SLICES && isCovered(slice)) {
      slice++;
    }
    return slice;
  }

  /** Cuts a range into a part for each connection, and asks for the parts of the usable ones. */
  private void askEvenly(int from, int to, List<DataConnection> over, List<DataConnection> usable) {
    int parts = Math.min(to - from, over.size());
    for (int part = 0; part < parts; part++) {
      if (usable.contains(over.get(part))) {
        int first = from + (to - from) * part / parts;
        ask(over.get(part), first, from + (to - from) * (part + 1) / parts, false);
      }
    }
  }

  private void ask(DataConnection connection, int from, int to, boolean isHedge) {
    SliceRange range = new SliceRange(name.after(), name.kind(), from, to, name.tag());
    Request request = connection.ask(this, range, isHedge);
    for (int slice = from; slice < to; slice++) {
      asked[slice] = request;
    }
  }

  /** Moves the share of a silent upstream to the others, and hedges late slices, the last first. */
  void hedge(List<DataConnection> all) {
    if (!isOpen() || !isDue()) {
      return;
    }
    for (int slice = SLICES - 1; slice >= 0; slice--) {
      Request request = asked[slice];
      if (held.get(slice) || request == null || request.isOver()) {
        continue;
      }
      UpstreamLink link = request.connection().link;
      if (isSilent(request) && willing(all).stream().anyMatch(it -> !it.link.equals(link))) {
        silent.add(link);
        asked[slice] = null;
      } else if ((isUnderWay(link) || hasOutwaited(request)) && isLate(request)) {
        hedge(slice, request, willing(all));
      }
    }
    deal(all);
  }

  private boolean isSilent(Request request) {
    UpstreamLink link = request.connection().link;
    return !heard.containsKey(link)
        && hasOutwaited(request)
        && loop.nanoTime() - link.movedNanos() > patienceNanos(link);
  }

  /**
   * Upstreams get a file at slightly different times, so one that has not begun is not yet late.
   */
  private boolean hasOutwaited(Request request) {
    return loop.nanoTime() - request.dueNanos() > patienceNanos(request.connection().link);
  }

  /** An upstream's connections do not all begin at once, so the first one makes no other late. */
  private boolean isUnderWay(UpstreamLink link) {
    return loop.nanoTime() - heard.getOrDefault(link, loop.nanoTime()) > SLACK_NANOS;
  }

  private long patienceNanos(UpstreamLink link) {
    return SILENT_NANOS * link.crowding() * (head.isEmpty() ? PATIENCE_FOR_FIRST_BYTE : 1);
  }

  /** The time is relative to the file's own progress, since a fixed one worsens congestion. */
  private boolean isLate(Request request) {
    long halfNanos = halfNanos(request);
    double lateness = (loop.nanoTime() - dueNanos) / (LATE_AFTER_HALVES * halfNanos + SLACK_NANOS);
    boolean hasHadItsChance =
        request.dueNanos() == dueNanos
            || loop.nanoTime() - request.dueNanos() > halfNanos + SLACK_NANOS;
    return lateness > 1 && hasHadItsChance && hedgedSlices < HEDGED_SHARE * SLICES * lateness;
  }

  private long halfNanos(Request request) {
    return Math.min(
        halfNanos.orElse(Long.MAX_VALUE),
        LONGEST_HALF_NANOS * request.connection().link.crowding());
  }

  private void hedge(int slice, Request late, List<DataConnection> willing) {
    int bytes = offset(slice + 1) - offset(slice);
    DataConnection from = late.connection();
    boolean hasStopped =
        loop.nanoTime() - from.movedNanos() > from.link.roundTripNanos() * 3 / 2 + halfNanos(late);
    willing.stream()
        .filter(it -> !it.equals(from) && it.isSpare(HEDGES_A_CONNECTION, SLACK_NANOS))
        .filter(it -> heard.isEmpty() || heard.containsKey(it.link) || it.isIdle())
        .min(comparingDouble(it -> it.nanosFor(bytes)))
        .filter(it -> hasStopped || it.nanosFor(bytes) < from.nanosUntil(late, slice))
        .ifPresent(
            quickest -> {
              hedgedSlices++;
              ask(quickest, slice, slice + 1, true);
            });
  }

  void begin(Request request, FileHead theirs) {
    if (!isOpen()) {
      return;
    }
    heard.putIfAbsent(request.connection().link, loop.nanoTime());
    if (head.isEmpty() && theirs.bytes() > 0 && theirs.bytes() <= FileHead.MAX_BYTES) {
      fallDue();
      head = Optional.of(theirs);
      file = new byte[theirs.bytes()];
      expected.ifPresent(this::expect);
    } else if (head.filter(theirs::isSameFile).isEmpty()) {
      finish(new Outcome.Failed("the upstreams' copies differ"));
    }
    take(request.range, 0, new byte[0]); // a tiny file has empty slices
  }

  /** Takes bytes of a range, of which so many have come before. */
  void take(SliceRange range, int before, byte[] bytes) {
    if (!isOpen()) {
      return;
    }
    int start = offset(range.from()) + before;
    if (bytes.length > offset(range.to()) - start) {
      finish(new Outcome.Failed("an upstream sends more than it was asked for"));
      return;
    }
    System.arraycopy(bytes, 0, file, start, bytes.length);
    for (int slice = range.from();
        slice < range.to() && offset(slice + 1) <= start + bytes.length;
        slice++) {
      held.set(slice);
    }
    if (halfNanos.isEmpty() && 2 * held.cardinality() >= SLICES) {
      halfNanos = OptionalLong.of(loop.nanoTime() - dueNanos);
    }
    if (held.cardinality() == SLICES) {
      finish(new Outcome.Whole(head.orElseThrow().exposure(), file));
    }
  }

  void end(Request request, FeedSources.Ending ending) {
    UpstreamLink link = request.connection().link;
    SliceRange range = request.range;
    switch (ending) {
      case FeedSources.Ending.Sent _ -> {
        if (!held.get(range.to() - 1)) {
          failedAt(link);
        }
      }
      case FeedSources.Ending.Gone(long through) -> {
        lacking.add(link);
        goneThrough = Math.min(goneThrough, through);
      }
      case FeedSources.Ending.NotYet _ -> {
        if (isOpen() && request.equals(asked[range.from()])) {
          ask(request.connection(), range.from(), range.to(), request.isHedge);
        }
      }
    }
  }

  void failedAt(UpstreamLink link) {
    failed.add(link);
  }
}
