package skytile.association;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.association.Calibration.Gaps;
import skytile.association.Calibration.Shifted;
import skytile.association.Calibration.Trial;
import skytile.association.Piece.Settled;
import skytile.exposure.Decision;

/**
 * The part of the rule that no {@link Piece} can do alone: the {@link Calibration}, and the
 * verdicts of the border rows and of all that are entangled with them. With no pieces, every row is
 * in the seam, and this is the whole rule. Immutable.
 */
public final class Seam {
  private final Association whole;
  private final List<int[]> members;
  private final PairedRows border;
  private final Calibration calibration;

  /**
   * Measures the border rows.
   *
   * @param members each piece's detections
   */
  Seam(Association whole, List<int[]> members, PairedRows border, List<Gaps> gaps) {
    this.whole = whole;
    this.members = members;
    this.border = border;
    calibration = new Calibration(whole.chips(), with(gaps, border.measure(new BitSet())));
  }

  public Trial trial() {
    return calibration.trial();
  }

  /** What {@link #fit} will most likely give, if that can be told. */
  public Optional<Fit> guess() {
    return calibration.guess(whole.scale());
  }

  public Fit fit(List<Shifted> answers) {
    return calibration.fit(with(answers, border.measureAgain(new BitSet(), trial())));
  }

  /** Decides the rows that the pieces have handed back. */
  public Outcome settle(Fit fit, List<Settled> answers) {
    if (members.isEmpty()) {
      return new Outcome(
          fit, answers, border, IntStream.range(0, border.detections().size()).toArray());
    }
    BitSet handedBack = new BitSet();
    for (int piece = 0; piece < members.size(); piece++) {
      for (int place : answers.get(piece).seam()) {
        handedBack.set(members.get(piece)[place]);
      }
    }
    int[] rows = handedBack.stream().toArray();
    return new Outcome(
        fit, answers, whole.pair(rows, answers.stream().map(Settled::lent).toList()), rows);
  }

  private static <T> List<T> with(List<T> ofPieces, T own) {
    return Stream.concat(ofPieces.stream(), Stream.of(own)).toList();
  }

  /** All verdicts of an exposure. */
  public final class Outcome {
    private final Fit fit;
    private final List<Settled> settled;
    private final int[] detections;
    private final int[] places;
    private final Verdicts verdicts;

    private Outcome(Fit fit, List<Settled> settled, PairedRows seam, int[] detections) {
      this.fit = fit;
      this.settled = settled;
      this.detections = detections;
      places = IntStream.range(0, detections.length).toArray();
      verdicts =
          new Verdicts(seam, fit, at -> Solitude.isAlone(whole.detections(), detections[at]));
    }

    /** What the seam's rows add to their objects, which may be any owner's. */
    public KnownObjects addedBySeam() {
      return verdicts.addedBy(whole.exposure().id(), places);
    }

    public Decision decision() {
      int size = whole.detections().size();
      int newObjects =
          verdicts.newObjects(places) + settled.stream().mapToInt(Settled::newObjects).sum();
      Decision all =
          new Decision(new long[size], new byte[size], shifts(), OptionalInt.of(newObjects));
      for (int piece = 0; piece < settled.size(); piece++) {
        Settled answer = settled.get(piece);
        enter(all, members.get(piece), answer.objectIds(), answer.confidences());
      }
      enter(all, detections, verdicts.objectIds(), verdicts.confidences());
      return all;
    }

    private void enter(Decision all, int[] some, long[] objectIds, byte[] confidences) {
      Chunks.forEach(
          some.length,
          (_, from, to) -> {
            for (int at = from; at < to; at++) {
              int row = whole.detections().row(some[at]);
              all.objectIds()[row] = objectIds[at];
              all.confidences()[row] = confidences[at];
            }
          });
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
}
