package skytile.verify;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A chip's shift and variance in one exposure: step 2 of docs/reference/association.md.
 *
 * @param commonShift the shift before a chip with few values was given its own
 */
record ChipFit(Point shift, double variance, Point commonShift) {
  static final int CHIPS = 256;
  static final int MIN_SAMPLE = 30;
  private static final double UNMEASURED_SCATTER = 0.3 * 0.3;
  static final double MIN_VARIANCE = 0.05 * 0.05;
  private static final int MIN_SMALL_SAMPLE = 5;
  private static final double SMALL_SAMPLE_GAIN = 10;

  /**
   * The fit of every chip, by its number.
   *
   * @param candidates each row's, by rising object id
   * @param unit half the match radius, in micro-arcseconds
   */
  static ChipFit[] all(SentExposure sent, List<List<Pairing>> candidates, double unit) {
    Samples samples = new Samples(sent, candidates, unit);
    Pairing.Gap[] unshifted = samples.nearest(_ -> Point.ZERO);
    double[] plain = samples.scatters(unshifted);
    double[] x = samples.trialShifts(unshifted, Point::x);
    double[] y = samples.trialShifts(unshifted, Point::y);
    double[] z = samples.trialShifts(unshifted, Point::z);
    Point[] trial = new Point[CHIPS];
    Arrays.setAll(trial, chip -> new Point(x[chip], y[chip], z[chip]));
    double[] shifted = samples.scatters(samples.nearest(chip -> trial[chip]));
    ChipFit[] fits = new ChipFit[CHIPS];
    Arrays.setAll(
        fits,
        chip ->
            shifted[chip] < plain[chip] / 2
                ? new ChipFit(trial[chip], Math.max(shifted[chip], MIN_VARIANCE), trial[chip])
                : new ChipFit(Point.ZERO, Math.max(plain[chip], MIN_VARIANCE), Point.ZERO));
    Arrays.setAll(fits, chip -> samples.refitIfSmall(chip, fits[chip], unshifted));
    return fits;
  }

  static double scatter(double[] sorted) {
    double middle = sorted[sorted.length / 4];
    for (int round = 0; round < 3; round++) {
      int within = 0;
      while (within < sorted.length && sorted[within] <= 8 * middle) {
        within++;
      }
      middle = sorted[within / 2];
    }
    return 1.5 * middle;
  }

  /** Statistics over the rows that have a candidate. */
  private static final class Samples {
    private final SentExposure sent;
    private final List<List<Pairing>> candidates;
    private final double unit;
    private final int[] rows;

    /** Where each chip begins in {@link #rows}, which is in order of chip, and where all end. */
    private final int[] starts = new int[CHIPS + 1];

    Samples(SentExposure sent, List<List<Pairing>> candidates, double unit) {
      this.sent = sent;
      this.candidates = candidates;
      this.unit = unit;
      rows = sent.rows().filter(row -> !candidates.get(row).isEmpty()).toArray();
      for (int row : rows) {
        starts[sent.chip(row) + 1]++;
      }
      Arrays.parallelPrefix(starts, Integer::sum);
    }

    Pairing.Gap[] nearest(IntFunction<Point> shiftOfChip) {
      return SentExposure.range(rows.length)
          .map(i -> rows[i])
          .mapToObj(
              row -> Pairing.nearest(candidates.get(row), shiftOfChip.apply(sent.chip(row)), unit))
          .toArray(Pairing.Gap[]::new);
    }

    double[] scatters(Pairing.Gap[] gaps) {
      return byChip(gaps, Pairing.Gap::misfit, ChipFit::scatter, UNMEASURED_SCATTER);
    }

    ChipFit refitIfSmall(int chip, ChipFit common, Pairing.Gap[] unshifted) {
      List<Pairing.Gap> gaps = Arrays.asList(unshifted).subList(starts[chip], starts[chip + 1]);
      if (gaps.size() < MIN_SMALL_SAMPLE || gaps.size() >= MIN_SAMPLE) {
        return common;
      }
      double[] own =
          Stream.<ToDoubleFunction<Point>>of(Point::x, Point::y, Point::z)
              .mapToDouble(axis -> middle(gaps.stream().mapToDouble(gap -> along(gap, axis))))
              .map(middle -> Math.rint(middle * unit))
              .toArray();
      Point shift = new Point(own[0], own[1], own[2]);
      double least = Math.max(misfit(chip, shift), common.variance);
      return misfit(chip, common.shift) > SMALL_SAMPLE_GAIN * least
          ? new ChipFit(shift, common.variance, common.shift)
          : common;
    }

    private double misfit(int chip, Point shift) {
      return middle(
          Arrays.stream(rows, starts[chip], starts[chip + 1])
              .mapToDouble(row -> Pairing.nearest(candidates.get(row), shift, unit).misfit()));
    }

    private static double middle(DoubleStream values) {
      double[] sorted = values.sorted().toArray();
      return sorted[sorted.length / 2];
    }

    private static double along(Pairing.Gap gap, ToDoubleFunction<Point> component) {
      ReferenceObject.Axes axes = gap.object().axes();
      return gap.east() * component.applyAsDouble(axes.east())
          + gap.north() * component.applyAsDouble(axes.north());
    }

    double[] trialShifts(Pairing.Gap[] gaps, ToDoubleFunction<Point> component) {
      return byChip(
          gaps,
          gap -> along(gap, component),
          sorted -> Math.rint(sorted[sorted.length / 2] * unit),
          0);
    }

    /** A statistic of each chip's sorted values, or of the exposure's where a chip has too few. */
    private double[] byChip(
        Pairing.Gap[] gaps,
        ToDoubleFunction<Pairing.Gap> value,
        ToDoubleFunction<double[]> statistic,
        double withNoSample) {
      double[] values =
          SentExposure.range(gaps.length).mapToDouble(i -> value.applyAsDouble(gaps[i])).toArray();
      double whole = of(values, 0, values.length, statistic, withNoSample);
      return IntStream.range(0, CHIPS)
          .mapToDouble(chip -> of(values, starts[chip], starts[chip + 1], statistic, whole))
          .toArray();
    }

    private static double of(
        double[] values, int from, int to, ToDoubleFunction<double[]> statistic, double ifFew) {
      if (to - from < MIN_SAMPLE) {
        return ifFew;
      }
      double[] sample = Arrays.copyOfRange(values, from, to);
      Arrays.parallelSort(sample);
      return statistic.applyAsDouble(sample);
    }
  }
}
