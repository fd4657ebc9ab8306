package skytile.store.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Curve;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Visit;
import skytile.store.shard.Leaf.Field;
import skytile.wire.Wire;

/**
 * A run of format 2. Its one table holds {@link CurveBlock}s and then visits, under the keys of
 * {@link Region}.
 */
final class PackedRun extends Run {
  static final int FORMAT = 2;

  /** The root lies just before the footer. */
  record Footer(
      int rootBytes, int rootChecksum, List<CurveBlock.Column> columns, Optional<SkyCells> sky) {}

  private record Top(Block root, SkyCells sky) {}

  private volatile @Nullable Top top;

  PackedRun(Label label, RunFile file) {
    super(label, file);
  }

  /** Read at its first use. Two threads may both do so, and get the same. */
  private Top top() {
    Top known = top;
    if (known == null) {
      Footer footer = Wire.decode(Footer.class, footer(file, label()));
      CurveBlock.checkKnown(footer.columns(), file.name());
      long position = bytes() - label().footerBytes() - footer.rootBytes();
      Block root = new Block(file.readChecked(position, footer.rootBytes(), footer.rootChecksum()));
      known = new Top(root, footer.sky().orElse(SkyCells.UNKNOWN));
      top = known;
    }
    return known;
  }

  @Override
  SkyCells sky() {
    return top().sky();
  }

  @Override
  public Cursor objects(SeekHints wanted) {
    return new Blocks(index(wanted));
  }

  @Override
  public MergeInput mergeInput() {
    return new PackedInput(this);
  }

  TableCursor<Leaf> index(SeekHints wanted) {
    return new TableCursor<>(file, top().root(), wanted, Leaf::new);
  }

  @Override
  public boolean visits(long first, long last, Predicate<Visit> taker) {
    TableCursor<Leaf> table = index(SeekHints.UNKNOWN);
    long next = Region.VISITS + first;
    for (; table.seek(next) && table.key() - Region.VISITS <= last; next = table.key() + 1) {
      Leaf leaf = table.leaf();
      int entry = table.entry();
      byte[] value =
          file.readChecked(leaf.position(entry), leaf.length(entry), leaf.checksum(entry));
      if (!taker.test(VisitCodec.decode(table.key() - Region.VISITS, value))) {
        return false;
      }
    }
    return true;
  }

  /** A leaf whose blocks were asked for. Its time table joins the batch after the last of them. */
  static final class Times {
    private final Leaf leaf;
    private final ReadBatch batch;
    private int offset;

    private Times(Leaf leaf, ReadBatch batch) {
      this.leaf = leaf;
      this.batch = batch;
    }
  }

  /** A packed {@link CurveBlock}, which lies in the same array as its {@link TimeTable}. */
  record StoredBlock(
      Times times,
      int inBatch,
      int detections,
      int recordBytes,
      long lastId,
      SideReads.@Nullable Asked extras)
      implements Piece {
    byte[] bytes() {
      return times.batch.bytes();
    }

    int offset() {
      return times.batch.start() + inBatch;
    }

    int timesOffset() {
      return times.batch.start() + times.offset;
    }

    @Override
    public int extraBytes() {
      return extras == null
          ? 0
          : extras.history().unpackedBytes() + extras.others().unpackedBytes();
    }

    @Override
    public void appendTo(CurveBuffer buffer) {
      buffer.addBlock(this);
    }

    @Override
    public void appendTo(Curve curve, BlockDecoder decoder) {
      decoder.add(this, curve);
    }
  }

  private final class Blocks implements Cursor {
    private final TableCursor<Leaf> table;
    private final ReadBatch batch = new ReadBatch(file);
    private @Nullable SideReads sides;
    private @Nullable Times pending;

    Blocks(TableCursor<Leaf> table) {
      this.table = table;
    }

    private long get(Field field) {
      return table.leaf().get(field, table.entry());
    }

    @Override
    public boolean seek(long key) {
      return table.seek(key) && table.key() < Region.VISITS;
    }

    @Override
    public long key() {
      return table.key();
    }

    @Override
    public boolean nextPiece() {
      boolean continues = get(Field.CONTINUES) != 0;
      if (continues) {
        table.next();
      }
      return continues;
    }

    @Override
    public boolean skipTo(long afterId) {
      return table.skipLeaves(leaf -> leaf.get(Field.LAST_ID, leaf.size() - 1) <= afterId)
          || nextPiece();
    }

    @Override
    public int recordBytes() {
      return (int) get(Field.RECORD_BYTES);
    }

    @Override
    public long lastId() {
      return get(Field.LAST_ID);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public Piece piece(ExtrasWanted extras) {
      Leaf leaf = table.leaf();
      int entry = table.entry();
      if (pending == null || pending.leaf != leaf) {
        addTimes();
        pending = new Times(leaf, batch);
      }
      long position = leaf.position(entry);
      int length = (int) (leaf.position(entry + 1) - position);
      int offset = batch.add(position, length, leaf.checksum(entry));
      int detections = (int) get(Field.DETECTIONS);
      SideReads.Asked asked = leaf.hasExtras() ? sides().ask(leaf, entry, extras) : null;
      return new StoredBlock(pending, offset, detections, recordBytes(), lastId(), asked);
    }

    private SideReads sides() {
      if (sides == null) {
        sides = new SideReads(file);
      }
      return sides;
    }

    private void addTimes() {
      if (pending != null) {
        Leaf leaf = pending.leaf;
        pending.offset =
            batch.add(leaf.position(leaf.size()), leaf.timesLength(), leaf.timesChecksum());
      }
    }

    @Override
    public List<ReadBatch> batches() {
      addTimes();
      pending = null;
      if (sides == null) {
        return List.of(batch);
      }
      List<ReadBatch> all = new ArrayList<>(List.of(batch));
      all.addAll(sides.batches());
      return all;
    }
  }
}
