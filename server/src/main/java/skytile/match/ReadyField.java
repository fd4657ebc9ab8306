package skytile.match;

import skytile.association.Association;
import skytile.association.Catalog;
import skytile.sky.Cone;
import skytile.sky.Pointing;

/** Every object of an announced field and of a rim about it, as one exposure left them. */
public record ReadyField(Pointing pointing, Catalog objects) {
  /**
   * A detection may be this far outside the pointing. Its candidates are within 15 arcsec of it.
   */
  private static final double SLACK_ARCSEC = 30;

  /** The sky whose objects such a field must have. */
  static Cone skyOf(Pointing pointing) {
    return widened(pointing, 2 * SLACK_ARCSEC);
  }

  /** Whether it has every object that the rule could look at. */
  boolean serves(Association exposure) {
    return exposure.isWithin(widened(pointing, SLACK_ARCSEC));
  }

  private static Cone widened(Pointing pointing, double arcsec) {
    return new Cone(pointing.cone().centre(), pointing.radiusDeg() * 3600 + arcsec);
  }
}
