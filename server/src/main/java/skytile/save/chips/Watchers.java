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
import skytile.exposure.ExposureRecord;
import skytile.save.chips.ChipRequests.Attend;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.save.chips.ChipRequests.KeptWatcher;
import skytile.save.chips.ChipRequests.RollCall;
import skytile.world.BadInput;
import skytile.world.Scheduler;

/**
 * The watchers that the leader has heard from. A watcher stands between writers and the cluster, so
 * its silence is not theirs: no deadline passes until it has answered the roll call. A dead one
 * cannot be told from one that is cut off, so time alone gives none up. That takes one of these:
 *
 * <ul>
 *   <li>Another run watches its folder, and not just the place where that was mounted.
 *   <li>While it is away, an exposure is saved that lacks no chip and has none from it.
 *   <li>It said that it was stopped, and its chips come from elsewhere, or it had none.
 *   <li>An operator skips it.
 * </ul>
 *
 * <p>The control thread owns it.
 */
final class Watchers {
  private static final int MAX_WATCHERS = 1024;

  /** One that has yet to answer a roll call, and for how long it has been silent. */
  record Awaited(String folder, Duration silence, boolean isUnmounted) {
    String describe() {
      if (silence.compareTo(Timeouts.SILENT) < 0) {
        return "the watcher of %s has not said that it has no more".formatted(folder);
      }
      String trouble =
          isUnmounted
              ? "now sees another folder there, as if its share were away. Mount that"
              : "has been away for %s s. Start it".formatted(silence.toSeconds());
      return ("the watcher of %1$s %2$s again, or if its chips will not come, run \"skytile skip"
              + " --watcher '%1$s'\"")
          .formatted(folder, trouble);
    }
  }

  private final class Known {
    long metNanos = loop.nanoTime();
    long spokeNanos = metNanos;
    String folder = "";
    long offer;
    Optional<Long> exposureId = Optional.empty();
    List<Long> answers = List.of();
    long withheld;

    /** Empty if unknown, or while it only stands where an earlier run's folder was. */
    String origin = "";

    /** Of its last offer, as in {@link Gathering#lacks}. */
    List<Integer> parts = List.of();

    /** The same as of its last finished offer, so that the voters are not told of each chip. */
    List<Integer> keptParts = List.of();

    /** Whether another of its name has run beside it, so that the name proves nothing. */
    boolean hasTwin;

    boolean isStopped;
    boolean isGivenUp;

    /** The last saved exposure when it was first found to be away. */
    Optional<Long> awayAfter = Optional.empty();

    boolean isAway() {
      return loop.hasPassed(Timeouts.LOST, spokeNanos);
    }

    boolean isSilent() {
      return loop.hasPassed(Timeouts.SILENT, spokeNanos);
    }

    boolean hasLeft() {
      return isStopped || isSilent();
    }

    /** Whether it was stopped, and had nothing, or some of what it had has come from elsewhere. */
    boolean isRetired(Predicate<Integer> hasCome) {
      return isStopped && isAway() && (parts.isEmpty() || parts.stream().anyMatch(hasCome));
    }

    boolean isStoppedWithNoneOf(List<Integer> lacking) {
      return isStopped && isAway() && parts.stream().noneMatch(lacking::contains);
    }

    /** A word that was delayed on its way is too short for that. */
    boolean ranBeside(Known other) {
      long leastNanos = Timeouts.SILENT.toNanos();
      return Stream.of(this, other)
          .allMatch(
              it ->
                  it.spokeNanos - metNanos > leastNanos
                      && it.spokeNanos - other.metNanos > leastNanos);
    }
  }

  private final Scheduler loop;

  /** The one that spoke last is last. */
  private final SequencedMap<Long, Known> known = new LinkedHashMap<>();

  Watchers(Scheduler loop) {
    this.loop = loop;
  }

  /** One that has taken over the folder of a silent one speaks for that from now on. */
  void hear(Attend word) {
    for (Known one : known.values()) {
      one.folder = FolderAlias.resolve(one.folder, word.folder());
      one.origin = FolderAlias.resolve(one.origin, word.origin());
    }
    Known own = of(word.latest().watcher());
    own.folder = word.folder();
    own.spokeNanos = loop.nanoTime();
    own.awayAfter = Optional.empty();
    own.isGivenUp = false;
    // If its chips are not known, nothing can show that they come from elsewhere.
    own.isStopped |= word.isStopped() && !(word.hadChips() && own.parts.isEmpty());
    if (word.latest().number() >= own.offer) {
      own.offer = word.latest().number();
      own.exposureId = word.exposureId();
      own.answers = word.answers();
      own.withheld = word.withheld();
    }
    known.putLast(word.latest().watcher(), own);
    namesakesOf(own)
        .filter(own::ranBeside)
        .forEach(
            twin -> {
              twin.hasTwin = true;
              own.hasTwin = true;
            });
    Predicate<Known> isReplaced =
        it ->
            it.folder.equals(own.folder)
                && !it.hasTwin
                && (it.origin.isEmpty() || it.origin.equals(word.origin()))
                && (it.isAway() || (own.metNanos - it.spokeNanos > 0 && it.isSilent()));
    if (own.parts.isEmpty()) {
      known.values().stream().filter(isReplaced).forEach(it -> own.parts = it.parts);
    }
    known.values().removeIf(isReplaced);
    if (own.exposureId.isEmpty() || own.keptParts.isEmpty()) {
      own.keptParts = own.parts;
    }
    if (!word.origin().isEmpty()) {
      boolean standsIn =
          namesakesOf(own)
              .anyMatch(it -> it.hasLeft() && !it.isGivenUp && !it.hasTwin && !it.origin.isEmpty());
      own.origin = standsIn ? "" : word.origin();
    }
  }

