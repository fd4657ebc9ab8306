package skytile.bench;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What a {@link ScatteredRun} reports, from samples that are taken as it goes. */
final class ScatteredFigures {
  /** All readers are on time while the last of them lags no more than this. */
  private static final double ON_TIME_SECONDS = 5;

  private static final int SAMPLES_A_LINE = 10;

  /**
   * The state at one moment.
   *
   * @param lags for each reader, the seconds since the oldest exposure set out that it lacks,
   *     falling
   */
  record Sample(double seconds, Following.Totals got, List<Double> lags, Processes.Usage usage) {
    double lagSeconds() {
      return lags.getFirst();
    }

    double bytesPerSecondSince(Sample before) {
      return (got.bytes() - before.got.bytes()) / (seconds - before.seconds);
    }

    String costSince(Sample before) {
      Processes.Usage used = usage.since(before.usage);
      double coreSeconds = used.coreSeconds() + used.mirrorCoreSeconds();
      double alerts = Math.max(1, got.alerts() - before.got.alerts());
      return String.format(
          Locale.ROOT,
          "%.0f MB/s on %.2f cores; an alert takes %.1f core-us, %.0f bytes sent, %.0f read from"
              + " disk and %.0f written",
          bytesPerSecondSince(before) / 1e6,
          coreSeconds / (seconds - before.seconds),
          coreSeconds / alerts * 1e6,
          (got.bytes() - before.got.bytes()) / alerts,
          used.diskBytesRead() / alerts,
          used.diskBytesWritten() / alerts);
    }
  }

  private final double calmSeconds;
  private final double backSeconds;
  private final List<Sample> samples = new ArrayList<>();

  /** Readers begin to leave at the first of these times, and come back at the second. */
  ScatteredFigures(double calmSeconds, double backSeconds) {
    this.calmSeconds = calmSeconds;
    this.backSeconds = backSeconds;
  }

  /** Prints a line now and then. */
  void add(Sample sample, PrintWriter out) {
    samples.add(sample);
    if (samples.size() > 1 && samples.size() % SAMPLES_A_LINE == 1) {
      out.printf(
          Locale.ROOT,
          "%4.0f s: the rear is %3.0f s behind; %s%n",
          sample.seconds,
          sample.lagSeconds(),
          sample.costSince(samples.get(samples.size() - 1 - SAMPLES_A_LINE)));
      out.flush();
    }
  }

  List<String> lines() {
    // The first half of the calm time warms the node up.
    Sample warm = firstFrom(calmSeconds / 2);
    Sample calm = firstFrom(calmSeconds);
    Sample back = firstFrom(backSeconds);
    Sample last = samples.getLast();
    Sample lastLate = lastLate(back, 0);
    return List.of(
        "calm: " + calm.costSince(warm),
        "behind: " + lastLate.costSince(back),
        String.format(
            Locale.ROOT,
            "rate while behind: %.2f of the calm rate",
            lastLate.bytesPerSecondSince(back) / calm.bytesPerSecondSince(warm)),
        String.format(
            Locale.ROOT,
            "half of the readers were late for %.0f s, and a tenth for %.0f s",
            lastLate(back, 0.5).seconds - back.seconds,
            lastLate(back, 0.1).seconds - back.seconds),
        last.lagSeconds() > ON_TIME_SECONDS
            ? String.format(
                Locale.ROOT,
                "on time again: not in %.0f s; the rear went from %.0f s behind to %.0f",
                last.seconds - back.seconds,
                back.lagSeconds(),
                last.lagSeconds())
            : String.format(
                Locale.ROOT,
                "on time again: after %.0f s, from %.0f s behind",
                lastLate.seconds - back.seconds,
                back.lagSeconds()));
  }

  /** The last at which more than a share of the readers were late. */
  private Sample lastLate(Sample back, double share) {
    return samples.reversed().stream()
        .filter(it -> it.seconds > back.seconds)
        .filter(it -> it.lags.get((int) (share * it.lags.size())) > ON_TIME_SECONDS)
        .findFirst()
        .orElse(samples.get(samples.indexOf(back) + 1));
  }

  private Sample firstFrom(double seconds) {
    return samples.stream().filter(it -> it.seconds >= seconds).findFirst().orElseThrow();
  }
}
