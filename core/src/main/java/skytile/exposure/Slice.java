package skytile.exposure;

import java.util.Optional;

/**
 * One shard's share of one decided exposure, as columns that nobody changes. Its rows are those of
 * its visit: by rising object id and then key.
 *
 * @param confidences as in {@link Decision#confidences}, with zeros for recipe 1
 * @param chipShifts for each of its chips that has a {@linkplain Decision#shift shift}: the chip,
 *     and then x, y and z
 * @param anyExtras absent from what release 3 sends
 */
public record Slice(
    Visit visit,
    double mjd,
    Band band,
    double[] ra,
    double[] dec,
    float[] flux,
    float[] fluxErr,
    int[] flags,
    byte[] confidences,
    int[] chipShifts,
    Optional<Extras> anyExtras) {
  /** Of rows that are in the order of their objects. */
  public static Slice of(
      Exposure exposure,
      long[] objectIds,
      DetectionRows rows,
      byte[] confidences,
      int[] chipShifts) {
    return new Slice(
        new Visit(exposure.id(), objectIds, rows.keys()),
        exposure.mjd(),
        exposure.band(),
        rows.ra(),
        rows.dec(),
        rows.flux(),
        rows.fluxErr(),
        rows.flags(),
        confidences,
        chipShifts,
        rows.extras().ifAny());
  }

  public Extras extras() {
    return anyExtras.orElse(Extras.NONE);
  }

  public int size() {
    return visit.size();
  }

  public long detectionId(int row) {
    return Ids.alertId(visit.exposureId(), visit.keys()[row]);
  }

  /** The length of a row's Avro record. */
  public int recordBytes(int row) {
    return DetectionCodec.length(detectionId(row), flags[row]);
  }

  /** Writes a row's Avro record at the offset, and returns the offset after it. */
  public int writeRecord(int row, byte[] out, int offset) {
    return DetectionCodec.write(
        detectionId(row),
        mjd,
        band.code(),
        ra[row],
        dec[row],
        Float.floatToIntBits(flux[row]),
        Float.floatToIntBits(fluxErr[row]),
        flags[row],
        out,
        offset);
  }
}
