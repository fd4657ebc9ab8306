package skytile.exposure;

import java.util.List;

/**
 * One exposure's detections, as columns that nobody changes. Rows are valid, have their defaults
 * filled in, and are in rising order of {@link Ids#key key}, and so of id.
 *
 * @param missingChips as in {@link Heading}
 */
public record Exposure(
    long id,
    double mjd,
    Band band,
    DetectionRows rows,
    Coverage coverage,
    List<Integer> missingChips) {
  public static final int MAX_DETECTIONS = 2_000_000;

  /** Its extras may take this much for each row that it may have, however many it has. */
  public static final int EXTRA_BYTES_A_ROW = 48;

  /** One without coverage. */
  public Exposure(long id, double mjd, Band band, DetectionRows rows) {
    this(id, mjd, band, rows, Coverage.NONE, List.of());
  }

  /** One without coverage or extras. */
  public Exposure(
      long id,
      double mjd,
      Band band,
      int[] keys,
      double[] ra,
      double[] dec,
      float[] flux,
      float[] fluxErr,
      int[] flags) {
    this(id, mjd, band, new DetectionRows(keys, ra, dec, flux, fluxErr, flags, Extras.NONE));
  }

  /** Rows of zeros, which the caller fills in before it shares them. */
  public static Exposure blank(long id, double mjd, Band band, int size) {
    return new Exposure(id, mjd, band, DetectionRows.blank(size));
  }

  public Exposure with(Coverage other) {
    return new Exposure(id, mjd, band, rows, other, missingChips);
  }

  public Exposure with(Extras extras) {
    return new Exposure(id, mjd, band, rows.with(extras), coverage, missingChips);
  }

  public Exposure withMissing(List<Integer> chips) {
    return new Exposure(id, mjd, band, rows, coverage, chips);
  }

  public int size() {
    return rows.size();
  }

  public int[] keys() {
    return rows.keys();
  }

  public double[] ra() {
    return rows.ra();
  }

  public double[] dec() {
    return rows.dec();
  }

  public float[] flux() {
    return rows.flux();
  }

  public float[] fluxErr() {
    return rows.fluxErr();
  }

  public int[] flags() {
    return rows.flags();
  }

  public Extras extras() {
    return rows.extras();
  }

  public long alertId(int row) {
    return Ids.alertId(id, keys()[row]);
  }

  /** What ranks detections: |flux| / fluxErr in 64 bits, or 0 where that is not a finite number. */
  public static double strength(float flux, float fluxErr) {
    double ratio = Math.abs((double) flux) / fluxErr;
    // Adding zero turns -0.0 into 0.0, so that the two tie however they are compared.
    return Double.isFinite(ratio) ? ratio + 0.0 : 0;
  }
}
