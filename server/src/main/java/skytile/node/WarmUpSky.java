package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Random;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.filter.Watchlist;
import skytile.filter.Where;
import skytile.sky.Position;

/**
 * What a {@link WarmUp} plays. The JIT shapes code for what it has seen, so this has a little of
 * all that real nights bring: close pairs, twins, flags, risers, and fluxes of any sign or none.
 */
final class WarmUpSky {
  static final List<String> CONDITIONS =
      List.of(
          "snr > 20 AND nHistory >= 3 AND band = 'r'",
          "isPrimary AND nHistory = 0 AND flux > 0 AND snr <= 7.5",
          "cone(270.1, -41.9, 120) OR mag < 21.5",
          "flags & 2 = 0 AND abs(galLat) < 20 AND rise30 > 5000");

  private static final List<Band> BANDS = List.of(Band.G, Band.R, Band.I);

  /** As dense as a crowded field. */
  private static final double SIDE_DEG = 0.25;

  private static final double SCATTER_DEG = 3e-5;

  /** So a survey with coverage and one without both find their code compiled. */
  private static final int FIRST_COVERED = 5;

  private static final int CHIPS_ACROSS = 4;

  private static final int STARS = 120;
  private static final int NOISE = 80;
  private static final int LAST_NIGHT = 205;

  private WarmUpSky() {}

  /** Four fifths of the sources are the same each time. They lie across two HEALPix zones. */
  static Exposure exposure(int id, int detections) {
    Random known = new Random(0);
    Random chance = new Random(id);
    Exposure made = Exposure.blank(id, 61_000 + 9.5 * id, BANDS.get(id % BANDS.size()), detections);
    double ra = 0;
    double dec = 0;
    for (int row = 0; row < detections; row++) {
      Random place = row % 5 == 0 ? chance : known;
      boolean isTwin = row % 100 < 2;
      ra = isTwin ? ra : 270 + SIDE_DEG * place.nextDouble();
      dec = isTwin ? dec : -41.95 + SIDE_DEG * place.nextDouble();
      made.keys()[row] = Ids.key(row / 1000, row % 1000);
      made.ra()[row] = ra + chance.nextGaussian() * SCATTER_DEG;
      made.dec()[row] = dec + chance.nextGaussian() * SCATTER_DEG;
      double mean = row % 7 == 0 ? 20.0 * id * id : 2000;
      made.flux()[row] = row % 211 == 0 ? Float.NaN : (float) chance.nextGaussian(mean, 2000);
      made.fluxErr()[row] = 200;
      made.flags()[row] = chance.nextInt(10) == 0 ? 1 << chance.nextInt(12) : 0;
    }
    return id < FIRST_COVERED
        ? made
        : made.with(coverage(new Position(270, -41.95), SIDE_DEG, chance));
  }

  /**
   * One of many exposures of a sparse field, elsewhere and later: half a year of nights, and then a
   * stare. Some have the time of the one before, so that states are made again and again.
   */
  static Exposure stare(int id) {
    Random chance = new Random(id);
    int time = id - id / 10;
    double mjd = 61_230 + Math.min(time, LAST_NIGHT) + time / 2880.0;
    Exposure made = Exposure.blank(id, mjd, BANDS.get(id % BANDS.size()), STARS + NOISE);
    for (int row = 0; row < made.size(); row++) {
      Position place = placeOf(row < STARS ? row : chance.nextDouble(STARS));
      made.keys()[row] = Ids.key(row / 1000, row % 1000);
      made.ra()[row] = place.raDeg() + chance.nextGaussian() * SCATTER_DEG;
      made.dec()[row] = place.decDeg() + chance.nextGaussian() * SCATTER_DEG;
      made.flux()[row] =
          (float) Math.exp(chance.nextGaussian(row % 7 == 0 ? 6 + id / 40.0 : 8, 0.5));
      made.fluxErr()[row] = 200;
    }
    return made.with(coverage(new Position(29.5, -23.5), 7, chance));
  }

  /** Filters on the stare, which differ in their numbers, as those of a real crowd do. */
  static Filter filter(int n) {
    Position star = placeOf(n);
    String place = star.raDeg() + ", " + star.decDeg();
    return switch (n % 5) {
      case 0 -> Where.parse("snr > " + (50 + 3 * n));
      case 1 -> Where.parse("cone(" + place + ", 200)");
      case 2 -> Where.parse("score > 0.1 AND rise30 > " + 500 * n);
      case 3 -> Where.parse("nHistory < 3 AND hoursVisible(-70, -30, 30) > 1 AND snr > " + n);
      default ->
          Watchlist.read(
              ("ra,dec\n" + place + "\n").getBytes(UTF_8), OptionalDouble.of(5), n % 2 == 0);
    };
  }

  private static Position placeOf(double star) {
    return new Position(30 + 0.05 * star, -20 + Math.sin(star));
  }

  /** Dithered chips, with gaps between them. */
  private static Coverage coverage(Position corner, double sideDeg, Random chance) {
    double pitch = sideDeg / CHIPS_ACROSS;
    double east = corner.raDeg() + 0.1 * pitch * chance.nextGaussian();
    double north = corner.decDeg() + 0.1 * pitch * chance.nextGaussian();
    double side = 0.9 * pitch;
    List<Coverage.Chip> chips = new ArrayList<>();
    for (int chip = 0; chip < CHIPS_ACROSS * CHIPS_ACROSS; chip++) {
      int row = chip / CHIPS_ACROSS;
      double ra = east + pitch * (chip % CHIPS_ACROSS);
      double dec = north + pitch * row;
      List<Position> corners =
          List.of(
              new Position(ra, dec),
              new Position(ra + side, dec),
              new Position(ra + side, dec + side),
              new Position(ra, dec + side));
      chips.add(new Coverage.Chip(chip, 1000 + chance.nextInt(100), corners));
    }
    return Coverage.of(chips);
  }
}
