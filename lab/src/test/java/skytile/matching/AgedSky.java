package skytile.matching;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skytile.matching.KnownExposure.Row;
import skytile.survey.TangentPlane;

/**
 * A square of sky over ten years, in which one-off junk piles up. Lengths are in arcsec. The square
 * shrinks as the crowding grows, so every scene has about 1,200 rows a visit.
 */
final class AgedSky {
  enum Kind {
    /** Seen at one visit, anywhere. */
    JUNK,
    /** The same, beside a bright star. */
    HALO,
    /** Seen at most of 5 to 30 visits in a row. */
    SUPERNOVA,
    /** Seen at 2 to 5 visits. */
    RARE,
    /** Seen at 6 to 20 visits, at any strength. */
    FLARE_STAR,
    /** Seen at 2% to 90% of the visits. */
    VARIABLE,
    /** A variable that drifts by 1 to 3 arcsec in all. */
    MOVER,
    /** A variable whose errors are 0.4 arcsec, however strong it is. */
    WIDE,
    /** One of two variables that are 0.5 to 2 arcsec apart. */
    PAIR
  }

  /** A scene as it was seen. Sources are numbered by their place among the kinds. */
  record Survey(List<KnownExposure> visits, List<Kind> kinds) {}

  /** Its strength at each visit is 0 where it is not seen. */
  private record Source(
      int id, Kind kind, double x, double y, double drift, IntToDoubleFunction snr) {}

  static final int VISITS = 1000;

  /** At an ordinary field's density: 200,000 variables in 9.6 square degrees. */
  private static final double ORDINARY_SIDE = 1500;

  private static final int VARIABLES = 3600;
  private static final int RARE_SOURCES = 6000;
  private static final int FLARE_STARS = 600;
  private static final int AWKWARD_SOURCES = 60;
  private static final int SUPERNOVAE_A_VISIT = 6;
  private static final int BRIGHT_STARS = 40;
  private static final double HALO_ARCSEC = 4;
  private static final double CHIP_SIDE = 800;
  private static final double THRESHOLD = 5;

  private final SplittableRandom random;
  private final double side;
  private final TangentPlane plane = TangentPlane.at(200, -30);
  private final List<Kind> kinds = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();
  private int junkAVisit = 150;
  private double haloShare = 0.15;
  private double floor = 0.02;
  private double seeing = 0.8;
  private double outliers = 0.01;
  private double visitsOff;
  private double brightness = 1;

  /** The crowding is 1 for an ordinary field, and 10 for the galactic plane. */
  AgedSky(long seed, double crowding) {
    random = new SplittableRandom(seed);
    side = ORDINARY_SIDE / Math.sqrt(crowding);
  }

  static Map<String, Supplier<Survey>> scenes(long seed) {
    Map<String, Supplier<Survey>> scenes = new LinkedHashMap<>();
    for (String field : List.of("ordinary", "crowded")) {
      Supplier<AgedSky> sky = () -> new AgedSky(seed, field.equals("ordinary") ? 1 : 10);
      scenes.put(field, () -> sky.get().observe());
      scenes.put(field + "-even", () -> sky.get().astrometry(0.1, 0, 0).junk(150, 0).observe());
      scenes.put(field + "-poor", () -> sky.get().astrometry(0.05, 1.1, 0.03).observe());
      scenes.put(
          field + "-bright", () -> sky.get().astrometry(0.02, 1.1, 0.01).brighter(4).observe());
      scenes.put(field + "-blurred", () -> sky.get().astrometry(0.12, 1.1, 0.01).observe());
      scenes.put(field + "-bright-junk", () -> sky.get().brighter(4).junk(450, 0.1).observe());
      scenes.put(field + "-junk", () -> sky.get().junk(450, 0.4).observe());
      scenes.put(field + "-off", () -> sky.get().visitsOff(0.05).observe());
    }
    return scenes;
  }

  /**
   * An error along each axis is the floor and 0.6 of the night's seeing over the strength.
   *
   * @param outlierShare of the rows, whose errors are three times that
   */
  AgedSky astrometry(double floorArcsec, double seeingArcsec, double outlierShare) {
    floor = floorArcsec;
    seeing = seeingArcsec;
    outliers = outlierShare;
    return this;
  }

  AgedSky junk(int rowsAVisit, double shareRoundBrightStars) {
    junkAVisit = rowsAVisit;
    haloShare = shareRoundBrightStars;
    return this;
  }

  /** Variables are so many times stronger than other sources, and so are placed better. */
  AgedSky brighter(double times) {
    brightness = times;
    return this;
  }

  /** This share of the visits is 1 arcsec off as a whole. */
  AgedSky visitsOff(double share) {
    visitsOff = share;
    return this;
  }

  Survey observe() {
    populate();
    List<KnownExposure> visits = new ArrayList<>();
    for (int visit = 0; visit < VISITS; visit++) {
      visits.add(KnownExposure.of(visit + 1, rows(visit)));
    }
    return new Survey(visits, kinds);
  }

