package skytile.mirror;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import skytile.save.access.LedgerClient;
import skytile.save.access.NodeReport;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.world.Scheduler;

/**
 * Whether a mirror is in touch with a quorum, and keeps up with it. The control thread tells it
 * what happens, and any thread may ask.
 */
final class Freshness {
  private record Heard(Lineage decided, long atNanos) {}

  /**
   * Added to a word's age as it is passed on, for its time on the link. Without it, two mirrors
   * that follow each other would keep one word young for ever.
   */
  private static final Duration HOP = Duration.ofSeconds(1);

  /** A mirror that is behind still serves, unless it has published nothing for this long. */
  private static final Duration STUCK = Duration.ofSeconds(30);

  private final Scheduler loop;
  private final DiskWrites writes;
  private volatile Optional<Heard> heard = Optional.empty();
  private volatile OptionalLong currentNanos = OptionalLong.empty();
  private volatile long movedNanos;
  private volatile long published;
  private volatile String trouble = "no upstream has answered yet";
  private volatile String progress = "";

  Freshness(Scheduler loop, DiskWrites writes) {
    this.writes = writes;
    this.loop = loop;
  }

  /** Takes a word that the register does not contradict. */
  void hear(QuorumContact word) {
    long atNanos = loop.nanoTime() - TimeUnit.MILLISECONDS.toNanos(word.ageMillis());
    if (heard.filter(before -> before.atNanos() - atNanos > 0).isEmpty()) {
      heard = Optional.of(new Heard(word.decided(), atNanos));
    }
  }

  /** Hears what is wrong with an upstream. */
  void lost(String why) {
    trouble = why;
  }

  /** Takes the state of the tiles, which are none until the survey is known. */
  void observe(List<NodeReport.Replica> replicas) {
    long applied = replicas.stream().mapToLong(NodeReport.Replica::applied).min().orElse(0);
    boolean isCurrent = !replicas.isEmpty() && isReachedBy(applied);
    if (isCurrent || applied > published) {
      movedNanos = loop.nanoTime();
    }
    published = Math.max(published, applied);
    long current = replicas.stream().filter(NodeReport.Replica::current).count();
    if (isCurrent && current == replicas.size()) {
      currentNanos = OptionalLong.of(loop.nanoTime());
    }
    progress =
        "catching up: %s of %s shards are current, and all have exposure %s of %s"
            .formatted(
                current,
                replicas.size(),
                applied,
                heard.map(it -> it.decided().exposureId()).orElse(0L));
  }

  /** The last exposure that every shard has had. */
  long published() {
    return published;
  }

  /** Whether a quorum has been heard, and knew of nothing past this exposure. */
  boolean isReachedBy(long exposureId) {
    return heard.filter(word -> word.decided().exposureId() <= exposureId).isPresent();
  }

  Optional<QuorumContact> wordToPassOn() {
    return heard.map(
        word ->
            new QuorumContact(
                word.decided(), HOP.plusNanos(loop.nanoTime() - word.atNanos()).toMillis()));
  }

  boolean isInTouch() {
    return heard.filter(word -> !loop.hasPassed(LedgerClient.IN_TOUCH, word.atNanos())).isPresent();
  }

  /** What keeps the mirror from being ready, in words; or empty. */
  String waitingFor() {
    if (isInTouch()
        && currentNanos.stream().anyMatch(at -> !loop.hasPassed(LedgerClient.IN_TOUCH, at))) {
      return "";
    }
    // A mirror that cannot write stops reading the feed, and so loses touch too.
    return writes
        .refusal()
        .map(why -> "this mirror waits for its disk, which refuses a write: " + why)
        .orElse(
            isInTouch()
                ? "this mirror is " + progress
                : "this mirror has lost touch with the cluster: " + trouble);
  }

  boolean isFit() {
    return isInTouch() && currentNanos.isPresent() && !loop.hasPassed(STUCK, movedNanos);
  }
}
