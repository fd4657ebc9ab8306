package skytile.store.write;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasCodec;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Slice;
import skytile.store.Region;
import skytile.store.block.CurveBlock;
import skytile.store.block.HeldSlice;
import skytile.store.block.PackedSide;
import skytile.store.block.TimeTable;
import skytile.store.index.IndexNode;
import skytile.store.index.Leaf;
import skytile.store.index.PieceGroup;
import skytile.store.index.SkyCells;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;
import skytile.wire.Checksum;
import skytile.wire.Wire;
import skytile.world.Disk;
import skytile.world.Invariants;

/**
 * Writes a {@link PackedRun} from start to end. It holds a block of each group, what its {@link
 * RunBody} holds, one directory's leaves, and the directories. After a failure it can only be
 * closed.
 */
public final class RunWriter implements AutoCloseable {
  /** A block of short pieces ends at this size, since one object's read takes all of it. */
  private static final int SHARED_ROWS = 128;

  private final long number;
  private final Tuning tuning;
  private final RunOutput output;
  private final RunBody body;

  /** By group, the rows that have their entries, and are not yet packed. */
  private final CurveBlock[] blocks = new CurveBlock[PieceGroup.COUNT];

  /** That of singles. The present piece follows its rows, since most stay there. */
  private final CurveBlock block;

  private final CurveBlock incoming = new CurveBlock();
  private final ExtrasBuffer historySide = new ExtrasBuffer();
  private final ExtrasBuffer othersSide = new ExtrasBuffer();
  private final ExtrasCodec codec = new ExtrasCodec();
  private boolean hasExtras;
  private TimeTable times = new TimeTable();

  /** The table of each of the present directory's leaves. */
  private final List<TimeTable> timesOfLeaves = new ArrayList<>();

  private int heldTimes;
  private final Leaf.Builder leaf;
  private final Tier leaves = new Tier();
  private final Tier directories = new Tier();
  private final BitSet cells = new BitSet();
  private byte[] packed = {};

  /** All of the present piece so far. If nothing joins it, most of its bytes are only copied. */
  private @Nullable InputPiece stored;

  private int detections;

  private long key = -1;

  private long lastId;
  private int recordBytes;
  private long eastSum;
  private long northSum;

  public RunWriter(long number, Tuning tuning, Disk.Output file) {
    this.number = number;
    this.tuning = tuning;
    Arrays.setAll(blocks, _ -> new CurveBlock());
    block = blocks[PieceGroup.SINGLE.at];
    output = new RunOutput(file);
    body = new RunBody(output, tuning.heldBytes(), leaves::add);
    leaf = new Leaf.Builder(tuning.leafEntries());
    output.write(Run.header(PackedRun.FORMAT));
  }

  public long position() {
    return output.position() + body.heldBytes();
  }

  /** Adds detections to the last light curve, or starts the next, and adds to its sums. */
  public void addCurve(LightCurves page, int object, long east, long north) {
    addSums(page.objectIds()[object], east, north);
    DetectionCodec.Reader record = page.reader(object);
    for (int row = page.firstRow(object); record.next(); row++) {
      startRow(record.id(), record.end() - record.start());
      int time = times.indexOf(Ids.exposureOf(record.id()), record.mjd(), record.bandCode());
      block.add(record, time, page.matches(), row);
      addExtras(page.extras(), row);
    }
  }

  /** The same for one row of a slice. */
  void addRow(HeldSlice held, int row) {
    Slice slice = held.slice;
    long[] offsets = held.places().offsets();
    addSums(slice.visit().objectIds()[row], offsets[2 * row], offsets[2 * row + 1]);
    startRow(slice.detectionId(row), slice.recordBytes(row));
    block.add(
        held, times.indexOf(slice.visit().exposureId(), slice.mjd(), slice.band().code()), row);
    addExtras(slice.extras(), row);
  }

