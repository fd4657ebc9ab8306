package skytile.alert;

/**
 * An object's recent detections, taken in order and held against its {@link Past}. A <i>step</i> is
 * the change from one flux to the next in the same band, over the sum of their sizes, so that bands
 * can be pooled without knowing the star's colour.
 */
final class Rise {
  private static final double NEWEST_WEIGHT = 0.35;

  /** Keeps the noise of a few tiny steps from looking like a fall. */
  private static final double LEAST_MOVEMENT = 0.1;

  /** How many nights in a row, up to the latest, began above the past. */
  int nights;

  int detections;

  /** Of the latest detection. */
  double snr;

  double excess;
  double excessNightBefore;

  /** A running mean of the steps. */
  double growth;

  private final Past past;
  private final float[] latest = new float[Past.BANDS];
  private int negatives;
  private double lastMjd;
  private double fallen;
  private double moved;

  Rise(Past past) {
    this.past = past;
  }

  Rise(Rise other) {
    past = other.past;
    System.arraycopy(other.latest, 0, latest, 0, latest.length);
    nights = other.nights;
    detections = other.detections;
    snr = other.snr;
    excess = other.excess;
    excessNightBefore = other.excessNightBefore;
    growth = other.growth;
    negatives = other.negatives;
    lastMjd = other.lastMjd;
    fallen = other.fallen;
    moved = other.moved;
  }

  void clear() {
    System.arraycopy(past.latest, 0, latest, 0, latest.length);
    nights = 0;
    excess = 0;
    excessNightBefore = 0;
    detections = 0;
    negatives = 0;
    growth = 0;
    lastMjd = Double.NEGATIVE_INFINITY;
    fallen = 0;
    moved = LEAST_MOVEMENT;
  }

  void add(double mjd, int band, float flux, float fluxErr) {
    double before = latest[band];
    if (before != 0) {
      double step = (flux - before) / (Math.abs(flux) + Math.abs(before));
      growth += NEWEST_WEIGHT * (step - growth);
      fallen += Math.max(0, -step);
      moved += Math.abs(step);
    }
    double above = past.excess(band, flux, fluxErr);
    if (mjd - lastMjd > Past.NIGHT_GAP_DAYS) {
      excessNightBefore = excess;
      nights = above > 0 ? nights + 1 : 0;
    }
    detections++;
    negatives += flux < 0 ? 1 : 0;
    snr = (double) flux / fluxErr;
    excess = above;
    latest[band] = flux;
    lastMjd = mjd;
  }

  double negativeShare() {
    return (double) negatives / detections;
  }

  double fallingShare() {
    return fallen / moved;
  }
}
