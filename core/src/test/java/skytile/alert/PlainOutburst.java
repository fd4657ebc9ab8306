package skytile.alert;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import skytile.alert.Campaign.Point;

/**
 * The outburst score of recipe 2 as docs/reference/alerts.md gives it, with no thought for speed.
 */
record PlainOutburst(List<Point> past, List<Point> curve) {
  /** Of the curve's last point. All its points must be measured. */
  static double of(List<Point> curve) {
    double best = 0;
    for (int days : new int[] {15, 40, 90}) {
      List<Point> past =
          curve.stream().filter(p -> curve.getLast().day() - p.day() > days).toList();
      if (!past.isEmpty()) {
        List<Point> kept = new ArrayList<>(curve);
        curve.stream()
            .skip(past.size())
            .filter(
                p ->
                    Math.abs(p.flux()) > 30.0 * curve.getLast().flux()
                        && p.day() < curve.getLast().day())
            .findFirst()
            .ifPresent(kept::remove);
        best = Math.max(best, new PlainOutburst(past, kept).score(days == 90 ? 1 : 0));
      }
    }
    return best;
  }

  private double score(double isLongest) {
    List<Point> recent = curve.subList(past.size(), curve.size());
    List<Integer> starts = nightStarts(recent);
    long run = starts.reversed().stream().takeWhile(i -> excess(recent.get(i)) > 0).count();
    if (run < 2 || excess(curve.getLast()) == 0) {
      return 0;
    }
    double growth = 0;
    double fallen = 0;
    double moved = 0.1;
    for (int i = past.size(); i < curve.size(); i++) {
      List<Point> earlier = inBand(curve.subList(0, i), curve.get(i).band());
      if (!earlier.isEmpty()) {
        double step = step(earlier.getLast(), curve.get(i));
        growth = 0.65 * growth + 0.35 * step;
        fallen += step < 0 ? -step : 0;
        moved += Math.abs(step);
      }
    }
    long flips =
        IntStream.range(1, past.size())
            .filter(i -> past.get(i).flux() < 0 != past.get(i - 1).flux() < 0)
            .count();
    double[] snrs =
        past.stream().mapToDouble(p -> Math.abs(p.flux()) / p.fluxErr()).sorted().toArray();
    double faintness = Arrays.stream(snrs).map(snr -> Math.min(1, 5 / snr)).average().orElseThrow();
    Point now = curve.getLast();
    double nightBefore = excess(recent.get(starts.getLast() - 1));
    double second = snrs.length < 2 ? 0 : snrs[snrs.length - 2];
    double[][] table = {
      {excess(now), 0.5, 0.8, -0.4, 5.9, -0.7},
      {(double) run, 1.35, 3.7, -1.2, -0.3, 4.5},
      {(double) run, 2.2, 11, 0.9, -0.6, 4},
      {nightBefore, 0.91, 0.98, -1.1, -1.5, -3.6},
      {growth, 0.07, 0.195, 2.6, 1, 0.4},
      {fallen / moved, 0, 0.05, 0.2, 1, -3.5},
      {fallen / moved, 0.085, 0.22, -0.9, 0.1, -3.3},
      {recent.size(), 3, 8, 0.1, -0.5, 3.5},
      {recent.size(), 8, 21, 1.1, 0.5, 3.4},
      {negativeShare(recent), 0, 0.33, -1.2, 0.8, -4.5},
      {past.getLast().day() - past.getFirst().day(), 6, 470, 6.1, 4, 2.4},
      {nightStarts(past).size(), 6, 103, 0.7, 2.5, 3.2},
      {(double) flips, 1.7, 8.5, 4.9, 3.5, -0.1},
      {negativeShare(past), 0, 0.04, 1.1, -2.9, 3.3},
      {roughness(), 0.076, 0.137, 6, 1.7, 0.7},
      {reversalShare(), 0.38, 0.7, 2.2, 3.9, -0.2},
      {5 / second, 0.17, 0.71, -3.3, 0.3, 0.8},
      {faintness, 0.625, 0.777, 3.1, 2.5, 0.4},
      {second * now.fluxErr() / now.flux(), 0.124, 0.386, -3.3, -5.3, -1.4},
      {second * now.fluxErr() / now.flux(), 0.36, 0.755, 0.9, -3.8, -3.9},
      {isLongest, 0, 1, -1.5, -3.3, -2},
    };
    double[] sums = {-11.6, -7.8, -10.5};
    for (double[] row : table) {
      Arrays.setAll(sums, i -> sums[i] + term(row[3 + i], row[0], row[1], row[2]));
    }
    sums[0] = Math.max(sums[0], term(10.6, roughness(), 0.04, 0.025) - 11.6);
    double shortfall = Arrays.stream(sums).filter(sum -> sum < 0).sum();
    double x = 0.6 * (shortfall < 0 ? shortfall : Arrays.stream(sums).min().orElseThrow());
    return 0.5 + 0.5 * x / (1 + Math.abs(x));
  }

  private double roughness() {
    double sum = 0.4;
    int count = 2;
    for (int i = 0; i < past.size(); i++) {
      List<Point> earlier = inBand(past.subList(0, i), past.get(i).band());
      double gap = earlier.isEmpty() ? 0 : past.get(i).day() - earlier.getLast().day();
      if (gap > 0.5 && gap < 20) {
        sum += Math.abs(step(earlier.getLast(), past.get(i)));
        count++;
      }
    }
    return sum / count;
  }

  private double reversalShare() {
    double reversals = 1;
    int quick = 2;
    for (int band = 0; band < Past.BANDS; band++) {
      List<Point> own = inBand(past, band);
      double lastMove = 0;
      for (int i = 1; i < own.size(); i++) {
        double gap = own.get(i).day() - own.get(i - 1).day();
        double move = (double) own.get(i).flux() - own.get(i - 1).flux();
        if (gap > 0.5 && Math.abs(move) > 3.0 * own.get(i).fluxErr()) {
          quick += lastMove != 0 && gap < 30 ? 1 : 0;
          reversals += lastMove * move < 0 && gap < 30 ? 1 : 0;
          lastMove = move;
        }
      }
    }
    return reversals / quick;
  }

  private static double negativeShare(List<Point> points) {
    return (double) points.stream().filter(p -> p.flux() < 0).count() / points.size();
  }

  private static double step(Point from, Point to) {
    return ((double) to.flux() - from.flux())
        / ((double) Math.abs(to.flux()) + Math.abs(from.flux()));
  }

  private double excess(Point point) {
    List<Point> kept = new ArrayList<>(past);
    kept.remove(Collections.max(past, Comparator.comparingDouble(p -> Math.abs(p.flux()))));
    List<Point> own = inBand(kept, point.band());
    double borrowed = largest(kept) / (2 + 2 * own.size());
    double ceiling = Math.max(5.0 * point.fluxErr(), Math.max(largest(own), borrowed));
    return point.flux() > ceiling ? 1 - ceiling / point.flux() : 0;
  }

  private static List<Integer> nightStarts(List<Point> points) {
    return IntStream.range(0, points.size())
        .filter(i -> i == 0 || points.get(i).day() - points.get(i - 1).day() > 0.5)
        .boxed()
        .toList();
  }

  private static List<Point> inBand(List<Point> points, int band) {
    return points.stream().filter(p -> p.band() == band).toList();
  }

  private static double largest(List<Point> points) {
    return points.stream().mapToDouble(p -> Math.abs(p.flux())).max().orElse(0);
  }

  private static double term(double weight, double value, double from, double to) {
    return weight * Math.min(1, Math.max(0, (value - from) / (to - from)));
  }
}
