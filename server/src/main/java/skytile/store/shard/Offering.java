package skytile.store.shard;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.store.CorruptData;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.block.VisitCodec;
import skytile.store.layer.Layer;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;
import skytile.store.manifest.RegionWriter;
import skytile.store.read.Layers;
import skytile.store.read.OffsetSums;
import skytile.store.write.MemoryFile;
import skytile.store.write.RunWriter;
import skytile.store.write.Tuning;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/**
 * The giving end of a copy, which makes one {@link Offer}. It checks no byte of a stored run, since
 * the taker must. What it cannot read it leaves to pages, which any replica can give, and which
 * tell the replica that they are read from of its damage. Calls block.
 */
public final class Offering {
  /** An offer also ends once its runs have so many bytes, which are worth the syncs of a commit. */
  private static final long COMMIT_BYTES = 32 << 20;

  /** Light curves that must be packed anew are left to pages if they are longer than this. */
  private static final int PACKED_BYTES = 2 << 20;

  private static final int PACKED_OBJECTS = 1 << 16;

  private final Region wanted;
  private final List<Offer.Lot> lots = new ArrayList<>();
  private long messageBytes;
  private long runBytes;

  public Offering(long after, long through) {
    wanted = Region.ofExposures(after, through);
  }

  public boolean isFull() {
    return messageBytes >= Offer.MESSAGE_BYTES || runBytes >= COMMIT_BYTES;
  }

  /** Adds a shard that has applied all that is wanted. */
  public void add(ShardStore store) {
    SegmentShard shard = (SegmentShard) store;
    Lineage source = shard.appliedLineage();
    Invariants.check(source.exposureId() >= wanted.through(), "a shard offers only what it has");
    List<Offer.OfferedRun> runs = new ArrayList<>();
    List<Region> paged = new ArrayList<>();
    try (Layers all = shard.snapshot()) {
      List<Layer> loose = new ArrayList<>();
      for (Layer layer : all.layers()) {
        if (!layer.region().overlaps(wanted)) {
          continue;
        }
        if (layer instanceof PackedRun run
            && run.region().after() >= wanted.after()
            && run.region().through() <= wanted.through()) {
          addLoose(loose, runs, paged);
          asStored(run).ifPresentOrElse(runs::add, () -> paged.add(run.region()));
        } else {
          loose.add(layer);
        }
      }
      addLoose(loose, runs, paged);
    }
    for (Offer.OfferedRun run : runs) {
      messageBytes += run.bytes().length;
      runBytes += run.label().bytes();
    }
    runBytes += (long) paged.size() * Layers.PAGE_BYTES;
    lots.add(new Offer.Lot(shard.shard(), source, runs, paged));
  }

  public Offer finish() {
    return new Offer(wanted.after(), wanted.through(), List.copyOf(lots));
  }

  private static Optional<Offer.OfferedRun> asStored(Run run) {
    if (run.file.isDamaged()) {
      return Optional.empty();
    }
    int enclosed = run.bytes() <= Offer.ENCLOSED_BYTES ? (int) run.bytes() : 0;
    return Optional.of(enclosed == 0 ? new byte[0] : read(run, 0, enclosed))
        .filter(bytes -> bytes.length == enclosed)
        .map(bytes -> new Offer.OfferedRun(run.label(), bytes));
  }

  /** Empties a list of neighbours that are in memory, of format 1, or wanted only in part. */
  private void addLoose(List<Layer> loose, List<Offer.OfferedRun> runs, List<Region> paged) {
    if (loose.isEmpty()) {
      return;
    }
    Region region =
        Region.ofExposures(
            Math.max(wanted.after(), loose.getFirst().region().after()),
            Math.min(wanted.through(), loose.getLast().region().through()));
    Layers layers = new Layers(List.copyOf(loose));
    loose.clear();
    try {
      Layers.Selection page =
          layers.select(region, CurvePosition.at(0), PACKED_OBJECTS, PACKED_BYTES);
      if (page.next().equals(CurvePosition.END)) {
        LightCurves curves = page.reader().read(false);
        List<Visit> visits =
            layers.visits(region.firstVisit(), region.lastVisit(), Integer.MAX_VALUE);
        if (curves.objectIds().length > 0 || !visits.isEmpty()) {
          runs.add(pack(region, curves, visits));
        }
      } else {
        paged.add(region);
      }
    } catch (CorruptData | UncheckedIOException _) {
      paged.add(region);
    }
  }

  private static Offer.OfferedRun pack(Region region, LightCurves curves, List<Visit> visits) {
    MemoryFile file = new MemoryFile(0);
    try (RunWriter writer = new RunWriter(0, Tuning.DEFAULT, file)) {
      RegionWriter.addLightCurves(curves, OffsetSums.of(curves), _ -> writer);
      visits.forEach(visit -> writer.addVisit(visit.exposureId(), VisitCodec.encode(visit)));
      return new Offer.OfferedRun(writer.finish(region), file.toByteArray());
    }
  }

  /**
   * Bytes of one of a shard's present runs, or none if they cannot be read.
   *
   * @throws Unavailable if it has no such run any more
   */
  public static byte[] read(ShardStore store, Offer.Stretch stretch) {
    try (Layers layers = ((SegmentShard) store).snapshot()) {
      return read(layers.runs(), stretch);
    }
  }

  static byte[] read(List<Run> runs, Offer.Stretch stretch) {
    Run run =
        runs.stream()
            .filter(it -> it.label().footerChecksum() == stretch.run())
            .filter(it -> stretch.offset() <= it.bytes() - stretch.length())
            .findFirst()
            .orElseThrow(
                () ->
                    new Unavailable("a run of shard " + stretch.shard() + " has been merged away"));
    return read(run, stretch.offset(), stretch.length());
  }

  private static byte[] read(Run run, long offset, int length) {
    try {
      return run.file.readOnce(offset, length);
    } catch (UncheckedIOException _) {
      return new byte[0];
    }
  }
}
