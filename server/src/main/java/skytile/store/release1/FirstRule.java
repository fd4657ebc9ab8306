package skytile.store.release1;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import skytile.exposure.Exposure;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/** Recipe 1's association rule for one exposure, as docs/reference/association.md gives it. */
final class FirstRule {
  private static final double TWIN_ARCSEC = 0.5;
  private static final double TWIN_CHORD_SQUARED = Vector.chordSquaredOf(TWIN_ARCSEC);
  private static final int NONE = -1;

  private final Exposure exposure;
  private final Vector[] directions;
  private final long[] objectIds;

  private FirstRule(Exposure exposure) {
    this.exposure = exposure;
    directions = new Vector[exposure.size()];
    Arrays.setAll(directions, row -> Vector.of(exposure.ra()[row], exposure.dec()[row]));
    objectIds = new long[exposure.size()];
    Arrays.fill(objectIds, NONE);
  }

  /**
   * The object of each row.
   *
   * @param anchors rising: at least the earlier objects within the radius of any row
   */
  static long[] decide(Exposure exposure, long[] anchors, double radiusArcsec) {
    FirstRule rule = new FirstRule(exposure);
    rule.join(anchors, radiusArcsec);
    rule.foundTheRest();
    return rule.objectIds;
  }

  private void join(long[] anchors, double radiusArcsec) {
    PointGrid grid = new PointGrid(radiusArcsec);
    IntStream.range(0, directions.length).forEach(row -> grid.add(directions[row], row));
    double most = Vector.chordSquaredOf(radiusArcsec);
    DoubleArrayList chords = new DoubleArrayList();
    IntArrayList objects = new IntArrayList();
    IntArrayList rows = new IntArrayList();
    for (int object = 0; object < anchors.length; object++) {
      Vector anchor = Healpix.centreVector(anchors[object]);
      for (int row : grid.around(anchor)) {
        double chord = directions[row].chordSquared(anchor);
        if (chord <= most) {
          chords.add(chord);
          objects.add(object);
          rows.add(row);
        }
      }
    }
    int[] pairs = IntStream.range(0, rows.size()).toArray();
    IntArrays.quickSort(
        pairs,
        (a, b) -> {
          int order = Double.compare(chords.getDouble(a), chords.getDouble(b));
          order = order != 0 ? order : objects.getInt(a) - objects.getInt(b);
          return order != 0 ? order : rows.getInt(a) - rows.getInt(b);
        });
    int[] takers = new int[anchors.length];
    Arrays.fill(takers, NONE);
    for (int pair : pairs) {
      int row = rows.getInt(pair);
      int object = objects.getInt(pair);
      if (objectIds[row] == NONE) {
        takers[object] = takers[object] == NONE ? row : takers[object];
        if (directions[row].chordSquared(directions[takers[object]]) < TWIN_CHORD_SQUARED) {
          objectIds[row] = anchors[object];
        }
      }
    }
  }

  private void foundTheRest() {
    int[] rest = IntStream.range(0, objectIds.length).filter(it -> objectIds[it] == NONE).toArray();
    IntArrays.stableSort(rest, (a, b) -> Double.compare(strength(b), strength(a)));
    PointGrid founders = new PointGrid(TWIN_ARCSEC);
    for (int row : rest) {
      int twin = NONE;
      double least = TWIN_CHORD_SQUARED;
      for (int founder : founders.around(directions[row])) {
        double chord = directions[row].chordSquared(directions[founder]);
        if (chord < least || (chord == least && founder < twin)) {
          twin = founder;
          least = chord;
        }
      }
      if (twin == NONE) {
        objectIds[row] = Healpix.index(Healpix.MAX_ORDER, exposure.ra()[row], exposure.dec()[row]);
        founders.add(directions[row], row);
      } else {
        objectIds[row] = objectIds[twin];
      }
    }
  }

  private double strength(int row) {
    return Exposure.strength(exposure.flux()[row], exposure.fluxErr()[row]);
  }
}
