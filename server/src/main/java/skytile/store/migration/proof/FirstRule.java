package skytile.store.migration.proof;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import skytile.exposure.Exposure;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/** Recipe 1's association rule for one exposure, as docs/reference/association.md gives it. */
final class FirstRule {
  private static final double TWIN_ARCSEC = 0.5;
  private static final double TWIN_CHORD_SQUARED = Vector.chordSquaredOf(TWIN_ARCSEC);
  private static final int NONE = PointGrid.NONE;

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

  /**
   * A crowd has too many pairs to list, so only each object's nearest is queued. A pair that is
   * ruled out stays so, and they therefore leave the queue in the rule's order.
   */
  private void join(long[] anchors, double radiusArcsec) {
    PointGrid grid = new PointGrid(directions, radiusArcsec);
    IntStream.range(0, directions.length).forEach(grid::add);
    double most = Vector.chordSquaredOf(radiusArcsec);
    double[] chords = new double[anchors.length];
    int[] nearest = new int[anchors.length];
    int[] takers = new int[anchors.length];
    Arrays.fill(takers, NONE);
    IntPriorityQueue queue =
        new IntHeapPriorityQueue(
            (a, b) -> chords[a] == chords[b] ? a - b : Double.compare(chords[a], chords[b]));
    IntConsumer offer =
        object -> {
          Vector anchor = Healpix.centreVector(anchors[object]);
          nearest[object] = grid.nearest(anchor, most, row -> mayJoin(row, takers[object]));
          if (nearest[object] != NONE) {
            chords[object] = directions[nearest[object]].chordSquared(anchor);
            queue.enqueue(object);
          }
        };
    IntStream.range(0, anchors.length).forEach(offer);
    while (!queue.isEmpty()) {
      int object = queue.dequeueInt();
      int row = nearest[object];
      if (objectIds[row] == NONE) {
        objectIds[row] = anchors[object];
        takers[object] = takers[object] == NONE ? row : takers[object];
      }
      offer.accept(object);
    }
  }

  private boolean mayJoin(int row, int taker) {
    return objectIds[row] == NONE
        && (taker == NONE || directions[row].chordSquared(directions[taker]) < TWIN_CHORD_SQUARED);
  }

  private void foundTheRest() {
    int[] rest = IntStream.range(0, objectIds.length).filter(it -> objectIds[it] == NONE).toArray();
    IntArrays.stableSort(rest, (a, b) -> Double.compare(strength(b), strength(a)));
    PointGrid founders = new PointGrid(directions, TWIN_ARCSEC);
    for (int row : rest) {
      int twin = founders.nearest(directions[row], Math.nextDown(TWIN_CHORD_SQUARED), _ -> true);
      if (twin == NONE) {
        objectIds[row] = Healpix.index(Healpix.MAX_ORDER, exposure.ra()[row], exposure.dec()[row]);
        founders.add(row);
      } else {
        objectIds[row] = objectIds[twin];
      }
    }
  }

  private double strength(int row) {
    return Exposure.strength(exposure.flux()[row], exposure.fluxErr()[row]);
  }
}
