package skytile.archive;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.cluster.Charter;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Disk;
import skytile.world.SimulatedDisk;

/** Makes a backup of some exposures without a cluster. */
public final class LoadedBackup {
  private LoadedBackup() {}

  public static void write(
      Charter charter,
      Stream<Exposure> exposures,
      List<Column> columns,
      Path folder,
      Function<Path, Disk> disks) {
    List<Integer> numbers = IntStream.range(0, charter.shards()).boxed().toList();
    Store store = new SegmentStore(disks.apply(folder));
    BackupContents contents =
        new Loader(charter, StarGrid.NONE, true, _ -> {})
            .load(
                exposures,
                columns,
                List.of(),
                List.of(new Loader.Target(store, numbers)),
                List.of(RegisterStore.open(disks.apply(folder.resolve(RegisterStore.FOLDER)))),
                new SegmentStore(new SimulatedDisk(3)));
    contents.write(disks.apply(folder));
    List<ShardStore> shards = numbers.stream().map(store::open).toList();
    shards.forEach(shard -> shard.append(List.of(), contents.lineage()));
    store.flush(shards);
    shards.forEach(ShardStore::close);
  }
}
