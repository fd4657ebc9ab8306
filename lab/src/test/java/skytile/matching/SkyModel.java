package skytile.matching;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import skytile.matching.KnownExposure.Row;
import skytile.sky.Vector;
import skytile.survey.TangentPlane;

/** Sources on a square of sky, and a camera that visits it. Lengths are in arcsec. */
final class SkyModel {
  /**
   * @param duty the share of visits at which it passes the threshold
   * @param drift how far east it goes from the first visit to the last
   * @param partnerX where its partner is. Each visit sees just one of the two
   */
  private record Emitter(
      long id, double x, double y, double duty, double snr, double drift, double partnerX) {}

  private record Seen(long source, double x, double y, double snr) {}

  private static final double CHIP_SIDE = 800;
  private static final int CHIPS_IN_A_ROW = 16;

  /** Share of rows that are reported twice, and of those with three times the usual error. */
  private static final double TWINS = 0.003;

  private static final double OUTLIERS = 0.03;

  /** Cosmic rays and asteroids, as a share of the other rows. */
  private static final double ONE_OFFS = 0.2;

  private final SplittableRandom random;
  private final double side;
  private final List<Emitter> emitters = new ArrayList<>();
  private TangentPlane plane = TangentPlane.at(200, -30);
  private long lastId;
  private double floor = 0.02;
  private double seeing = 0.8;
  private IntPredicate isVisitOff = _ -> false;
  private double chipsOff;
  private List<List<double[]>> realErrors = List.of();

  SkyModel(long seed, double side) {
    random = new SplittableRandom(seed);
    this.side = side;
  }

  SkyModel at(double raDeg, double decDeg) {
    plane = TangentPlane.at(raDeg, decDeg);
    return this;
  }

  /** An error along each axis is the floor and 0.6 of the seeing over the signal to noise. */
  SkyModel astrometry(double floorArcsec, double seeingArcsec) {
    floor = floorArcsec;
    seeing = seeingArcsec;
    return this;
  }

  /** Each source draws its errors from one real object's offsets, east and north. */
  SkyModel astrometry(List<List<double[]>> offsetsOfObjects) {
    realErrors = offsetsOfObjects;
    return this;
  }

  /** These visits, numbered from 0, are 1 to 2 arcsec off as a whole. */
  SkyModel visitsOff(IntPredicate which) {
    isVisitOff = which;
    return this;
  }

  /** At each visit, this share of the chips is 1 to 2 arcsec off, each in its own direction. */
  SkyModel chipsOff(double share) {
    chipsOff = share;
    return this;
  }

  SkyModel scatter(double perSquareArcsec) {
    for (int i = 0; i < perSquareArcsec * side * side; i++) {
      star(anywhere(), anywhere());
    }
    return this;
  }

  /** A King profile about the centre, out to 10 core radii. */
  SkyModel cluster(int stars, double core) {
    for (int i = 0; i < stars; i++) {
      double radius = core * Math.sqrt(Math.pow(101, random.nextDouble()) - 1);
      double angle = random.nextDouble(2 * Math.PI);
      star(radius * Math.cos(angle), radius * Math.sin(angle));
    }
    return this;
  }

  void star(Vector direction) {
    double scale = Math.toDegrees(3600) / direction.dot(plane.centre());
    star(scale * direction.dot(plane.east()), scale * direction.dot(plane.north()));
  }

  /** It passes the threshold at 2% to 90% of the visits, and mostly seldom. */
  private void star(double x, double y) {
    emitters.add(new Emitter(++lastId, x, y, logUniform(0.02, 0.9), snr(), 0, x));
  }

  /** Only the sources that are added after this are counted. */
  SkyModel asBackground() {
    emitters.replaceAll(e -> new Emitter(-1, e.x, e.y, e.duty, e.snr, e.drift, e.partnerX));
    return this;
  }

  SkyModel movers(int count, double leastDrift, double mostDrift) {
    for (int i = 0; i < count; i++) {
      double drift = random.nextDouble(leastDrift, mostDrift);
      double x = anywhere();
      emitters.add(new Emitter(++lastId, x, anywhere(), logUniform(0.2, 0.9), snr(), drift, x));
    }
    return this;
  }

  SkyModel pairs(int count, double leastApart, double mostApart) {
    for (int i = 0; i < count; i++) {
      double x = anywhere();
      double partnerX = x + random.nextDouble(leastApart, mostApart);
      lastId += 2;
      emitters.add(
          new Emitter(lastId - 1, x, anywhere(), logUniform(0.2, 0.9), snr(), 0, partnerX));
    }
    return this;
  }

