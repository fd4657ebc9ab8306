package skytile.store.shard;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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

  private record Top(Block root, SkyCells sky, boolean shares) {}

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
      known =
          new Top(
              root,
              footer.sky().orElse(SkyCells.UNKNOWN),
              footer.columns().contains(CurveBlock.SHARING));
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

  Block root() {
    return top().root();
  }

  Leaf leaf(byte[] bytes) {
    return new Leaf(bytes, 0, bytes.length, top().shares());
  }

  TableCursor<Leaf> index(SeekHints wanted) {
    Top known = top();
    return new TableCursor<>(
        file,
        known.root(),
        wanted,
        (bytes, offset, length) -> new Leaf(bytes, offset, length, known.shares()));
  }

  @Override
  public boolean visits(long first, long last, Predicate<Visit> taker) {
    TableCursor<Leaf> table = index(SeekHints.UNKNOWN);
    long next = Region.VISITS + first;
    for (; table.seek(next) && table.key() - Region.VISITS <= last; next = table.key() + 1) {
      Leaf leaf = table.leaf();
      int at = leaf.value(table.entry());
      byte[] value = file.readChecked(leaf.position(at), leaf.length(at), leaf.checksum(at));
      if (!taker.test(VisitCodec.decode(table.key() - Region.VISITS, value))) {
        return false;
      }
    }
    return true;
  }

  private final class Blocks implements Cursor {
    private final TableCursor<Leaf> table;

    Blocks(TableCursor<Leaf> table) {
      this.table = table;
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
      return new BlockPlace(PackedRun.this, table.leaf(), table.entry());
    }
  }
}
