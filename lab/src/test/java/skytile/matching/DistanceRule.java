package skytile.matching;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.Vector;

/** The two rules to compare with. Both pair detections with objects by distance, nearest first. */
final class DistanceRule implements MatchRule {
  private static final class Place {
    final int id;
    Vector at;
    Vector sum;

    Place(int id, Vector first) {
      this.id = id;
      at = first;
      sum = first;
    }
  }

  private record Offer(double chordSquared, Place place, int row) {}

  private final double radiusArcsec;
  private final double twinArcsec;
  private final boolean followsMean;

  /** Keyed by z, which is enough of an index for small fields. */
  private final TreeMap<Double, List<Place>> places = new TreeMap<>();

  private int count;

  private DistanceRule(double radiusArcsec, double twinArcsec, boolean followsMean) {
    this.radiusArcsec = radiusArcsec;
    this.twinArcsec = twinArcsec;
    this.followsMean = followsMean;
  }

  /** As docs/reference/association.md gives it. */
  static MatchRule recipe1() {
    return new DistanceRule(2, 0.5, false);
  }

  /** Within 1 arcsec of an object's running mean, one to one. */
  static MatchRule likeRubins() {
    return new DistanceRule(1, 0, true);
  }

  @Override
  public Decision decide(Exposure exposure) {
    Vector[] seen =
        rows(exposure)
            .map(row -> Vector.of(exposure.ra()[row], exposure.dec()[row]))
            .toArray(Vector[]::new);
    Place[] chosen = new Place[seen.length];
    Map<Place, Vector> takers = new HashMap<>();
    for (Offer offer : nearestFirst(rows(exposure).flatMap(row -> offers(row, seen[row])))) {
      if (chosen[offer.row] == null) {
        Vector taker = takers.putIfAbsent(offer.place, seen[offer.row]);
        chosen[offer.row] = taker == null || isTwin(taker, seen[offer.row]) ? offer.place : null;
      }
    }
    int firstNew = count;
    Comparator<Integer> strongestFirst =
        Comparator.comparingDouble(
            row -> -Exposure.strength(exposure.flux()[row], exposure.fluxErr()[row]));
    for (int row : rows(exposure).sorted(strongestFirst).toList()) {
      if (chosen[row] == null) {
        chosen[row] =
            nearestFirst(offers(row, seen[row])).stream()
                .map(Offer::place)
                .filter(place -> place.id >= firstNew && isTwin(place.at, seen[row]))
                .findFirst()
                .orElseGet(() -> put(new Place(count++, seen[row])));
      } else if (followsMean) {
        move(chosen[row], seen[row]);
      }
    }
    long[] objectIds = Stream.of(chosen).mapToLong(place -> place.id).toArray();
    return new Decision(objectIds, new byte[objectIds.length], new int[0]);
  }

  private static Stream<Integer> rows(Exposure exposure) {
    return IntStream.range(0, exposure.size()).boxed();
  }

  private static List<Offer> nearestFirst(Stream<Offer> offers) {
    return offers.sorted(Comparator.comparingDouble(Offer::chordSquared)).toList();
  }

  private Stream<Offer> offers(int row, Vector seen) {
    double reach = Vector.chordOf(radiusArcsec);
    return places.subMap(seen.z() - reach, true, seen.z() + reach, true).values().stream()
        .flatMap(List::stream)
        .map(place -> new Offer(place.at.chordSquared(seen), place, row))
        .filter(offer -> offer.chordSquared <= reach * reach);
  }

  private boolean isTwin(Vector a, Vector b) {
    return a.chordSquared(b) < Vector.chordSquaredOf(twinArcsec);
  }

  private Place put(Place place) {
    places.computeIfAbsent(place.at.z(), _ -> new ArrayList<>()).add(place);
    return place;
  }

  private void move(Place place, Vector seen) {
    places.computeIfPresent(
        place.at.z(), (_, same) -> same.remove(place) && same.isEmpty() ? null : same);
    place.sum = MatchingCases.sum(place.sum, seen);
    place.at = place.sum.position().vector();
    put(place);
  }
}
