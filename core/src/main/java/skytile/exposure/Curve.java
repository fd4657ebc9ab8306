package skytile.exposure;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * One object's detections by rising id, as the columns that an alert's summary reads, and as Avro
 * records. One instance serves object after object on one thread, so its arrays are longer than
 * {@link #size}. A decoder may {@link #reserve} room and fill it by itself.
 */
public final class Curve {
  private static final int FIRST_ROWS = 16;

  public int size;
  public long[] exposureId = new long[FIRST_ROWS];
  public double[] mjd = new double[FIRST_ROWS];
  public byte[] band = new byte[FIRST_ROWS];
  public float[] flux = new float[FIRST_ROWS];
  public float[] fluxErr = new float[FIRST_ROWS];

  /** How many rows have a flag set. */
  public int flagged;

  /** How many of the rows before each one do. */
  public int[] flaggedBefore = new int[FIRST_ROWS];

  /** If not, rows before the first alert's may go without, and each object reuses the room. */
  public final boolean keepsRecords;

  public byte[] records;
  public int recordsEnd;
  private DetectionCodec.Reader written;

  /** By row, as far as {@link #extrasWanted} says. */
  public final ExtrasBuffer extras = new ExtrasBuffer();

  private long firstAlertExposure;

  private long lastAlertExposure;

  // Known only from the first alert's exposure on.
  private byte[] confidence = new byte[FIRST_ROWS];
  private int[] recordStart = new int[FIRST_ROWS];

  /** As those, and also for each exposure that the withdrawals may touch. */
  private long[] ids = new long[FIRST_ROWS];

  private final Withdrawals withdrawals;

  public Curve(boolean keepsRecords, int recordBytes) {
    this(keepsRecords, recordBytes, Withdrawals.NONE);
  }

  public Curve(boolean keepsRecords, int recordBytes, Withdrawals withdrawals) {
    this.withdrawals = withdrawals;
    this.keepsRecords = keepsRecords;
    records = new byte[recordBytes];
    written = new DetectionCodec.Reader(records, 0, recordBytes);
  }

  /** Empties the columns, for an object with alerts in this range of exposures. */
  public void startObject(long firstAlertExposure, long lastAlertExposure) {
    this.firstAlertExposure = firstAlertExposure;

    this.lastAlertExposure = lastAlertExposure;
    size = 0;
    flagged = 0;
    extras.clear();
    recordsEnd = keepsRecords ? recordsEnd : 0;
  }

  /** Whether {@link #addIds} may take any. */
  public boolean needsIds() {
    return !withdrawals.isEmpty();
  }

  /** Takes the ids that it needs of the last rows, if those were added as columns alone. */
  public void addIds(int firstRow, IntToLongFunction idOfRow) {
    for (int row = firstRow; row < size; row++) {
      if (withdrawals.mayTouch(exposureId[row])) {
        ids[row] = idOfRow.applyAsLong(row);
      }
    }
  }

  public long lastAlertExposure() {
    return lastAlertExposure;
  }

  /** Rows from this exposure on must be added with their record and confidence. */
  public long firstAlertExposure() {
    return firstAlertExposure;
  }

  /** The alerts' rows have all their columns, and those with records the columns of histories. */
  public ExtrasWanted extrasWanted() {
    return new ExtrasWanted(firstAlertExposure, keepsRecords);
  }

  /** Gives a row that was just added what is wanted of its extras. */
  public void addExtras(int row, Extras from, int fromRow) {
    if (!from.isEmpty()) {
      extrasWanted().copy(from, fromRow, exposureId[row], extras, row);
    }
  }

  /** Makes room for so many more rows, and bytes of records. */
  public void reserve(int rows, int recordBytes) {
    if (size + rows > mjd.length) {
      grow(2 * (size + rows));
    }
    if (recordsEnd + recordBytes > records.length) {
      records = Arrays.copyOf(records, 2 * (recordsEnd + recordBytes));
      written = new DetectionCodec.Reader(records, 0, records.length);
    }
  }

  private void grow(int rows) {
    exposureId = Arrays.copyOf(exposureId, rows);
    ids = Arrays.copyOf(ids, rows);
    mjd = Arrays.copyOf(mjd, rows);
    band = Arrays.copyOf(band, rows);
    flux = Arrays.copyOf(flux, rows);
    fluxErr = Arrays.copyOf(fluxErr, rows);
    confidence = Arrays.copyOf(confidence, rows);
    recordStart = Arrays.copyOf(recordStart, rows);
    flaggedBefore = Arrays.copyOf(flaggedBefore, rows);
  }

  /** Adds one object of some light curves. */
  public void add(LightCurves curves, int object) {
    int first = size;
    addRecords(curves.bytes(), curves.start(object), curves.ends()[object]);
    System.arraycopy(
        curves.matches().confidences(), curves.firstRow(object), confidence, first, size - first);
    if (curves.anyExtras().isPresent()) {
      for (int row = first; row < size; row++) {
        addExtras(row, curves.extras(), curves.firstRow(object) + row - first);
      }
    }
  }

  /** Adds records that have no confidence, up to the last alert's exposure. */
  public void addRecords(byte[] bytes, int from, int to) {
    reserve((to - from) / DetectionCodec.MIN_BYTES, to - from);
    int start = recordsEnd;
    var record = new DetectionCodec.Reader(bytes, from, to);
    while (record.next() && Ids.exposureOf(record.id()) <= lastAlertExposure) {
      addRow(record, 0);
    }
    System.arraycopy(bytes, from, records, start, recordsEnd - start);
  }

  /**
   * Adds the record that was written at {@link #recordsEnd}, unless it is later than the last
   * alert's exposure, and says whether it did.
   */
  public boolean addWritten(int confidence) {
    DetectionCodec.Reader record = written.restart(recordsEnd);
    boolean isWanted = record.next() && Ids.exposureOf(record.id()) <= lastAlertExposure;
    if (isWanted) {
      addRow(record, confidence);
    }
    return isWanted;
  }

  private void addRow(DetectionCodec.Reader record, int itsConfidence) {
    int row = size++;
    exposureId[row] = Ids.exposureOf(record.id());
    ids[row] = record.id();
    mjd[row] = record.mjd();
    band[row] = (byte) record.bandCode();
    flux[row] = record.flux();
    fluxErr[row] = record.fluxErr();
    confidence[row] = (byte) itsConfidence;
    recordStart[row] = recordsEnd;
    flaggedBefore[row] = flagged;
    flagged += record.flags() == 0 ? 0 : 1;
    recordsEnd += record.end() - record.start();
  }

  /** The first row of this exposure or a later one. It is usually the last row. */
  public int firstRowOf(long exposure) {
    int row = size;
    while (row > 0 && exposureId[row - 1] >= exposure) {
      row--;
    }
    return row;
  }

  /** The row after the last of this row's exposure. */
  public int endOfTwins(int row) {
    int end = row + 1;
    while (end < size && exposureId[end] == exposureId[row]) {
      end++;
    }
    return end;
  }

  public boolean isFlagged(int row) {
    return (row + 1 < size ? flaggedBefore[row + 1] : flagged) > flaggedBefore[row];
  }

  /** From 0 to 255. Like what follows, it is known for the rows of the alerts' exposures. */
  public int confidence(int row) {
    return Byte.toUnsignedInt(confidence[row]);
  }

  public int recordStart(int row) {
    return recordStart[row];
  }

  public long id(int row) {
    return ids[row];
  }

  /** A cursor over the records from a row on. */
  public DetectionCodec.Reader reader(int row) {
    return new DetectionCodec.Reader(records, recordStart[row], recordsEnd);
  }
}
