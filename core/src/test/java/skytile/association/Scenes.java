package skytile.association;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Healpix;
import skytile.sky.Position;

/** Exposures made of bare positions. */
public final class Scenes {
  /** That of the rule which the scenes are decided by, unless a test tries both. */
  static final int RECIPE = 4;

  private Scenes() {}

  public static Exposure exposure(List<Position> positions, IntToDoubleFunction fluxOfRow) {
    return exposure(positions, fluxOfRow, _ -> 0);
  }

  /** The same rows under another id. */
  static Exposure numbered(long id, Exposure rows) {
    return new Exposure(
        id,
        rows.mjd(),
        rows.band(),
        rows.keys(),
        rows.ra(),
        rows.dec(),
        rows.flux(),
        rows.fluxErr(),
        rows.flags());
  }

  /** Chips must not fall from row to row. */
  static Exposure exposure(
      List<Position> positions, IntToDoubleFunction fluxOfRow, IntUnaryOperator chipOfRow) {
    int size = positions.size();
    float[] flux = new float[size];
    for (int row = 0; row < size; row++) {
      flux[row] = (float) fluxOfRow.applyAsDouble(row);
    }
    float[] fluxErr = new float[size];
    Arrays.fill(fluxErr, 1);
    return new Exposure(
        1,
        61000,
        Band.R,
        IntStream.range(0, size)
            .map(row -> Ids.key(chipOfRow.applyAsInt(row), row & Ids.MAX_SOURCE))
            .toArray(),
        positions.stream().mapToDouble(Position::raDeg).toArray(),
        positions.stream().mapToDouble(Position::decDeg).toArray(),
        flux,
        fluxErr,
        new int[size]);
  }

  /** Objects that have each been seen once, at their anchors. */
  public static KnownObjects seenOnce(long... anchors) {
    long[] ids = Arrays.stream(anchors).sorted().distinct().toArray();
    long[] counts = new long[ids.length];
    Arrays.fill(counts, 1);
    return new KnownObjects(
        ids, counts, new long[ids.length], new long[ids.length], counts.clone());
  }

  /** What tiles would answer. */
  static KnownObjects inArea(KnownObjects known, SearchArea area) {
    IntStream.Builder found = IntStream.builder();
    long[] ranges = area.ranges();
    int range = 0;
    for (int at = 0; at < known.size(); at++) {
      long id = known.ids()[at];
      while (range < ranges.length && ranges[range + 1] <= id) {
        range += 2;
      }
      if (range < ranges.length
          && ranges[range] <= id
          && (area.masks()[range / 2] >>> (Healpix.parent(id, 16) % 64) & 1) == 1) {
        found.add(at);
      }
    }
    int[] places = found.build().toArray();
    UnaryOperator<long[]> pick =
        column -> Arrays.stream(places).mapToLong(at -> column[at]).toArray();
    return new KnownObjects(
        pick.apply(known.ids()),
        pick.apply(known.counts()),
        pick.apply(known.eastSums()),
        pick.apply(known.northSums()),
        pick.apply(known.lastExposures()));
  }

  static KnownObjects after(KnownObjects known, Exposure exposure, Decision decision) {
    return KnownObjects.sum(List.of(known, KnownObjects.addedBy(exposure, decision)));
  }
}
