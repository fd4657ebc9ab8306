package skytile.store.write;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.store.Region;
import skytile.store.block.CurveBlock;
import skytile.store.block.InputBlock;
import skytile.store.block.PackedSide;
import skytile.store.block.TimeTable;
import skytile.store.index.Leaf;
import skytile.store.index.LeafValues;
import skytile.store.index.LeafValues.Field;
import skytile.store.index.PieceGroup;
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
  private final List<GroupInput> groups;
  private final SideInput history;
  private final SideInput others;

  private TimeTable.Stored times = new TimeTable.Stored(new byte[0]);
  private long timesPosition;

  PackedInput(PackedRun run) {
    this.run = run;
    groups = Stream.generate(GroupInput::new).limit(PieceGroup.COUNT).toList();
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
    LeafValues values = leaf.valuesOf(entry);
    GroupInput group = groups.get(values.group().at);
    if (key >= Region.VISITS) {
      InputBlock visit = group.read(values, leaf.value(entry));
      writer.addVisit(
          key - Region.VISITS,
          Arrays.copyOfRange(visit.bytes(), visit.offset(), visit.offset() + visit.length()));
    } else {
      if (entry == 0) {
        enter(leaf);
      }
      int slot = leaf.slot(values, entry);
      writer.addPiece(
          key,
          group.piece(values, slot, entry),
          values.get(Field.EAST_SUM, slot),
          values.get(Field.NORTH_SUM, slot));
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

  @Override
  public void pause() {
    groups.forEach(GroupInput::pause);
    history.window.drop();
    others.window.drop();
  }

  /** The values of one group, which lie apart from the others'. */
  private final class GroupInput {
    private final ReadWindow window = new ReadWindow(run.file);
    private final CurveBlock unpacked = new CurveBlock();
    private InputBlock block = new InputBlock(new byte[0], 0, 0, 0, times);

    InputPiece piece(LeafValues values, int slot, int entry) {
      int firstRow = (int) values.get(Field.FIRST_ROW, slot);
      int detections = (int) values.get(Field.DETECTIONS, slot);
      if (firstRow == 0) {
        block = read(values, slot - (int) values.get(Field.VALUE_LAG, slot));
      }
      boolean isLong = detections == block.rows() && PieceGroup.of(detections) == PieceGroup.LONG;
      if (firstRow == 0 && !isLong) {
        unpacked.unpack(block);
      }
      return new InputPiece(
          block,
          isLong ? null : unpacked,
          firstRow,
          detections,
          (int) values.get(Field.RECORD_BYTES, slot),
          values.get(Field.LAST_ID, slot),
          history.read(entry),
          others.read(entry));
    }

    InputBlock read(LeafValues values, int value) {
      int length = values.length(value);
      int offset =
          window.checked(values.position(value), length, values.checksum(value), run.bytes());
      return new InputBlock(window.bytes(), offset, length, values.rows(value), times);
    }

    void pause() {
      window.drop();
      // Any further pieces of this block are unpacked already.
      block = new InputBlock(new byte[0], 0, 0, block.rows(), times);
    }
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
