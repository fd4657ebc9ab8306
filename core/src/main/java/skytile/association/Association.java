package skytile.association;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.Cone;
import skytile.world.Invariants;

/**
 * The association rule for one exposure, as a function of values: find each detection's {@link
 * Candidates}, fit each chip's {@link Calibration}, weigh the {@link Odds}, and then do the {@link
 * Joining} and the {@link Founding}. docs/reference/association.md states it in full.
 *
 * <p>Immutable. Time and memory follow the detections and the objects near them.
 */
public final class Association {
  private final Exposure exposure;
  private final Detections detections;
  private final Scale scale;

  private Association(Exposure exposure, Scale scale) {
    this.exposure = exposure;
    this.detections = new Detections(exposure, scale);
    this.scale = scale;
  }

  /** Does all the work that does not depend on the known objects. */
  public static Association prepare(Exposure exposure, double radiusArcsec) {
    return new Association(exposure, Scale.ofRadius(radiusArcsec));
  }

  public Exposure exposure() {
    return exposure;
  }

  /**
   * Works out an area that holds every anchor within 1.5 radii of any detection. Each of its ranges
   * is one cell of order 13, and so lies inside one tile.
   */
  public SearchArea area() {
    return SearchAreas.around(detections, scale.radians(Scale.REACH));
  }

  public boolean isWithin(Cone cone) {
    return IntStream.range(0, detections.size())
        .allMatch(at -> cone.contains(detections.vector(at)));
  }

  /**
   * Those of some objects that the rule could read for any of these exposures: each detection's
   * candidates, and the object with its own id. More objects only push candidates out. So pieces of
   * a field may be thinned one by one, and the decisions are those of the whole field.
   */
  public static KnownObjects thinned(KnownObjects piece, List<Association> exposures) {
    Catalog known = new Catalog(piece, exposures.getFirst().scale);
    BitSet read = new BitSet(piece.size());
    for (Association one : exposures) {
      Candidates candidates = new Candidates(one.detections, known, one.scale);
      IntStream.range(0, candidates.pairs()).map(candidates::object).forEach(read::set);
      IntStream.range(0, one.detections.size())
          .map(detection -> known.index().find(one.detections.ownId(detection)))
          .filter(sameId -> sameId >= 0)
          .forEach(read::set);
    }
    return piece.at(read.stream().toArray());
  }

  /** Decides, given at least the objects that {@link #area} holds, as of the exposure before. */
  public Decision decide(KnownObjects known) {
    return decide(new Catalog(known, scale));
  }

  /** The same, from objects that were made ready. */
  public Decision decide(Catalog known) {
    Invariants.check(known.scale().equals(scale), "a catalog is made for one match radius");
    Candidates candidates = new Candidates(detections, known, scale);
    Calibration calibration = new Calibration(detections, candidates, scale);
    Odds odds = new Odds(detections, candidates, calibration, scale);
    int[] joined = Joining.of(detections, known, candidates, odds, scale);
    AtomicIntegerArray founders = new AtomicIntegerArray(joined.length);
    long[] objectIds = new long[joined.length];
    byte[] confidences = new byte[joined.length];
    Chunks.forEach(
        joined.length,
        (_, from, to) -> {
          candidates.prefetch(from, to);
          Founding founding = new Founding(detections, odds, scale, joined, founders);
          for (int detection = from; detection < to; detection++) {
            int row = detections.row(detection);
            objectIds[row] =
                joined[detection] == Joining.NONE
                    ? detections.ownId(founding.founderOf(detection))
                    : known.ids()[joined[detection]];
            confidences[row] = odds.confidence(detection, joined[detection]);
          }
        });
    return new Decision(
        objectIds, confidences, calibration.shifts(), OptionalInt.of(Founding.count(founders)));
  }
}
