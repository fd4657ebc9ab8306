package skytile.save.chips;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skytile.cluster.Timeouts;
import skytile.save.chips.ChipRequests.Attend;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.save.chips.ChipRequests.LiveWatcher;
import skytile.save.chips.ChipRequests.RollCall;
import skytile.world.Scheduler;

/**
 * The watchers that the leader has heard from. A watcher stands between writers and the cluster, so
 * its silence is not theirs: no deadline passes until it has answered the roll call. Only one that
 * stays away counts as dead, with its writers. The control thread owns it.
 */
final class Watchers {
  private static final int MAX_WATCHERS = 1024;

  private final class Known {
    final long metNanos = loop.nanoTime();
    long spokeNanos = metNanos;
    long seenNanos = metNanos;
    String folder = "";
    long offer;
    Optional<Long> exposureId = Optional.empty();
    List<Long> answers = List.of();
    long withheld;
  }

  private final Scheduler loop;

  /** The one that spoke last is last. */
  private final SequencedMap<Long, Known> known = new LinkedHashMap<>();

  Watchers(Scheduler loop) {
    this.loop = loop;
  }

  /** One that has taken over the folder of a silent one speaks for that from now on. */
  void hear(Attend word) {
    Known own = of(word.latest().watcher());
    own.folder = word.folder();
    own.spokeNanos = loop.nanoTime();
    own.seenNanos = own.spokeNanos;
    if (word.latest().number() >= own.offer) {
      own.offer = word.latest().number();
      own.exposureId = word.exposureId();
      own.answers = word.answers();
      own.withheld = word.withheld();
    }
    known.putLast(word.latest().watcher(), own);
    known
        .values()
        .removeIf(
            it ->
                it.folder.equals(own.folder)
                    && own.metNanos - it.spokeNanos > 0
                    && loop.hasPassed(Timeouts.SILENT, it.spokeNanos));
  }

  /** Notes a request that waits with this offer. */
  void see(ChipOffer offer) {
    Known own = of(offer.watcher());
    if (offer.number() > own.offer) {
      own.offer = offer.number();
      own.answers = List.of();
    }
    seeConnected(offer.watcher());
  }

  void seeConnected(long watcher) {
    Known own = known.get(watcher);
    if (own != null && !loop.hasPassed(ChipService.WATCHER_PAUSED, own.spokeNanos)) {
      own.seenNanos = loop.nanoTime();
    }
  }

  /** An earlier leader's watchers get as long to find this one as if they had just spoken. */
  void inherit(List<LiveWatcher> live) {
    for (LiveWatcher each : live) {
      Known own = of(each.watcher());
      own.folder = each.folder();
      own.seenNanos = loop.nanoTime();
      own.spokeNanos = own.seenNanos - 1; // before any that takes over its folder
    }
  }

  /** Those that do not count as dead, in a fixed order. */
  List<LiveWatcher> live(Duration deadline) {
    return alive(deadline)
        .map(it -> new LiveWatcher(it.getKey(), it.getValue().folder))
        .sorted(Comparator.comparingLong(LiveWatcher::watcher))
        .toList();
  }

  /** Each offers one group of an exposure's chips. At most so many of another are kept back. */
  long withheldOf(long exposureId, Duration deadline) {
    return alive(deadline)
        .map(Map.Entry::getValue)
        .filter(it -> it.exposureId.equals(Optional.of(exposureId)))
        .mapToLong(it -> it.withheld)
        .sum();
  }

  private Stream<Map.Entry<Long, Known>> alive(Duration deadline) {
    return known.entrySet().stream()
        .filter(it -> !loop.hasPassed(Timeouts.LOST.plus(deadline), it.getValue().seenNanos));
  }

  private Known of(long watcher) {
    if (!known.containsKey(watcher) && known.size() == MAX_WATCHERS) {
      known.pollFirstEntry();
    }
    return known.computeIfAbsent(watcher, _ -> new Known());
  }

  boolean knows(long watcher) {
    return known.containsKey(watcher);
  }

  /** Whether its watcher has replaced it, taken it back, or been replaced itself. */
  boolean isWithdrawn(ChipOffer offer) {
    Known own = known.get(offer.watcher());
    return own == null || own.offer != offer.number();
  }

  /**
   * The folders of those that have yet to answer a roll call. An answer counts only once what the
   * watcher has offered is here.
   */
  List<String> awaitedFor(RollCall call, Duration deadline, Predicate<ChipOffer> hasCome) {
    return alive(deadline)
        .filter(
            it ->
                !it.getValue().answers.contains(call.number())
                    || (it.getValue().exposureId.equals(Optional.of(call.exposureId()))
                        && !hasCome.test(new ChipOffer(it.getKey(), it.getValue().offer))))
        .map(it -> it.getValue().folder)
        .toList();
  }
}
