package skytile.store.shard;

import java.util.List;
import java.util.function.BiFunction;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.world.Invariants;

/** Writes copied pages as runs, and works out their sums. */
final class CopyWriter implements Store.Replacement {
  private final RegionWriter writer;
  private final UpkeepSpace room;
  private final boolean mends;
  private final Region region;
  private final BiFunction<List<Run>, Lineage, ShardStore> install;
  private long lastExposure;

  /** Takes over the writer. {@code install} takes over the runs, even if it fails. */
  CopyWriter(
      RegionWriter writer,
      UpkeepSpace room,
      boolean mends,
      BiFunction<List<Run>, Lineage, ShardStore> install) {
    this.writer = writer;
    this.room = room;
    this.mends = mends;
    this.install = install;
    region = writer.unwritten();
  }

  @Override
  public Region region() {
    return region;
  }

  @Override
  public void addLightCurves(LightCurves page) {
    room.requireForCopy(page.size(), mends);
    writer.addLightCurves(page, OffsetSums.of(page));
  }

  @Override
  public void addVisit(Visit visit) {
    room.requireForCopy((long) Long.BYTES * visit.objectIds().length, mends);
    writer.addVisit(visit);
    lastExposure = visit.exposureId();
  }

  @Override
  public ShardStore commit(Lineage through) {
    long covered = region.through() == Long.MAX_VALUE ? through.exposureId() : region.through();
    Invariants.check(covered >= lastExposure, "a shard's position covers its visits");
    return install.apply(writer.finish(covered), through);
  }

  @Override
  public void close() {
    writer.close();
  }
}
