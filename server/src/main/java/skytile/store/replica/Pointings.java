package skytile.store.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.sky.Pointing;
import skytile.store.Region;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Tells every node where the telescope looks next, and reads that field into the page cache. A node
 * reads only the shards whose first replica it is, among those that it hears, since cold reads are
 * sent there. So the field is read once, over all disks. It makes one read at a time, and changes
 * no data.
 */
public final class Pointings {
  /** Passes a pointing on to one node. */
  public record Announce(Pointing pointing) implements Request<Boolean> {}

  /** No camera is wider, and a wider field would only push others out of the cache. */
  private static final double MAX_RADIUS_DEG = 10;

  /** A telescope is a field or two ahead. Of any more, the oldest are dropped. */
  static final int MAX_FIELDS = 3;

  /** By then the exposure has come, or was cancelled. */
  private static final Duration LIFETIME = Duration.ofSeconds(90);

  /** In a backlog, a field is taken to be cached once so many shards have had no cold stretch. */
  private static final int SAMPLED_SHARDS = 4;

  /** A field with a smaller radius may miss those shards. */
  private static final double LEAST_SAMPLED_DEG = 1;

  private record Field(
      Pointing pointing,
      long[] ranges,
      long heardNanos,
      AtomicBoolean isReadWhole,
      AtomicInteger shardsRead) {}

  /** What is left to read of one shard's share of a field. */
  private record Part(Field field, int shard, long fromObjectId) {}

  private final World world;
  private final Peers peers;
  private final Supplier<Optional<ClusterMap>> map;
  private final ReplicaCalls replicas;
  private final Shards shards;
  private final List<Consumer<Pointing>> listeners = new CopyOnWriteArrayList<>();

  // The control thread owns these.
  private final List<Field> fields = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();
  private boolean isReading;

  public Pointings(World world, Peers peers, Supplier<Optional<ClusterMap>> map, Shards shards) {
    this.world = world;
    this.peers = peers;
    this.map = map;
    replicas = new ReplicaCalls(world.loop(), peers, map);
    this.shards = shards;
    peers.handleOnLoop(
        Announce.class,
        request -> {
          hear(request.pointing());
          return CompletableFuture.completedFuture(true);
        });
  }

  /** Returns at once. A node that does not hear of it only reads later. Any thread may call. */
  public void announce(Pointing pointing) {
    map.get().stream()
        .flatMap(known -> known.members().stream())
        .forEach(
            node ->
                Futures.listen(peers.call(node.id(), new Announce(pointing)), _ -> {}, _ -> {}));
  }

  /** The listener hears each pointing on the control thread, until the result is run. */
  public Runnable listen(Consumer<Pointing> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  private void hear(Pointing pointing) {
    listeners.forEach(listener -> listener.accept(pointing));
    read(pointing, true);
  }

  /**
   * Reads this node's share of a field whose exposure waits in a backlog, unless one of the last
   * fields covers its centre. For the control thread.
   */
  public void expect(Pointing field) {
    if (fields.stream().noneMatch(last -> last.pointing().cone().contains(field.cone().centre()))) {
      read(field, false);
    }
  }

  private void read(Pointing pointing, boolean hasTimeToSpare) {
    if (pointing.radiusDeg() > MAX_RADIUS_DEG
        || parts.stream().anyMatch(part -> part.field().pointing().equals(pointing))) {
      return;
    }
    if (hasTimeToSpare) {
      shards.keeper().sky().prepare(pointing.cone());
    }
    Field field =
        new Field(
            pointing,
            pointing.cone().cover(),
            world.loop().nanoTime(),
            new AtomicBoolean(hasTimeToSpare || pointing.radiusDeg() < LEAST_SAMPLED_DEG),
            new AtomicInteger());
    fields.add(field);
    if (fields.size() > MAX_FIELDS) {
      fields.removeFirst();
    }
    for (int shard : map.get().map(replicas::shardsAskedNow).orElse(List.of())) {
      parts.add(new Part(field, shard, 0));
    }
    readNext();
  }

  private void readNext() {
    fields.removeIf(field -> world.loop().hasPassed(LIFETIME, field.heardNanos()));
    parts.removeIf(part -> !fields.contains(part.field()));
    if (isReading || parts.isEmpty()) {
      return;
    }
    Part part = parts.getFirst();
    isReading = true;
    Futures.listen(
        world.loop(),
        shards.read(
            part.shard(),
            0,
            () -> false,
            world.background(),
            store ->
                store.readAhead(
                    part.field().ranges(),
                    part.fromObjectId(),
                    () -> part.field().isReadWhole().set(true))),
        next -> goOn(part, next),
        _ -> goOn(part, Region.END));
  }

  private void goOn(Part part, long next) {
    isReading = false;
    parts.replaceAll(it -> it.equals(part) ? new Part(it.field(), it.shard(), next) : it);
    parts.removeIf(it -> it.fromObjectId() == Region.END);
    Field field = part.field();
    if (next == Region.END
        && field.shardsRead().incrementAndGet() == SAMPLED_SHARDS
        && !field.isReadWhole().get()) {
      parts.removeIf(it -> it.field().equals(field));
    }
    readNext();
  }
}
