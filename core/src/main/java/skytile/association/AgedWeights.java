package skytile.association;

/**
 * What {@link Rule#BY_AGE} expects of a pair: how far apart, and how likely beside the {@link
 * OneOffs} that a new source might fall on by chance. journal/matching-by-age.md has what each term
 * gains.
 */
final class AgedWeights {
  /** So that a field without one-offs needs no case of its own. It bounds no weight. */
  private static final double LEAST_DENSITY = 0.0001;

  /** Part of a weak grade's wider scatter is already in the heavy tail of the density. */
  private static final double WIDE_GRADE_SHARE = 0.6;

  /** So many one-offs beside a detection are too few to show a heap. */
  private static final int CHANCE_SURPLUS = 2;

  /** What each detection after the first adds to an object's merit, which starts at 1. */
  private static final double MERIT_OF_RETURN = 2;

  private static final double MERIT_OF_FRESHNESS = 0.15;

  /** Where one-offs are few, an object that has often returned can afford its far outliers. */
  private static final double REACH_OF_RETURN = 0.001;

  /** It sets how often a new source gets a false history, against how often a rare one is split. */
  private static final double CAUTION = 10;

  /** Times the chip's variance. So poor positions never keep a source from its own one-off. */
  private static final double LEAST_WEIGHT = 18;

  private final Detections detections;
  private final Candidates candidates;
  private final Fit fit;
  private final OneOffs oneOffs;

  /** For each detection, or 0 until it is first needed. Threads that race write the same. */
  private final double[] densities;

  AgedWeights(Detections detections, Candidates candidates, Fit fit, OneOffs oneOffs) {
    this.detections = detections;
    this.candidates = candidates;
    this.fit = fit;
    this.oneOffs = oneOffs;
    densities = new double[detections.size()];
  }

  /** Of a gap. A strong detection's object may have been placed by weak ones. */
  double variance(int detection, int pair) {
    double ofChip = fit.variances()[detections.chip(detection)];
    double measured = fit.ofGrades()[detections.grade(detection)];
    double factor = Math.min(measured, Math.max(1, WIDE_GRADE_SHARE * measured));
    double own = Math.max(Calibration.LEAST_VARIANCE, ofChip * factor);
    return own + Math.max(own, ofChip) / candidates.count(pair);
  }

  /** One-offs in a square unit: the chip's, or more where they heap up, as round a bright star. */
  private double density(int detection) {
    int surplus = candidates.oneOffs(detection) - CHANCE_SURPLUS;
    double local = surplus > 0 ? surplus / candidates.area(detection) : 0;
    return Math.max(
        LEAST_DENSITY, Math.max(oneOffs.densities()[detections.chip(detection)], local));
  }

  /** The most that the pair's object may weigh among the one-offs there. */
  double most(int detection, int pair) {
    if (densities[detection] == 0) {
      densities[detection] = density(detection);
    }
    double density = densities[detection];
    double returns = candidates.count(pair) - 1;
    double merit =
        1
            + MERIT_OF_RETURN * returns
            + MERIT_OF_FRESHNESS * (oneOffs.freshness(candidates.lastExposure(pair)) - 1);
    double reach = 1 + REACH_OF_RETURN * returns / (density * density);
    double chance = CAUTION * density / (1 + density);
    return Math.max(
        merit * reach / chance, LEAST_WEIGHT * fit.variances()[detections.chip(detection)]);
  }
}