  List<KnownExposure> observe(int visits) {
    List<KnownExposure> all = new ArrayList<>();
    for (int visit = 0; visit < visits; visit++) {
      all.add(KnownExposure.of(visit + 1, measure(visit, blend(shine(visit / (visits - 1.0))))));
    }
    return all;
  }

  private List<Seen> shine(double elapsed) {
    List<Seen> seen = new ArrayList<>();
    for (Emitter e : emitters) {
      if (random.nextDouble() < e.duty) {
        double snr = Math.max(5, e.snr * Math.exp(0.3 * random.nextGaussian()));
        boolean isPartner = e.partnerX != e.x && random.nextBoolean();
        double x = isPartner ? e.partnerX : e.x + e.drift * elapsed;
        seen.add(new Seen(isPartner ? e.id + 1 : e.id, x, e.y, snr));
      }
    }
    boolean isCounted = emitters.getFirst().id > 0;
    for (int i = (int) (ONE_OFFS * seen.size()); i > 0; i--) {
      seen.add(new Seen(isCounted ? ++lastId : -1, anywhere(), anywhere(), snr()));
    }
    return seen;
  }

  /** Two sources within the seeing are one row: the brighter, drawn towards the other. */
  private List<Seen> blend(List<Seen> seen) {
    seen.sort(Comparator.comparingDouble(Seen::x));
    List<Seen> kept = new ArrayList<>();
    for (Seen next : seen) {
      Seen row = next;
      for (int at = kept.size() - 1; at >= 0 && kept.get(at).x > next.x - 2 * seeing; at--) {
        Seen other = kept.get(at);
        if (Math.hypot(other.x - row.x, other.y - row.y) < seeing) {
          double weight = other.snr / (other.snr + row.snr);
          row =
              new Seen(
                  weight > 0.5 ? other.source : row.source,
                  row.x + weight * (other.x - row.x),
                  row.y + weight * (other.y - row.y),
                  other.snr + row.snr);
          kept.remove(at);
        }
      }
      kept.add(row);
    }
    return kept;
  }

  private List<Row> measure(int visit, List<Seen> seen) {
    double weather = Math.exp(0.2 * random.nextGaussian());
    double[] whole = offset(isVisitOff.test(visit));
    double[][] offsets = new double[CHIPS_IN_A_ROW * CHIPS_IN_A_ROW][];
    for (int chip = 0; chip < offsets.length; chip++) {
      offsets[chip] = random.nextDouble() < chipsOff ? offset(true) : whole;
    }
    double ditherX = random.nextDouble(CHIP_SIDE) + side / 2;
    double ditherY = random.nextDouble(CHIP_SIDE) + side / 2;
    List<Row> rows = new ArrayList<>();
    for (Seen each : seen) {
      int chip = column(each.y + ditherY) * CHIPS_IN_A_ROW + column(each.x + ditherX);
      for (int reports = random.nextDouble() < TWINS ? 2 : 1; reports > 0; reports--) {
        double error =
            Math.hypot(floor, 0.6 * seeing * weather / each.snr)
                * (random.nextDouble() < OUTLIERS ? 3 : 1);
        double[] off =
            realErrors.isEmpty()
                ? new double[] {random.nextGaussian(0, error), random.nextGaussian(0, error)}
                : realError(each.source);
        Vector direction =
            plane.direction(each.x + offsets[chip][0] + off[0], each.y + offsets[chip][1] + off[1]);
        rows.add(new Row(each.source, chip, direction.position(), each.snr));
      }
    }
    return rows;
  }

  private double[] realError(long source) {
    List<double[]> own = realErrors.get(Math.floorMod(source, realErrors.size()));
    return own.get(random.nextInt(own.size()));
  }

  private static int column(double arcsec) {
    return Math.floorMod((int) Math.floor(arcsec / CHIP_SIDE), CHIPS_IN_A_ROW);
  }

  private double[] offset(boolean isOff) {
    double length = isOff ? random.nextDouble(1, 2) : 0;
    double angle = random.nextDouble(2 * Math.PI);
    return new double[] {length * Math.cos(angle), length * Math.sin(angle)};
  }

  private double anywhere() {
    return random.nextDouble(-side / 2, side / 2);
  }

  /** Half are under 8. */
  private double snr() {
    return 5 / Math.pow(random.nextDouble(0.001, 1), 2.0 / 3);
  }

  private double logUniform(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }
}
