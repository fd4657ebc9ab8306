package skytile.survey;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import skytile.sky.Healpix;
import skytile.sky.Position;

/**
 * Stars where tilings go wrong: on both poles, on RA 0, and on the corners and edges of tiles of
 * every order from 6 up. Each has neighbours at about the twin distance and the match radius, so
 * that detections on both sides of an edge compete for the same objects.
 */
final class AwkwardSources {
  private static final double POLAR_CAP_DEG = Math.toDegrees(StrictMath.asin(2.0 / 3));

  /** The poles, and the kinds of corner between base cells, where three or four meet. */
  static final List<Position> FIELDS =
      List.of(
          new Position(0, 90),
          new Position(0, -90),
          new Position(0, POLAR_CAP_DEG),
          new Position(45, 0),
          new Position(0, 0));

  private static final int TILE_ORDER = 6;
  private static final long ONE_AXIS_OF_A_TILE = 0x1555_5555_5555L;
  private static final double[] NEIGHBOURS_ARCSEC = {0, 0.45, -1.9, 2.1, 3.8};

  private AwkwardSources() {}

  static void expose(
      long skySeed, Position field, SimulatedVisit visit, Consumer<SimulatedDetection> out) {
    for (Position place : places(skySeed, field)) {
      TangentPlane plane = TangentPlane.at(place.raDeg(), place.decDeg());
      long seed =
          Seeds.of(skySeed, Healpix.index(Healpix.MAX_ORDER, place.raDeg(), place.decDeg()));
      double angle = 2 * Math.PI * Seeds.uniform(seed, -1);
      for (int i = 0; i < NEIGHBOURS_ARCSEC.length; i++) {
        double east = NEIGHBOURS_ARCSEC[i] * StrictMath.cos(angle);
        double north = NEIGHBOURS_ARCSEC[i] * StrictMath.sin(angle);
        visit.measure(Seeds.of(seed, i), SourceKind.VARIABLE, plane, east, north, out);
      }
    }
  }

  private static List<Position> places(long skySeed, Position field) {
    TangentPlane plane = TangentPlane.at(field.raDeg(), field.decDeg());
    List<Position> places = new ArrayList<>(List.of(field));
    for (int i = 0; i < 9; i++) {
      Position near = plane.direction((i % 3 - 1) * 3000 + 1, (i / 3 - 1) * 3000 + 1).position();
      long tile = Healpix.index(TILE_ORDER, near.raDeg(), near.decDeg());
      long corner = Healpix.firstId(TILE_ORDER, tile);
      long along = Seeds.of(skySeed, tile) & ONE_AXIS_OF_A_TILE;
      places.add(Healpix.centre(corner));
      places.add(Healpix.centre(corner | along));
      places.add(Healpix.centre(corner | along << 1));
      places.add(new Position(field.raDeg(), near.decDeg()));
    }
    return places.stream().distinct().toList();
  }
}
