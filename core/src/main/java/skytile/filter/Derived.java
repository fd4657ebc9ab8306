package skytile.filter;

import java.util.Arrays;
import java.util.function.DoubleFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.function.ToDoubleFunction;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.exposure.Magnitudes;
import skytile.sky.DarkHours;
import skytile.sky.Healpix;
import skytile.sky.Observer;
import skytile.sky.Vector;

/**
 * Columns derived from a batch of alerts. Each is computed on first use, and shared by all filters.
 */
final class Derived {
  private Derived() {}

  static double[] snr(AlertColumns alerts) {
    double[] flux = alerts.doubles(AlertField.FLUX);
    double[] fluxErr = alerts.doubles(AlertField.FLUX_ERR);
    return column(
        alerts, "snr", row -> fluxErr[row] > 0 ? Math.abs(flux[row]) / fluxErr[row] : Double.NaN);
  }

  static double[] mag(AlertColumns alerts) {
    double[] flux = alerts.doubles(AlertField.FLUX);
    return column(alerts, "mag", row -> Magnitudes.of(flux[row]));
  }

  static double[] brighteningMag(AlertColumns alerts) {
    double[] flux = alerts.doubles(AlertField.FLUX);
    double[] mag = mag(alerts);
    return column(alerts, "brighteningMag", row -> flux[row] > 0 ? mag[row] : Double.NaN);
  }

  /** In degrees, at each detection's time. */
  static double[] altitude(AlertColumns alerts, Observer site) {
    return ofPlaces(
        alerts,
        mjd -> {
          Vector zenith = site.zenith(mjd);
          return place -> Math.toDegrees(StrictMath.asin(Math.clamp(zenith.dot(place), -1.0, 1.0)));
        });
  }

  static double[] hoursVisible(AlertColumns alerts, Observer site, double minAltitudeDeg) {
    double leastSine = StrictMath.sin(Math.toRadians(minAltitudeDeg));
    return ofPlaces(
        alerts,
        mjd -> {
          DarkHours night = new DarkHours(site, mjd);
          return place -> night.hoursAbove(place, leastSine);
        });
  }

  /**
   * A function of each detection's place, which is set up once for each time. It is one filter's
   * own, so the batch does not keep it.
   */
  private static double[] ofPlaces(
      AlertColumns alerts, DoubleFunction<ToDoubleFunction<Vector>> atTime) {
    double[] mjd = alerts.doubles(AlertField.MJD);
    double[] ra = alerts.doubles(AlertField.RA);
    double[] dec = alerts.doubles(AlertField.DEC);
    double[] x = column(alerts, "x", row -> Vector.of(ra[row], dec[row]).x());
    double[] y = column(alerts, "y", row -> Vector.of(ra[row], dec[row]).y());
    double[] z = column(alerts, "z", row -> Vector.of(ra[row], dec[row]).z());
    double[] values = new double[alerts.size()];
    for (int row = 0; row < values.length; ) {
      double time = mjd[row];
      ToDoubleFunction<Vector> ofPlace = atTime.apply(time);
      do {
        values[row] = ofPlace.applyAsDouble(new Vector(x[row], y[row], z[row]));
      } while (++row < values.length && mjd[row] == time);
    }
    return values;
  }

  static double[] galLat(AlertColumns alerts) {
    double[] ra = alerts.doubles(AlertField.RA);
    double[] dec = alerts.doubles(AlertField.DEC);
    return column(alerts, "galLat", row -> Vector.of(ra[row], dec[row]).galacticLatitudeDeg());
  }

  static BallTree positions(AlertColumns alerts) {
    double[] ra = alerts.doubles(AlertField.RA);
    double[] dec = alerts.doubles(AlertField.DEC);
    return new BallTree(alerts.derived("positions", () -> BallTree.of(ra, dec, _ -> 0).nodes()));
  }

  /** Each detection's cell of order 29. No id has the bits of a NaN, so a double keeps them all. */
  static IntToLongFunction cells(AlertColumns alerts) {
    double[] ra = alerts.doubles(AlertField.RA);
    double[] dec = alerts.doubles(AlertField.DEC);
    double[] bits =
        column(
            alerts,
            "cells",
            row -> Double.longBitsToDouble(Healpix.index(Healpix.MAX_ORDER, ra[row], dec[row])));
    return row -> Double.doubleToRawLongBits(bits[row]);
  }

  private static double[] column(AlertColumns alerts, String name, IntToDoubleFunction ofRow) {
    return alerts.derived(
        name,
        () -> {
          double[] values = new double[alerts.size()];
          Arrays.setAll(values, ofRow);
          return values;
        });
  }
}
