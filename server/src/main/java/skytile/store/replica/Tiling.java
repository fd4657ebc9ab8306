package skytile.store.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import skytile.cluster.Charter;
import skytile.cluster.Timeouts;
import skytile.save.access.LedgerClient;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Names the tile order and the number of shards that a folder of shards was cut by. A digest
 * survives a restore into others, and no object gives a shard away that has only half of its tiles.
 * The label is an empty file, so no bad sector can change it.
 */
public final class Tiling {
  private static final String PREFIX = "tile-order-";

  private Tiling() {}

  private static String label(Charter charter) {
    return PREFIX + charter.tileOrder() + "-shards-" + charter.shards();
  }

  /** Blocks, and gives a test of charters. A folder of release 4.0 or earlier has no label. */
  public static Predicate<Charter> of(Store store) {
    List<String> labels = labels(store.scratch());
    List<Integer> shards = store.shards();
    return charter ->
        labels.stream().allMatch(label(charter)::equals)
            && shards.stream().allMatch(it -> it < charter.shards());
  }

  private static List<String> labels(Disk folder) {
    return folder.list().stream().filter(name -> name.startsWith(PREFIX)).toList();
  }

  /** Blocks. */
  public static void require(Store store, Charter charter) {
    BadInput.require(
        of(store).test(charter),
        "the folder 'shards' is of a cluster that was founded with another tile order or number of shards than %s and %s. Nothing was changed. If those two are right, move that folder away, and the shards are copied again."
            .formatted(charter.tileOrder(), charter.shards()));
  }

  /**
   * A folder that fails its proof stays without a label, so that its own cluster still takes it.
   */
  public static void labelOnceProved(
      World world, LedgerClient ledger, TileOwner tiles, Disk folder) {
    Runnable again = () -> labelOnceProved(world, ledger, tiles, folder);
    world
        .loop()
        .schedule(
            Timeouts.LATE,
            () -> {
              if (tiles.areSound() && tiles.replicas().stream().anyMatch(it -> it.synced() > 0)) {
                String label = label(ledger.map().orElseThrow().charter());
                Futures.listen(
                    world.loop(),
                    CompletableFuture.runAsync(() -> write(folder, label), world.files()),
                    _ -> {},
                    _ -> again.run());
              } else {
                again.run();
              }
            });
  }

  private static void write(Disk folder, String label) {
    if (!folder.has(label)) {
      folder.create(label).close();
      folder.syncFolder();
    }
  }
}
