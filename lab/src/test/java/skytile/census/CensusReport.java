package skytile.census;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Prints a Markdown table of the share of each group whose score passed each threshold. */
final class CensusReport {
  /** The first column counts any alert at all, which no score can beat. */
  private static final double[] THRESHOLDS = {-0.5, 0, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.7, 0.8};

  private CensusReport() {}

  static void print(String title, List<CensusTally> tallies) {
    List<CensusTally> outbursts = only(tallies, t -> t.star.kind == StarKind.OUTBURST);
    List<CensusTally> detected = only(tallies, t -> t.ever > CensusTally.NO_ALERT);
    List<CensusTally> others = only(detected, t -> t.star.kind.isOther());
    double[] highest = others.stream().mapToDouble(t -> t.ever).sorted().toArray();
    double atTarget = highest[highest.length - 1 - (highest.length - 1) / 10_000];
    double[] thresholds = Arrays.copyOf(THRESHOLDS, THRESHOLDS.length + 1);
    thresholds[THRESHOLDS.length] = atTarget;

    IO.println("\n## " + title + "\n");
    IO.println("The last threshold is the lowest that flags under 1 in 10,000 others.\n");
    IO.println(
        Arrays.stream(thresholds)
            .mapToObj(t -> t < 0 ? "any alert" : String.format(Locale.ROOT, "> %.3f", t))
            .collect(Collectors.joining(" | ", "| group | n | ", " |")));
    IO.println("| --- ".repeat(thresholds.length + 2) + "|");
    row("outbursts, by half the magnitudes", outbursts, t -> t.byHalfMag, thresholds);
    row("outbursts, by half the flux", outbursts, t -> t.byHalfFlux, thresholds);
    row("outbursts, by the peak", outbursts, t -> t.byPeak, thresholds);
    row("outbursts, ever", outbursts, t -> t.afterOnset, thresholds);
    row("outbursts, before the onset", outbursts, t -> t.beforeOnset, thresholds);
    List<CensusTally> seen = only(outbursts, t -> t.byHalfMag > CensusTally.NO_ALERT);
    row("seen by half the magnitudes", seen, t -> t.byHalfMag, thresholds);
    for (boolean known : List.of(true, false)) {
      row(
          known ? "seen, and detected before" : "seen, never detected before",
          only(seen, t -> (t.beforeOnset > CensusTally.NO_ALERT) == known),
          t -> t.byHalfMag,
          thresholds);
    }
    for (int third = 0; third < 3; third++) {
      int mag = 1 + third;
      int days = 20 + 60 * third;
      row(
          "seen, %s to %s mag".formatted(mag, mag + 1),
          only(seen, t -> within(t.star.outburst.orElseThrow().amplitudeMag(), mag, 1)),
          t -> t.byHalfMag,
          thresholds);
      row(
          "seen, %s to %s days".formatted(days, days + 60),
          only(seen, t -> within(t.star.outburst.orElseThrow().riseDays(), days, 60)),
          t -> t.byHalfMag,
          thresholds);
    }
    row("others, ever", others, t -> t.ever, thresholds);
    for (StarKind kind : StarKind.values()) {
      if (kind != StarKind.OUTBURST) {
        String name = kind + (kind.isOther() ? "" : " (not among the others)");
        row(name, only(detected, t -> t.star.kind == kind), t -> t.ever, thresholds);
      }
    }
  }

  private static boolean within(double value, int low, int width) {
    return value >= low && value < low + width;
  }

  private static List<CensusTally> only(List<CensusTally> tallies, Predicate<CensusTally> which) {
    return tallies.stream().filter(which).toList();
  }

  private static void row(
      String name,
      List<CensusTally> group,
      ToDoubleFunction<CensusTally> score,
      double[] thresholds) {
    IO.println(
        Arrays.stream(thresholds)
            .mapToLong(
                threshold -> group.stream().mapToDouble(score).filter(s -> s > threshold).count())
            .mapToObj(n -> String.format(Locale.ROOT, "%d (%.1f%%)", n, 100.0 * n / group.size()))
            .collect(Collectors.joining(" | ", "| " + name + " | " + group.size() + " | ", " |")));
  }
}
