package skytile.store.write;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skytile.store.Region;
import skytile.store.block.CurveBlock;
import skytile.store.block.InputBlock;
import skytile.store.block.PackedSide;
import skytile.store.block.TimeTable;
import skytile.store.index.Leaf;
import skytile.store.index.Leaf.Field;
import skytile.store.index.SeekHints;
import skytile.store.index.Side;
import skytile.store.index.SideIndex;
import skytile.store.index.TableCursor;
import skytile.store.layer.PackedRun;

/** A packed run as a merge reads it: from start to end, with each block as it is stored. */
final class PackedInput implements MergeInput {
  private final PackedRun run;
  private final TableCursor<Leaf> index;
  private boolean hasEntry;
  private final ReadWindow window;
  private final SideInput history;
  private final SideInput others;

  private TimeTable.Stored times = new TimeTable.Stored(new byte[0]);
  private long timesPosition;
  private final CurveBlock unpacked = new CurveBlock();
  private InputBlock block = new InputBlock(new byte[0], 0, 0, 0, times);

  PackedInput(PackedRun run) {
    this.run = run;
    window = new ReadWindow(run.file);
    history = new SideInput(Side.HISTORY);
    others = new SideInput(Side.OTHERS);
    index = run.index(SeekHints.ALL);
    hasEntry = index.seek(0);
  }

  @Override
  public long key() {
    return hasEntry ? index.key() : Region.END;
  }

  @Override
  public void copyTo(RunWriter writer) {
    Leaf leaf = index.leaf();
    int entry = index.entry();
    long key = leaf.key(entry);
    if (key >= Region.VISITS) {
      InputBlock visit = read(leaf, leaf.value(entry));
      writer.addVisit(
          key - Region.VISITS,
          Arrays.copyOfRange(visit.bytes(), visit.offset(), visit.offset() + visit.length()));
    } else {
      if (entry == 0) {
        enter(leaf);
      }
      writer.addPiece(
          key,
          piece(leaf, entry),
          leaf.get(Field.EAST_SUM, entry),
          leaf.get(Field.NORTH_SUM, entry));
    }
    if (entry + 1 < leaf.size()) {
      index.next();
    } else {
      hasEntry = index.leaveLeaf(leaf.nextKey());
    }
  }

  private void enter(Leaf leaf) {
    if (leaf.links().timesPosition() != timesPosition) {
      times = new TimeTable.Stored(leaf.links().readTimes(run.file));
      timesPosition = leaf.links().timesPosition();
    }
    history.enter(leaf);
    others.enter(leaf);
  }

  private InputPiece piece(Leaf leaf, int entry) {
    int firstRow = (int) leaf.get(Field.FIRST_ROW, entry);
    int detections = (int) leaf.get(Field.DETECTIONS, entry);
    if (firstRow == 0) {
      block = read(leaf, leaf.value(entry));
    }
    boolean isLong = detections == block.rows() && detections > RunWriter.SHORT_ROWS;
    if (firstRow == 0 && !isLong) {
      unpacked.unpack(block);
    }
    return new InputPiece(
        block,
        isLong ? null : unpacked,
        firstRow,
        detections,
        (int) leaf.get(Field.RECORD_BYTES, entry),
        leaf.get(Field.LAST_ID, entry),
        history.read(entry),
        others.read(entry));
  }

  private InputBlock read(Leaf leaf, int value) {
    int length = leaf.length(value);
    int offset = window.checked(leaf.position(value), length, leaf.checksum(value), run.bytes());
    return new InputBlock(window.bytes(), offset, length, (int) leaf.get(Field.ROWS, value), times);
  }

  @Override
  public void pause() {
    window.drop();
    history.window.drop();
    others.window.drop();
    // Any further pieces of this block are unpacked already.
    block = new InputBlock(new byte[0], 0, 0, block.rows(), times);
  }

  /** One side of the present leaf. */
  private final class SideInput {
    private final Side side;
    private final ReadWindow window = new ReadWindow(run.file);
    private @Nullable SideIndex blocks;
    private long end;

    SideInput(Side side) {
      this.side = side;
    }

    void enter(Leaf leaf) {
      SideIndex.Place place = leaf.links().side(side);
      blocks = place.isEmpty() ? null : new SideIndex(run.file, place, leaf.size());
      end = place.position();
    }

    PackedSide read(int entry) {
      if (blocks == null || blocks.length(entry) == 0) {
        return PackedSide.NONE;
      }
      int length = blocks.length(entry);
      int offset = window.checked(blocks.position(entry), length, blocks.checksum(entry), end);
      return new PackedSide(window.bytes(), offset, length, blocks.unpackedBytes(entry));
    }
  }
}
