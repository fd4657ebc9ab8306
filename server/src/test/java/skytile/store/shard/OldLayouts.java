package skytile.store.shard;

import java.util.Locale;
import java.util.function.UnaryOperator;
import skytile.save.ledger.Lineage;
import skytile.store.manifest.Manifest;
import skytile.world.Disk;

/** Puts shards into the layouts of earlier formats, for tests outside this package. */
public final class OldLayouts {
  private OldLayouts() {}

  /** Leaves each shard with only its own files, as earlier releases and loads do. */
  public static void withoutFlushFiles(Disk disk) {
    Store store = new SegmentStore(disk);
    for (int shard : store.shards()) {
      try (ShardStore open = store.open(shard)) {
        while (open.merge()) {}
        open.flush();
      }
      change(disk, shard, it -> it.numbered(0));
    }
    disk.list().stream().filter(name -> name.startsWith("flush-")).forEach(disk::delete);
    disk.syncFolder();
  }

  /** The same, and takes the digests out of the manifests, since format 1 had none. */
  public static void unstamp(Disk disk) {
    withoutFlushFiles(disk);
    for (int shard : new SegmentStore(disk).shards()) {
      change(
          disk,
          shard,
          it -> new Manifest(Lineage.unstamped(it.position().exposureId()), it.runs()));
    }
  }

  private static void change(Disk disk, int shard, UnaryOperator<Manifest> change) {
    String name = String.format(Locale.ROOT, "shard-%04d.manifest", shard);
    disk.write(
        name, change.apply(Manifest.decode(shard, disk.read(name).orElseThrow())).encode(shard));
  }
}