  /** Of the row that was just added. */
  private void addExtras(Extras from, int row) {
    if (!from.isEmpty()) {
      int split = from.historyEnd(row);
      historySide.add(detections - 1, from.bytes(), from.start(row), split);
      othersSide.add(detections - 1, from.bytes(), split, from.end(row));
    }
  }

  private void startRow(long id, int itsRecordBytes) {
    Invariants.check(id > lastId, "a light curve's ids rise");
    if (detections >= tuning.blockDetections()) {
      endPiece(true);
    }
    unpackStored();
    detections++;
    lastId = id;
    recordBytes += itsRecordBytes;
  }

  /** The same for a stored piece, which is joined to the one before if both fit in a block. */
  void addPiece(long objectId, InputPiece next, long east, long north) {
    addSums(objectId, east, north);
    Invariants.check(next.lastId() > lastId, "a light curve's ids rise");
    if (detections + next.detections() > tuning.blockDetections()) {
      endPiece(true);
    }
    unpackStored();
    if (detections == 0 && next.unpacked() == null) {
      stored = next;
    } else {
      addRows(next, detections);
    }
    detections += next.detections();
    recordBytes += next.recordBytes();
    lastId = next.lastId();
  }

  private void addSums(long objectId, long east, long north) {
    if (objectId != key) {
      startKey(objectId);
      cells.set(SkyCells.cellOf(objectId));
    }
    eastSum += east;
    northSum += north;
  }

  private void unpackStored() {
    if (stored != null) {
      addRows(stored, 0);
      stored = null;
    }
  }

  private void addRows(InputPiece input, int firstRow) {
    CurveBlock rows = input.unpacked();
    if (rows == null) {
      rows = incoming;
      rows.unpack(input.block());
    }
    block.addRows(rows, input.firstRow(), input.detections(), input.block().times(), times);
    input.history().unpack(input.detections(), codec, historySide, firstRow);
    input.others().unpack(input.detections(), codec, othersSide, firstRow);
  }

  /** Adds a visit, as {@code VisitCodec} encodes it. */
  public void addVisit(long exposureId, byte[] value) {
    startKey(Region.VISITS + exposureId);
    leaf.addEntry(key, PieceGroup.LONG, Leaf.Piece.VISIT);
    addValue(PieceGroup.LONG, value, value.length);
    endFullLeaf();
  }

  private void startKey(long next) {
    Invariants.check(next > key, "a run's keys rise");
    endPiece(false);
    if (key < Region.VISITS && next >= Region.VISITS) {
      endLeaf();
      times = new TimeTable();
    }
    key = next;
    lastId = 0;
  }

  /** Only an object's total has a meaning, so a piece takes whatever sums have come so far. */
  private void endPiece(boolean continues) {
    if (detections == 0) {
      return;
    }
    PackedSide history =
        stored == null ? PackedSide.take(historySide, detections, codec) : stored.history();
    PackedSide others =
        stored == null ? PackedSide.take(othersSide, detections, codec) : stored.others();
    if (!history.isEmpty() || !others.isEmpty()) {
      hasExtras = true;
      body.addSides(leaf.size(), history, others);
    }
    PieceGroup group = PieceGroup.of(detections);
    leaf.addEntry(
        key, group, new Leaf.Piece(detections, recordBytes, lastId, eastSum, northSum, continues));
    if (stored != null) {
      byte[] room = roomFor(detections);
      addValue(group, room, blocks[group.at].repack(stored.block(), times, room));
    } else if (group != PieceGroup.SINGLE) {
      block.moveLast(detections, blocks[group.at]);
      if (group == PieceGroup.LONG || blocks[group.at].size() >= SHARED_ROWS) {
        endBlock(group);
      }
    }
    stored = null;
    detections = 0;
    recordBytes = 0;
    eastSum = 0;
    northSum = 0;
    endFullLeaf();
  }

