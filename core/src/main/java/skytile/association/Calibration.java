package skytile.association;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.association.Misfits.Chips;

/**
 * Each chip's scatter and shift, fitted to the gaps between its detections and their nearest
 * centroids. Some of those pairs are chance, so the fit uses only medians. It takes two passes: the
 * first gives shifts to try, and the second shows whether they help.
 */
final class Calibration {
  private record FirstPass(double variance, int[] shift) {}

  /** The fewest values from which a statistic is taken. */
  static final int ENOUGH = 30;

  /** A chip with this few pairs gets a shift of its own only if that fits so many times better. */
  private static final int FEW_PAIRS = 5;

  private static final double GAIN_WITH_FEW = 10;
  private static final double DEFAULT_VARIANCE = 0.3 * 0.3;
  static final double LEAST_VARIANCE = 0.05 * 0.05;
  private static final int CLIPPING_ROUNDS = 3;

  private final PairedRows paired;
  private final BitSet present;
  private final int chips;
  private final Misfits plain;

  private Calibration(PairedRows paired, BitSet present) {
    this.paired = paired;
    this.present = present;
    chips = present.length();
    plain = Misfits.unshifted(paired, chips);
  }

  /**
   * Fits an exposure.
   *
   * @param present the chips that have detections. No other gets a shift
   */
  static Fit fit(PairedRows paired, BitSet present) {
    return new Calibration(paired, present).fit();
  }

  private Fit fit() {
    // Counting them takes one thread, while the steps below leave some cores idle.
    var oneOffs = Chunks.meanwhile(paired.detections().size(), this::oneOffs);
    List<FirstPass> first =
        statistics(
            some -> new FirstPass(clippedVariance(plain.sample(some)), plain.medianShift(some)),
            new FirstPass(DEFAULT_VARIANCE, new int[3]));
    Misfits tried = plain.shiftedBy(chip -> Optional.of(first.get(chip).shift()));
    // A chip with few pairs has tried the whole exposure's shift, and now tries its own.
    Misfits own = plain.shiftedBy(this::ownShift);
    List<Double> shifted =
        statistics(some -> clippedVariance(tried.sample(some)), DEFAULT_VARIANCE);
    int[] shifts = new int[3 * chips];
    double[] variances = new double[chips];
    BitSet helped = new BitSet();
    for (int chip = present.nextSetBit(0); chip >= 0; chip = present.nextSetBit(chip + 1)) {
      double unshifted = first.get(chip).variance();
      boolean helps = shifted.get(chip) < unshifted / 2;
      double variance = Math.max(LEAST_VARIANCE, helps ? shifted.get(chip) : unshifted);
      variances[chip] = variance;
      helped.set(chip, helps);
      if (isThin(chip)
          && (helps ? tried : plain).median(chip)
              > GAIN_WITH_FEW * Math.max(own.median(chip), variance)) {
        System.arraycopy(ownShift(chip).orElseThrow(), 0, shifts, 3 * chip, 3);
      } else if (helps) {
        System.arraycopy(first.get(chip).shift(), 0, shifts, 3 * chip, 3);
      }
    }
    double[] ofGrades =
        paired.rule() == Rule.BY_COUNT
            ? new double[0]
            : ofGrades(variances, chip -> helped.get(chip) ? tried : plain);
    return new Fit(shifts, variances, ofGrades, oneOffs.get());
  }

  private Optional<OneOffs> oneOffs() {
    return Optional.of(paired)
        .filter(it -> it.rule() != Rule.BY_COUNT)
        .map(it -> OneOffs.about(it, chips));
  }

  /** How the scatter follows the strength, given the misfits that each variance came from. */
  private double[] ofGrades(double[] variances, IntFunction<Misfits> misfitsOfChip) {
    List<DoubleArrayList> byGrade =
        Stream.generate(DoubleArrayList::new).limit(Detections.GRADES).toList();
    present.stream()
        .forEach(chip -> misfitsOfChip.apply(chip).dealByGrade(chip, variances[chip], byGrade));
    return inParallelIfMany(IntStream.range(0, byGrade.size()))
        .mapToObj(byGrade::get)
        .mapToDouble(
            some ->
                some.size() < ENOUGH
                    ? 1
                    : clippedVariance(new Sample(some.elements(), 0, some.size())))
        .toArray();
  }

  private int pairs(int chip) {
    return plain.count(Chips.only(chip));
  }

  private boolean isThin(int chip) {
    return pairs(chip) >= FEW_PAIRS && pairs(chip) < ENOUGH;
  }

  private Optional<int[]> ownShift(int chip) {
    return isThin(chip) ? Optional.of(plain.medianShift(Chips.only(chip))) : Optional.empty();
  }

  /** A statistic of each chip. A chip with too few pairs takes the whole exposure's. */
  private <T> List<T> statistics(Function<Chips, T> statistic, T otherwise) {
    Chips all = new Chips(0, chips);
    boolean isWholeNeeded = present.stream().anyMatch(chip -> pairs(chip) < ENOUGH);
    T whole = isWholeNeeded && plain.count(all) >= ENOUGH ? statistic.apply(all) : otherwise;
    return inParallelIfMany(IntStream.range(0, chips))
        .mapToObj(chip -> pairs(chip) < ENOUGH ? whole : statistic.apply(Chips.only(chip)))
        .toList();
  }

  private IntStream inParallelIfMany(IntStream tasks) {
    return Chunks.count(paired.detections().size()) > 1 ? tasks.parallel() : tasks;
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
