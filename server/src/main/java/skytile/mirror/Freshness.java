package skytile.mirror;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import skytile.save.access.Lapse;
import skytile.save.access.LedgerClient;
import skytile.save.access.NodeReport;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.world.Scheduler;

/**
 * Whether a mirror is in touch with a quorum, and keeps up with it. The control thread tells it
 * what happens, and any thread may ask.
 *
 * <p>A heartbeat of the feed may have waited for any time in a socket, so it cannot show how old
 * the mirror's copy is. That rests on quorum reads, each dated from when the mirror <em>asked</em>:
 * the cluster had no more than the answer at that time, however slow the link or the disk.
 */
final class Freshness {
  private record Heard(Lineage decided, long atNanos) {}

  /**
   * Added to a heartbeat's age as it is passed on, for its time on the link. Without it, two
   * mirrors that follow each other would keep one heartbeat young for ever.
   */
  private static final Duration HOP = Duration.ofSeconds(1);

  /** A mirror that is behind still streams, unless it has published nothing for this long. */
  private static final Duration STUCK = Duration.ofSeconds(30);

  private static final String AWAITS_ORDERS =
      "catching up: it has yet to hear the cluster's latest columns, withdrawals and forks";

  private final Scheduler loop;
  private final DiskWrites writes;
  private final Lapses lapses = new Lapses();

  /** For each exposure that was lately the last saved, when that was last asked for. */
  private final NavigableMap<Long, Long> askedNanosBySaved = new ConcurrentSkipListMap<>();

  private volatile Optional<Heard> heard = Optional.empty();
  private volatile OptionalLong answeredNanos = OptionalLong.empty();

  /** The mirror holds all exposures that the cluster had at this time. */
  private volatile OptionalLong completeNanos = OptionalLong.empty();

  /** The same for columns, withdrawals and forks, which may come without an exposure. */
  private volatile Optional<Long> ordersNanos = Optional.empty();

  /** It had the files of all catalogues that it had heard of at this time. */
  private volatile OptionalLong catalogsNanos = OptionalLong.empty();

  private volatile String lackOfCatalogs = "";
  private volatile int clusterLevel;
  private volatile long movedNanos;
  private volatile long published;
  private long lastSaved;
  private volatile String trouble = "no upstream has answered yet";
  private volatile String progress = "";
  private volatile Optional<String> lackOfMemory = Optional.empty();
  private volatile Optional<String> shardsRefusal = Optional.empty();

  Freshness(Scheduler loop, DiskWrites writes) {
    this.writes = writes;
    this.loop = loop;
  }

  /** Takes a heartbeat that the register does not contradict. */
  void hear(QuorumContact word) {
    long atNanos = loop.nanoTime() - TimeUnit.MILLISECONDS.toNanos(word.ageMillis());
    if (heard.filter(before -> before.atNanos() - atNanos > 0).isEmpty()) {
      heard = Optional.of(new Heard(word.decided(), atNanos));
    }
  }

  /** Takes the answer to a quorum read. Reads are made one at a time. */
  void answered(long saved, long askedNanos) {
    lastSaved = saved;
    answeredNanos = OptionalLong.of(askedNanos);
    askedNanosBySaved.put(saved, askedNanos);
    askedNanosBySaved.tailMap(saved, false).clear();
    askedNanosBySaved.headMap(saved).values().removeIf(at -> !isRecent(at));
  }

  /** Hears that the cluster's outlook of that time is on disk. */
  void hasOrdersAsOf(long nanos) {
    ordersNanos = Optional.of(ordersNanos.filter(before -> before - nanos > 0).orElse(nanos));
  }

  /** Hears that the outlook on disk may no longer be the one that was heard. */
  void forgetOrders() {
    ordersNanos = Optional.empty();
  }

  Optional<Long> ordersNanos() {
    return ordersNanos;
  }

  /** Hears which catalogue it lacks, in words; or an empty text. */
  void lacksCatalogs(String words) {
    if (words.isEmpty()) {
      catalogsNanos = OptionalLong.of(loop.nanoTime());
    }
    lackOfCatalogs = words;
  }

  private boolean hasRecentCatalogs() {
    return lackOfCatalogs.isEmpty() || catalogsNanos.stream().anyMatch(this::isRecent);
  }

  void clusterHas(int featureLevel) {
    clusterLevel = featureLevel;
  }

  /** As an upstream has last told it, or 0. */
  int clusterLevel() {
    return clusterLevel;
  }

  /** Hears what is wrong with an upstream. */
  void lost(String why) {
    trouble = why;
  }

  /** Hears why the next exposure cannot be taken in, or that it can. */
  void lacksMemory(Optional<String> why) {
    lackOfMemory = why;
  }

