package skytile.store.layer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skytile.exposure.DetectionCodec;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasCodec;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Matches;
import skytile.store.block.BlockView;
import skytile.store.block.CurveBlock;
import skytile.store.block.HeldSlice;

/** Light curves that are being put together from pieces. It keeps only a window of ids. */
public final class CurveBuffer {
  private final LongArrayList objectIds = new LongArrayList();
  private final IntArrayList ends = new IntArrayList();
  private final IntArrayList rowEnds = new IntArrayList();
  private final byte[] bytes;
  private final byte[] confidences;
  private final long throughId;

  private final ExtrasWanted wanted;
  private final ExtrasBuffer extras = new ExtrasBuffer();
  private @Nullable SideDecoder sides;
  private int[] shifts = {};
  private long afterId;
  private int end;
  private int rows;

  public CurveBuffer(int recordBytes, long throughId, ExtrasWanted wanted) {
    this.wanted = wanted;
    this.throughId = throughId;
    bytes = new byte[recordBytes];
    confidences = new byte[recordBytes / DetectionCodec.MIN_BYTES];
  }

  public void startObject(long afterId) {
    this.afterId = afterId;
  }

  public void endObject(long objectId, boolean evenIfEmpty) {
    if (evenIfEmpty || end > (ends.isEmpty() ? 0 : ends.topInt())) {
      objectIds.add(objectId);
      ends.add(end);
      rowEnds.add(rows);
    }
  }

  /** Adds records that have no confidence and no shift. */
  public void addRecords(byte[] records, int from, int to) {
    DetectionCodec.Reader record = new DetectionCodec.Reader(records, from, to);
    int start = from;
    int stop = from;
    while (record.next() && record.id() <= throughId) {
      stop = record.end();
      if (record.id() > afterId) {
        rows++;
      } else {
        start = stop;
      }
    }
    System.arraycopy(records, start, bytes, end, stop - start);
    end += stop - start;
  }

  void addRow(HeldSlice held, int row) {
    long id = held.slice.detectionId(row);
    if (id > afterId && id <= throughId) {
      end = held.slice.writeRecord(row, bytes, end);
      confidences[rows] = held.slice.confidences()[row];
      wanted.copy(held.slice.extras(), row, Ids.exposureOf(id), extras, rows);
      int[] own = held.places().shifts();
      setShift(rows++, own[2 * row], own[2 * row + 1]);
    }
  }

  void addPiece(StoredPiece stored) {
    BlockView block = stored.block();
    int from = stored.endOf(afterId);
    int to = Math.max(from, stored.endOf(throughId));
    if (stored.extras() != null) {
      addExtras(stored, stored.extras(), from, to);
    }
    end = block.writeRecords(from, to, bytes, end);
    for (int row = from; row < to; row++) {
      confidences[rows] = (byte) block.get(CurveBlock.CONFIDENCE, row);
      setShift(
          rows++, (int) block.get(CurveBlock.EAST, row), (int) block.get(CurveBlock.NORTH, row));
    }
  }

  /** For the rows that the piece is about to add. */
  private void addExtras(StoredPiece stored, SideReads.Asked asked, int from, int to) {
    if (sides == null) {
      sides = new SideDecoder();
    }
    var some =
        new ExtrasCodec.Rows(
            stored.place().detections(), from - stored.firstRow(), to - stored.firstRow());
    sides.unpack(asked, some, some.from(), wanted);
    for (int row = from; row < to; row++) {
      sides.copy(
          row - stored.firstRow(), stored.block().exposureId(row), extras, rows + row - from);
    }
  }

  private void setShift(int row, int east, int north) {
    if ((east | north) != 0) {
      if (shifts.length == 0) {
        shifts = new int[2 * confidences.length];
      }
      shifts[2 * row] = east;
      shifts[2 * row + 1] = north;
    }
  }

  public LightCurves build() {
    return new LightCurves(
        objectIds.toLongArray(),
        end == bytes.length ? bytes : Arrays.copyOf(bytes, end),
        ends.toIntArray(),
        rowEnds.toIntArray(),
        new Matches(
            Arrays.copyOf(confidences, rows),
            Arrays.copyOf(shifts, Math.min(shifts.length, 2 * rows))),
        extras.build().ifAny());
  }
}
