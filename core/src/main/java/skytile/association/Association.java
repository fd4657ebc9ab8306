package skytile.association;

import java.util.BitSet;
import java.util.List;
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
 * <p>It can be applied here, or {@linkplain #split split} among the owners of the tiles. Each then
 * works on its {@link Share}, and the {@link Seam} joins their answers. The bits are the same.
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
    return SearchAreas.around(List.of(detections), scale.radians(Scale.REACH));
  }

  public boolean isWithin(Cone cone) {
    return detections.areWithin(cone);
  }

  /**
   * Those of some objects that the rule could read for any of these exposures: each detection's
   * candidates, and the object with its own id. More objects only push candidates out. So pieces of
   * a field may be thinned one by one, and the decisions are those of the whole field.
   */
  public static KnownObjects thinned(KnownObjects piece, List<Association> exposures) {
    return thinned(
        piece, exposures.stream().map(one -> one.detections).toList(), exposures.getFirst().scale);
  }

  static KnownObjects thinned(KnownObjects piece, List<Detections> readers, Scale scale) {
    Catalog known = new Catalog(piece, scale);
    BitSet read = new BitSet(piece.size());
    Rule either = Rule.BY_COUNT; // both have the same candidates
    for (PairedRows paired : Chunks.map(readers, some -> PairedRows.of(some, known, either))) {
      for (int detection = 0; detection < paired.detections().size(); detection++) {
        paired.markObjects(detection, read);
      }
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
    Seam all = new Seam(this, List.of(), PairedRows.of(detections, known, rule), List.of());
    return all.settle(all.fit(List.of()), List.of()).decision();
  }

  /** Deals the detections out, in pieces of about so many where the tiles allow. */
  public Split split(Split.Tiling tiling, int pieceRows) {
    return new Split(this, tiling, pieceRows);
  }

  /** Some detections, which rise, with the objects that their pieces have lent. */
  PairedRows pair(int[] some, List<KnownObjects> lent) {
    return PairedRows.of(
        new Detections(detections.columns().at(some), scale),
        new Catalog(KnownObjects.sum(lent), scale),
        rule);
  }

  Detections detections() {
    return detections;
  }

  Scale scale() {
    return scale;
  }

  /** Those that have detections. */
  BitSet chips() {
    return chips;
  }
}
