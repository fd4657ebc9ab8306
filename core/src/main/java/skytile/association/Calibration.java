package skytile.association;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.sky.Vector;

/**
 * Each chip's scatter and shift, fitted to the gaps between its detections and their nearest
 * centroids. Some of those pairs are chance, so the fit uses only medians. Those do not depend on
 * the order of the gaps, so they may be measured in any pieces. It takes two passes: the first
 * gives shifts to try, and the second shows whether they help.
 */
public final class Calibration {
  /**
   * The first pass over a piece, with no shift.
   *
   * @param onTheSky three for each misfit: its gap along the axes of the sky's own frame, which a
   *     pole does not turn, in micro-arcseconds. Rounding keeps their order, and so their median
   * @param census empty under {@link Rule#BY_COUNT}
   */
  public record Gaps(Misfits plain, int[] onTheSky, Optional<OneOffs.Census> census) {}

  /**
   * The shifts of the second pass, as in {@link Fit}.
   *
   * @param thinChips those with few pairs, which try the whole exposure's shift and also their own
   */
  public record Trial(int[] tried, int[] thinChips, int[] own) {}

  /** The second pass over a piece. */
  public record Shifted(Misfits tried, Misfits own) {}

  /** The chips from one up to another. */
  private record Chips(int from, int to) {
    static Chips only(int chip) {
      return new Chips(chip, chip + 1);
    }
  }

  private record FirstPass(double variance, int[] shift) {}

  /** The fewest values from which a statistic is taken. */
  static final int ENOUGH = 30;

  /** A chip with this few pairs gets a shift of its own only if that fits so many times better. */
  private static final int FEW_PAIRS = 5;

  private static final double GAIN_WITH_FEW = 10;
  private static final double DEFAULT_VARIANCE = 0.3 * 0.3;
  static final double LEAST_VARIANCE = 0.05 * 0.05;
  private static final int CLIPPING_ROUNDS = 3;

  /** A squared shift, over the variance. With normal errors, one begins to help at about 0.4. */
  private static final double HARMLESS_SHIFT = 0.25;

  private final BitSet present;
  private final List<Gaps> gaps;
  private final List<Misfits> plain;
  private final int[] pairs;
  private final int allPairs;
  private final List<FirstPass> first;
  private final Trial trial;
  private final Optional<OneOffs> oneOffs;

  /**
   * Takes in the first pass.
   *
   * @param present the chips that have detections
   */
  Calibration(BitSet present, List<Gaps> gaps) {
    this.present = present;
    this.gaps = gaps;
    plain = gaps.stream().map(Gaps::plain).toList();
    pairs = new int[present.length()];
    Arrays.setAll(pairs, chip -> count(plain, Chips.only(chip)));
    allPairs = Arrays.stream(pairs).sum();
    List<OneOffs.Census> counted = gaps.stream().flatMap(one -> one.census().stream()).toList();
    oneOffs = counted.isEmpty() ? Optional.empty() : Optional.of(OneOffs.of(counted, pairs.length));
    first =
        statistics(
            chips -> new FirstPass(clippedVariance(sample(plain, chips)), medianShift(chips)),
            new FirstPass(DEFAULT_VARIANCE, new int[3]));
    trial =
        new Trial(
            new int[3 * pairs.length],
            present.stream().filter(this::isThin).toArray(),
            new int[3 * pairs.length]);
    for (int chip = 0; chip < pairs.length; chip++) {
      System.arraycopy(first.get(chip).shift(), 0, trial.tried(), 3 * chip, 3);
    }
    for (int chip : trial.thinChips()) {
      System.arraycopy(medianShift(Chips.only(chip)), 0, trial.own(), 3 * chip, 3);
    }
  }

  Trial trial() {
    return trial;
  }

  /** The fit if no shift helps, unless one is so large beside its chip's scatter that it may. */
  Optional<Fit> guess(Scale scale) {
    double[] variances = new double[pairs.length];
    double unitSquared = scale.unitMicroarcsec() * scale.unitMicroarcsec();
    for (int chip = present.nextSetBit(0); chip >= 0; chip = present.nextSetBit(chip + 1)) {
      Vector shift = Fit.shift(trial.tried(), chip);
      if (shift.dot(shift) / unitSquared > HARMLESS_SHIFT * first.get(chip).variance()) {
        return Optional.empty();
      }
      variances[chip] = Math.max(LEAST_VARIANCE, first.get(chip).variance());
    }
    return Optional.of(finish(new int[3 * pairs.length], variances, _ -> plain));
  }

