package skytile.alert;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * How many outbursts of a ten-year survey are found when their histories hold junk. The arguments
 * are the mean numbers of junk detections in a history, as {@code AgedCheck} counts them.
 */
final class OutburstInJunk {
  private static final Campaign TEN_YEARS = new Campaign(10, 3, 240, 1500);
  private static final int SOURCES = 4000;
  private static final double TRIGGER = 0.5;

  private OutburstInJunk() {}

  static void main(String[] args) {
    List<ScoreTally.Best> clean = bests(Source.OUTBURST, 0);
    for (String junk : args) {
      double mean = Double.parseDouble(junk);
      List<ScoreTally.Best> outbursts = bests(Source.OUTBURST, mean);
      ScoreTally tally = new ScoreTally(outbursts, bests(Source.SUPERNOVA, mean));
      long hidden =
          IntStream.range(0, SOURCES)
              .filter(at -> clean.get(at).ever() > TRIGGER && outbursts.get(at).ever() <= TRIGGER)
              .count();
      System.out.printf(
          "%s in a history: %.1f%% by half rise, %.1f%% ever, %.1f%% hidden; %.2f%% of"
              + " supernovae%n",
          junk,
          100 * tally.foundInTime(TRIGGER),
          100 * tally.foundEver(TRIGGER),
          100.0 * hidden / SOURCES,
          100 * tally.flagged(TRIGGER));
    }
  }

  private static List<ScoreTally.Best> bests(Source source, double meanJunk) {
    return IntStream.range(0, SOURCES)
        .parallel()
        .mapToObj(seed -> best(source, seed, meanJunk))
        .toList();
  }

  /** Junk comes on any day and in any band, and is as strong as that of {@code AgedSky}. */
  private static ScoreTally.Best best(Source source, long seed, double meanJunk) {
    SplittableRandom random = new SplittableRandom(seed);
    Campaign.Curve clean = TEN_YEARS.observe(source, random);
    List<Campaign.Point> points = new ArrayList<>(clean.points());
    double days = 365.25 * TEN_YEARS.years();
    double gapDays = days / meanJunk;
    for (double day = gapDays * random.nextExponential();
        day < days;
        day += gapDays * random.nextExponential()) {
      float error = 150;
      double snr = 5 / Math.pow(random.nextDouble(0.001, 1), 2.0 / 3);
      double flux = (random.nextBoolean() ? snr : -snr) * error;
      points.add(new Campaign.Point(day, random.nextInt(6), (float) flux, error));
    }
    points.sort(Comparator.comparingDouble(Campaign.Point::day));
    Campaign.Curve curve = new Campaign.Curve(points, clean.onsetDay(), clean.halfRisenDay());
    return ScoreTally.best(source.name(), curve, Double.POSITIVE_INFINITY);
  }
}
