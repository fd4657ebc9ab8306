package skytile.verify;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * Recipe 4's odds, which know a detection's strength, an object's age and the one-offs around. It
 * is written from docs/reference/association.md alone, and keeps that page's names and constants.
 */
final class AgeWeighing implements Weighing {
  private static final double[] GRADE_STRENGTHS = {7, 12, 25};
  private static final int LEAST_GRADED_DETECTIONS = 3;

  private final SentExposure sent;
  private final ReferenceOneOffs oneOffs;

  /** How much each grade's variance differs from its chip's. */
  private final double[] factors = new double[GRADE_STRENGTHS.length + 1];

  AgeWeighing(SentExposure sent, List<List<Pairing>> candidates, ChipFit[] fits, double unit) {
    this.sent = sent;
    oneOffs = new ReferenceOneOffs(sent, candidates, unit);
    Arrays.setAll(factors, grade -> factor(grade, candidates, fits, unit));
  }

  @Override
  public Odds of(int row, Pairing.Gap gap, double chipVariance, double newSourceDensity) {
    int n = gap.object().detections;
    double w = factors[grade(row)];
    double own = Math.max(ChipFit.MIN_VARIANCE, chipVariance * Math.min(w, Math.max(1, 0.6 * w)));
    double variance = own + Math.max(own, chipVariance) / n;
    double fit =
        Weighing.cutOff(gap.squared(), variance)
            + MOVER_WEIGHT
                * Weighing.cutOff(gap.aheadSquared(), variance + 0.01 * gap.driftSquared());
    double exactFit = Weighing.studentT(0, variance);

    double rho = oneOffs.density(row);
    double merit = 1 + 2.0 * (n - 1) + 0.15 * (oneOffs.freshness(gap.object()) - 1);
    double reach = 1 + 0.001 * (n - 1) / (rho * rho);
    double most = Math.max(merit * reach / (10 * rho / (1 + rho)), 18 * chipVariance);
    return new Odds(
        Math.min(n * fit / newSourceDensity, most * fit),
        Math.min(n * fit / newSourceDensity / (TWIN_RARITY * Math.max(1, n / 5.0)), most * fit),
        Math.min(n * exactFit / newSourceDensity, most * exactFit));
  }

  /** Item 6 of step 2. */
  private double factor(int grade, List<List<Pairing>> candidates, ChipFit[] fits, double unit) {
    double[] sample =
        sent.rows()
            .filter(row -> grade(row) == grade && !candidates.get(row).isEmpty())
            .mapToObj(row -> gradedValue(candidates.get(row), fits[sent.chip(row)], unit))
            .flatMapToDouble(value -> value)
            .sorted()
            .toArray();
    return sample.length < ChipFit.MIN_SAMPLE ? 1 : ChipFit.scatter(sample);
  }

  /** One value, or none. */
  private static DoubleStream gradedValue(List<Pairing> near, ChipFit fit, double unit) {
    Pairing.Gap gap = Pairing.nearest(near, fit.commonShift(), unit);
    return gap.object().detections < LEAST_GRADED_DETECTIONS
        ? DoubleStream.empty()
        : DoubleStream.of(gap.misfit() / fit.variance());
  }

  private int grade(int row) {
    int reached = 0;
    for (double strength : GRADE_STRENGTHS) {
      reached += sent.strength(row) >= strength ? 1 : 0;
    }
    return reached;
  }
}
