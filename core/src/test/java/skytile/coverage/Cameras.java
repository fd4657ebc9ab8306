package skytile.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Vector;

/** Cameras on the plane that touches the sky at a point, where great circles are straight. */
record Cameras(double raDeg, double decDeg) {
  /** Offsets are in degrees. */
  Position at(double east, double north) {
    Vector centre = Vector.of(raDeg, decDeg);
    Vector e = Vector.of(raDeg + 90, 0);
    Vector n = Vector.of(raDeg, decDeg + 90);
    double x = Math.toRadians(east);
    double y = Math.toRadians(north);
    return new Vector(
            centre.x() + x * e.x() + y * n.x(),
            centre.y() + x * e.y() + y * n.y(),
            centre.z() + x * e.z() + y * n.z())
        .position();
  }

  long objectAt(double east, double north) {
    Position place = at(east, north);
    return Healpix.index(Healpix.MAX_ORDER, place.raDeg(), place.decDeg());
  }

  /**
   * Square chips in rows, whose depths differ.
   *
   * @param fill a chip's side over the pitch; above 1 they overlap
   */
  Coverage mosaic(
      int across,
      double pitch,
      double fill,
      double east,
      double north,
      double turn,
      SplittableRandom random) {
    List<Coverage.Chip> chips = new ArrayList<>();
    for (int chip = 0; chip < across * across; chip++) {
      List<Position> corners = new ArrayList<>();
      for (int corner = 0; corner < 4; corner++) {
        int row = chip / across;
        double x = pitch * (chip % across - across / 2.0 + (corner == 1 || corner == 2 ? fill : 0));
        double y = pitch * (row - across / 2.0 + (corner >= 2 ? fill : 0));
        corners.add(
            at(
                east + x * Math.cos(turn) - y * Math.sin(turn),
                north + x * Math.sin(turn) + y * Math.cos(turn)));
      }
      chips.add(
          new Coverage.Chip(
              chip,
              500 + random.nextInt(1000),
              random.nextBoolean() ? corners : corners.reversed()));
    }
    return Coverage.of(chips);
  }

  /** Of the offsets east and north of each corner. */
  Coverage.Chip chip(double... offsets) {
    return new Coverage.Chip(
        0,
        900,
        IntStream.range(0, 4).mapToObj(n -> at(offsets[2 * n], offsets[2 * n + 1])).toList());
  }

  /** Chips of 10 degrees by 0.05 arcsec, at any angle. */
  Coverage strips(int count, SplittableRandom random) {
    List<Coverage.Chip> chips = new ArrayList<>();
    while (chips.size() < count) {
      double east = random.nextGaussian();
      double north = random.nextGaussian();
      double turn = random.nextDouble(7);
      List<Position> corners = new ArrayList<>();
      for (int corner = 0; corner < 4; corner++) {
        double x = corner == 1 || corner == 2 ? 5 : -5;
        double y = corner >= 2 ? 0.05 / 3600 : 0;
        corners.add(
            at(
                east + x * Math.cos(turn) - y * Math.sin(turn),
                north + x * Math.sin(turn) + y * Math.cos(turn)));
      }
      chips.add(new Coverage.Chip(chips.size(), 900, corners));
    }
    return Coverage.of(chips);
  }

  static ExposureRecord record(long id, double mjd, Coverage coverage) {
    return ExposureRecord.of(
        Exposure.blank(id, mjd, Band.ofCode((int) (id % 6)), 0).with(coverage), 2);
  }
}