  /** Takes in the second pass. A chip without detections gets no shift. */
  Fit fit(List<Shifted> again) {
    List<Misfits> tried = again.stream().map(Shifted::tried).toList();
    List<Misfits> own = again.stream().map(Shifted::own).toList();
    List<Double> shifted =
        statistics(chips -> clippedVariance(sample(tried, chips)), DEFAULT_VARIANCE);
    int[] shifts = new int[3 * pairs.length];
    double[] variances = new double[pairs.length];
    BitSet helped = new BitSet();
    for (int chip = present.nextSetBit(0); chip >= 0; chip = present.nextSetBit(chip + 1)) {
      double unshifted = first.get(chip).variance();
      boolean helps = shifted.get(chip) < unshifted / 2;
      double variance = Math.max(LEAST_VARIANCE, helps ? shifted.get(chip) : unshifted);
      variances[chip] = variance;
      helped.set(chip, helps);
      if (isThin(chip)
          && median(helps ? tried : plain, chip)
              > GAIN_WITH_FEW * Math.max(median(own, chip), variance)) {
        System.arraycopy(trial.own(), 3 * chip, shifts, 3 * chip, 3);
      } else if (helps) {
        System.arraycopy(trial.tried(), 3 * chip, shifts, 3 * chip, 3);
      }
    }
    return finish(shifts, variances, chip -> helped.get(chip) ? tried : plain);
  }

  /** Adds how the scatter follows the strength, given the misfits that each variance came from. */
  private Fit finish(int[] shifts, double[] variances, IntFunction<List<Misfits>> misfitsOfChip) {
    if (oneOffs.isEmpty()) {
      return new Fit(shifts, variances, new double[0], oneOffs);
    }
    List<DoubleArrayList> byGrade =
        Stream.generate(DoubleArrayList::new).limit(Detections.GRADES).toList();
    for (int chip = present.nextSetBit(0); chip >= 0; chip = present.nextSetBit(chip + 1)) {
      for (Misfits misfits : misfitsOfChip.apply(chip)) {
        for (int at = misfits.start(chip); at < misfits.start(chip + 1); at++) {
          if (misfits.grades()[at] != Misfits.UNGRADED) {
            byGrade.get(misfits.grades()[at]).add(misfits.values()[at] / variances[chip]);
          }
        }
      }
    }
    double[] ofGrades =
        byGrade.stream()
            .mapToDouble(
                some ->
                    some.size() < ENOUGH ? 1 : clippedVariance(new Sample(some.toDoubleArray())))
            .toArray();
    return new Fit(shifts, variances, ofGrades, oneOffs);
  }

  private boolean isThin(int chip) {
    return pairs[chip] >= FEW_PAIRS && pairs[chip] < ENOUGH;
  }

  /** A statistic of each chip. A chip with too few pairs takes the whole exposure's. */
  private <T> List<T> statistics(Function<Chips, T> statistic, T otherwise) {
    boolean isWholeNeeded = present.stream().anyMatch(chip -> pairs[chip] < ENOUGH);
    T whole =
        isWholeNeeded && allPairs >= ENOUGH
            ? statistic.apply(new Chips(0, pairs.length))
            : otherwise;
    IntStream chips = IntStream.range(0, pairs.length);
    return (Chunks.count(allPairs) > 1 ? chips.parallel() : chips)
        .mapToObj(chip -> pairs[chip] < ENOUGH ? whole : statistic.apply(Chips.only(chip)))
        .toList();
  }

  private int[] medianShift(Chips chips) {
    double[] along = new double[count(plain, chips)];
    int[] shift = new int[3];
    for (int axis = 0; axis < shift.length; axis++) {
      int filled = 0;
      for (Gaps piece : gaps) {
        int end = piece.plain().start(chips.to());
        for (int at = piece.plain().start(chips.from()); at < end; at++) {
          along[filled++] = piece.onTheSky()[3 * at + axis];
        }
      }
      shift[axis] = (int) new Sample(along).at(along.length / 2);
    }
    return shift;
  }

  private static double median(List<Misfits> pieces, int chip) {
    Sample sample = sample(pieces, Chips.only(chip));
    return sample.at(sample.size() / 2);
  }

  private static Sample sample(List<Misfits> pieces, Chips chips) {
    double[] values = new double[count(pieces, chips)];
    int filled = 0;
    for (Misfits piece : pieces) {
      int start = piece.start(chips.from());
      int length = piece.start(chips.to()) - start;
      System.arraycopy(piece.values(), start, values, filled, length);
      filled += length;
    }
    return new Sample(values);
  }

  private static int count(List<Misfits> pieces, Chips chips) {
    int count = 0;
    for (Misfits piece : pieces) {
      count += piece.start(chips.to()) - piece.start(chips.from());
    }
    return count;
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
