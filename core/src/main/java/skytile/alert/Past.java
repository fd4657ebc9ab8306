package skytile.alert;

import java.util.Arrays;
import skytile.exposure.Band;

/**
 * What an object did before some time: the yardstick for an {@link Outburst}. It takes detections
 * in order. Both signs count alike, since a template may have caught a variable at any phase.
 */
final class Past {
  static final int BANDS = Band.values().length;

  /** A longer pause between two detections starts a new night. */
  static final double NIGHT_GAP_DAYS = 0.5;

  /** Anything fainter would have gone unreported, so the past may always have been this bright. */
  static final double THRESHOLD_SIGMA = 5;

  /** Over a longer gap, a smooth star changes as much as one that flickers. */
  private static final double FLICKER_DAYS = 20;

  /** A change of over this many errors is a move, and a quick one is held against the last move. */
  private static final double MOVE_SIGMA = 3;

  private static final double QUICK_MOVE_DAYS = 30;

  /** The last flux in each band, or 0. */
  final float[] latest = new float[BANDS];

  int nights;
  int signChanges;
  double firstMjd;
  double lastMjd;
  double highestSnr;
  double secondHighestSnr;

  private final boolean discountsLargest;
  private final double[] latestMjd = new double[BANDS];
  private final float[] largest = new float[BANDS];
  private final int[] count = new int[BANDS];
  private final double[] latestMove = new double[BANDS];
  private float largestOfAll;
  private float lastFlux;
  private float setAside;
  private int setAsideBand;
  private int detections;
  private double faintnessSum;
  private int negatives;
  private int quickMoves;
  private int reversals;
  private int quickSteps;
  private double quickStepSum;

  Past(boolean discountsLargest) {
    this.discountsLargest = discountsLargest;
  }

  void clear() {
    Arrays.fill(latest, 0);
    Arrays.fill(largest, 0);
    Arrays.fill(count, 0);
    Arrays.fill(latestMove, 0);
    negatives = 0;
    quickMoves = 0;
    reversals = 0;
    nights = 0;
    signChanges = 0;
    lastMjd = Double.NEGATIVE_INFINITY;
    highestSnr = 0;
    largestOfAll = 0;
    lastFlux = 0;
    secondHighestSnr = 0;
    setAside = -1;
    detections = 0;
    faintnessSum = 0;
    quickSteps = 0;
    quickStepSum = 0;
  }

  void add(double mjd, int band, float flux, float fluxErr) {
    float size = Math.abs(flux);
    firstMjd = nights == 0 ? mjd : firstMjd;
    nights += mjd - lastMjd > NIGHT_GAP_DAYS ? 1 : 0;
    signChanges += flux * lastFlux < 0 ? 1 : 0;
    float snr = size / fluxErr;
    secondHighestSnr = Math.max(secondHighestSnr, Math.min(highestSnr, snr));
    highestSnr = Math.max(highestSnr, snr);
    faintnessSum += Math.min(1, THRESHOLD_SIGMA / snr);
    detections++;
    double gap = mjd - latestMjd[band];
    negatives += flux < 0 ? 1 : 0;
    if (latest[band] != 0 && gap > NIGHT_GAP_DAYS) {
      double change = (double) flux - latest[band];
      if (gap < FLICKER_DAYS) {
        quickSteps++;
        quickStepSum += Math.abs(change) / ((double) size + Math.abs(latest[band]));
      }
      if (Math.abs(change) > MOVE_SIGMA * fluxErr) {
        if (latestMove[band] != 0 && gap < QUICK_MOVE_DAYS) {
          quickMoves++;
          reversals += change * latestMove[band] < 0 ? 1 : 0;
        }
        latestMove[band] = change;
      }
    }
    if (discountsLargest && size > setAside) {
      if (setAside >= 0) {
        widenRange(setAsideBand, setAside);
      }
      setAside = size;
      setAsideBand = band;
    } else {
      widenRange(band, size);
    }
    latestMjd[band] = mjd;
    latest[band] = flux;
    lastFlux = flux;
    lastMjd = mjd;
  }

  private void widenRange(int band, float size) {
    largest[band] = Math.max(largest[band], size);
    largestOfAll = Math.max(largestOfAll, size);
    count[band]++;
  }

  /** The mean size of a step from night to night, which starts out at that of a young star. */
  double roughness() {
    return (quickStepSum + 0.4) / (quickSteps + 2);
  }

  /** How often a move turns back: over half the time in a flicker, and seldom in a giant. */
  double reversalShare() {
    return (reversals + 1.0) / (quickMoves + 2);
  }

  double negativeShare() {
    return (double) negatives / detections;
  }

  /** How near the threshold the detections lie on average, from 0 to 1. */
  double faintness() {
    return faintnessSum / detections;
  }

  boolean isExceededBy(int band, float flux, float fluxErr) {
    return nights > 0 && excess(band, flux, fluxErr) > 0;
  }

  float largest(int band) {
    return largest[band];
  }

  /**
   * The share of a flux that lies above anything in the past, from 0 to 1. A band with few
   * detections has seen little of the object's range, so it borrows from the others.
   */
  double excess(int band, float flux, float fluxErr) {
    double borrowed = largestOfAll / (2.0 + 2.0 * count[band]);
    double ceiling = Math.max(Math.max(largest[band], borrowed), THRESHOLD_SIGMA * fluxErr);
    return flux > ceiling ? 1 - ceiling / flux : 0;
  }
}
