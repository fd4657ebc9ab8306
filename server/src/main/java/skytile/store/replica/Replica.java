package skytile.store.replica;

import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import skytile.save.access.NodeReport;
import skytile.store.shard.ShardStore;
import skytile.world.Invariants;

/**
 * This node's replica of one shard: what is being done to its store, and how that store stands to
 * the log. Each is a state machine, and a move that is not listed stops the node. A store is also
 * unproved each time that it is opened: it then follows the log in memory, but is not read, written
 * or reported. The control thread makes the moves; any thread reads the store.
 */
final class Replica {
  /** One thing is done to a store at a time. There is a store only when idle or appending. */
  enum Activity {
    OPENING,
    /** It failed to open, or to be replaced, and will be opened again. */
    CLOSED,
    IDLE,
    APPENDING,
    /** A finished copy, or its own synced part, is taking its place. */
    REPLACING,
    DELETING;

    Set<Activity> moves() {
      return switch (this) {
        case OPENING, REPLACING -> Set.of(IDLE, CLOSED);
        case CLOSED -> Set.of(OPENING, REPLACING, DELETING);
        case IDLE -> Set.of(APPENDING, REPLACING, DELETING);
        case APPENDING -> Set.of(IDLE);
        case DELETING -> Set.of();
      };
    }
  }

  /** Only a copy from its peers leads back from damaged or stranded. */
  enum Condition {
    CATCHING_UP,
    /** It keeps up with the log, so a read may wait for the next exposure. */
    CURRENT,
    /** Some of its bytes are bad. It still follows, and serves what passes its checksum. */
    DAMAGED,
    /** The log has been trimmed past it, so it cannot follow. It may be damaged as well. */
    STRANDED;

    Set<Condition> moves() {
      return switch (this) {
        case CATCHING_UP -> Set.of(CURRENT, DAMAGED, STRANDED);
        case CURRENT -> Set.of(CATCHING_UP, DAMAGED, STRANDED);
        case DAMAGED -> Set.of(STRANDED, CATCHING_UP);
        case STRANDED -> Set.of(CATCHING_UP);
      };
    }
  }

  private record Open(ShardStore store, boolean proved) {}

  final int shard;
  private final LongSupplier registerSynced;
  private Activity activity = Activity.OPENING;
  private Condition condition = Condition.CATCHING_UP;
  private volatile Optional<Open> open = Optional.empty();
  private long syncedWhileDropping;

  /** A quorum has said that its shard has moved away. It appends no more, so it comes to rest. */
  boolean isLeaving;

  /** It has been given exposures as pages, and has not been current since. */
  boolean hasFilledGap;

  Replica(int shard, LongSupplier registerSynced) {
    this.registerSynced = registerSynced;
    this.shard = shard;
  }

  boolean is(Activity wanted) {
    return activity == wanted;
  }

  boolean is(Condition wanted) {
    return condition == wanted;
  }

  /** Whether nothing is being done to it, so that it can be replaced or deleted. */
  boolean isAtRest() {
    return is(Activity.IDLE) || is(Activity.CLOSED);
  }

  boolean needsCopy() {
    return is(Condition.DAMAGED) || is(Condition.STRANDED);
  }

  /** Whether it can be read as far as it has come, by all that is known. */
  boolean isSound() {
    return !is(Condition.DAMAGED)
        && provedStore()
            .filter(store -> !is(Condition.STRANDED) || store.damage().isEmpty())
            .isPresent();
  }

  void move(Activity next) {
    Invariants.check(activity.moves().contains(next), "a replica's activity makes a listed move");
    activity = next;
  }

  void move(Condition next) {
    Invariants.check(condition.moves().contains(next), "a replica's condition makes a listed move");
    condition = next;
    hasFilledGap &= next != Condition.CURRENT;
  }

  /** A store that holds no exposure is part of every history, and needs no proof. */
  void opened(ShardStore store) {
    move(Activity.IDLE);
    open = Optional.of(new Open(store, store.applied() == 0));
  }

  void proved() {
    open = open.map(it -> new Open(it.store(), true));
    noticeDamage();
  }

  void replaced(ShardStore copy) {
    move(Activity.IDLE);
    move(Condition.CATCHING_UP);
    open = Optional.of(new Open(copy, true));
    hasFilledGap = true;
  }

  /** A patch has done away with the condition in which it was started. */
  void patched(Condition was) {
    if (is(was)) {
      hasFilledGap |= was == Condition.STRANDED;
      move(Condition.CATCHING_UP);
      noticeDamage();
    }
  }

  private void noticeDamage() {
    if (!needsCopy() && store().flatMap(ShardStore::damage).isPresent()) {
      move(Condition.DAMAGED);
    }
  }

  /** Takes the store away from its readers, for the caller to close. */
  Optional<ShardStore> detach(Activity next) {
    move(next);
    fallBehind();
    Optional<ShardStore> store = store();
    open = Optional.empty();
    return store;
  }

  /** Takes the proved store away, to drop its unflushed part. What it has synced still counts. */
  ShardStore beginDrop() {
    syncedWhileDropping = synced();
    return detach(Activity.REPLACING).orElseThrow();
  }

  void endDrop(Optional<ShardStore> rest) {
    syncedWhileDropping = 0;
    move(rest.isPresent() ? Activity.IDLE : Activity.CLOSED);
    open = rest.map(store -> new Open(store, true));
  }

  void fallBehind() {
    if (is(Condition.CURRENT)) {
      move(Condition.CATCHING_UP);
    }
  }

  /** The open store, whichever history it holds. */
  Optional<ShardStore> store() {
    return open.map(Open::store);
  }

  /** The open store, once it is known to hold the log's history. */
  Optional<ShardStore> provedStore() {
    return open.filter(Open::proved).map(Open::store);
  }

  long applied() {
    return store().map(ShardStore::applied).orElse(0L);
  }

  /** What the log may forget for this replica's part, which includes the node's register. */
  long synced() {
    return Math.min(
        registerSynced.getAsLong(),
        provedStore()
            .filter(ShardStore::hasWrittenManifest)
            .map(ShardStore::synced)
            .orElse(syncedWhileDropping));
  }

  long unflushedBytes() {
    return store().map(ShardStore::unflushedBytes).orElse(0L);
  }

  NodeReport.Replica report() {
    return new NodeReport.Replica(
        shard,
        provedStore().map(ShardStore::applied).orElse(0L),
        needsCopy() ? 0 : synced(),
        is(Condition.CURRENT),
        store().map(ShardStore::diskBytes).orElse(0L));
  }
}
