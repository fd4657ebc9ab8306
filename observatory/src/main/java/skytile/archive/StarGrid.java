package skytile.archive;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import skytile.association.KnownObjects;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.world.BadInput;

/**
 * A made-up catalog for trials at scale: one star at the centre of each of the first HEALPix cells
 * of order 15, detected once, 2^20 to an exposure. Stars are 5 arcsec or more apart, so each founds
 * an object whatever else is on the sky. That is what lets a node make its own shards alone.
 *
 * @param emptyExposures come first, a thousand a night, and only lengthen the register
 */
public record StarGrid(long objects, int emptyExposures) {
  public static final StarGrid NONE = new StarGrid(0, 0);

  private static final int MAX_EMPTY_EXPOSURES = 40_000_000;

  private static final int ORDER = 15;
  private static final int ROW_BITS = 20;

  /** At this radius, the rule's reach of 1.5 radii is just short of the next star. */
  private static final double MAX_RADIUS_ARCSEC = 3;

  /** The largest grid ends just before the simulated survey starts, which so needs no jump. */
  private static final double FIRST_MJD = 61_400;

  /** The stars of one cell of the finest tile order, which are always in the same shard. */
  private static final int ROWS_TOGETHER = 1 << (2 * (ORDER - Charter.MAX_TILE_ORDER));

  public StarGrid {
    if (objects < 0 || objects > Healpix.cellCount(ORDER)) {
      throw new BadInput(
          String.format(
              Locale.ROOT,
              "a grid has 0 to %,d objects, not %,d",
              Healpix.cellCount(ORDER),
              objects));
    }
    BadInput.require(
        emptyExposures >= 0 && emptyExposures <= MAX_EMPTY_EXPOSURES,
        String.format(
            Locale.ROOT,
            "a load has 0 to %,d empty exposures, not %,d",
            MAX_EMPTY_EXPOSURES,
            emptyExposures));
  }

  /** With the empty ones, their ids are 1 to this. */
  public int exposures() {
    return emptyExposures + (int) Math.ceilDiv(objects, 1L << ROW_BITS);
  }

  public double lastMjd() {
    return mjd(exposures());
  }

  private double mjd(int id) {
    return FIRST_MJD + (id - emptyExposures) / (id > emptyExposures ? 2880.0 : 1000.0);
  }

  public void check(Charter charter) {
    if (objects > 0 && charter.matchRadiusArcsec() > MAX_RADIUS_ARCSEC) {
      throw new BadInput("a grid needs a match radius of at most " + MAX_RADIUS_ARCSEC + " arcsec");
    }
  }

  /** The rows of an exposure that go to the wanted shards. */
  Exposure exposure(int id, Charter charter, IntPredicate wanted) {
    int size = id <= emptyExposures ? 0 : (int) Math.min(1 << ROW_BITS, objects - cell(id, 0));
    IntArrayList rows = new IntArrayList();
    for (int first = 0; first < size; first += ROWS_TOGETHER) {
      if (wanted.test(charter.shardOf(objectId(cell(id, first))))) {
        for (int row = first; row < Math.min(size, first + ROWS_TOGETHER); row++) {
          rows.add(row);
        }
      }
    }
    int[] keys = rows.toIntArray();
    double[] ra = new double[keys.length];
    double[] dec = new double[keys.length];
    float[] flux = new float[keys.length];
    float[] fluxErr = new float[keys.length];
    for (int row = 0; row < keys.length; row++) {
      long cell = cell(id, keys[row]);
      Position position = Healpix.centre(objectId(cell));
      ra[row] = position.raDeg();
      dec[row] = position.decDeg();
      flux[row] = 1000 + (int) (HashCommon.mix(cell) & 0xffff);
    }
    Arrays.fill(fluxErr, 200);
    return new Exposure(id, mjd(id), Band.R, keys, ra, dec, flux, fluxErr, new int[keys.length]);
  }

  /** Each row of one of its exposures founds an object, beyond doubt. */
  Decision decision(Exposure rows) {
    byte[] confidences = new byte[rows.size()];
    Arrays.fill(confidences, (byte) 255);
    return new Decision(
        Arrays.stream(rows.keys()).mapToLong(key -> objectId(cell(rows.id(), key))).toArray(),
        confidences,
        new int[0],
        OptionalInt.of(rows.size()));
  }

  /** Its objects in these ranges of ids, each seen once at its anchor. */
  KnownObjects objectsIn(long[] ranges) {
    LongArrayList found = new LongArrayList();
    for (int range = 0; range < ranges.length; range += 2) {
      long cell = Healpix.parent(ranges[range], ORDER);
      for (; cell < objects && objectId(cell) < ranges[range + 1]; cell++) {
        if (objectId(cell) >= ranges[range]) {
          found.add(objectId(cell));
        }
      }
    }
    long[] counts = new long[found.size()];
    Arrays.fill(counts, 1);
    long[] exposures =
        found
            .longStream()
            .map(id -> emptyExposures + 1 + (Healpix.parent(id, ORDER) >> ROW_BITS))
            .toArray();
    return new KnownObjects(
        found.toLongArray(), counts, new long[counts.length], new long[counts.length], exposures);
  }

  private long cell(long exposureId, int key) {
    return ((exposureId - emptyExposures - 1) << ROW_BITS) + key;
  }

  /** A cell's last quarter begins at its centre. */
  private static long objectId(long cell) {
    return Healpix.firstId(ORDER + 1, 4 * cell + 3);
  }
}
