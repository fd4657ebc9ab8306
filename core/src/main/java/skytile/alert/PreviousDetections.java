package skytile.alert;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import skytile.exposure.Exposure;

/**
 * An alert's latest earlier detection in each band, of those that its summary counts. Filters know
 * them, and they are no part of the alert. An alert has a <em>row</em> of these bytes for each band
 * in turn, which are NaN where there is no such detection:
 *
 * <pre>
 * mjd 8, flux 4, fluxErr 4   (little-endian)
 * </pre>
 */
public final class PreviousDetections {
  /** What is kept of a detection. */
  public enum Value {
    MJD("prevMjd", 0),
    FLUX("prevFlux", Double.BYTES),
    FLUX_ERR("prevFluxErr", Double.BYTES + Float.BYTES);

    private final String fieldName;
    private final int offset;

    Value(String fieldName, int offset) {
      this.fieldName = fieldName;
      this.offset = offset;
    }

    /** Its name in a filter, for the alert's own band. */
    public String fieldName() {
      return fieldName;
    }

    /** Where it lies in a row. */
    public int offset(int band) {
      return band * BAND_BYTES + offset;
    }
  }

  /** Gives a value of some alerts as a new column, with NaN for null. */
  public interface Columns {
    double[] of(Value value, int band);
  }

  private static final int BAND_BYTES = Double.BYTES + 2 * Float.BYTES;
  public static final int ROW_BYTES = Past.BANDS * BAND_BYTES;

  private static final VarHandle DOUBLE =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle FLOAT =
      MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);

  /** The row of an alert that has none. */
  static final byte[] NONE = new byte[ROW_BYTES];

  static {
    for (int band = 0; band < Past.BANDS; band++) {
      put(NONE, band, Double.NaN, Float.NaN, Float.NaN);
    }
  }

  private PreviousDetections() {}

  /** The row of an alert with this history and time. */
  static byte[] before(History history, double mjd) {
    byte[] row = NONE.clone();
    // From the end, so that few detections of a sorted history are taken.
    for (int at = history.earlier - 1; at >= 0; at--) {
      int i = history.at(at);
      if (!(history.mjd[i] < mjdOf(row, history.band[i])) && history.mjd[i] <= mjd) {
        offer(row, history.mjd[i], history.band[i], history.flux[i], history.fluxErr[i]);
      }
    }
    return row;
  }

  /**
   * Keeps a detection if it is its band's latest. Of equal times the strongest counts, and then the
   * lower flux and the lower error, so the order of the calls does not show.
   */
  static void offer(byte[] row, double mjd, int band, float flux, float fluxErr) {
    double keptMjd = mjdOf(row, band);
    int order = Double.isNaN(keptMjd) ? 1 : Double.compare(mjd, keptMjd);
    if (order == 0) {
      float keptFlux = (float) get(row, 0, Value.FLUX, band);
      float keptErr = (float) get(row, 0, Value.FLUX_ERR, band);
      order =
          Double.compare(Exposure.strength(flux, fluxErr), Exposure.strength(keptFlux, keptErr));
      order = order != 0 ? order : Float.compare(keptFlux, flux);
      order = order != 0 ? order : Float.compare(keptErr, fluxErr);
    }
    if (order > 0) {
      put(row, band, mjd, flux, fluxErr);
    }
  }

  private static double mjdOf(byte[] row, int band) {
    return (double) DOUBLE.get(row, band * BAND_BYTES);
  }

  static double get(byte[] rows, int start, Value value, int band) {
    return value == Value.MJD
        ? (double) DOUBLE.get(rows, start + value.offset(band))
        : (float) FLOAT.get(rows, start + value.offset(band));
  }

  private static void put(byte[] row, int band, double mjd, float flux, float fluxErr) {
    DOUBLE.set(row, Value.MJD.offset(band), mjd);
    FLOAT.set(row, Value.FLUX.offset(band), flux);
    FLOAT.set(row, Value.FLUX_ERR.offset(band), fluxErr);
  }
}