  /** Hears why the disk keeps the tiles back, or that it does not. */
  void shardsRefused(Optional<String> why) {
    shardsRefusal = why;
  }

  /**
   * Takes the state of the tiles, which are none until the survey is known. On a slow mirror they
   * may never all be current at once, so only what they hold counts.
   *
   * @param areSound whether all are open, proved and free of known damage
   */
  void observe(List<NodeReport.Replica> replicas, boolean areSound) {
    long applied = replicas.stream().mapToLong(NodeReport.Replica::applied).min().orElse(0);
    if ((!replicas.isEmpty() && isReachedBy(applied)) || applied > published) {
      movedNanos = loop.nanoTime();
    }
    if (applied > published) {
      exposuresAge().ifPresent(age -> lapses.arrived(published, applied, age));
      published = applied;
    }
    long current = replicas.stream().filter(NodeReport.Replica::current).count();
    var reached = askedNanosBySaved.floorEntry(applied);
    if (reached != null && !replicas.isEmpty() && areSound) {
      completeNanos = OptionalLong.of(reached.getValue());
    }
    progress =
        "catching up: %s of %s shards are current, and all have exposure %s of %s"
            .formatted(current, replicas.size(), applied, lastSaved);
  }

  /** The last exposure that every shard has had. */
  long published() {
    return published;
  }

  /** Whether a quorum has been heard, and knew of nothing past this exposure. */
  boolean isReachedBy(long exposureId) {
    return heard.filter(word -> word.decided().exposureId() <= exposureId).isPresent();
  }

  /**
   * The same, or whether the cluster had no more than that a moment ago. A mirror that is slower
   * than the telescope never gets any nearer.
   */
  boolean isNearlyReachedBy(long exposureId) {
    return isReachedBy(exposureId) || (heard.isPresent() && wasLatelyAll(exposureId));
  }

  /** Whether the cluster had nothing past this exposure 15 s ago. */
  boolean wasLatelyAll(long exposureId) {
    var reached = askedNanosBySaved.floorEntry(exposureId);
    return reached != null && isRecent(reached.getValue());
  }

  Optional<QuorumContact> wordToPassOn() {
    return heard.map(
        word ->
            new QuorumContact(
                word.decided(), HOP.plusNanos(loop.nanoTime() - word.atNanos()).toMillis()));
  }

  /** The heartbeats show that the cluster which answers has this mirror's history. */
  boolean isInTouch() {
    return heard.filter(word -> isRecent(word.atNanos())).isPresent()
        && answeredNanos.stream().anyMatch(this::isRecent);
  }

  /** Whether it holds all that the cluster had 15 s ago. */
  boolean isReady() {
    return isInTouch()
        && hasRecentExposures()
        && ordersNanos.filter(this::isRecent).isPresent()
        && hasRecentCatalogs();
  }

  private boolean hasRecentExposures() {
    return completeNanos.stream().anyMatch(this::isRecent);
  }

  Optional<Duration> age() {
    return exposuresAge()
        .flatMap(
            age ->
                ordersNanos.map(
                    at -> Duration.ofNanos(Math.max(age.toNanos(), loop.nanoTime() - at))));
  }

  private Optional<Duration> exposuresAge() {
    return completeNanos.stream().mapToObj(at -> Duration.ofNanos(loop.nanoTime() - at)).findAny();
  }

  List<Lapse> lapses() {
    return lapses.all();
  }

  private boolean isRecent(long nanos) {
    return !loop.hasPassed(LedgerClient.IN_TOUCH, nanos);
  }

  /** What keeps the mirror from being ready, in words; or empty. */
  String waitingFor() {
    return isReady() ? "" : whyBehind();
  }

  String whyBehind() {
    // A mirror that cannot write stops reading the feed, and so loses touch too.
    return writes
        .refusal()
        .or(() -> shardsRefusal)
        .map(why -> "this mirror waits for its disk, which refuses a write: " + why)
        .or(() -> lackOfMemory.map(why -> "this mirror waits for more memory: " + why))
        .orElse(
            isInTouch()
                ? "this mirror is " + whatItAwaits()
                : "this mirror has lost touch with the cluster: " + trouble);
  }

  private String whatItAwaits() {
    if (!hasRecentExposures()) {
      return progress;
    }
    return hasRecentCatalogs() ? AWAITS_ORDERS : "catching up: " + lackOfCatalogs;
  }

  /** Whether a live stream may stay. */
  boolean isFit() {
    return isInTouch() && completeNanos.isPresent() && !loop.hasPassed(STUCK, movedNanos);
  }
}
