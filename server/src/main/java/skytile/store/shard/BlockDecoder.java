package skytile.store.shard;

import static java.util.Objects.requireNonNull;
import static skytile.store.shard.CurveBlock.CHIP;
import static skytile.store.shard.CurveBlock.CONFIDENCE;
import static skytile.store.shard.CurveBlock.DEC;
import static skytile.store.shard.CurveBlock.FLAGS;
import static skytile.store.shard.CurveBlock.FLUX;
import static skytile.store.shard.CurveBlock.FLUX_ERR;
import static skytile.store.shard.CurveBlock.RA;
import static skytile.store.shard.CurveBlock.SOURCE;
import static skytile.store.shard.CurveBlock.TIME;

import skytile.exposure.Curve;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;

/** Adds packed blocks to a {@link Curve}, unpacking only the columns it needs. For one thread. */
final class BlockDecoder {
  private static final int FOR_SUMMARY = 1 << TIME | 1 << FLUX | 1 << FLUX_ERR | 1 << FLAGS;
  private static final int FOR_RECORDS = FOR_SUMMARY | 1 << CHIP | 1 << SOURCE | 1 << RA | 1 << DEC;
  private static final int FOR_ALERTS = FOR_RECORDS | 1 << CONFIDENCE;

  private final CurveBlock block = new CurveBlock();
  private final SideDecoder sides = new SideDecoder();

  void add(PackedRun.StoredBlock stored, Curve into) {
    byte[] in = stored.bytes();
    int table = stored.timesOffset();
    boolean hasAlerts = Ids.exposureOf(stored.lastId()) >= into.firstAlertExposure();
    int wanted = hasAlerts ? FOR_ALERTS : into.keepsRecords ? FOR_RECORDS : FOR_SUMMARY;
    block.unpack(in, stored.offset(), stored.detections(), wanted);
    into.reserve(block.size(), wanted == FOR_SUMMARY ? 0 : stored.recordBytes());
    int first = into.size;
    boolean goesOn = true;
    for (int row = addPast(in, table, into); goesOn && row < block.size(); row++) {
      block.writeRecord(row, block.id(row, in, table), in, table, into.records, into.recordsEnd);
      goesOn = into.addWritten(block.confidence(row));
    }
    SideReads.Asked extras = stored.extras();
    if (extras != null && sides.unpack(extras, stored.detections(), into.extrasWanted())) {
      for (int row = first; row < into.size; row++) {
        sides.copy(row - first, into.exposureId[row], into.extras, row);
      }
    }
  }

  /**
   * Adds the rows before the first alert's exposure, and counts them. Nearly all rows pass through
   * this loop. A node's compiler moves no check for null out of a loop, so they are made before it.
   */
  private int addPast(byte[] in, int table, Curve into) {
    long[] times = requireNonNull(block.column(TIME));
    long[] chips = requireNonNull(block.column(CHIP));
    long[] sources = requireNonNull(block.column(SOURCE));
    long[] ras = requireNonNull(block.column(RA));
    long[] decs = requireNonNull(block.column(DEC));
    long[] fluxes = requireNonNull(block.column(FLUX));
    long[] errors = requireNonNull(block.column(FLUX_ERR));
    long[] allFlags = requireNonNull(block.column(FLAGS));
    long[] toExposureId = requireNonNull(into.exposureId);
    double[] toMjd = requireNonNull(into.mjd);
    byte[] toBand = requireNonNull(into.band);
    float[] toFlux = requireNonNull(into.flux);
    float[] toFluxErr = requireNonNull(into.fluxErr);
    int[] toFlaggedBefore = requireNonNull(into.flaggedBefore);
    byte[] records = requireNonNull(into.records);
    boolean keepsRecords = into.keepsRecords;
    long end = into.firstAlertExposure();
    int first = into.size;
    int at = into.recordsEnd;
    int flagged = into.flagged;
    int row = 0;
    for (int rows = block.size(); row < rows; row++) {
      int time = (int) times[row];
      long exposureId = TimeTable.exposureId(in, table, time);
      if (exposureId >= end) {
        break;
      }
      double mjd = TimeTable.mjd(in, table, time);
      int band = TimeTable.bandCode(in, table, time);
      int flux = (int) fluxes[row];
      int fluxErr = (int) errors[row];
      int flags = (int) allFlags[row];
      toExposureId[first + row] = exposureId;
      toMjd[first + row] = mjd;
      toBand[first + row] = (byte) band;
      toFlux[first + row] = Float.intBitsToFloat(flux);
      toFluxErr[first + row] = Float.intBitsToFloat(fluxErr);
      toFlaggedBefore[first + row] = flagged;
      flagged += (flags | -flags) >>> 31;
      if (keepsRecords) {
        long id = Ids.alertId(exposureId, Ids.key((int) chips[row], (int) sources[row]));
        double ra = Double.longBitsToDouble(ras[row]);
        double dec = Double.longBitsToDouble(decs[row]);
        at = DetectionCodec.write(id, mjd, band, ra, dec, flux, fluxErr, flags, records, at);
      }
    }
    into.size += row;
    into.flagged = flagged;
    into.recordsEnd = at;
    return row;
  }
}
