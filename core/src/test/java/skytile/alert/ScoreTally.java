package skytile.alert;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import skytile.exposure.Curve;

/** The highest outburst scores of a population, and the trade that they allow. */
record ScoreTally(List<Best> outbursts, List<Best> others) {
  /**
   * One object's highest scores.
   *
   * @param inTime from an outburst's onset until it is half risen
   * @param nightsInTime on how many nights of that span it was detected
   */
  record Best(String kind, float ever, float inTime, int nightsInTime) {}

  /** Scores each detection from those of the days before it, as far back as memory goes. */
  static Best best(String kind, Campaign.Curve curve, double memoryDays) {
    Outburst outburst = new Outburst(OutburstFormula.RECIPE_2);
    History history = new History();
    List<Campaign.Point> points = curve.points();
    float ever = 0;
    float inTime = 0;
    int nights = 0;
    double lastDay = Double.NEGATIVE_INFINITY;
    for (int n = 0, oldest = 0; n < points.size(); n++) {
      Campaign.Point point = points.get(n);
      while (point.day() - points.get(oldest).day() > memoryDays) {
        oldest++;
        history.size = 0;
      }
      points.subList(oldest + history.size, n).forEach(earlier -> append(history, earlier));
      float score = score(outburst, history, point);
      ever = Math.max(ever, score);
      if (point.day() >= curve.onsetDay() && point.day() <= curve.halfRisenDay()) {
        inTime = Math.max(inTime, score);
        nights += point.day() - lastDay > 0.5 ? 1 : 0;
        lastDay = point.day();
      }
    }
    return new Best(kind, ever, inTime, nights);
  }

  static float score(Outburst outburst, History history, Campaign.Point point) {
    history.earlier = history.size;
    return outburst.score(history, point.day(), point.band(), point.flux(), point.fluxErr());
  }

  static void append(History history, Campaign.Point point) {
    Curve one = new Curve(false, 0);
    one.mjd[0] = point.day();
    one.band[0] = (byte) point.band();
    one.flux[0] = point.flux();
    one.fluxErr[0] = point.fluxErr();
    history.append(one, 0, 1);
  }

  /** The lowest threshold that no more than this share of the others ever passes. */
  double thresholdFor(double flaggedShare) {
    double[] scores = others.stream().mapToDouble(Best::ever).toArray();
    Arrays.sort(scores);
    return scores[scores.length - 1 - (int) (flaggedShare * scores.length)];
  }

  double foundInTime(double threshold) {
    return share(outbursts.stream().filter(best -> best.inTime > threshold).count(), outbursts);
  }

  double foundEver(double threshold) {
    return share(outbursts.stream().filter(best -> best.ever > threshold).count(), outbursts);
  }

  double flagged(double threshold) {
    return share(others.stream().filter(best -> best.ever > threshold).count(), others);
  }

  /** What no score can beat, if it needs so many nights of the rise. */
  double seenInTime(int nights) {
    return share(outbursts.stream().filter(best -> best.nightsInTime >= nights).count(), outbursts);
  }

  Map<String, Long> flaggedByKind(double threshold) {
    return others.stream()
        .filter(best -> best.ever > threshold)
        .collect(Collectors.groupingBy(Best::kind, TreeMap::new, Collectors.counting()));
  }

  private static double share(long count, List<Best> of) {
    return (double) count / of.size();
  }
}
