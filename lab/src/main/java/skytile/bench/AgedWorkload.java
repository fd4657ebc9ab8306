package skytile.bench;

import static skytile.survey.Camera.SIDE_ARCSEC;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.sky.Pointing;
import skytile.sky.Position;
import skytile.survey.Camera;
import skytile.survey.Seeds;
import skytile.survey.SimulatedDetection;
import skytile.survey.TangentPlane;

/**
 * A field as ten years leave it. Stars have very uneven chances of being seen, and a fifth of each
 * visit is junk, which piles up as objects of one detection.
 *
 * <p>A real field never returns while a node's caches still hold it. So the nodes are restarted
 * before each timed visit, and are warmed up on a small field elsewhere.
 */
final class AgedWorkload implements Workload {
  static final int VISITS = 1000;

  private static final int VISITS_A_NIGHT = 50;
  private static final int SPARE_VISITS = 200;
  private static final int SPARE_DETECTIONS = 10_000;
  private static final int WARM_UPS = 19;
  private static final double DAYS = 3650;
  private static final double JUNK = 0.2;
  private static final int STARS_A_DETECTION = 5;

  private final long seed;
  private final int visits;
  private final Field timed;
  private final Field spare;

  /** A scale below 1 takes a part of the field, at its full density. */
  AgedWorkload(long seed, int detections, double scale, int visits) {
    this.seed = seed;
    this.visits = visits;
    double part = Math.min(1, scale);
    double ra = 180 * Seeds.uniform(seed, 0);
    double dec = 90 * Seeds.uniform(seed, 1) - 45;
    timed = new Field(TangentPlane.at(ra, dec), (int) (detections * scale), Math.sqrt(part));
    spare = new Field(TangentPlane.at(ra + 180, dec), (int) (SPARE_DETECTIONS * part), 1);
  }

  @Override
  public int pastExposures() {
    return Math.min(visits, SPARE_VISITS) + visits;
  }

  @Override
  public boolean endsNight(int index) {
    return (index + 1) % VISITS_A_NIGHT == 0;
  }

  @Override
  public boolean isWarmUp(int index) {
    return index < pastExposures() - visits
        || (index >= pastExposures() && (index - pastExposures()) % (WARM_UPS + 1) < WARM_UPS);
  }

  @Override
  public double day(int index) {
    return DAYS * index / pastExposures();
  }

  @Override
  public Exposure exposure(int index, long id, double mjd, Band band) {
    Field field = fieldOf(index);
    return SimulatedDetection.exposure(id, mjd, band, field.visit(Seeds.of(seed, index + 2L)))
        .with(Camera.coverage(field.plane, 5 * Camera.SKY_NOISE_NJY));
  }

  @Override
  public Pointing pointing(int index) {
    Position centre = fieldOf(index).plane.centre().position();
    return new Pointing(centre.raDeg(), centre.decDeg(), Camera.RADIUS_DEG);
  }

  @Override
  public String describe() {
    return String.format(
        Locale.ROOT,
        "%,d visits of %,d detections, a fifth of them junk",
        visits,
        timed.detections);
  }

  private Field fieldOf(int index) {
    return isWarmUp(index) ? spare : timed;
  }

  private final class Field {
    final TangentPlane plane;
    final int detections;
    private final double sideArcsec;
    private final double[] chances;

    /** The weights have Pareto's distribution, scaled so that the stars fill what junk leaves. */
    Field(TangentPlane plane, int detections, double shareOfSide) {
      this.plane = plane;
      this.detections = detections;
      sideArcsec = (SIDE_ARCSEC - 4) * shareOfSide;
      int stars = STARS_A_DETECTION * detections;
      double[] weights = new double[stars];
      Arrays.setAll(weights, star -> StrictMath.pow((star + 0.5) / stars, -2.0 / 3) - 1);
      chances = new double[stars];
      for (double low = 0, high = 1; high - low > 1e-4; ) {
        double factor = (low + high) / 2;
        Arrays.setAll(chances, star -> -StrictMath.expm1(-factor * weights[star]));
        if (Arrays.stream(chances).sum() < detections * (1 - JUNK)) {
          low = factor;
        } else {
          high = factor;
        }
      }
    }

    /** In order of chip. */
    List<SimulatedDetection> visit(long visitSeed) {
      SplittableRandom random = new SplittableRandom(visitSeed);
      List<SimulatedDetection> all = new ArrayList<>();
      for (int star = 0; star < chances.length && all.size() < detections; star++) {
        if (random.nextDouble() < chances[star]) {
          all.add(sighting(star, random));
        }
      }
      while (all.size() < detections) {
        all.add(sighting(random.nextLong(chances.length, Long.MAX_VALUE), random));
      }
      all.sort(Comparator.comparingInt(SimulatedDetection::chip));
      return all;
    }

    private SimulatedDetection sighting(long source, SplittableRandom random) {
      long own = Seeds.of(~seed, source);
      double x = (Seeds.uniform(own, 0) - 0.5) * sideArcsec;
      double y = (Seeds.uniform(own, 1) - 0.5) * sideArcsec;
      return ReferenceField.sighting(plane, source, x, y, random);
    }
  }
}
