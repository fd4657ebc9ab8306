package skytile.store.replica;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Requester;
import skytile.cluster.Timeouts;
import skytile.coverage.CoverageIndex;
import skytile.save.access.NodeReport;
import skytile.save.register.RegisterKeeper;
import skytile.save.register.RegisterStore;
import skytile.save.register.SkyIndex;
import skytile.store.CorruptData;
import skytile.store.UnreadableData;
import skytile.store.replica.Replica.Condition;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.Watch;

/**
 * The replicas on this node, and the only way to read them. Every read names the exposure that it
 * needs, and goes only to a shard whose history is proved. So a replica that is empty, old or
 * moving can be slow but never wrong.
 */
public final class Shards {
  private static final Logger LOG = LoggerFactory.getLogger(Shards.class);
  private static final Duration WAIT_TO_APPLY = Timeouts.SILENT;
  private static final Duration PARTS_REMEMBERED = Duration.ofSeconds(10);

  private final Scheduler loop;
  private final RegisterKeeper register;
  private final Watch watch;
  private final Map<Integer, Replica> replicas = new ConcurrentSkipListMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private Runnable onNews = () -> {};
  private long registerSynced;
  private volatile OptionalLong shortPartNanos = OptionalLong.empty();
  private BiConsumer<Replica, UnreadableData> onReadError = (_, _) -> {};

  public Shards(Scheduler loop, RegisterKeeper register) {
    this.register = register;
    this.loop = loop;
    this.watch = new Watch(loop);
  }

  /**
   * Runs the reader on a shard that has applied at least this exposure, or fails as {@code
   * Unavailable}. It also fails so if its asker has left by its turn, since on a slow disk the
   * reads that nobody waits for would take minutes. Any thread may call.
   */
  public <T> CompletableFuture<T> read(
      int shard,
      long exposureId,
      Requester requester,
      Executor on,
      Function<ShardStore, T> reader) {
    Replica replica = replicas.get(shard);
    if (replica == null) {
      return Futures.unavailable("shard " + shard + " is not on this node");
    }
    Optional<ShardStore> ready = storeAt(replica, exposureId);
    CompletableFuture<ShardStore> store =
        ready
            .map(CompletableFuture::completedFuture)
            .orElseGet(() -> Futures.on(loop, () -> await(replica, exposureId)));
    return store.thenApplyAsync(
        found -> {
          if (requester.hasLeft()) {
            throw new Unavailable("a read was dropped, because its asker had left");
          }
          return readChecked(replica, found, reader);
        },
        on);
  }

  /** The same, for a reader that needs upper limits too. */
  public <T> CompletableFuture<T> readWithCoverage(
      int shard,
      long exposureId,
      Requester requester,
      Executor on,
      BiFunction<ShardStore, CoverageIndex, T> reader) {
    SkyIndex sky = register.sky();
    return sky.load()
        .thenCompose(
            _ ->
                read(
                    shard,
                    exposureId,
                    requester,
                    on,
                    store -> reader.apply(store, sky.upTo(exposureId))));
  }

  /** Reads a shard whether or not its history is proved, and tells the reader which. */
  <T> CompletableFuture<T> inspect(
      int shard, long exposureId, Executor on, BiFunction<ShardStore, Boolean, T> reader) {
    Replica replica = replicas.get(shard);
    Optional<ShardStore> open =
        Optional.ofNullable(replica)
            .flatMap(Replica::store)
            .filter(it -> it.applied() >= exposureId);
    if (replica == null || open.isEmpty()) {
      return Futures.unavailable("shard " + shard + " has not reached exposure " + exposureId);
    }
    boolean proved = replica.provedStore().equals(open);
    return CompletableFuture.supplyAsync(
        () -> readChecked(replica, open.get(), store -> reader.apply(store, proved)), on);
  }

  private <T> T readChecked(Replica replica, ShardStore store, Function<ShardStore, T> reader) {
    try {
      return checked(replica, store, reader);
    } catch (UncheckedIOException e) {
      throw new Unavailable("shard " + replica.shard + " failed to read: " + e.getMessage());
    }
  }

  /** A proved shard that has this exposure now. What goes wrong with it is not noticed here. */
  Optional<ShardStore> ready(int shard, long exposureId) {
    return Optional.ofNullable(replicas.get(shard)).flatMap(it -> storeAt(it, exposureId));
  }

