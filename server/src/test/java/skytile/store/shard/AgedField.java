package skytile.store.shard;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.sky.Healpix;
import skytile.sky.Position;

/** One shard's share of a 9.6 square degree field, a fifth of whose objects each visit detects. */
final class AgedField {
  static final Charter CHARTER = new Charter(10, 2, 64, 3);
  static final int RECORD_BYTES = 40;
  private static final int TILES = 2900;
  private static final int TILE_BITS = 38;
  private static final long FIRST_TILE = 5_000_000;

  private final long[] objects;
  private final SplittableRandom random;

  AgedField(int shard, int objectsInField) {
    random = new SplittableRandom(shard);
    objects =
        LongStream.range(FIRST_TILE, FIRST_TILE + TILES)
            .map(tile -> tile << TILE_BITS)
            .filter(first -> CHARTER.shardOf(first) == shard)
            .flatMap(
                first -> random.longs(objectsInField / TILES, first, first + (1L << TILE_BITS)))
            .sorted()
            .distinct()
            .toArray();
  }

  long[] someObjects(long seed) {
    SplittableRandom chance = new SplittableRandom(seed);
    return Arrays.stream(objects).filter(_ -> chance.nextInt(5) == 0).toArray();
  }

  /** Flushes and merges after every visit, and returns the number of detections. */
  long age(ShardStore store, int visits) {
    long detections = 0;
    for (int exposure = 1; exposure <= visits; exposure++) {
      store.append(List.of(slice(exposure)), ModelShard.at(exposure));
      store.flush();
      for (boolean due = true; due; ) {
        due = store.merge();
      }
      detections += someObjects(exposure).length;
    }
    return detections;
  }

  /**
   * As in a dithered survey: any chip and band, positions that scatter by 0.1 arcsec, fluxes by a
   * fifth, one flag in twenty and one doubtful match in ten.
   */
  Slice slice(long exposure) {
    return slice(exposure, someObjects(exposure));
  }

  /** A visit that detects every object. */
  Slice fullSlice(long exposure) {
    return slice(exposure, objects);
  }

  private Slice slice(long exposure, long[] ids) {
    Band band = List.of(Band.values()).get(random.nextInt(Band.values().length));
    Exposure rows =
        Exposure.blank(exposure, 61_000 + exposure + random.nextDouble(), band, ids.length);
    byte[] confidences = new byte[ids.length];
    for (int row = 0; row < ids.length; row++) {
      rows.keys()[row] = Ids.key(random.nextInt(189), random.nextInt(2200));
      confidences[row] = measure(rows, row, ids[row], random);
    }
    return ModelShard.slice(rows, ids, confidences);
  }

  /** Fills in a detection of the object, and gives its confidence. */
  static byte measure(Exposure rows, int row, long objectId, RandomGenerator random) {
    Position anchor = Healpix.centreVector(objectId).position();
    rows.ra()[row] = anchor.raDeg() + random.nextGaussian(0, 0.1 / 3600);
    rows.dec()[row] = anchor.decDeg() + random.nextGaussian(0, 0.1 / 3600);
    rows.flux()[row] = (float) random.nextGaussian(5000, 1000);
    rows.fluxErr()[row] = random.nextFloat(100, 300);
    rows.flags()[row] = random.nextInt(20) == 0 ? 1 << random.nextInt(4) : 0;
    return (byte) (random.nextInt(10) == 0 ? random.nextInt(128, 255) : 255);
  }
}