  /** Writes what it holds back, and frees that memory, since many merges can wait at once. */
  public void pause() {
    // The present piece's rows stay, and so does the table that their times are in.
    CurveBlock piece = new CurveBlock();
    block.moveLast(stored == null ? detections : 0, piece);
    TimeTable inUse = times;
    endLeaf();
    times = inUse;
    piece.moveLast(piece.size(), block);
    body.release();
    body.trim();
  }

  private void endBlock(PieceGroup group) {
    CurveBlock rows = blocks[group.at];
    if (rows.size() > 0) {
      byte[] room = roomFor(rows.size());
      addValue(group, room, rows.pack(room));
    }
  }

  private byte[] roomFor(int rows) {
    if (packed.length < CurveBlock.maxBytes(rows)) {
      packed = new byte[CurveBlock.maxBytes(2 * rows)];
    }
    return packed;
  }

  private void addValue(PieceGroup group, byte[] value, int length) {
    body.addValue(group, value, length);
    leaf.addValue(group, length, Checksum.of(value, 0, length));
  }

  private void endFullLeaf() {
    if (leaf.size() == tuning.leafEntries()
        || body.isLeafFull()
        || times.size() + tuning.blockDetections() > TimeTable.MAX_SIZE) {
      endLeaf();
    }
  }

  private void endLeaf() {
    if (leaf.size() == 0) {
      return;
    }
    endBlock(PieceGroup.SINGLE);
    endBlock(PieceGroup.SHORT);
    body.endLeaf(leaf);
    timesOfLeaves.add(times);
    if (!times.endLeaf()) {
      heldTimes += times.size();
      times = new TimeTable();
    }
    if (timesOfLeaves.size() == tuning.directoryEntries() || heldTimes >= TimeTable.MAX_SIZE) {
      endDirectory();
    }
  }

  private void endDirectory() {
    body.release();
    if (!leaves.blocks.isEmpty()) {
      writeTimes();
      directories.add(leaf.lastKey(), leaves.writeOut());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeTimes() {
    for (int at = 0; at < timesOfLeaves.size(); ) {
      TimeTable table = timesOfLeaves.get(at);
      byte[] bytes = table.bytes();
      int checksum = Checksum.of(bytes, 0, bytes.length);
      for (; at < timesOfLeaves.size() && timesOfLeaves.get(at) == table; at++) {
        Leaf.setTimes(leaves.blocks.get(at), output.position(), bytes.length, checksum);
      }
      output.write(bytes);
    }
    timesOfLeaves.clear();
    heldTimes = 0;
    times = new TimeTable();
  }

  /** Syncs the file, whose name is not durable yet. */
  public Run.Label finish(Region region) {
    endPiece(false);
    endLeaf();
    endDirectory();
    byte[] root = directories.writeOut();
    output.write(root);
    byte[] footer =
        Wire.encode(
            PackedRun.Footer.class,
            new PackedRun.Footer(
                root.length,
                Checksum.of(root, 0, root.length),
                hasExtras ? CurveBlock.WITH_EXTRAS : CurveBlock.COLUMNS,
                Optional.of(SkyCells.of(cells))));
    output.write(footer);
    output.finish();
    int checksum = Checksum.of(footer, 0, footer.length);
    return new Run.Label(number, PackedRun.FORMAT, position(), footer.length, checksum, region);
  }

  @Override
  public void close() {
    output.close();
  }

  /** Index nodes that wait to be written side by side, and the block that will be their parent. */
  private final class Tier {
    final List<byte[]> blocks = new ArrayList<>();
    private final LongArrayList lastKeys = new LongArrayList();

    void add(long lastKey, byte[] node) {
      blocks.add(node);
      lastKeys.add(lastKey);
    }

    byte[] writeOut() {
      IndexNode.Builder parent = new IndexNode.Builder();
      for (int at = 0; at < blocks.size(); at++) {
        byte[] node = blocks.get(at);
        parent.add(lastKeys.getLong(at), node.length, Checksum.of(node, 0, node.length));
        output.write(node);
      }
      blocks.clear();
      lastKeys.clear();
      return parent.take(output.position());
    }
  }
}
