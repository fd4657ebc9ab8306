package skytile.association;

import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicIntegerArray;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.Vector;

/**
 * The association rule for one exposure, as a function of values: find each detection's {@link
 * Candidates}, fit each chip's {@link Calibration}, weigh the {@link Odds}, and then do the {@link
 * Joining} and the {@link Founding}. docs/association.md states it in full.
 *
 * <p>Immutable. Time and memory follow the detections and the objects near them.
 */
public final class Association {
  private final Exposure exposure;
  private final Detections detections;
  private final Scale scale;
  private final SearchArea area;

  private Association(Exposure exposure, Scale scale) {
    this.exposure = exposure;
    this.detections = new Detections(exposure);
    this.scale = scale;
    this.area = SearchAreas.around(detections, Vector.radians(Scale.REACH * scale.unitArcsec()));
  }

  /** Does all the work that does not depend on the known objects. */
  public static Association prepare(Exposure exposure, double radiusArcsec) {
    return new Association(exposure, Scale.ofRadius(radiusArcsec));
  }

  public Exposure exposure() {
    return exposure;
  }

  /**
   * It holds every anchor within 1.5 radii of any detection. Each of its ranges is one cell of
   * order 13, and so lies inside one tile.
   */
  public SearchArea area() {
    return area;
  }

  /** Decides, given at least the objects that {@link #area} holds, as of the exposure before. */
  public Decision decide(KnownObjects known) {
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
