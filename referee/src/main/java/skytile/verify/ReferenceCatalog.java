package skytile.verify;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** All of a survey's objects in one flat list, with no tiles. Exposures must come in order. */
final class ReferenceCatalog {
  private final double radiusArcsec;
  private final Neighbourhood anchors;
  private final List<ReferenceObject> objects = new ArrayList<>();

  /**
   * What a rule makes of one exposure, row by row.
   *
   * @param shifts that of each row's chip
   * @param confidences each alert's {@code matchConfidence}, or NaN where its recipe has none
   */
  record Assignment(
      Point[] directions, ReferenceObject[] objects, Point[] shifts, float[] confidences) {}

  ReferenceCatalog(double radiusArcsec) {
    this.radiusArcsec = radiusArcsec;
    anchors = new Neighbourhood(1.5 * radiusArcsec);
  }

  int size() {
    return objects.size();
  }

  /** Founds the exposure's new objects, but leaves its detections for {@link #append}. */
  Assignment associate(SentExposure sent, int recipe) {
    Point[] directions =
        sent.rows()
            .mapToObj(row -> Point.of(sent.ra()[row], sent.dec()[row]))
            .toArray(Point[]::new);
    return switch (recipe) {
      case 1 -> new NearestAnchorRule(this, radiusArcsec, sent, directions).apply();
      case 2, 3, 4 -> new OddsRule(this, radiusArcsec, sent, directions, recipe >= 4).apply();
      default -> throw new IllegalArgumentException("the verifier does not know recipe " + recipe);
    };
  }

  void append(SentExposure sent, Assignment assignment) {
    long[] digests = sent.rows().mapToLong(sent::digest).toArray();
    for (int row = 0; row < digests.length; row++) {
      assignment.objects[row].append(
          sent.exposureId(), digests[row], assignment.directions[row], assignment.shifts[row]);
      if (sent.columns().isPresent()) {
        assignment.objects[row].historyColumns += sent.columns().get().inHistory()[row];
      }
    }
  }

  /** Visits every object anchored within 1.5 match radii, and some beyond. Safe on many threads. */
  void around(Point direction, Consumer<ReferenceObject> visitor) {
    anchors.around(direction, index -> visitor.accept(objects.get(index)));
  }

  private ReferenceObject found(long id) {
    ReferenceObject object = new ReferenceObject(id);
    objects.add(object);
    anchors.add(object.anchor);
    return object;
  }

  /** Whether a detection may be the twin of a founder that is near enough. */
  interface TwinTest {
    boolean holds(int row, int founder, double chordSquared);
  }

  /**
   * Gives an object to each row that has none, strongest first: that of the nearest founder which
   * is its twin, or else a new one.
   */
  void foundRest(
      SentExposure sent,
      Point[] directions,
      ReferenceObject[] joined,
      double twinArcsec,
      TwinTest test) {
    double twinChordSquared = Point.chordSquared(twinArcsec);
    Neighbourhood founders = new Neighbourhood(twinArcsec);
    List<Integer> founderRows = new ArrayList<>();
    for (int row :
        sent.rows().filter(r -> joined[r] == null).boxed().sorted(sent.strongestFirst()).toList()) {
      List<Twin> twins = new ArrayList<>();
      founders.around(
          directions[row],
          index -> {
            int founder = founderRows.get(index);
            double chordSquared = directions[row].chordSquared(directions[founder]);
            if (chordSquared < twinChordSquared && test.holds(row, founder, chordSquared)) {
              twins.add(new Twin(chordSquared, founder));
            }
          });
      if (twins.isEmpty()) {
        joined[row] = found(Cells.of(sent.ra()[row], sent.dec()[row]));
        founders.add(directions[row]);
        founderRows.add(row);
      } else {
        joined[row] = joined[Collections.min(twins, NEAREST_TWIN).founder];
      }
    }
  }

  private record Twin(double chordSquared, int founder) {}

  private static final Comparator<Twin> NEAREST_TWIN =
      Comparator.comparingDouble(Twin::chordSquared).thenComparingInt(Twin::founder);
}
