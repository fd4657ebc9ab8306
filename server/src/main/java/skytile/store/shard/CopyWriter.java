package skytile.store.shard;

import java.util.List;
import java.util.function.BiFunction;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.store.layer.Run;
import skytile.store.manifest.RegionWriter;
import skytile.store.manifest.UpkeepSpace;
import skytile.world.Invariants;

/** Pages that are committed by themselves. */
final class CopyWriter extends PageWriter implements Store.Replacement {
  private final RegionWriter writer;
  private final BiFunction<List<Run>, Lineage, ShardStore> install;
  private long lastExposure;

  /** Takes over the writer. {@code install} takes over the runs, even if it fails. */
  CopyWriter(
      RegionWriter writer,
      UpkeepSpace room,
      boolean mends,
      BiFunction<List<Run>, Lineage, ShardStore> install) {
    super(writer, room, mends);
    this.writer = writer;
    this.install = install;
  }

  @Override
  public void addVisit(Visit visit) {
    super.addVisit(visit);
    lastExposure = visit.exposureId();
  }

  @Override
  public ShardStore commit(Lineage through) {
    long covered = region().through() == Long.MAX_VALUE ? through.exposureId() : region().through();
    Invariants.check(covered >= lastExposure, "a shard's position covers its visits");
    return install.apply(writer.finish(covered), through);
  }

  @Override
  public void close() {
    writer.close();
  }
}
