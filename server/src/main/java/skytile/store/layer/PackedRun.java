package skytile.store.layer;

import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;
import skytile.exposure.Visit;
import skytile.sky.Ranges;
import skytile.store.Region;
import skytile.store.block.CurveBlock;
import skytile.store.block.VisitCodec;
import skytile.store.index.IndexNode;
import skytile.store.index.Leaf;
import skytile.store.index.LeafRoom;
import skytile.store.index.LeafValues;
import skytile.store.index.LeafValues.Field;
import skytile.store.index.PieceGroup;
import skytile.store.index.RunFile;
import skytile.store.index.SeekHints;
import skytile.store.index.SkyCells;
import skytile.store.index.TableCursor;
import skytile.wire.Wire;

/**
 * A run of format 3, or of format 2, which differs only in its leaves. Its one table holds {@link
 * CurveBlock}s and then visits, under the keys of {@link Region}.
 */
public final class PackedRun extends Run {
  public static final int FORMAT = 3;

  /** The root lies just before the footer. */
  public record Footer(
      int rootBytes, int rootChecksum, List<CurveBlock.Column> columns, Optional<SkyCells> sky) {}

  private record Top(IndexNode root, SkyCells sky, Leaf.Layout layout) {}

  private volatile @Nullable Top top;

  public PackedRun(Label label, RunFile file) {
    super(label, file);
  }

  /** Read at its first use. Two threads may both do so, and get the same. */
  private Top top() {
    Top known = top;
    if (known == null) {
      Footer footer = Wire.decode(Footer.class, footer(file, label()));
      CurveBlock.checkKnown(footer.columns(), file.name());
      long position = bytes() - label().footerBytes() - footer.rootBytes();
      IndexNode root =
          new IndexNode(file.readChecked(position, footer.rootBytes(), footer.rootChecksum()));
      known = new Top(root, footer.sky().orElse(SkyCells.UNKNOWN), layoutOf(footer));
      top = known;
    }
    return known;
  }

  private Leaf.Layout layoutOf(Footer footer) {
    if (label().format() == FORMAT) {
      return Leaf.Layout.GROUPED;
    }
    return footer.columns().contains(CurveBlock.SHARING)
        ? Leaf.Layout.FORMAT_2
        : Leaf.Layout.UNSHARED;
  }

  @Override
  public SkyCells sky() {
    return top().sky();
  }

  @Override
  public Cursor objects(SeekHints wanted, LeafRoom room) {
    return new Blocks(wanted, room);
  }

  public IndexNode root() {
    return top().root();
  }

  public Leaf leaf(byte[] bytes) {
    return new Leaf(bytes, 0, bytes.length, top().layout(), new LeafRoom());
  }

  public TableCursor<Leaf> index(SeekHints wanted) {
    return index(wanted, new LeafRoom());
  }

  public TableCursor<Leaf> index(SeekHints wanted, LeafRoom room) {
    Top known = top();
    return new TableCursor<>(
        file,
        known.root(),
        wanted,
        room,
        (bytes, offset, length) -> new Leaf(bytes, offset, length, known.layout(), room));
  }

  @Override
  public boolean visits(long first, long last, Predicate<Visit> taker) {
    TableCursor<Leaf> table = index(SeekHints.UNKNOWN);
    long next = Region.VISITS + first;
    for (; table.seek(next) && table.key() - Region.VISITS <= last; next = table.key() + 1) {
      Leaf leaf = table.leaf();
      LeafValues values = leaf.valuesOf(table.entry());
      int at = leaf.value(table.entry());
      byte[] value = file.readChecked(values.position(at), values.length(at), values.checksum(at));
      if (!taker.test(VisitCodec.decode(table.key() - Region.VISITS, value))) {
        return false;
      }
    }
    return true;
  }

  private final class Blocks implements Cursor {
    private final TableCursor<Leaf> table;
    private final LeafRoom room;
    private final long firstExposure = region().after() + 1;

    /** By group, the block of the last piece. */
    private final @Nullable StoredBlock[] blocks = new StoredBlock[PieceGroup.COUNT];

    Blocks(SeekHints wanted, LeafRoom room) {
      this.room = room;
      table = index(wanted, room);
    }

    private long get(Field field) {
      return table.leaf().get(field, table.entry());
    }

    @Override
    public long seek(long key) {
      long found = table.seek(key) ? table.key() : Region.END;
      return found < Region.VISITS ? found : Region.END;
    }

    @Override
    public long seekExactly(long key) {
      return key < Region.VISITS && table.seekExactly(key) ? table.key() : key + 1;
    }

    /** Within a leaf it first picks the objects that are there, which no branch could predict. */
    @Override
    public void find(long[] objectIds, int from, int to, IntConsumer found) {
      for (int object = from; object < to; ) {
        if (!table.seekExactly(objectIds[object])) {
          object++;
          continue;
        }
        Leaf leaf = table.leaf();
        int end = Math.min(to, Ranges.boundsUpTo(objectIds, leaf.key(leaf.size() - 1)));
        long[] pairs = room.pairs(leaf.size() + 1);
        for (int at = 0, count = leaf.match(table.entry(), objectIds, object, end, pairs);
            at < count;
            at++) {
          table.moveTo((int) pairs[at]);
          found.accept((int) (pairs[at] >>> Integer.SIZE));
        }
        object = end;
      }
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
    public Place place() {
      Leaf leaf = table.leaf();
      int entry = table.entry();
      LeafValues values = leaf.valuesOf(entry);
      int slot = leaf.slot(values, entry);
      int value = slot - (int) values.get(Field.VALUE_LAG, slot);
      StoredBlock block = blocks[values.group().at];
      if (block == null || block.position() != values.position(value)) {
        block = new StoredBlock(file, leaf.links(), values, value);
        blocks[values.group().at] = block;
      }
      return new BlockPlace(
          block,
          entry,
          (int) values.get(Field.FIRST_ROW, slot),
          (int) values.get(Field.DETECTIONS, slot),
          (int) values.get(Field.RECORD_BYTES, slot),
          entry > 0 && leaf.key(entry - 1) == leaf.key(entry)
              ? Ids.exposureOf(leaf.get(Field.LAST_ID, entry - 1))
              : firstExposure,
          values.get(Field.LAST_ID, slot));
    }
  }
}
