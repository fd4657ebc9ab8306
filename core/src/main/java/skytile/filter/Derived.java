package skytile.filter;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.exposure.Magnitudes;
import skytile.filter.Term.Real;
import skytile.sky.DarkHours;
import skytile.sky.Healpix;
import skytile.sky.Observer;
import skytile.sky.Vector;
import skytile.world.BoundedCache;

/** Values that follow from the fields. A column is computed on first use, for all filters. */
final class Derived {
  /** An arcsine for each alert costs about as much as this many sums. */
  static final int ALTITUDE_STEPS = 16;

  /** An arccosine and an arctangent. */
  static final int HOURS_VISIBLE_STEPS = 2 * ALTITUDE_STEPS;

  static final Real SNR = shared("snr", Derived::snr, AlertField.FLUX, AlertField.FLUX_ERR);
  static final Real MAG = shared("mag", Derived::mag, AlertField.FLUX);
  static final Real BRIGHTENING_MAG =
      shared("brighteningMag", Derived::brighteningMag, AlertField.FLUX);
  static final Real GAL_LAT = shared("galLat", Derived::galLat, AlertField.RA, AlertField.DEC);

  private record Night(Observer site, double mjd) {}

  private static final int NIGHT_BYTES = 512;

  /** Finding dusk and dawn costs as much as a thousand rows, and most tests are of a few. */
  private static final BoundedCache<Night, DarkHours> NIGHTS = new BoundedCache<>(1 << 20);

  private Derived() {}

  private static Real shared(
      String name, Function<AlertColumns, double[]> column, AlertField... fields) {
    return new Real(
        Form.costing(0, name, Arrays.stream(fields).map(Form::field).toArray(Form[]::new)),
        batch -> batch.partOf(column.apply(batch.alerts())));
  }

  private static double[] snr(AlertColumns alerts) {
    double[] flux = alerts.doubles(AlertField.FLUX);
    double[] fluxErr = alerts.doubles(AlertField.FLUX_ERR);
    return column(
        alerts, "snr", row -> fluxErr[row] > 0 ? Math.abs(flux[row]) / fluxErr[row] : Double.NaN);
  }

  private static double[] mag(AlertColumns alerts) {
    double[] flux = alerts.doubles(AlertField.FLUX);
    return column(alerts, "mag", row -> flux[row] == 0 ? Double.NaN : Magnitudes.of(flux[row]));
  }

  private static double[] brighteningMag(AlertColumns alerts) {
    double[] flux = alerts.doubles(AlertField.FLUX);
    double[] mag = mag(alerts);
    return column(alerts, "brighteningMag", row -> flux[row] > 0 ? mag[row] : Double.NaN);
  }

  private static double[] galLat(AlertColumns alerts) {
    double[] xyz = directions(alerts);
    return column(alerts, "galLat", row -> direction(xyz, row).galacticLatitudeDeg());
  }

  /** In degrees, at each detection's time. */
  static Real altitude(Observer site) {
    return ofPlaces(
        Form.ofPlace(ALTITUDE_STEPS, List.of("altitude", site)),
        mjd -> {
          Vector zenith = site.zenith(mjd);
          return place -> Math.toDegrees(StrictMath.asin(Math.clamp(zenith.dot(place), -1.0, 1.0)));
        });
  }

  static Real hoursVisible(Observer site, double minAltitudeDeg) {
    double leastSine = StrictMath.sin(Math.toRadians(minAltitudeDeg));
    return ofPlaces(
        Form.ofPlace(HOURS_VISIBLE_STEPS, List.of("hoursVisible", site, minAltitudeDeg)),
        mjd -> {
          DarkHours night = darkHours(new Night(site, mjd));
          return place -> night.hoursAbove(place, leastSine);
        });
  }

  private static DarkHours darkHours(Night night) {
    DarkHours hours = NIGHTS.get(night);
    if (hours == null) {
      hours = new DarkHours(night.site(), night.mjd());
      NIGHTS.put(night, hours, NIGHT_BYTES);
    }
    return hours;
  }

  /**
   * A function of each detection's place, which is set up once for each time. There is no end to
   * such functions, so the alerts do not keep its column.
   */
  private static Real ofPlaces(Form form, DoubleFunction<ToDoubleFunction<Vector>> atTime) {
    return new Real(
        Form.costing(0, "at", form, Form.field(AlertField.MJD)),
        batch -> {
          double[] mjd = batch.partOf(batch.alerts().doubles(AlertField.MJD));
          double[] xyz = directions(batch.alerts());
          double[] values = new double[batch.size()];
          for (int row = 0; row < values.length; ) {
            double time = mjd[row];
            ToDoubleFunction<Vector> ofPlace = atTime.apply(time);
            do {
              values[row] = ofPlace.applyAsDouble(direction(xyz, batch.alertRow(row)));
            } while (++row < values.length && mjd[row] == time);
          }
          return values;
        });
  }

  /** The x, y and z of each detection in turn. */
  static double[] directions(AlertColumns alerts) {
    return alerts.derived(
        "directions",
        () -> {
          double[] ra = alerts.doubles(AlertField.RA);
          double[] dec = alerts.doubles(AlertField.DEC);
          double[] xyz = new double[3 * alerts.size()];
          for (int row = 0; row < alerts.size(); row++) {
            Vector direction = Vector.of(ra[row], dec[row]);
            xyz[3 * row] = direction.x();
            xyz[3 * row + 1] = direction.y();
            xyz[3 * row + 2] = direction.z();
          }
          return xyz;
        });
  }

  static Vector direction(double[] xyz, int row) {
    return new Vector(xyz[3 * row], xyz[3 * row + 1], xyz[3 * row + 2]);
  }

  static BallTree positions(AlertColumns alerts) {
    double[] xyz = directions(alerts);
    return new BallTree(
        alerts.derived(
            "positions",
            () -> BallTree.of(alerts.size(), row -> direction(xyz, row), _ -> 0).nodes()));
  }

  /** Each detection's cell. No id has the bits of a NaN, so a column of doubles keeps them all. */
  static long[] cells(TestedRows batch, int order) {
    double[] ra = batch.alerts().doubles(AlertField.RA);
    double[] dec = batch.alerts().doubles(AlertField.DEC);
    double[] bits =
        column(
            batch.alerts(),
            "cells",
            row -> Double.longBitsToDouble(Healpix.index(Healpix.MAX_ORDER, ra[row], dec[row])));
    long[] cells = new long[batch.size()];
    for (int row = 0; row < cells.length; row++) {
      cells[row] = Healpix.parent(Double.doubleToRawLongBits(bits[batch.alertRow(row)]), order);
    }
    return cells;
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
