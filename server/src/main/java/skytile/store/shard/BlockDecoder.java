package skytile.store.shard;

import skytile.exposure.Curve;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.wire.ByteSink;

/** Turns packed blocks into Avro records, or adds them to a {@link Curve}. For one thread. */
final class BlockDecoder {
  /** Their records stay in the core's first cache until they are copied out. */
  private static final int ROWS_AT_ONCE = 256;

  private final BlockView block = new BlockView();
  private final SideDecoder sides = new SideDecoder();

  /** Room for records that are on their way to a sink. */
  final byte[] records = new byte[ROWS_AT_ONCE * DetectionCodec.MAX_BYTES];

  void write(StoredBlock stored, long after, long through, ByteSink out) {
    block.open(stored);
    int end = block.rowsUpTo(Ids.lastOf(through));
    for (int row = block.rowsUpTo(Ids.lastOf(after)); row < end; row += ROWS_AT_ONCE) {
      out.append(
          records, 0, block.writeRecords(row, Math.min(end, row + ROWS_AT_ONCE), records, 0));
    }
  }

  void add(StoredBlock stored, long after, Curve into) {
    block.open(stored);
    int from = block.rowsUpTo(Ids.lastOf(after));
    int past = Math.max(from, block.rowsUpTo(Ids.lastOf(into.firstAlertExposure() - 1)));
    boolean hasRecords = into.keepsRecords || past < block.size();
    into.reserve(block.size() - from, hasRecords ? stored.place().recordBytes() : 0);
    int first = into.size;
    block.addColumns(from, past, into);
    if (into.keepsRecords) {
      into.recordsEnd = block.writeRecords(from, past, into.records, into.recordsEnd);
    }
    boolean goesOn = true;
    for (int row = past; goesOn && row < block.size(); row++) {
      block.writeRecords(row, row + 1, into.records, into.recordsEnd);
      goesOn = into.addWritten((int) block.get(CurveBlock.CONFIDENCE, row));
    }
    SideReads.Asked extras = stored.extras();
    if (extras != null && sides.unpack(extras, block.size(), into.extrasWanted())) {
      for (int row = first; row < into.size; row++) {
        sides.copy(from + row - first, into.exposureId[row], into.extras, row);
      }
    }
  }
}
