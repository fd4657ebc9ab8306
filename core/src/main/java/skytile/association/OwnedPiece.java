package skytile.association;

import java.util.Arrays;
import java.util.BitSet;
import skytile.association.Calibration.Shifted;
import skytile.association.Calibration.Trial;

/** The rule's steps on one {@link Piece}, given its objects. Immutable. */
final class OwnedPiece {
  /** The answer for the seam, and what the rows that it does not hand back add to the objects. */
  record Settlement(Piece.Settled answer, Verdicts verdicts, int[] kept) {
    KnownObjects added(long exposureId) {
      return verdicts.addedBy(exposureId, kept);
    }
  }

  private final KnownObjects objects;
  private final PairedRows paired;
  private final BitSet border = new BitSet();
  private final Piece.Measured measured;

  OwnedPiece(Piece piece, Detections detections, KnownObjects objects, Scale scale, Rule rule) {
    this.objects = objects;
    paired = PairedRows.of(detections, new Catalog(objects, scale), rule);
    Arrays.stream(piece.border()).forEach(border::set);
    measured = new Piece.Measured(paired.measure(border), lend(piece.border()));
  }

  Piece.Measured measured() {
    return measured;
  }

  Shifted measureAgain(Trial trial) {
    return paired.measureAgain(border, trial);
  }

  /**
   * Applies the rule to all its rows, and hands back those for which that may be wrong. A border
   * row's candidates here include all of its true ones in this piece, so no link is missed.
   * Solitude reaches beyond any border, so the few rows that ask go back too.
   */
  Settlement settle(Fit fit) {
    BitSet unsure = (BitSet) border.clone();
    Verdicts verdicts =
        new Verdicts(
            paired,
            fit,
            detection -> {
              synchronized (unsure) {
                unsure.set(detection);
              }
              return false;
            });
    BitSet entangled = Entanglement.of(unsure, paired, verdicts.odds());
    int[] seam = entangled.stream().toArray();
    int[] kept = Chunks.where(paired.detections().size(), at -> !entangled.get(at));
    return new Settlement(
        new Piece.Settled(
            verdicts.objectIds(),
            verdicts.confidences(),
            verdicts.newObjects(kept),
            seam,
            lend(seam)),
        verdicts,
        kept);
  }

  private KnownObjects lend(int[] detections) {
    BitSet read = new BitSet();
    for (int detection : detections) {
      paired.markObjects(detection, read);
    }
    return objects.at(read.stream().toArray());
  }
}
