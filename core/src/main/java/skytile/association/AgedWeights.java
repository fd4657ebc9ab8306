package skytile.association;

import java.util.Arrays;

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

  /** One-offs in a square unit, and the weight of a chance meeting with one. */
  private record Crowding(double density, double chance) {
    static Crowding at(double measured) {
      double density = Math.max(LEAST_DENSITY, measured);
      return new Crowding(density, CAUTION * density / (1 + density));
    }
  }

  private final Detections detections;
  private final Candidates candidates;
  private final Fit fit;
  private final OneOffs oneOffs;

  /** The variance of a detection's own place, for each chip and then each grade. */
  private final double[] ownVariances;

  /** For each chip, the parts of {@link #most} that follow from its density of one-offs. */
  private final Crowding[] ofChips;

  AgedWeights(Detections detections, Candidates candidates, Fit fit, OneOffs oneOffs) {
    this.detections = detections;
    this.candidates = candidates;
    this.fit = fit;
    this.oneOffs = oneOffs;
    ownVariances = new double[fit.variances().length * Detections.GRADES];
    Arrays.setAll(ownVariances, at -> ownVariance(at / Detections.GRADES, at % Detections.GRADES));
    ofChips = Arrays.stream(oneOffs.densities()).mapToObj(Crowding::at).toArray(Crowding[]::new);
  }

  private double ownVariance(int chip, int grade) {
    double measured = fit.ofGrades()[grade];
    double factor = Math.min(measured, Math.max(1, WIDE_GRADE_SHARE * measured));
    return Math.max(Calibration.LEAST_VARIANCE, fit.variances()[chip] * factor);
  }

  /** Of a gap. A strong detection's object may have been placed by weak ones. */
  double variance(int detection, int pair) {
    int chip = detections.chip(detection);
    double own = ownVariances[chip * Detections.GRADES + detections.grade(detection)];
    return own + Math.max(own, fit.variances()[chip]) / candidates.count(pair);
  }

  /** The chip's, or more where one-offs heap up, as round a bright star. */
  private Crowding crowding(int detection) {
    Crowding ofChip = ofChips[detections.chip(detection)];
    int surplus = candidates.oneOffs(detection) - CHANCE_SURPLUS;
    return surplus > 0
        ? Crowding.at(Math.max(ofChip.density(), surplus / candidates.area(detection)))
        : ofChip;
  }

  /** The most that the pair's object may weigh among the one-offs there. */
  double most(int detection, int pair) {
    Crowding crowding = crowding(detection);
    double returns = candidates.count(pair) - 1;
    double merit =
        1
            + MERIT_OF_RETURN * returns
            + MERIT_OF_FRESHNESS * (oneOffs.freshness(candidates.lastExposure(pair)) - 1);
    double reach = 1 + REACH_OF_RETURN * returns / (crowding.density() * crowding.density());
    return Math.max(
        merit * reach / crowding.chance(),
        LEAST_WEIGHT * fit.variances()[detections.chip(detection)]);
  }
}
