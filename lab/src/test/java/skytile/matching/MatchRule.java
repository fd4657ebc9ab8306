package skytile.matching;

import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;

/** A way to give detections their objects, which remembers the exposures before. */
interface MatchRule {
  Decision decide(Exposure exposure) throws InterruptedException;

  /** The code that a node runs, at the default radius. */
  static MatchRule shipped(int recipe) {
    return new MatchRule() {
      private KnownObjects known = KnownObjects.NONE;

      @Override
      public Decision decide(Exposure exposure) {
        Decision decision = Association.prepare(exposure, 2, recipe).decide(known);
        known = known.plus(KnownObjects.addedBy(exposure, decision));
        return decision;
      }
    };
  }
}
