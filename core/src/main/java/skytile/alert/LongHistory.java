package skytile.alert;

import skytile.exposure.Curve;

/**
 * The size of a history that is not built into its alert, and is read in pages as it is sent.
 *
 * @param bytes as Avro records
 * @param unmeasuredFluxes how many of its fluxes are NaN
 */
public record LongHistory(int detections, long bytes, int unmeasuredFluxes, int unmeasuredErrors) {
  /** The most detections in a history that is not long. Streams' blocks depend on it. */
  public static final int MOST_SHORT = 16_384;

  /** Every page but the last has this many detections. A multiple of 8, so that bitmaps join. */
  public static final int PAGE_DETECTIONS = 4096;

  static final LongHistory NONE = new LongHistory(0, 0, 0, 0);

  /** With a curve's first rows added, whose records have this length. */
  LongHistory plus(Curve curve, int rows, int recordBytes) {
    int fluxes = unmeasuredFluxes;
    int errors = unmeasuredErrors;
    for (int row = 0; row < rows; row++) {
      fluxes += Float.isNaN(curve.flux[row]) ? 1 : 0;
      errors += Float.isNaN(curve.fluxErr[row]) ? 1 : 0;
    }
    return new LongHistory(Math.addExact(detections, rows), bytes + recordBytes, fluxes, errors);
  }
}