  /**
   * Ends once each of these shards has applied an exposure, or no longer keeps up with the log.
   * Unlike a read, its waiting says nothing about them. For the control thread.
   */
  public CompletableFuture<?> unlessBehind(List<Integer> some, long exposureId) {
    BooleanSupplier areThere =
        () ->
            some.stream()
                .map(replicas::get)
                .allMatch(
                    it -> it == null || !it.is(Condition.CURRENT) || it.applied() >= exposureId);
    return watch
        .until(areThere, WAIT_TO_APPLY)
        .thenCompose(
            are ->
                are
                    ? CompletableFuture.completedFuture(null)
                    : unlessBehind(some, exposureId).thenRun(() -> {}));
  }

  /** The last exposure that a shard can be read as of without waiting. Any thread may ask. */
  public long applied(int shard) {
    return Optional.ofNullable(replicas.get(shard))
        .flatMap(Replica::provedStore)
        .map(ShardStore::applied)
        .orElse(0L);
  }

  /** Notes that a part of a stream was built here, and had short histories. Any thread may call. */
  public void noteShortPart() {
    shortPartNanos = OptionalLong.of(loop.nanoTime());
  }

  boolean servesShortParts() {
    return shortPartNanos.stream().anyMatch(nanos -> !loop.hasPassed(PARTS_REMEMBERED, nanos));
  }

  /** It has every exposure that a shard is read as of. */
  public RegisterStore register() {
    return register.store();
  }

  public SkyIndex sky() {
    return register.sky();
  }

  RegisterKeeper keeper() {
    return register;
  }

  /** For the control thread. */
  public List<NodeReport.Replica> reports() {
    return replicas.values().stream().map(Replica::report).toList();
  }

  /** Uses a replica's store, and marks the replica for repair if its bytes turn out to be bad. */
  <T> T checked(Replica replica, ShardStore store, Function<ShardStore, T> use) {
    try {
      return use.apply(store);
    } catch (CorruptData e) {
      whileOpen(replica, store, () -> damaged(replica, e));
      throw new Unavailable("shard " + replica.shard + " is damaged on this node");
    } catch (UnreadableData e) {
      whileOpen(replica, store, () -> onReadError.accept(replica, e));
      throw e;
    }
  }

  private void whileOpen(Replica replica, ShardStore store, Runnable step) {
    loop.execute(
        () -> {
          if (replica.store().equals(Optional.of(store))) {
            step.run();
          }
        });
  }

  void onReadError(BiConsumer<Replica, UnreadableData> listener) {
    onReadError = listener;
  }

  void damaged(Replica replica, Throwable why) {
    if (!replica.needsCopy()) {
      LOG.warn(
          "shard {} is damaged, and will be copied from its peers: {}",
          replica.shard,
          why.getMessage());
      replica.move(Condition.DAMAGED);
      changed();
    }
  }

  Collection<Replica> all() {
    return replicas.values();
  }

  long unflushedBytes() {
    return all().stream().mapToLong(Replica::unflushedBytes).sum();
  }

  boolean holds(int shard) {
    return replicas.containsKey(shard);
  }

  Replica add(int shard) {
    Replica replica = new Replica(shard, register::synced);
    replicas.put(shard, replica);
    return replica;
  }

  void remove(Replica replica) {
    replicas.remove(replica.shard);
  }

  Watch watch() {
    return watch;
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Calls back after a change that may show in the {@link #reports}. */
  void onNews(Runnable listener) {
    onNews = listener;
  }

  void changed() {
    watch.signal();
    listeners.forEach(Runnable::run);
    onNews.run();
  }

  void registerChanged() {
    listeners.forEach(Runnable::run);
    if (registerSynced != register.synced()) {
      registerSynced = register.synced();
      watch.signal();
      onNews.run();
    }
  }

  private CompletableFuture<ShardStore> await(Replica replica, long exposureId) {
    return watch
        .until(
            () -> !replica.is(Condition.CURRENT) || replica.applied() >= exposureId, WAIT_TO_APPLY)
        .thenCompose(
            _ -> {
              Optional<ShardStore> store = storeAt(replica, exposureId);
              if (store.isEmpty()) {
                replica.fallBehind();
              }
              return store
                  .map(CompletableFuture::completedFuture)
                  .orElseGet(
                      () -> Futures.unavailable("shard " + replica.shard + " is catching up"));
            });
  }

  private static Optional<ShardStore> storeAt(Replica replica, long exposureId) {
    return replica.provedStore().filter(store -> store.applied() >= exposureId);
  }
}
