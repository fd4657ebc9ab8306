package skytile.bench;

import static skytile.survey.Camera.SIDE_ARCSEC;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.sky.Pointing;
import skytile.sky.Position;
import skytile.survey.Camera;
import skytile.survey.Seeds;
import skytile.survey.SimulatedDetection;
import skytile.survey.SourceKind;
import skytile.survey.TangentPlane;

/**
 * One field with a set number of known objects, share of matches and mean history. It is three
 * times as dense on one side as on the other, and a tenth of its objects are in eight clusters.
 *
 * <p>Its past is a few exposures that found every object, then visits that each see an object with
 * that object's own chance. So the objects that an exposure hits are mostly those with long
 * histories, and hold 56% of the field's detections. In the simulated sky they hold 55% to 61%.
 */
final class ReferenceField implements Workload {
  private static final int FOUNDED_AT_ONCE = 400_000;
  private static final double SCATTER_ARCSEC = 0.1;
  private static final double CLUSTER_SIGMA_ARCSEC = 150;
  private static final double RAREST = 0.0005;
  private static final double CELL_ARCSEC = 2.5;
  private static final int CELLS = (int) (SIDE_ARCSEC / CELL_ARCSEC) + 3;

  /**
   * @param matches how many of an exposure's detections are of known objects
   * @param even whether every object has the mean history
   */
  record Shape(int objects, int detections, int matches, int meanHistory, boolean even, int days) {}

  private final long seed;
  private final Shape shape;
  private final TangentPlane plane;
  private final int foundings;

  /** Each object's chance of being seen in a visit, or none if only those that are hit have one. */
  private final double[] chances;

  private final int pastVisits;
  private final float[] east;
  private final float[] north;
  private final BitSet occupied = new BitSet();

  /**
   * Without {@code allHistories}, every timed exposure hits the same objects, the only deep ones.
   */
  ReferenceField(long seed, Position centre, Shape shape, boolean allHistories) {
    this.seed = seed;
    this.shape = shape;
    this.plane = TangentPlane.at(centre.raDeg(), centre.decDeg());
    this.chances = allHistories && !shape.even ? chances(shape) : new double[0];
    this.pastVisits = (int) Math.round((shape.meanHistory - 1) / chanceOfOneThatIsHit());
    this.foundings = Math.ceilDiv(shape.objects, FOUNDED_AT_ONCE);
    this.east = new float[shape.objects];
    this.north = new float[shape.objects];
    SplittableRandom random = new SplittableRandom(seed);
    for (int object = 0; object < shape.objects; object++) {
      double[] place = place(random);
      east[object] = (float) place[0];
      north[object] = (float) place[1];
      occupied.set(cell(place));
    }
  }

