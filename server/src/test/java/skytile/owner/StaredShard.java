package skytile.owner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.exposure.Withdrawals;
import skytile.save.ledger.Lineage;
import skytile.sky.Healpix;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.world.Disk;
import skytile.world.SimulatedDisk;

/** One shard of steady stars, which are visited again and again. */
public final class StaredShard {
  final Random random;
  ShardStore store;

  /** May give each visit its extras. */
  UnaryOperator<Exposure> filling = UnaryOperator.identity();

  /** How many more detections each visit has of the first star. */
  int pile;

  private final int stars;

  StaredShard(Disk disk, int stars, long seed) {
    this.stars = stars;
    random = new Random(seed * 1_000_003);
    store = new SegmentStore(disk).open(0);
  }

  /** All those of so many visits, by the newest recipe. */
  public static Alerts wholeAlerts(int stars, int visits) {
    StaredShard shard = new StaredShard(new SimulatedDisk(1), stars, 1);
    IntStream.range(0, visits).forEach(visit -> shard.visit(60_000 + visit, 15));
    return shard.reading().walkWhole(shard.alerts(1, visits));
  }

  Reading reading() {
    return new Reading(store, Recipe.of(Recipe.NEWEST), LastLimits.NONE, Withdrawals.NONE);
  }

  /** Appends a visit. One star in so many is missed, and as many have a twin or no flux. */
  long visit(double mjd, int oddEvery) {
    LongArrayList objects = new LongArrayList();
    IntStream.concat(IntStream.generate(() -> 0).limit(pile), IntStream.range(0, stars))
        .flatMap(it -> isOdd(oddEvery) ? IntStream.of(it, it) : IntStream.of(it))
        .filter(it -> it == 0 || !isOdd(oddEvery))
        .forEach(it -> objects.add(Healpix.index(Healpix.MAX_ORDER, 10, 5) + it * 100_000_000L));
    long id = store.applied() + 1;
    Exposure exposure = Exposure.blank(id, mjd, Band.ofCode(random.nextInt(6)), objects.size());
    for (int row = 0; row < objects.size(); row++) {
      var place = Healpix.centreVector(objects.getLong(row)).position();
      exposure.keys()[row] = Ids.key(2 * row / objects.size(), row);
      exposure.ra()[row] = place.raDeg() + random.nextGaussian(0, 2e-5);
      exposure.dec()[row] = place.decDeg() + random.nextGaussian(0, 2e-5);
      exposure.flux()[row] = isOdd(oddEvery) ? Float.NaN : (float) random.nextGaussian(2000, 500);
      exposure.fluxErr()[row] = random.nextFloat(90, 110);
    }
    byte[] confidences = new byte[objects.size()];
    random.nextBytes(confidences);
    Exposure filled = filling.apply(exposure);
    Slice slice = Slice.of(filled, objects.toLongArray(), filled.rows(), confidences, new int[0]);
    store.append(List.of(slice), Lineage.unstamped(id));
    return id;
  }

  void flushAndMerge() {
    store.flush();
    for (boolean merged = true; merged; ) {
      merged = store.merge();
    }
  }

  AlertKeys alerts(long first, long last) {
    return Listings.list(store, first, last, ListScope.ALL);
  }

  private boolean isOdd(int every) {
    return random.nextInt(every) == 0;
  }
}
