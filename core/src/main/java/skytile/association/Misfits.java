package skytile.association;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import skytile.sky.Vector;

/**
 * For each detection that has a candidate, the squared gap to the nearest centroid, over the pair's
 * widening. They are grouped by chip.
 */
final class Misfits {
  /** The chips from one up to another. */
  record Chips(int from, int to) {
    static Chips only(int chip) {
      return new Chips(chip, chip + 1);
    }
  }

  /** A pair whose object has fewer detections is too often chance, and gets no grade. */
  private static final int GRADED_FROM_COUNT = 3;

  private static final byte UNGRADED = -1;
  private static final int AXES = 3;

  /** Raised by this, whole numbers share an exponent, and so spread over a sample's buckets. */
  private static final double RAISED = 0x1.8p40;

  private final PairedRows paired;

  /** The first value of each chip, and then their number. */
  private final int[] starts;

  /** Each detection's value, or -1. */
  private final int[] places;

  private final double[] values;

  /** For each value, its detection's grade of strength. */
  private final byte[] grades;

  /**
   * The gaps along each axis of the sky's own frame, which a pole does not turn. They are rounded
   * to micro-arcseconds, which keeps their order and so their median. Only unshifted misfits have
   * them.
   */
  private final double[][] onTheSky;

  private Misfits(PairedRows paired, int[] starts, int[] places, int axes) {
    this.paired = paired;
    this.starts = starts;
    this.places = places;
    values = new double[starts[starts.length - 1]];
    grades = new byte[values.length];
    onTheSky = new double[axes][values.length];
  }

  /** Measures all detections, which lie on the first so many chips. */
  static Misfits unshifted(PairedRows paired, int chips) {
    Detections detections = paired.detections();
    int[] places = new int[detections.size()];
    int[] starts = new int[chips + 1];
    for (int at = 0; at < places.length; at++) {
      places[at] = paired.candidates().any(at) ? starts[detections.chip(at) + 1]++ : -1;
    }
    for (int chip = 0; chip < chips; chip++) {
      starts[chip + 1] += starts[chip];
    }
    for (int at = 0; at < places.length; at++) {
      places[at] += places[at] < 0 ? 0 : starts[detections.chip(at)];
    }
    return new Misfits(paired, starts, places, AXES).measured(_ -> Optional.of(new int[AXES]));
  }

  /** Measures again, but only on the chips that are given a shift. */
  Misfits shiftedBy(IntFunction<Optional<int[]>> shiftOfChip) {
    return new Misfits(paired, starts, places, 0).measured(shiftOfChip);
  }

  private Misfits measured(IntFunction<Optional<int[]>> shiftOfChip) {
    @Nullable Vector[] shifts = new Vector[starts.length - 1];
    boolean hasAny = false;
    for (int chip = 0; chip < shifts.length; chip++) {
      shifts[chip] = shiftOfChip.apply(chip).map(shift -> Fit.shift(shift, 0)).orElse(null);
      hasAny |= shifts[chip] != null;
    }
    Chunks.forEach(hasAny ? places.length : 0, (_, from, to) -> measure(shifts, from, to));
    return this;
  }

  /** In sky order, so that the objects are read as they lie, and one large chip uses all cores. */
  private void measure(@Nullable Vector[] shifts, int from, int to) {
    Detections detections = paired.detections();
    Candidates candidates = paired.candidates();
    double unit = paired.scale().unitMicroarcsec();
    candidates.prefetch(from, to);
    Candidates.Gap gap = candidates.new Gap();
    for (int detection = from; detection < to; detection++) {
      int place = places[detection];
      Vector shift = shifts[detections.chip(detection)];
      if (place >= 0 && shift != null) {
        int pair = gap.measureNearest(detection, shift);
        values[place] = gap.squared() / candidates.widening(pair);
        grades[place] =
            candidates.count(pair) < GRADED_FROM_COUNT
                ? UNGRADED
                : (byte) detections.grade(detection);
        if (onTheSky.length > 0) {
          Vector along = gap.onTheSky();
          onTheSky[0][place] = RAISED + (int) Math.rint(along.x() * unit);
          onTheSky[1][place] = RAISED + (int) Math.rint(along.y() * unit);
          onTheSky[2][place] = RAISED + (int) Math.rint(along.z() * unit);
        }
      }
    }
  }

  int count(Chips chips) {
    return starts[chips.to()] - starts[chips.from()];
  }

  Sample sample(Chips chips) {
    return new Sample(values, starts[chips.from()], starts[chips.to()]);
  }

  double median(int chip) {
    return sample(Chips.only(chip)).median();
  }

  /** As an x, y and z in micro-arcseconds. */
  int[] medianShift(Chips chips) {
    int[] shift = new int[AXES];
    for (int axis = 0; axis < AXES; axis++) {
      Sample raised = new Sample(onTheSky[axis], starts[chips.from()], starts[chips.to()]);
      shift[axis] = (int) (raised.median() - RAISED);
    }
    return shift;
  }

  /** Adds each of a chip's values that has a grade to that grade's list, over a variance. */
  void dealByGrade(int chip, double variance, List<DoubleArrayList> byGrade) {
    for (int at = starts[chip]; at < starts[chip + 1]; at++) {
      if (grades[at] != UNGRADED) {
        byGrade.get(grades[at]).add(values[at] / variance);
      }
    }
  }
}
