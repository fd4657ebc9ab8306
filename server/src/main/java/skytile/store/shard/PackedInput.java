package skytile.store.shard;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.store.shard.Leaf.Field;

/** A packed run as a merge reads it: from start to end, with each block as it is stored. */
final class PackedInput implements MergeInput {
  /** A checked block, with what its leaf says of it. */
  record InputBlock(
      byte[] bytes,
      int offset,
      int length,
      TimeTable.Stored times,
      int detections,
      int recordBytes,
      long lastId,
      PackedSide history,
      PackedSide others) {}

  private final PackedRun run;
  private final TableCursor<Leaf> index;
  private boolean hasEntry;
  private final ReadWindow window;
  private final List<SideInput> sides;

  private TimeTable.Stored times = new TimeTable.Stored(new byte[0]);
  private long timesPosition;

  PackedInput(PackedRun run) {
    this.run = run;
    window = new ReadWindow(run.file);
    sides = Side.BOTH.stream().map(SideInput::new).toList();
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
    long position = leaf.position(entry);
    int length = (int) (leaf.position(entry + 1) - position);
    if (key >= Region.VISITS) {
      int offset = checked(position, length, leaf.checksum(entry));
      writer.addVisit(
          key - Region.VISITS, Arrays.copyOfRange(window.bytes(), offset, offset + length));
    } else {
      if (entry == 0) {
        enter(leaf);
      }
      int offset = checked(position, length, leaf.checksum(entry));
      writer.addBlock(
          key,
          new InputBlock(
              window.bytes(),
              offset,
              length,
              times,
              (int) leaf.get(Field.DETECTIONS, entry),
              (int) leaf.get(Field.RECORD_BYTES, entry),
              leaf.get(Field.LAST_ID, entry),
              sides.get(Side.HISTORY.at).read(entry),
              sides.get(Side.OTHERS.at).read(entry)),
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
    if (leaf.timesPosition() != timesPosition) {
      times =
          new TimeTable.Stored(
              run.file.readChecked(leaf.timesPosition(), leaf.timesLength(), leaf.timesChecksum()));
      timesPosition = leaf.timesPosition();
    }
    sides.forEach(side -> side.enter(leaf));
  }

  /** Gives the offset of a value in the window. */
  private int checked(long position, int length, int checksum) {
    return window.checked(position, length, checksum, run.bytes());
  }

  @Override
  public void pause() {
    window.drop();
    sides.forEach(side -> side.window.drop());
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
      SideIndex.Place place = leaf.side(side);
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