  /** They add up to the matches of one exposure. */
  private static double[] chances(Shape shape) {
    double[] weights = new double[shape.objects];
    Arrays.setAll(weights, i -> Math.min(1, 1.2 * StrictMath.pow((i + 0.5) / shape.objects, 6)));
    double factor = shape.matches / Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight * factor).toArray();
  }

  private double chanceOfOneThatIsHit() {
    return chances.length > 0
        ? Arrays.stream(chances).map(chance -> chance * chance).sum() / shape.matches
        : shape.even ? 1 : 0.25;
  }

  @Override
  public int pastExposures() {
    return foundings + pastVisits;
  }

  @Override
  public double day(int index) {
    int past = pastExposures();
    return index < past ? (double) shape.days * index / past : shape.days + (index - past) / 2880.0;
  }

  @Override
  public Exposure exposure(int index, long id, double mjd, Band band) {
    return SimulatedDetection.exposure(id, mjd, band, detections(index))
        .with(Camera.coverage(plane, 5 * Camera.SKY_NOISE_NJY));
  }

  /** In order of chip. */
  List<SimulatedDetection> detections(int index) {
    long visit = Seeds.of(seed, index);
    SplittableRandom random = new SplittableRandom(visit);
    List<SimulatedDetection> all = new ArrayList<>();
    known(index, visit).forEach(i -> all.add(sighting(plane, i, east[i], north[i], random)));
    while (index >= pastExposures() && all.size() < shape.detections) {
      double[] place = place(random);
      if (isClear(cell(place))) {
        all.add(sighting(plane, -1, place[0], place[1], random));
      }
    }
    all.sort(Comparator.comparingInt(SimulatedDetection::chip));
    return all;
  }

  @Override
  public Pointing pointing(int index) {
    Position centre = plane.centre().position();
    return new Pointing(centre.raDeg(), centre.decDeg(), Camera.RADIUS_DEG);
  }

  @Override
  public String describe() {
    return String.format(
        Locale.ROOT,
        "one field of %,d objects, %s",
        shape.objects,
        chances.length > 0 || shape.even
            ? "all with their histories"
            : String.format(
                Locale.ROOT,
                "with deep histories only for the %,d that are hit (--history all gives them to"
                    + " all)",
                shape.matches));
  }

  private IntStream known(int index, long visit) {
    if (index < foundings) {
      // By stripes, so that close neighbours are founded together, and so stay two objects.
      return IntStream.range(0, shape.objects)
          .filter(i -> (int) ((north[i] / SIDE_ARCSEC + 0.5) * foundings) == index);
    }
    if (chances.length > 0) {
      return byChance(Seeds.uniform(visit, 0));
    }
    if (index < pastExposures()) {
      return IntStream.range(0, shape.matches)
          .filter(i -> shape.even || Seeds.uniform(visit, i) < cube(Seeds.uniform(~seed, i)));
    }
    // An object's number says nothing of its place, so any run of numbers is a fair sample.
    int first = Math.floorMod(visit, shape.matches);
    return IntStream.range(first, first + shape.matches).map(i -> i % shape.matches);
  }

  /** Systematic sampling, which keeps each object's chance and gives the same number each time. */
  private IntStream byChance(double start) {
    IntStream.Builder seen = IntStream.builder();
    double due = start;
    for (int object = 0; object < chances.length; object++) {
      due += chances[object];
      if (due >= 1) {
        due--;
        seen.add(object);
      }
    }
    return seen.build();
  }

  private double[] place(SplittableRandom random) {
    if (random.nextInt(10) == 0) {
      long cluster = Seeds.of(seed, -1L - random.nextInt(8));
      return new double[] {
        random.nextGaussian((Seeds.uniform(cluster, 0) - 0.5) * 8000, CLUSTER_SIGMA_ARCSEC),
        random.nextGaussian((Seeds.uniform(cluster, 1) - 0.5) * 8000, CLUSTER_SIGMA_ARCSEC)
      };
    }
    double side = SIDE_ARCSEC - 4;
    return new double[] {
      (Math.sqrt(1 + 8 * random.nextDouble()) - 2) / 2 * side, (random.nextDouble() - 0.5) * side
    };
  }

  /** Whether a detection here is sure to be beyond the match radius of every known object. */
  private boolean isClear(int cell) {
    return IntStream.range(0, 9)
        .noneMatch(i -> occupied.get(cell + (i / 3 - 1) * CELLS + i % 3 - 1));
  }

  private static int cell(double[] place) {
    int column = (int) ((place[0] + SIDE_ARCSEC / 2) / CELL_ARCSEC) + 1;
    int row = (int) ((place[1] + SIDE_ARCSEC / 2) / CELL_ARCSEC) + 1;
    return row * CELLS + column;
  }

  static SimulatedDetection sighting(
      TangentPlane plane, long object, double x, double y, SplittableRandom random) {
    double noise = Camera.SKY_NOISE_NJY * random.nextDouble(0.8, 1.2);
    return new SimulatedDetection(
        object,
        SourceKind.VARIABLE,
        Camera.chip(x, y),
        plane
            .direction(
                random.nextGaussian(x, SCATTER_ARCSEC), random.nextGaussian(y, SCATTER_ARCSEC))
            .position(),
        (float) ((random.nextInt(3) == 0 ? -5 : 5) * noise / random.nextDouble(RAREST, 1)),
        (float) noise,
        random.nextInt(10) == 0 ? 1 << random.nextInt(4) : 0);
  }

  /** The strength that this share of the detections is above. */
  static double snrAbove(double share) {
    return 5 / (RAREST + share * (1 - RAREST));
  }

  private static double cube(double value) {
    return value * value * value;
  }
}
