package skytile.store.shard;

import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.store.Region;
import skytile.store.manifest.RegionWriter;
import skytile.store.manifest.UpkeepSpace;
import skytile.store.read.OffsetSums;

/** Writes copied pages as runs, and works out their sums. */
class PageWriter implements Store.PageSink {
  private final RegionWriter writer;
  private final UpkeepSpace room;
  private final boolean mends;
  private final Region region;

  PageWriter(RegionWriter writer, UpkeepSpace room, boolean mends) {
    this.writer = writer;
    this.room = room;
    this.mends = mends;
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
  }
}
