package skytile.association;

import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicIntegerArray;
import skytile.exposure.Decision;
import skytile.exposure.Stripe;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/**
 * Each detection's object, by the {@link Calibration}, the {@link Odds}, the {@link Joining} and
 * the {@link Founding}. It holds all that the rule worked with, so take its answers and let it go.
 * Immutable.
 */
public final class Verdicts {
  private final long exposureId;
  private final Detections detections;
  private final Catalog known;
  private final Fit fit;
  private final Odds odds;
  private final int[] joined;
  private final AtomicIntegerArray founders;
  private final long[] objectIds;

  Verdicts(long exposureId, PairedRows paired, BitSet chips) {
    this.exposureId = exposureId;
    detections = paired.detections();
    known = paired.known();
    fit = Calibration.fit(paired, chips);
    odds = new Odds(detections, paired.candidates(), fit, paired.scale());
    joined = Joining.of(paired, odds);
    founders = new AtomicIntegerArray(joined.length);
    objectIds = new long[joined.length];
    Chunks.forEach(
        joined.length,
        (_, from, to) -> {
          Founding founding = new Founding(detections, odds, paired.scale(), joined, founders);
          for (int detection = from; detection < to; detection++) {
            objectIds[detection] =
                joined[detection] == Joining.NONE
                    ? detections.ownId(founding.founderOf(detection))
                    : known.ids()[joined[detection]];
          }
        });
  }

  /** What the exposure adds to its objects, as {@link KnownObjects#addedBy} but sooner. */
  public KnownObjects added() {
    // Detections are in the order of the sky, so their stripes share few objects.
    return KnownObjects.sum(Stripe.of(joined.length).map(this::addedBy).toList());
  }

  private KnownObjects addedBy(Stripe stripe) {
    return KnownObjects.ofSightings(
        exposureId,
        stripe.to() - stripe.from(),
        (rows, row) -> {
          int detection = stripe.from() + row;
          long id = objectIds[detection];
          Vector anchor =
              joined[detection] == Joining.NONE
                  ? Healpix.centreVector(id)
                  : known.visit(joined[detection]);
          Vector shift = fit.shift(detections.chip(detection));
          rows.sight(row, id, anchor, detections.vector(detection), shift);
        });
  }

  /** Works out the confidences, which no later exposure depends on. */
  public Decision decision() {
    int newObjects = 0;
    for (int detection = 0; detection < joined.length; detection++) {
      newObjects += Founding.hasFounded(founders, detection) ? 1 : 0;
    }
    Decision all =
        new Decision(
            new long[joined.length], new byte[joined.length], shifts(), OptionalInt.of(newObjects));
    Chunks.forEach(
        joined.length,
        (_, from, to) -> {
          for (int detection = from; detection < to; detection++) {
            int row = detections.row(detection);
            all.objectIds()[row] = objectIds[detection];
            all.confidences()[row] = odds.confidence(detection, joined[detection]);
          }
        });
    return all;
  }

  /** As a {@link Decision} holds them: up to the last chip that has a shift. */
  private int[] shifts() {
    int end = fit.shifts().length;
    while (end > 0 && fit.shifts()[end - 1] == 0) {
      end--;
    }
    return Arrays.copyOf(fit.shifts(), 3 * Math.ceilDiv(end, 3));
  }
}
