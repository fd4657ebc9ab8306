package skytile.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.verify.Note.LookedUp.Limit;
import skytile.verify.ReceivedAlert.LastLimit;

/**
 * Upper limits as docs/reference/coverage.md defines them, by trying earlier exposures chip by
 * chip.
 */
final class ReferenceLimits {
  private static final double EDGE_RADIANS = 1e-11;

  /** Holds some points, and if they are within 60 degrees of the first, the sky between them. */
  private record Ball(Point centre, double radius) {
    static Ball around(List<Point> points) {
      Point centre = points.getFirst();
      double chord = Math.sqrt(points.stream().mapToDouble(centre::chordSquared).max().orElse(0));
      return new Ball(centre, chord < 1 ? chord + 1e-6 : 3);
    }

    boolean meets(Point other, double itsRadius) {
      return centre.chordSquared(other) <= (radius + itsRadius) * (radius + itsRadius);
    }
  }

  /** A chip, by the unit normals that point in from its edges. */
  private record Outline(int chip, Point[] inward, float limitFlux) {
    static Outline of(SentChip chip) {
      Point[] inward = new Point[4];
      for (int edge = 0; edge < 4; edge++) {
        Point normal = chip.corner(edge).cross(chip.corner(edge + 1).minus(chip.corner(edge)));
        double side = Math.signum(normal.dot(chip.corner(edge + 2)));
        inward[edge] = normal.times(side / Math.sqrt(normal.dot(normal)));
      }
      return new Outline(chip.chip(), inward, chip.limitFlux());
    }

    boolean holds(Point anchor) {
      for (Point normal : inward) {
        if (normal.dot(anchor) < -EDGE_RADIANS) {
          return false;
        }
      }
      return true;
    }
  }

  private record Visit(
      long id, double mjd, String band, Ball ball, List<Outline> deepestFirst, long[] detected) {
    /** Null if it did not cover the object, or detected it. */
    @Nullable Limit limitOf(ReferenceObject object, WithdrawnChips withdrawn, long asOf) {
      if (ball.meets(object.anchor, 0) && Arrays.binarySearch(detected, object.id) < 0) {
        for (Outline chip : deepestFirst) {
          if (chip.holds(object.anchor) && !withdrawn.has(id, chip.chip, asOf)) {
            return new Limit(id, mjd, band, chip.limitFlux);
          }
        }
      }
      return null;
    }
  }

  /** By rising id. */
  private final List<Visit> visits = new ArrayList<>();

  private final WithdrawnChips withdrawn;

  ReferenceLimits(WithdrawnChips withdrawn) {
    this.withdrawn = withdrawn;
  }

  /** For each row of the next exposure, given its object. */
  LastLimit[] before(SentExposure sent, ReferenceObject[] objects) {
    if (objects.length == 0) {
      return new LastLimit[0];
    }
    Ball anchors = Ball.around(Arrays.stream(objects).map(object -> object.anchor).toList());
    List<Visit> latestFirst =
        visits.stream()
            .filter(visit -> visit.mjd <= sent.mjd())
            .filter(visit -> visit.ball.meets(anchors.centre, anchors.radius))
            .sorted(Comparator.comparingDouble(Visit::mjd))
            .toList()
            .reversed();
    return sent.rows()
        .mapToObj(row -> first(latestFirst, objects[row], sent.exposureId()))
        .toArray(LastLimit[]::new);
  }

  /** By rising id, up to this exposure. */
  List<Limit> all(ReferenceObject object, long asOf) {
    return visits.stream()
        .filter(visit -> visit.id <= asOf)
        .flatMap(visit -> Stream.ofNullable(visit.limitOf(object, withdrawn, asOf)))
        .toList();
  }

  private LastLimit first(List<Visit> visits, ReferenceObject object, long asOf) {
    for (Visit visit : visits) {
      Limit limit = visit.limitOf(object, withdrawn, asOf);
      if (limit != null) {
        return new LastLimit(limit.mjd(), limit.band(), limit.limitFlux());
      }
    }
    return LastLimit.NONE;
  }

  void append(SentExposure sent, ReferenceObject[] objects) {
    List<Point> corners =
        sent.coverage().stream()
            .flatMap(chip -> IntStream.range(0, 4).mapToObj(chip::corner))
            .toList();
    if (!corners.isEmpty()) {
      visits.add(
          new Visit(
              sent.exposureId(),
              sent.mjd(),
              sent.band(),
              Ball.around(corners),
              sent.coverage().stream()
                  .sorted(Comparator.comparingDouble(SentChip::limitFlux))
                  .map(Outline::of)
                  .toList(),
              Arrays.stream(objects).mapToLong(object -> object.id).sorted().toArray()));
    }
  }
}
