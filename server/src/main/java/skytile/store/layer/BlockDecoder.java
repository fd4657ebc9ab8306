package skytile.store.layer;

import skytile.exposure.Curve;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.ExtrasCodec;
import skytile.exposure.Ids;
import skytile.store.block.BlockView;
import skytile.store.block.CurveBlock;
import skytile.wire.ByteSink;

/** Turns packed blocks into Avro records, or adds them to a {@link Curve}. For one thread. */
public final class BlockDecoder {
  /** Their records stay in the core's first cache until they are copied out. */
  private static final int ROWS_AT_ONCE = 256;

  /** Their columns are sooner read back from their records than unpacked in a second loop. */
  private static final int FEW_ROWS = 4;

  private final SideDecoder sides = new SideDecoder();

  /** Room for records that are on their way to a sink. */
  public final byte[] records = new byte[ROWS_AT_ONCE * DetectionCodec.MAX_BYTES + Long.BYTES];

  /** The layout has any columns of histories before any others. */
  void write(StoredPiece stored, long after, long through, DetectionLayout layout, ByteSink out) {
    BlockView block = stored.block();
    int first = stored.endOf(Ids.lastOf(after));
    int end = stored.endOf(Ids.lastOf(through));
    DetectionLayout.Cells cells =
        layout.isCore() || first >= end ? null : sides.cells(stored, layout);
    int step = (records.length - Long.BYTES) / layout.maxBytes();
    for (int row = first; row < end; row += step) {
      out.append(
          records,
          0,
          block.writeRecords(row, Math.min(end, row + step), cells, stored.firstRow(), records, 0));
    }
  }

  void add(StoredPiece stored, long after, Curve into) {
    BlockView block = stored.block();
    int from = stored.endOf(Ids.lastOf(after));
    int first = into.size;
    int past = from;
    if (stored.endRow() - from <= FEW_ROWS) {
      into.reserve(
          stored.endRow() - from,
          Math.min(stored.place().recordBytes(), FEW_ROWS * DetectionCodec.MAX_BYTES));
      addWithRecords(block, from, stored.endRow(), into);
    } else {
      past = Math.max(from, stored.endOf(Ids.lastOf(into.firstAlertExposure() - 1)));
      boolean hasRecords = into.keepsRecords || past < stored.endRow();
      into.reserve(stored.endRow() - from, hasRecords ? stored.place().recordBytes() : 0);
      block.addColumns(from, past, into);
      if (into.needsIds()) {
        into.addIds(first, row -> block.id(from + row - first));
      }
      if (into.keepsRecords) {
        into.recordsEnd = block.writeRecords(from, past, into.records, into.recordsEnd);
      }
      if (past < stored.endRow()) {
        int end = Math.max(past, stored.endOf(Ids.lastOf(into.lastAlertExposure())));
        addWithRecords(block, past, end, into);
      }
    }
    SideReads.Asked extras = stored.extras();
    if (extras == null) {
      return;
    }
    int start = from - stored.firstRow();
    var rows = new ExtrasCodec.Rows(stored.place().detections(), start, start + into.size - first);
    if (sides.unpack(extras, rows, past - stored.firstRow(), into.extrasWanted())) {
      for (int row = first; row < into.size; row++) {
        sides.copy(start + row - first, into.exposureId[row], into.extras, row);
      }
    }
  }

  private static void addWithRecords(BlockView block, int from, int to, Curve into) {
    block.writeRecords(from, to, into.records, into.recordsEnd);
    boolean goesOn = true;
    for (int row = from; goesOn && row < to; row++) {
      goesOn = into.addWritten((int) block.get(CurveBlock.CONFIDENCE, row));
    }
  }
}