  /** The first sources are the bright stars. */
  private void populate() {
    for (int i = 0; i < VARIABLES; i++) {
      add(Kind.VARIABLE, anywhere(), anywhere(), 0, varying(0.02));
    }
    for (int i = 0; i < AWKWARD_SOURCES; i++) {
      add(Kind.MOVER, anywhere(), anywhere(), random.nextDouble(1, 3), varying(0.1));
      add(Kind.WIDE, anywhere(), anywhere(), 0, varying(0.1));
      Source one = add(Kind.PAIR, anywhere(), anywhere(), 0, varying(0.1));
      add(Kind.PAIR, one.x + random.nextDouble(0.5, 2), one.y, 0, varying(0.1));
    }
    for (int i = 0; i < RARE_SOURCES; i++) {
      add(Kind.RARE, anywhere(), anywhere(), 0, seenAt(random.nextInt(2, 6), steadily()));
    }
    for (int i = 0; i < FLARE_STARS; i++) {
      add(Kind.FLARE_STAR, anywhere(), anywhere(), 0, seenAt(random.nextInt(6, 21), _ -> snr()));
    }
    for (int i = 0; i < SUPERNOVAE_A_VISIT * VISITS; i++) {
      add(Kind.SUPERNOVA, anywhere(), anywhere(), 0, exploding(i / SUPERNOVAE_A_VISIT));
    }
  }

  private Source add(Kind kind, double x, double y, double drift, IntToDoubleFunction snr) {
    sources.add(new Source(number(kind), kind, x, y, drift, snr));
    return sources.getLast();
  }

  private int number(Kind kind) {
    kinds.add(kind);
    return kinds.size() - 1;
  }

  private IntToDoubleFunction steadily() {
    double usual = snr();
    return _ -> Math.max(THRESHOLD, usual * Math.exp(0.3 * random.nextGaussian()));
  }

  private IntToDoubleFunction varying(double leastDuty) {
    double duty = leastDuty * Math.pow(0.9 / leastDuty, random.nextDouble());
    IntToDoubleFunction snr = steadily();
    return visit -> random.nextDouble() < duty ? brightness * snr.applyAsDouble(visit) : 0;
  }

  private IntToDoubleFunction seenAt(int count, IntToDoubleFunction snr) {
    int[] visits = random.ints(0, VISITS).distinct().limit(count).toArray();
    return visit -> IntStream.of(visits).anyMatch(at -> at == visit) ? snr.applyAsDouble(visit) : 0;
  }

  /** It rises from the threshold over a third of its time, and then fades. */
  private IntToDoubleFunction exploding(int first) {
    int length = random.nextInt(5, 31);
    double peak = 1.5 * snr();
    return visit -> {
      double phase = (visit - first + 0.5) / length;
      if (phase < 0 || phase > 1 || random.nextDouble() < 0.3) {
        return 0;
      }
      return THRESHOLD + (peak - THRESHOLD) * Math.min(3 * phase, 1.5 * (1 - phase));
    };
  }

  private List<Row> rows(int visit) {
    Night night = new Night();
    List<Row> rows = new ArrayList<>();
    for (Source source : sources) {
      double snr = source.snr.applyAsDouble(visit);
      if (snr > 0) {
        double error = source.kind == Kind.WIDE ? 0.4 : night.error(snr);
        double x = source.x + source.drift * visit / VISITS;
        rows.add(night.row(source.id, x, source.y, error, snr));
      }
    }
    for (int i = 0; i < junkAVisit; i++) {
      Source star = sources.get(random.nextInt(BRIGHT_STARS));
      rows.add(
          random.nextDouble() < haloShare
              ? night.row(number(Kind.HALO), star.x, star.y, HALO_ARCSEC, snr())
              : night.row(number(Kind.JUNK), anywhere(), anywhere(), 0, snr()));
    }
    return rows;
  }

  /** The conditions of one visit. */
  private final class Night {
    private final double weather = Math.exp(0.25 * random.nextGaussian());
    private final double off = random.nextDouble() < visitsOff ? 1 : 0;
    private final double offAngle = random.nextDouble(2 * Math.PI);
    private final double ditherX = random.nextDouble(CHIP_SIDE) + side;
    private final double ditherY = random.nextDouble(CHIP_SIDE) + side;

    double error(double snr) {
      return Math.hypot(floor, 0.6 * seeing * weather / snr)
          * (random.nextDouble() < outliers ? 3 : 1);
    }

    Row row(int source, double x, double y, double error, double snr) {
      int chip = 16 * (int) ((y + ditherY) / CHIP_SIDE) + (int) ((x + ditherX) / CHIP_SIDE);
      double east = x + off * Math.cos(offAngle) + error * random.nextGaussian();
      double north = y + off * Math.sin(offAngle) + error * random.nextGaussian();
      return new Row(source, chip, plane.direction(east, north).position(), snr);
    }
  }

  private double anywhere() {
    return random.nextDouble(-side / 2, side / 2);
  }

  /** Half are under 8. */
  private double snr() {
    return THRESHOLD / Math.pow(random.nextDouble(0.001, 1), 2.0 / 3);
  }
}
