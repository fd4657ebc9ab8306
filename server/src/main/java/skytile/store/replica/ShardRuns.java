package skytile.store.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.cluster.Timeouts;
import skytile.store.shard.Offer;
import skytile.store.shard.Offering;
import skytile.store.shard.RunPins;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Serves shards as their runs are stored. Replicas' runs differ, so bytes are asked of the node
 * that offered them.
 */
public final class ShardRuns {
  /** Asks for the first of these shards, which rise, and for as many others as suit one offer. */
  public record OfferRuns(List<Integer> shards, long after, long asOf)
      implements Request.Query<Offered> {}

  /** An offer, and the node that has its runs. */
  public record Offered(int node, Offer offer) {}

  public record ReadRuns(List<Offer.Stretch> stretches) implements Request.Query<RunBytes> {
    public ReadRuns {
      BadInput.require(
          stretches.size() <= Offer.READ_STRETCHES
              && stretches.stream().allMatch(it -> it.offset() >= 0 && it.length() > 0)
              && stretches.stream().mapToLong(Offer.Stretch::length).sum() <= Offer.READ_BYTES,
          "a read takes up to "
              + Offer.READ_STRETCHES
              + " stretches, with up to "
              + Offer.READ_BYTES
              + " bytes in all");
    }
  }

  /** The bytes of each stretch, or none where they cannot be read. */
  public record RunBytes(List<byte[]> stretches) {}

  /** An offer takes no more shards after this long, so that a slow disk still answers in time. */
  private static final Duration OFFERING = Duration.ofMillis(250);

  private final World world;
  private final Shards shards;
  private final RunPins pins;
  private CompletableFuture<Void> expiring = CompletableFuture.completedFuture(null);

  private ShardRuns(World world, Shards shards, Store store) {
    this.world = world;
    this.shards = shards;
    pins = new RunPins(store, world.loop()::nanoTime);
  }

  static void serve(
      World world, Peers peers, Shards shards, Store store, Supplier<Optional<ClusterMap>> map) {
    ShardRuns runs = new ShardRuns(world, shards, store);
    peers.handleWhileWanted(
        OfferRuns.class,
        (wanted, asker) ->
            shards.read(
                wanted.shards().getFirst(),
                wanted.asOf(),
                asker,
                world.queries().shareOf(asker),
                first -> {
                  Offer offer = runs.offer(first, wanted);
                  boolean areAllNew =
                      map.get().filter(it -> it.has(FeatureLevel.TIMELINES)).isPresent();
                  return new Offered(peers.self(), areAllNew ? offer : offer.forRelease4());
                }));
    peers.handleWhileWanted(
        ReadRuns.class,
        (wanted, asker) ->
            CompletableFuture.supplyAsync(
                () -> runs.read(wanted, asker), world.queries().shareOf(asker)));
    world.loop().every(Timeouts.LATE, runs::expire);
  }

  private Offer offer(ShardStore first, OfferRuns wanted) {
    long startNanos = world.loop().nanoTime();
    Offering offering = new Offering(wanted.after(), wanted.asOf());
    Consumer<ShardStore> add =
        store -> {
          pins.pin(store);
          offering.add(store);
        };
    add.accept(first);
    for (int shard : wanted.shards().subList(1, wanted.shards().size())) {
      if (offering.isFull() || world.loop().hasPassed(OFFERING, startNanos)) {
        break;
      }
      shards.ready(shard, wanted.asOf()).ifPresent(add);
    }
    return offering.finish();
  }

  private RunBytes read(ReadRuns wanted, Requester asker) {
    List<byte[]> bytes = new ArrayList<>();
    for (Offer.Stretch stretch : wanted.stretches()) {
      ShardStore store =
          shards
              .ready(stretch.shard(), 0)
              .filter(_ -> !asker.hasLeft())
              .orElseThrow(
                  () -> new Unavailable("shard " + stretch.shard() + " cannot be read here now"));
      bytes.add(pins.read(store, stretch));
    }
    return new RunBytes(bytes);
  }

  private void expire() {
    if (expiring.isDone() && !pins.isEmpty()) {
      expiring = CompletableFuture.runAsync(pins::expire, world.background());
    }
  }
}
