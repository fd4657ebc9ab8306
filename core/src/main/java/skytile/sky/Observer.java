package skytile.sky;

import org.threeten.extra.scale.UtcRules;
import skytile.world.BadInput;

/**
 * A place on the Earth, by its longitude east of Greenwich and its geodetic latitude. Its zenith
 * follows the Earth's rotation and precession (IERS Conventions 2010, chapter 5). Nutation,
 * aberration and UT1 - UTC are left out, and add up to less than an arcminute.
 */
public record Observer(double lonDeg, double latDeg) {
  static final double J2000_MJD = 51_544.5;
  static final double TURNS_PER_DAY = 1.0027378119113546;
  private static final double DAYS_PER_CENTURY = 36_525;
  private static final double SECONDS_PER_DAY = 86_400;

  public Observer {
    BadInput.require(
        lonDeg >= -180 && lonDeg <= 360,
        "lon is " + lonDeg + ", but must be from -180 to 360 degrees east");
    BadInput.require(
        Math.abs(latDeg) <= 90, "lat is " + latDeg + ", but must be from -90 to 90 degrees");
  }

  /** The ICRS direction that is overhead at a time in TAI. */
  public Vector zenith(double mjd) {
    double days = mjd - UtcRules.system().getTaiOffset((long) mjd) / SECONDS_PER_DAY - J2000_MJD;
    double turns = (0.7790572732640 + TURNS_PER_DAY * days) % 1;
    Vector ofDate = Vector.of(360 * turns + lonDeg, latDeg);
    double t = days / DAYS_PER_CENTURY;
    double poleX = Vector.radians(t * (2004.191898 - t * (0.4297829 + t * 0.19861834)));
    double poleY = Vector.radians(t * t * -22.4072747);
    double poleZ = Math.sqrt(1 - poleX * poleX - poleY * poleY);
    double towardsPole = poleX * ofDate.x() + poleY * ofDate.y();
    double shift = ofDate.z() - towardsPole / (1 + poleZ);
    return new Vector(
        ofDate.x() + poleX * shift, ofDate.y() + poleY * shift, poleZ * ofDate.z() - towardsPole);
  }
}
