package skytile.association;

import org.jspecify.annotations.Nullable;

/** How much likelier a detection is to be each of its candidates than to be a new source. */
final class Odds {
  /** A twin, one source reported twice, is taken to be this much rarer than a single report. */
  private static final double TWIN_COST = 100;

  /** In recipe 4 a higher count makes a twin no likelier, or it would swallow close neighbours. */
  private static final double TWINS_MOST_COUNT = 5;

  /** The weight of an object's having moved on, against its staying at its centroid. */
  private static final double MOVERS = 0.3;

  /** The share of a mover's squared drift by which its place ahead is in doubt, in recipe 4. */
  private static final double DRIFT_DOUBT = 0.01;

  /** How much rarer than a perfect match a close neighbour is that has no object of its own. */
  private static final double HIDDEN_NEIGHBOUR_COST = 300;

  /** New sources for each square unit, where there is over one detection for each. */
  private static final double PILE_UP = 3;

  /** The same where there is one for every 30, which is ten times as many as in the plane. */
  private static final double THRONG = 0.1;

  private static final double CELL_SQUARE_ARCSEC = 664;

  private final Detections detections;
  private final Candidates candidates;
  private final Fit calibration;
  private final Scale scale;
  private final double radiusChordSquared;
  private final double halfRadiusChordSquared;
  private final double[] ofPair;

  /** Null under {@link Rule#BY_COUNT}. */
  private final @Nullable AgedWeights aged;

  Odds(Detections detections, Candidates candidates, Fit calibration, Scale scale) {
    this.detections = detections;
    this.candidates = candidates;
    this.calibration = calibration;
    this.scale = scale;
    radiusChordSquared = scale.chordSquared(Scale.RADIUS);
    halfRadiusChordSquared = scale.chordSquared(Scale.RADIUS / 2);
    aged =
        calibration
            .oneOffs()
            .map(oneOffs -> new AgedWeights(detections, candidates, calibration, oneOffs))
            .orElse(null);
    ofPair = new double[candidates.pairs()];
    Chunks.forEach(detections.size(), (_, from, to) -> weigh(from, to));
  }

  private void weigh(int from, int to) {
    candidates.prefetch(from, to);
    Candidates.Gap gap = candidates.new Gap();
    for (int detection = from; detection < to; detection++) {
      for (int pair = candidates.start(detection); pair < candidates.end(detection); pair++) {
        ofPair[pair] = odds(detection, pair, fit(gap, detection, pair), 1);
      }
    }
  }

  /** How well the detection's place suits the object, be that still or moving. */
  private double fit(Candidates.Gap gap, int detection, int pair) {
    double squared = gap.measure(detection, pair, calibration.shift(detections.chip(detection)));
    double variance = variance(detection, pair);
    double aheadVariance = aged == null ? variance : variance + DRIFT_DOUBT * gap.driftSquared();
    return withinRadius(squared, variance)
        + MOVERS * withinRadius(gap.aheadSquared(), aheadVariance);
  }

  /** The odds by the object's count, over a cost. Recipe 4 holds them to what its age allows. */
  private double odds(int detection, int pair, double fit, double cost) {
    double byCount = candidates.count(pair) * fit / newSources(detection) / cost;
    return aged == null || fit == 0 ? byCount : Math.min(byCount, aged.most(detection, pair) * fit);
  }

  private double variance(int detection) {
    return calibration.variances()[detections.chip(detection)];
  }

  private double variance(int detection, int pair) {
    return aged == null
        ? variance(detection) * candidates.widening(pair)
        : aged.variance(detection, pair);
  }

  private static double withinRadius(double squared, double variance) {
    return squared > Scale.RADIUS * Scale.RADIUS ? 0 : density(squared, variance);
  }

  /** Above 0 just where the detection is within the radius of the centroid or the place ahead. */
  double of(int pair) {
    return ofPair[pair];
  }

  /** The odds that the detection is a second report of the pair's object. They are no higher. */
  double ofTwin(int detection, int pair) {
    double surplus = aged == null ? 1 : Math.max(1, candidates.count(pair) / TWINS_MOST_COUNT);
    return odds(detection, pair, fit(candidates.new Gap(), detection, pair), TWIN_COST * surplus);
  }

  /**
   * Whether as many anchors as a detection may have candidates lie within the radius of it. Ten
   * years of junk can fill the radius, so recipe 4 asks for four times that density, except in a
   * throng.
   */
  boolean isFull(int detection) {
    boolean isStrict = aged != null && newSources(detection) <= THRONG;
    return candidates.end(detection) - candidates.start(detection) == Candidates.MOST
        && candidates.anchoredWithin(
                detection, isStrict ? halfRadiusChordSquared : radiusChordSquared)
            == Candidates.MOST;
  }

  /** Whether a detection that joined no object is a second report of a founder this near. */
  boolean isTwin(int detection, int founder, double chordSquared) {
    double squared = scale.lengthSquared(chordSquared);
    double variance = variance(detection) + variance(founder);
    return squared < 0.1 * 0.1
        || density(squared, variance) / newSources(detection) > TWIN_COST
        || newSources(detection) > PILE_UP;
  }

  /** The pair with the least gap, once the chip's shift is taken off. */
  int nearestPair(int detection) {
    return candidates.new Gap()
        .measureNearest(detection, calibration.shift(detections.chip(detection)));
  }

  /**
   * The chosen object's share of all odds, in 255ths. A new source has odds of 1, and a neighbour
   * that hides in the object has odds that do not fall with the gap.
   *
   * @param object by its place among the known ones, or negative for a new one
   */
  byte confidence(int detection, int object) {
    double chosen = object < 0 ? 1 : 0;
    double all = 1;
    double hidden = 0;
    for (int pair = candidates.start(detection); pair < candidates.end(detection); pair++) {
      if (candidates.object(pair) == object) {
        chosen = ofPair[pair];
        hidden =
            odds(detection, pair, density(0, variance(detection, pair)), 1) / HIDDEN_NEIGHBOUR_COST;
      }
      all += ofPair[pair];
    }
    return (byte) (int) Math.rint(255 * (chosen / (all + hidden)));
  }

  /** Student's t with 4 degrees of freedom, in the plane: positions have heavy tails. */
  private static double density(double squared, double variance) {
    double t = 1 + squared / (4 * variance);
    return 1 / (2 * Math.PI * variance * t * t * t);
  }

  /** For each square unit of length. Where detections crowd, so do sources not yet seen. */
  private double newSources(int detection) {
    double unit = scale.unitArcsec();
    return 0.002 + 3 * (detections.crowd(detection) - 1) * unit * unit / CELL_SQUARE_ARCSEC;
  }
}