  /** Notes a request that waits with this offer, which has these parts of an exposure. */
  void see(ChipOffer offer, long exposureId, List<Integer> parts) {
    Known own = of(offer.watcher());
    if (offer.number() > own.offer) {
      own.offer = offer.number();
      own.exposureId = Optional.of(exposureId);
      own.answers = List.of();
    }
    if (own.parts.isEmpty() || !Gathering.isCoverage(parts)) {
      own.parts = parts;
    }
  }

  /** Gives up those that the survey has shown that it does without. */
  void review(Optional<ExposureRecord> lastSaved) {
    for (Known one : known.values()) {
      if (one.awayAfter.isEmpty() && one.isAway()) {
        one.awayAfter = Optional.of(lastSaved.map(ExposureRecord::id).orElse(0L));
      }
      one.isGivenUp |=
          (one.folder.isEmpty() && one.isAway())
              || lastSaved.filter(it -> didWithout(it, one)).isPresent();
    }
  }

  private static boolean didWithout(ExposureRecord saved, Known one) {
    return one.awayAfter.filter(id -> id < saved.id()).isPresent()
        && !one.exposureId.equals(Optional.of(saved.id()))
        && (saved.missingChips().isEmpty()
            || one.isRetired(part -> !saved.missingChips().contains(part)));
  }

  /** The operator's word. What it has offered stays, and it counts again if it speaks. */
  void skip(String folder) {
    known.values().forEach(it -> it.folder = FolderAlias.resolve(it.folder, folder));
    List<Known> named = known.values().stream().filter(it -> it.folder.equals(folder)).toList();
    BadInput.require(
        !named.isEmpty(),
        "no watcher of %s is known; those that count are %s"
            .formatted(folder, counted().map(it -> it.getValue().folder).distinct().toList()));
    BadInput.require(
        named.stream().anyMatch(Known::hasLeft),
        "the watcher of %s is running; see its last message, or stop it first".formatted(folder));
    named.stream().filter(Known::hasLeft).forEach(it -> it.isGivenUp = true);
  }

  void forgetAll() {
    known.clear();
  }

  /** An earlier leader's watchers count as silent since just before any that this one has met. */
  void inherit(List<KeptWatcher> kept) {
    long sinceNanos = loop.nanoTime() - Timeouts.SILENT.toNanos();
    for (KeptWatcher each : kept) {
      if (!known.containsKey(each.watcher())) {
        of(each.watcher()).spokeNanos = sinceNanos;
      }
      Known own = of(each.watcher());
      own.folder = each.folder();
      own.origin = each.origin();
      own.parts = own.parts.isEmpty() ? each.parts() : own.parts;
      own.keptParts = own.parts;
      own.isStopped |= each.isStopped();
      own.hasTwin |= each.hasTwin();
    }
  }

  /** Those that count, in a fixed order. */
  List<KeptWatcher> kept() {
    return counted()
        .filter(it -> !it.getValue().folder.isEmpty())
        .map(
            it ->
                new KeptWatcher(
                    it.getKey(),
                    it.getValue().folder,
                    it.getValue().origin,
                    it.getValue().keptParts,
                    it.getValue().isStopped,
                    it.getValue().hasTwin))
        .sorted(Comparator.comparingLong(KeptWatcher::watcher))
        .toList();
  }

  /** Each offers one group of an exposure's chips. At most so many of another are kept back. */
  long withheldOf(long exposureId) {
    return counted()
        .map(Map.Entry::getValue)
        .filter(it -> it.exposureId.equals(Optional.of(exposureId)))
        .mapToLong(it -> it.withheld)
        .sum();
  }

  private Stream<Map.Entry<Long, Known>> counted() {
    return known.entrySet().stream().filter(it -> !it.getValue().isGivenUp);
  }

  private Known of(long watcher) {
    if (!known.containsKey(watcher) && known.size() == MAX_WATCHERS) {
      known.pollFirstEntry();
    }
    return known.computeIfAbsent(watcher, _ -> new Known());
  }

  private Stream<Known> namesakesOf(Known one) {
    return known.values().stream().filter(it -> !it.equals(one) && it.folder.equals(one.folder));
  }

  private boolean isUnmounted(Known one) {
    return !one.hasTwin && !one.origin.isEmpty() && namesakesOf(one).anyMatch(it -> !it.hasLeft());
  }

  boolean knows(long watcher) {
    return known.containsKey(watcher);
  }

  /** Whether its watcher has replaced it, taken it back, been stopped, or been replaced itself. */
  boolean isWithdrawn(ChipOffer offer) {
    Known own = known.get(offer.watcher());
    return own == null || own.isStopped || own.offer != offer.number();
  }

  /**
   * Those that have yet to answer the roll call of an exposure that has and lacks these parts, the
   * longest silent first. An answer counts only once what the watcher has offered is here.
   */
  List<Awaited> awaitedFor(
      RollCall call, List<Integer> here, List<Integer> lacking, Predicate<ChipOffer> hasCome) {
    return counted()
        .filter(
            it ->
                !it.getValue().isRetired(here::contains)
                    && !it.getValue().isStoppedWithNoneOf(lacking))
        .filter(
            it ->
                !it.getValue().answers.contains(call.number())
                    || (it.getValue().exposureId.equals(Optional.of(call.exposureId()))
                        && !hasCome.test(new ChipOffer(it.getKey(), it.getValue().offer))))
        .map(Map.Entry::getValue)
        .map(
            it ->
                new Awaited(
                    it.folder, Duration.ofNanos(loop.nanoTime() - it.spokeNanos), isUnmounted(it)))
        .sorted(Comparator.comparing(Awaited::silence).reversed())
        .toList();
  }
}
