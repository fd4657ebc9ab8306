package skytile.association;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntPredicate;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/**
 * The rule from the calibration on: the {@link Odds}, the {@link Joining} and the {@link Founding}.
 * A detection's verdict is that of the whole sky if all of its {@link Entanglement} is here.
 */
final class Verdicts {
  private final Detections detections;
  private final Catalog known;
  private final Fit fit;
  private final Odds odds;
  private final int[] joined;
  private final AtomicIntegerArray founders;
  private final long[] objectIds;
  private final byte[] confidences;

  /**
   * Applies the rule.
   *
   * @param isAlone as {@link Solitude} finds in the whole exposure. Any thread may call it
   */
  Verdicts(PairedRows paired, Fit fit, IntPredicate isAlone) {
    this.fit = fit;
    detections = paired.detections();
    known = paired.known();
    odds = new Odds(detections, paired.candidates(), fit, paired.scale());
    joined = Joining.of(paired, odds, isAlone);
    founders = new AtomicIntegerArray(joined.length);
    objectIds = new long[joined.length];
    confidences = new byte[joined.length];
    Chunks.forEach(
        joined.length,
        (_, from, to) -> {
          paired.candidates().prefetch(from, to);
          Founding founding = new Founding(detections, odds, paired.scale(), joined, founders);
          for (int detection = from; detection < to; detection++) {
            objectIds[detection] =
                joined[detection] == Joining.NONE
                    ? detections.ownId(founding.founderOf(detection))
                    : known.ids()[joined[detection]];
            confidences[detection] = odds.confidence(detection, joined[detection]);
          }
        });
  }

  Odds odds() {
    return odds;
  }

  long[] objectIds() {
    return objectIds;
  }

  byte[] confidences() {
    return confidences;
  }

  /** How many of these detections found an object. */
  int newObjects(int[] some) {
    int count = 0;
    for (int detection : some) {
      count += Founding.hasFounded(founders, detection) ? 1 : 0;
    }
    return count;
  }

  /** What these detections add to their objects. */
  KnownObjects addedBy(long exposureId, int[] some) {
    return KnownObjects.ofSightings(
        exposureId,
        some.length,
        (rows, at) -> {
          int detection = some[at];
          long id = objectIds[detection];
          Vector anchor =
              joined[detection] == Joining.NONE
                  ? Healpix.centreVector(id)
                  : known.visit(joined[detection]);
          rows.sight(
              at, id, anchor, detections.vector(detection), fit.shift(detections.chip(detection)));
        });
  }
}
