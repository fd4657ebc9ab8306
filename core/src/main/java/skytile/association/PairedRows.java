package skytile.association;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import skytile.association.Calibration.Gaps;
import skytile.association.Calibration.Shifted;
import skytile.association.Calibration.Trial;
import skytile.exposure.Ids;
import skytile.sky.Vector;

/** Some detections with their candidates among some objects, and the gaps between them. */
record PairedRows(
    Detections detections, Catalog known, Candidates candidates, Scale scale, Rule rule) {
  private static final int[] NO_SHIFTS = new int[3 * (Ids.MAX_CHIP + 1)];
  private static final Misfits NO_MISFITS = new Misfits(0, new int[1], new double[0], new byte[0]);

  private interface GapReader {
    void read(int place, Candidates.Gap gap);
  }

  /** Misfits that are yet to be filled in, and each detection's place there, or -1. */
  private record Layout(Misfits misfits, int[] places) {}

  static PairedRows of(Detections detections, Catalog known, Rule rule) {
    Scale scale = known.scale();
    return new PairedRows(
        detections, known, new Candidates(detections, known, scale, rule), scale, rule);
  }

  /** The calibration's first pass, over all detections but some. */
  Gaps measure(BitSet leftOut) {
    Layout layout = layOut(detection -> !leftOut.get(detection));
    int[] onTheSky = new int[3 * layout.misfits().values().length];
    double unit = scale.unitMicroarcsec();
    GapReader keep =
        (place, gap) -> {
          Vector along = gap.onTheSky();
          onTheSky[3 * place] = (int) Math.rint(along.x() * unit);
          onTheSky[3 * place + 1] = (int) Math.rint(along.y() * unit);
          onTheSky[3 * place + 2] = (int) Math.rint(along.z() * unit);
        };
    return new Gaps(
        fill(layout, NO_SHIFTS, keep),
        onTheSky,
        rule == Rule.BY_AGE ? Optional.of(OneOffs.Census.of(this, leftOut)) : Optional.empty());
  }

  /** Its second pass, over the same. */
  Shifted measureAgain(BitSet leftOut, Trial trial) {
    Misfits tried = fill(layOut(detection -> !leftOut.get(detection)), trial.tried(), (_, _) -> {});
    if (trial.thinChips().length == 0) {
      return new Shifted(tried, NO_MISFITS);
    }
    BitSet thin = new BitSet();
    Arrays.stream(trial.thinChips()).forEach(thin::set);
    Layout few =
        layOut(detection -> !leftOut.get(detection) && thin.get(detections.chip(detection)));
    return new Shifted(tried, fill(few, trial.own(), (_, _) -> {}));
  }

  /**
   * Marks all that the rule could read for a detection: its candidates, and its own id's object.
   */
  void markObjects(int detection, BitSet objects) {
    for (int pair = candidates.start(detection); pair < candidates.end(detection); pair++) {
      objects.set(candidates.object(pair));
    }
    int sameId = known.index().find(detections.ownId(detection));
    if (sameId >= 0) {
      objects.set(sameId);
    }
  }

  private Layout layOut(IntPredicate counts) {
    int[] places = new int[detections.size()];
    int[] starts = new int[Ids.MAX_CHIP + 2];
    int firstChip = Ids.MAX_CHIP;
    int lastChip = 0;
    for (int detection = 0; detection < places.length; detection++) {
      int chip = detections.chip(detection);
      firstChip = Math.min(firstChip, chip);
      lastChip = Math.max(lastChip, chip);
      places[detection] =
          candidates.any(detection) && counts.test(detection) ? starts[chip + 1]++ : -1;
    }
    firstChip = Math.min(firstChip, lastChip);
    for (int chip = firstChip; chip <= lastChip; chip++) {
      starts[chip + 1] += starts[chip];
    }
    for (int detection = 0; detection < places.length; detection++) {
      places[detection] += places[detection] < 0 ? 0 : starts[detections.chip(detection)];
    }
    return new Layout(
        new Misfits(
            firstChip,
            Arrays.copyOfRange(starts, firstChip, lastChip + 2),
            new double[starts[lastChip + 1]],
            new byte[starts[lastChip + 1]]),
        places);
  }

  /** In sky order, so that the objects are read as they lie, and one large chip uses all cores. */
  private Misfits fill(Layout layout, int[] shifts, GapReader reader) {
    double[] values = layout.misfits().values();
    Chunks.forEach(
        detections.size(),
        (_, from, to) -> {
          candidates.prefetch(from, to);
          Candidates.Gap gap = candidates.new Gap();
          for (int detection = from; detection < to; detection++) {
            int place = layout.places()[detection];
            if (place >= 0) {
              int pair =
                  gap.measureNearest(detection, Fit.shift(shifts, detections.chip(detection)));
              values[place] = gap.squared() / candidates.widening(pair);
              layout.misfits().grades()[place] =
                  candidates.count(pair) < Misfits.GRADED_FROM_COUNT
                      ? Misfits.UNGRADED
                      : (byte) detections.grade(detection);
              reader.read(place, gap);
            }
          }
        });
    return layout.misfits();
  }
}
