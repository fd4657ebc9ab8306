package skytile.alert;

import static skytile.alert.ObjectSchema.ofBand;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import skytile.exposure.Curve;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.Withdrawals;

/**
 * Folds the detections of an object that are not withdrawn, by rising id. One instance serves
 * object after object.
 */
final class CurveTotals {
  /** Of one band's detections. */
  static final class OfBand {
    int detections;
    int measured;
    double sum;
    float lowest;
    float highest;
    float lastFlux;
    double lastMjd;
  }

  final OfBand[] bands = new OfBand[Past.BANDS];
  int detections;
  double firstMjd;
  double lastMjd;
  int lastBand;

  /** The row of the newest primary alert that is not withdrawn, counted over all pages, or -1. */
  int newestPrimary;

  private final Withdrawals withdrawals;
  private final long asOf;

  /** Each night that differs from the one before. */
  private final IntArrayList nights = new IntArrayList();

  /** Those before the first in that list, if it goes on from a row. */
  private int earlierNights;

  private boolean nightsRise;
  private int rows;

  // Of the exposure at hand.
  private long exposureId;
  private boolean hasWithdrawal;
  private int earlierPrimary;
  private double strongest;
  private double strongestLeft;

  CurveTotals(Withdrawals withdrawals, long asOf) {
    this.withdrawals = withdrawals;
    this.asOf = asOf;
    Arrays.setAll(bands, _ -> new OfBand());
  }

  void clear() {
    for (OfBand band : bands) {
      band.detections = 0;
      band.measured = 0;
      band.sum = 0;
      band.lowest = Float.NaN;
      band.highest = Float.NaN;
      band.lastMjd = 0;
    }
    detections = 0;
    firstMjd = Double.POSITIVE_INFINITY;
    lastMjd = 0;
    newestPrimary = -1;
    nights.clear();
    earlierNights = 0;
    nightsRise = true;
    rows = 0;
    exposureId = 0;
  }

  /**
   * Starts from a row that has its sums. No detection that follows may be earlier than its last,
   * since the row tells neither which nights it had, nor when each band was last seen.
   */
  void goOnFrom(ObjectRows earlier, int row) {
    clear();
    detections = (int) earlier.cells(ObjectSchema.N_DETECTIONS)[row];
    firstMjd = earlier.real(ObjectSchema.FIRST_MJD, row);
    lastMjd = earlier.real(ObjectSchema.LAST_MJD, row);
    lastBand = (int) earlier.cells(ObjectSchema.LAST_BAND)[row];
    earlierNights = (int) earlier.cells(ObjectSchema.N_NIGHTS)[row] - 1;
    nights.add(Nights.of(lastMjd));
    for (int code = 0; code < bands.length; code++) {
      OfBand band = bands[code];
      band.detections = (int) earlier.cells(ofBand(code, ObjectSchema.COUNT))[row];
      band.measured = band.detections - (int) earlier.cells(ObjectSchema.unmeasuredOf(code))[row];
      band.sum = Double.longBitsToDouble(earlier.cells(ObjectSchema.sumOf(code))[row]);
      band.lowest = (float) earlier.real(ofBand(code, ObjectSchema.MIN), row);
      band.highest = (float) earlier.real(ofBand(code, ObjectSchema.MAX), row);
      band.lastFlux = (float) earlier.real(ofBand(code, ObjectSchema.LAST), row);
    }
  }

  /** Takes the curve, or its next page. Its rows have their records. */
  void add(Curve curve) {
    for (int row = 0; row < curve.size; row++, rows++) {
      if (curve.exposureId[row] != exposureId) {
        exposureId = curve.exposureId[row];
        hasWithdrawal = !withdrawals.isEmpty() && withdrawals.touches(exposureId, asOf);
        earlierPrimary = newestPrimary;
        strongest = Double.NEGATIVE_INFINITY;
        strongestLeft = Double.NEGATIVE_INFINITY;
      }
      boolean isWithdrawn =
          hasWithdrawal && withdrawals.has(exposureId, Ids.chipOf(Ids.keyOf(curve.id(row))), asOf);
      double strength = Exposure.strength(curve.flux[row], curve.fluxErr[row]);
      if (strength > strongest) {
        strongest = strength;
        newestPrimary = isWithdrawn ? earlierPrimary : rows;
      }
      if (!isWithdrawn) {
        count(bands[curve.band[row]], curve.flux[row]);
        if (strength > strongestLeft) {
          strongestLeft = strength;
          placeInTime(curve.mjd[row], curve.band[row], curve.flux[row]);
        }
      }
    }
  }

  int nights() {
    return earlierNights + (nightsRise ? nights.size() : new IntOpenHashSet(nights).size());
  }

  private void count(OfBand band, float flux) {
    detections++;
    band.detections++;
    if (!Float.isNaN(flux)) {
      band.lowest = band.measured == 0 || flux < band.lowest ? flux : band.lowest;
      band.highest = band.measured == 0 || flux > band.highest ? flux : band.highest;
      band.measured++;
      band.sum += flux;
    }
  }

  private void placeInTime(double mjd, int band, float flux) {
    firstMjd = mjd < firstMjd ? mjd : firstMjd;
    if (mjd >= lastMjd) {
      lastMjd = mjd;
      lastBand = band;
    }
    if (mjd >= bands[band].lastMjd) {
      bands[band].lastMjd = mjd;
      bands[band].lastFlux = flux;
    }
    int night = Nights.of(mjd);
    if (nights.isEmpty() || night != nights.topInt()) {
      nightsRise &= nights.isEmpty() || night > nights.topInt();
      nights.add(night);
    }
  }
}
