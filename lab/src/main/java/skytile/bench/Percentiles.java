package skytile.bench;

import java.util.Locale;
import java.util.stream.DoubleStream;

/** The median, 99th percentile and worst of some figures, each of them one that was measured. */
public record Percentiles(double median, double p99, double worst) {
  public static Percentiles of(DoubleStream figures) {
    double[] sorted = figures.sorted().toArray();
    return new Percentiles(
        sorted[sorted.length / 2],
        sorted[Math.toIntExact(ninetyNinePercent(sorted.length)) - 1],
        sorted[sorted.length - 1]);
  }

  /** The fewest that make 99% of so many. */
  public static long ninetyNinePercent(long count) {
    return Math.ceilDiv(99 * count, 100);
  }

  public String in(String unit) {
    return String.format(
        Locale.ROOT,
        "median %.3f%s, 99th percentile %.3f%s, worst %.3f%s",
        median,
        unit,
        p99,
        unit,
        worst,
        unit);
  }
}
