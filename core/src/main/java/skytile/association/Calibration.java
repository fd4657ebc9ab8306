package skytile.association;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import skytile.exposure.Decision;
import skytile.sky.Vector;

/**
 * Each chip's scatter and shift, fitted to the gaps between its detections and their nearest
 * centroids. Some of those pairs are chance, so the fit uses only medians.
 */
final class Calibration {
  private static final int ENOUGH_PAIRS = 30;

  /** A chip with this few pairs gets a shift of its own only if that fits so many times better. */
  private static final int FEW_PAIRS = 5;

  private static final double GAIN_WITH_FEW = 10;
  private static final double DEFAULT_VARIANCE = 0.3 * 0.3;
  private static final double LEAST_VARIANCE = 0.05 * 0.05;
  private static final int CLIPPING_ROUNDS = 3;

  private final Detections detections;
  private final Candidates candidates;

  /** For each chip, its detections that have a candidate. */
  private final List<int[]> paired;

  private final Vector[] shifts;
  private final double[] variances;

  Calibration(Detections detections, Candidates candidates, Scale scale) {
    this.detections = detections;
    this.candidates = candidates;
    int chips = detections.chips();
    paired = byChip().mapToObj(chip -> detections.ofChip(chip, candidates::any)).toList();
    double[] values = new double[detections.size()];
    double[][] skyGaps = new double[3][detections.size()];
    Chunks.forEach(detections.size(), (_, from, to) -> measure(from, to, values, skyGaps));
    double[] plain = statistics(values, Calibration::clippedVariance, DEFAULT_VARIANCE);
    Vector[] tried = medianShifts(skyGaps, scale);
    Chunks.forEach(detections.size(), (_, from, to) -> measureShifted(from, to, tried, values));
    double[] shifted = statistics(values, Calibration::clippedVariance, DEFAULT_VARIANCE);
    shifts = new Vector[chips];
    variances = new double[chips];
    for (int chip = 0; chip < chips; chip++) {
      boolean helps = shifted[chip] < plain[chip] / 2;
      shifts[chip] = helps ? tried[chip] : Decision.NO_SHIFT;
      variances[chip] = Math.max(LEAST_VARIANCE, helps ? shifted[chip] : plain[chip]);
      int[] some = paired.get(chip);
      if (some.length >= FEW_PAIRS && some.length < ENOUGH_PAIRS) {
        Vector own = medianShift(skyGaps, some, scale);
        double least = Math.max(misfit(some, own, values), variances[chip]);
        if (misfit(some, shifts[chip], values) > GAIN_WITH_FEW * least) {
          shifts[chip] = own;
        }
      }
    }
  }

  private static Vector medianShift(double[][] skyGaps, int[] some, Scale scale) {
    return new Vector(
        medianShift(new Sample(skyGaps[0], some), scale),
        medianShift(new Sample(skyGaps[1], some), scale),
        medianShift(new Sample(skyGaps[2], some), scale));
  }

  private static double medianShift(Sample gaps, Scale scale) {
    return Math.rint(gaps.at(gaps.size() / 2) * scale.unitMicroarcsec());
  }

  /** The median of these detections' values under a shift. It overwrites them. */
  private double misfit(int[] some, Vector shift, double[] values) {
    Candidates.Gap gap = candidates.new Gap();
    for (int detection : some) {
      int pair = gap.measureNearest(detection, shift);
      values[detection] = gap.squared() / candidates.widening(pair);
    }
    return new Sample(values, some).at(some.length / 2);
  }

  Vector shift(int detection) {
    return shifts[detections.chip(detection)];
  }

  /** Along one axis, in squared units of length. */
  double variance(int detection) {
    return variances[detections.chip(detection)];
  }

  /** As a {@link Decision} holds them: up to the last chip that has detections and a shift. */
  int[] shifts() {
    int[] all = new int[3 * shifts.length];
    int end = 0;
    for (int chip = 0; chip < shifts.length; chip++) {
      Vector shift = shifts[chip];
      if (detections.hasChip(chip) && shift.dot(shift) > 0) {
        all[3 * chip] = (int) shift.x();
        all[3 * chip + 1] = (int) shift.y();
        all[3 * chip + 2] = (int) shift.z();
        end = 3 * chip + 3;
      }
    }
    return Arrays.copyOf(all, end);
  }

  /** In sky order, so that the objects are read as they lie, and one large chip uses all cores. */
  private void measure(int from, int to, double[] values, double[][] skyGaps) {
    candidates.prefetch(from, to);
    Candidates.Gap gap = candidates.new Gap();
    for (int detection = from; detection < to; detection++) {
      if (candidates.any(detection)) {
        int pair = gap.measureNearest(detection, Decision.NO_SHIFT);
        values[detection] = gap.squared() / candidates.widening(pair);
        Vector onTheSky = gap.onTheSky();
        skyGaps[0][detection] = onTheSky.x();
        skyGaps[1][detection] = onTheSky.y();
        skyGaps[2][detection] = onTheSky.z();
      }
    }
  }

  private void measureShifted(int from, int to, Vector[] shiftOfChip, double[] values) {
    candidates.prefetch(from, to);
    Candidates.Gap gap = candidates.new Gap();
    for (int detection = from; detection < to; detection++) {
      if (candidates.any(detection)) {
        int pair = gap.measureNearest(detection, shiftOfChip[detections.chip(detection)]);
        values[detection] = gap.squared() / candidates.widening(pair);
      }
    }
  }

  /** The median gap along each axis of the sky's own frame, which a pole does not turn. */
  private Vector[] medianShifts(double[][] skyGaps, Scale scale) {
    ToDoubleFunction<Sample> median = sample -> medianShift(sample, scale);
    List<double[]> medians =
        Arrays.stream(skyGaps).map(axis -> statistics(axis, median, 0)).toList();
    return IntStream.range(0, paired.size())
        .mapToObj(
            chip -> new Vector(medians.get(0)[chip], medians.get(1)[chip], medians.get(2)[chip]))
        .toArray(Vector[]::new);
  }

  /** A statistic of each chip's values. A chip with too few takes the whole exposure's. */
  private double[] statistics(
      double[] valueOfDetection, ToDoubleFunction<Sample> statistic, double otherwise) {
    boolean isWholeNeeded =
        IntStream.range(0, paired.size())
            .anyMatch(chip -> detections.hasChip(chip) && paired.get(chip).length < ENOUGH_PAIRS);
    int[] all =
        IntStream.range(0, isWholeNeeded ? detections.size() : 0).filter(candidates::any).toArray();
    double whole =
        all.length < ENOUGH_PAIRS
            ? otherwise
            : statistic.applyAsDouble(new Sample(valueOfDetection, all));
    return byChip()
        .mapToObj(paired::get)
        .mapToDouble(
            some ->
                some.length < ENOUGH_PAIRS
                    ? whole
                    : statistic.applyAsDouble(new Sample(valueOfDetection, some)))
        .toArray();
  }

  private IntStream byChip() {
    IntStream chips = IntStream.range(0, detections.chips());
    return Chunks.count(detections.size()) > 1 ? chips.parallel() : chips;
  }

  /** Starts low, so that it settles on the true pairs and not on the chance ones. */
  private static double clippedVariance(Sample sample) {
    double median = sample.at(sample.size() / 4);
    for (int round = 0; round < CLIPPING_ROUNDS; round++) {
      median = sample.at(sample.countUpTo(8 * median) / 2);
    }
    return 1.5 * median;
  }
}
