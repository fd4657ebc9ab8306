package skytile.association;

import java.util.BitSet;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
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
  private final Rule rule;
  private final BitSet chips = new BitSet();

  private Association(Exposure exposure, Scale scale, Rule rule) {
    this.rule = rule;
    this.exposure = exposure;
    this.detections = new Detections(SkyRows.of(exposure), scale);
    this.scale = scale;
    for (int key : exposure.keys()) {
      chips.set(Ids.chipOf(key));
    }
  }

  /** Does all the work that does not depend on the known objects, by this recipe's {@link Rule}. */
  public static Association prepare(Exposure exposure, double radiusArcsec, int recipe) {
    return new Association(exposure, Scale.ofRadius(radiusArcsec), Rule.ofRecipe(recipe));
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
    return detections.areWithin(cone);
  }

  public Rule rule() {
    return rule;
  }

  public Seekers seekers() {
    return detections.seekers(scale);
  }

  /** Decides, given at least the objects that {@link #area} holds, as of the exposure before. */
  public Decision decide(KnownObjects known) {
    return judge(known).decision();
  }

  /** The same, for a caller that also wants what the exposure adds to the objects. */
  public Verdicts judge(KnownObjects known) {
    return judge(new Catalog(known, scale));
  }

  /** The same, from objects that were made ready. */
  public Verdicts judge(Catalog known) {
    Invariants.check(known.scale().equals(scale), "a catalog is made for one match radius");
    return new Verdicts(exposure.id(), PairedRows.of(detections, known, rule), chips);
  }
}
