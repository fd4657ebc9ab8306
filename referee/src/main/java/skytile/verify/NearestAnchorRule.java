package skytile.verify;

import static java.util.Comparator.comparingDouble;

import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/** Recipe 1's rule for one exposure: each detection takes the nearest anchor that is still free. */
record NearestAnchorRule(
    ReferenceCatalog catalog, double radiusArcsec, SentExposure sent, Point[] directions) {
  private static final double TWIN_ARCSEC = 0.5;

  private record Pair(double chordSquared, ReferenceObject object, int row) {}

  private static final Comparator<Pair> NEAREST_FIRST =
      comparingDouble(Pair::chordSquared)
          .thenComparingLong(pair -> pair.object.id)
          .thenComparingInt(Pair::row);

  ReferenceCatalog.Assignment apply() {
    double twinChordSquared = Point.chordSquared(TWIN_ARCSEC);
    ReferenceObject[] joined = new ReferenceObject[sent.size()];
    IdentityHashMap<ReferenceObject, Point> takers = new IdentityHashMap<>(sent.size());
    for (Pair pair : pairs()) {
      if (joined[pair.row] == null) {
        Point taker = takers.putIfAbsent(pair.object, directions[pair.row]);
        if (taker == null || directions[pair.row].chordSquared(taker) < twinChordSquared) {
          joined[pair.row] = pair.object;
        }
      }
    }
    catalog.foundRest(sent, directions, joined, TWIN_ARCSEC, (_, _, _) -> true);
    Point[] shifts = new Point[sent.size()];
    Arrays.fill(shifts, Point.ZERO);
    float[] confidences = new float[sent.size()];
    Arrays.fill(confidences, Float.NaN);
    return new ReferenceCatalog.Assignment(directions, joined, shifts, confidences);
  }

  private List<Pair> pairs() {
    double maxChordSquared = Point.chordSquared(radiusArcsec);
    return sent.rows()
        .boxed()
        .<Pair>mapMulti(
            (row, out) ->
                catalog.around(
                    directions[row],
                    object -> {
                      double chordSquared = directions[row].chordSquared(object.anchor);
                      if (chordSquared <= maxChordSquared) {
                        out.accept(new Pair(chordSquared, object, row));
                      }
                    }))
        .sorted(NEAREST_FIRST)
        .toList();
  }
}
