package skytile.sky;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;

/**
 * The parts of 24 hours in which the Sun is over 12 degrees down at a site, and for how much of
 * them a place is high enough. Times are kept as the angle that the Earth has turned since the
 * start.
 */
public final class DarkHours {
  private static final double TURN = 2 * Math.PI;
  private static final double RADIANS_PER_DAY = TURN * Observer.TURNS_PER_DAY;
  private static final double SINE_OF_TWILIGHT = StrictMath.sin(Math.toRadians(-12));
  private static final double OBLIQUITY = Math.toRadians(23.439);

  /** The Sun's height is taken as a straight line for ten minutes at a time. */
  private static final int STEPS = 144;

  /** After an angle t, the zenith is {@code centre + first cos t + second sin t}. */
  private final Vector centre;

  private final Vector first;
  private final Vector second;

  /** Each dusk, and then its dawn. */
  private final DoubleArrayList edges = new DoubleArrayList();

  /** Of the 24 hours after a time in TAI. */
  public DarkHours(Observer site, double mjd) {
    Vector start = site.zenith(mjd);
    centre = sum(0.5, start, 0.5, site.zenith(mjd + 0.5 / Observer.TURNS_PER_DAY));
    first = sum(1, start, -1, centre);
    second = sum(1, site.zenith(mjd + 0.25 / Observer.TURNS_PER_DAY), -1, centre);
    double before = depth(site, mjd);
    if (before > 0) {
      edges.add(0);
    }
    for (int step = 1; step <= STEPS; step++) {
      double depth = depth(site, mjd + (double) step / STEPS);
      if ((depth > 0) != (before > 0)) {
        edges.add(RADIANS_PER_DAY * (step - depth / (depth - before)) / STEPS);
      }
      before = depth;
    }
    if (before > 0) {
      edges.add(RADIANS_PER_DAY);
    }
  }

  /** The dark hours in which the sine of a place's altitude is at least this. */
  public double hoursAbove(Vector place, double leastSine) {
    double a = first.dot(place);
    double b = second.dot(place);
    double swing = Math.sqrt(a * a + b * b);
    double lacking = leastSine - centre.dot(place);
    if (lacking >= swing) {
      return 0;
    }
    double halfArc = lacking <= -swing ? Math.PI : StrictMath.acos(lacking / swing);
    double angle = 0;
    for (double transit = StrictMath.atan2(b, a);
        transit - halfArc < RADIANS_PER_DAY;
        transit += TURN) {
      for (int dusk = 0; dusk < edges.size(); dusk += 2) {
        double from = Math.max(transit - halfArc, edges.getDouble(dusk));
        angle += Math.max(0, Math.min(transit + halfArc, edges.getDouble(dusk + 1)) - from);
      }
    }
    return 24 * angle / RADIANS_PER_DAY;
  }

  /** Above 0 while it is dark. */
  private static double depth(Observer site, double mjd) {
    return SINE_OF_TWILIGHT - site.zenith(mjd).dot(sun(mjd));
  }

  /** In ICRS, to about an arcminute: the mean longitude and the equation of the centre. */
  private static Vector sun(double mjd) {
    double days = mjd - Observer.J2000_MJD;
    double anomaly = Math.toRadians(357.528 + 0.9856003 * days);
    double offsetDeg = 1.915 * StrictMath.sin(anomaly) + 0.020 * StrictMath.sin(2 * anomaly);
    Vector ecliptic = Vector.of(280.460 + 0.9856091 * days + offsetDeg, 0);
    return new Vector(
        ecliptic.x(),
        ecliptic.y() * StrictMath.cos(OBLIQUITY),
        ecliptic.y() * StrictMath.sin(OBLIQUITY));
  }

  private static Vector sum(double p, Vector u, double q, Vector v) {
    return new Vector(p * u.x() + q * v.x(), p * u.y() + q * v.y(), p * u.z() + q * v.z());
  }
}
