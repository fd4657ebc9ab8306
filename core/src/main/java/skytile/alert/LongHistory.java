package skytile.alert;

import java.util.Arrays;
import java.util.List;
import skytile.exposure.Curve;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.PagedCurve;
import skytile.wire.ByteSink;

/**
 * The size of a history that is not built into its alert, and is read in pages as it is sent.
 *
 * @param bytes as Avro records
 * @param unmeasuredFluxes how many of its fluxes are NaN
 * @param unmeasuredColumns for each of its entries' declared columns, how many are null or NaN
 * @param withdrawn how many ids are left out of the alert's list of those, to be read likewise
 * @param withdrawnBytes of those, in Avro
 */
public record LongHistory(
    int detections,
    long bytes,
    int unmeasuredFluxes,
    int unmeasuredErrors,
    List<Integer> unmeasuredColumns,
    int withdrawn,
    long withdrawnBytes) {
  /** The most detections in any history that is not long. */
  public static final int MOST_SHORT = 16_384;

  /** The detections in a full page of core records. */
  public static final int PAGE_DETECTIONS = 4096;

  static final LongHistory NONE = new LongHistory(0, 0, 0, 0, List.of(), 0, 0);

  private static final int MOST_SHORT_WEIGHT = 2 << 20;

  /** The most such entries in a history that is not long. Streams' blocks depend on it. */
  public static int mostShort(DetectionLayout entries) {
    return entries.isCore()
        ? MOST_SHORT
        : Math.min(MOST_SHORT, MOST_SHORT_WEIGHT / entries.weight());
  }

  /** Every page but the last has this many such records. A multiple of 8, so that bitmaps join. */
  public static int pageDetections(DetectionLayout layout) {
    return (PAGE_DETECTIONS * DetectionCodec.MAX_BYTES / layout.weight()) & -Byte.SIZE;
  }

  /** With a curve's first rows added, whose records have this length. */
  LongHistory plus(Curve curve, int rows, int recordBytes) {
    int fluxes = unmeasuredFluxes;
    int errors = unmeasuredErrors;
    for (int row = 0; row < rows; row++) {
      fluxes += Float.isNaN(curve.flux[row]) ? 1 : 0;
      errors += Float.isNaN(curve.fluxErr[row]) ? 1 : 0;
    }
    return new LongHistory(
        Math.addExact(detections, rows),
        bytes + recordBytes,
        fluxes,
        errors,
        unmeasuredColumns,
        withdrawn,
        withdrawnBytes);
  }

  public LongHistory withWithdrawn(int count, long idBytes) {
    return new LongHistory(
        detections, bytes, unmeasuredFluxes, unmeasuredErrors, unmeasuredColumns, count, idBytes);
  }

  /** The same history of core records as such entries, which takes a reading of its curve. */
  LongHistory as(DetectionLayout entries, PagedCurve curve, long through) {
    Tally tally = new Tally(entries);
    for (int row = 0; row < detections; row += pageDetections(entries)) {
      byte[] page = entries.records(curve.page(tally.lastId, through, pageDetections(entries)), 0);
      tally.append(page, 0, page.length);
    }
    return tally.of(this);
  }

  /** Measures entries that have declared columns. */
  static final class Tally implements ByteSink {
    private final DetectionLayout layout;
    private final int[] unmeasured;
    private long bytes;
    private long lastId;

    Tally(DetectionLayout layout) {
      this.layout = layout;
      unmeasured = new int[layout.size()];
    }

    @Override
    public void append(byte[] entries, int from, int to) {
      for (DetectionLayout.Reader entry = layout.reader(entries, from, to); entry.next(); ) {
        for (int column = 0; column < unmeasured.length; column++) {
          unmeasured[column] += entry.isMeasured(column) ? 0 : 1;
        }
        lastId = entry.id();
      }
      bytes += to - from;
    }

    /** Their size, given that of their core records. */
    LongHistory of(LongHistory core) {
      return new LongHistory(
          core.detections,
          bytes,
          core.unmeasuredFluxes,
          core.unmeasuredErrors,
          Arrays.stream(unmeasured).boxed().toList(),
          core.withdrawn,
          core.withdrawnBytes);
    }
  }
}
