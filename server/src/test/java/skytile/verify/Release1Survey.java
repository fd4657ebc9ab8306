package skytile.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Slice;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.store.shard.OldLayouts;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.survey.ForVerifier;
import skytile.world.Disk;

/** Exposures as release 1 stored them. They are decided by the verifier's rule for recipe 1. */
public record Release1Survey(List<Exposure> exposures) {
  /** Each a few arcseconds wide: on the wrap, by a pole, on a corner of tiles, and elsewhere. */
  private static final double[][] CROWDS = {{0, 0}, {10, 89.99}, {45, 0}, {200, -33}, {301, 12}};

  /** Crowds in which detections compete for objects, and are often twins or tie. Ids have gaps. */
  public static Release1Survey crowded(long seed, int exposures, int mostRows) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Exposure> all = new ArrayList<>();
    for (int id = 2; all.size() < exposures; id += 2) {
      Exposure exposure = Exposure.blank(id, 61_000 + id, Band.R, random.nextInt(1, mostRows + 1));
      for (int row = 0; row < exposure.size(); row++) {
        double[] crowd = CROWDS[random.nextInt(CROWDS.length)];
        exposure.keys()[row] = row;
        exposure.ra()[row] = (360 + crowd[0] + random.nextInt(-25, 25) * 0.2 / 3600) % 360;
        exposure.dec()[row] = crowd[1] + random.nextInt(-25, 25) * 0.2 / 3600;
        exposure.flux()[row] = random.nextInt(-2, 4) * 100;
        exposure.fluxErr()[row] = random.nextInt(3) * 10;
      }
      all.add(exposure);
    }
    return new Release1Survey(all);
  }

  public List<ExposureRecord> register() {
    return exposures.stream().map(it -> ExposureRecord.of(it, 1)).toList();
  }

  public long lastId() {
    return exposures.getLast().id();
  }

  /** Writes some of a charter's shards, with no digest, into a folder that is empty. */
  public <D extends Disk> D write(Charter charter, List<Integer> shards, D disk) {
    ReferenceCatalog catalog = new ReferenceCatalog(charter.matchRadiusArcsec());
    SegmentStore store = new SegmentStore(disk);
    List<ShardStore> open = shards.stream().map(store::open).toList();
    for (Exposure exposure : exposures) {
      SentExposure sent = ForVerifier.sent(exposure);
      ReferenceCatalog.Assignment assignment = catalog.associate(sent, 1);
      catalog.append(sent, assignment);
      long[] objects = Arrays.stream(assignment.objects()).mapToLong(it -> it.id).toArray();
      List<Optional<Slice>> slices = Slicer.cut(charter, exposure, Decision.ofRecipe1(objects));
      for (int each = 0; each < open.size(); each++) {
        open.get(each)
            .append(
                slices.get(shards.get(each)).stream().toList(), Lineage.unstamped(exposure.id()));
      }
    }
    open.forEach(ShardStore::flush);
    open.forEach(ShardStore::close);
    OldLayouts.withoutFlushFiles(disk);
    return disk;
  }
}
