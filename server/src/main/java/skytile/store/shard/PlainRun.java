package skytile.store.shard;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import skytile.exposure.Curve;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Visit;
import skytile.wire.ByteSink;

/**
 * A run of format 1, which is only read. It has two tables, light curves by object and visits by
 * exposure. An object has one value, of Avro records, and the index has no sums.
 */
final class PlainRun extends Run {
  static final int FORMAT = 1;
  static final int FOOTER_BYTES = Block.bytesFor(2);

  private record Value(RunFile file, PlainPiece piece) implements Place {
    @Override
    public int recordBytes() {
      return piece.length();
    }

    @Override
    public long lastId() {
      return piece.lastId();
    }

    @Override
    public boolean isStored() {
      return true;
    }

    @Override
    public boolean isCached() {
      return file.isCached(piece.position(), piece.length());
    }

    @Override
    public boolean count(long after, long through, Tally into) {
      return false;
    }

    @Override
    public Piece ask(Fetch fetch, ExtrasWanted extras) {
      ReadBatch batch = fetch.of(file).values;
      int start = batch.add(piece.position(), piece.length(), piece.checksum());
      return new Records(batch, start, start + piece.length());
    }
  }

  private record Records(ReadBatch batch, int from, int to) implements Piece {
    @Override
    public void appendTo(CurveBuffer buffer) {
      buffer.addRecords(batch.bytes(), batch.start() + from, batch.start() + to);
    }

    @Override
    public void appendTo(Curve curve, long after, BlockDecoder decoder) {
      curve.addRecords(batch.bytes(), endOf(after), batch.start() + to);
    }

    @Override
    public void write(
        long after, long through, DetectionLayout layout, BlockDecoder decoder, ByteSink out) {
      layout.widen(
          batch.bytes(),
          endOf(after),
          endOf(Math.max(after, through)),
          layout.cellsOf(Extras.NONE),
          0,
          decoder.records,
          out);
    }

    private int endOf(long exposureId) {
      return DetectionLayout.CORE.endOf(
          exposureId, batch.bytes(), batch.start() + from, batch.start() + to);
    }
  }

  private final Block curves;
  private final Block visits;
  private final Map<PlainPiece, List<PlainPiece>> longValues = new ConcurrentHashMap<>();

  PlainRun(Label label, RunFile file, byte[] footer) {
    super(label, file);
    curves = file.child(new Block(footer), 0);
    visits = file.child(new Block(footer), 1);
  }

  @Override
  public Cursor objects(SeekHints wanted, LeafRoom room) {
    TableCursor<Block> table = new TableCursor<>(file, curves, wanted, room, Block::new);

    return new Cursor() {
      private int part;

      @Override
      public long seek(long key) {
        part = 0;
        return table.seek(key) ? table.key() : Region.END;
      }

      private List<PlainPiece> parts() {
        Block leaf = table.leaf();
        int entry = table.entry();
        PlainPiece value =
            new PlainPiece(
                leaf.position(entry), leaf.length(entry), leaf.checksum(entry), UNKNOWN_ID);
        return value.length() <= PlainPiece.MAX_BYTES
            ? List.of(value)
            : longValues.computeIfAbsent(value, _ -> value.cut(file));
      }

      @Override
      public boolean nextPiece() {
        boolean continues = part + 1 < parts().size();
        part += continues ? 1 : 0;
        return continues;
      }

      @Override
      public Place place() {
        return new Value(file, parts().get(part));
      }
    };
  }

  @Override
  public MergeInput mergeInput() {
    return new PlainInput(this);
  }

  @Override
  public boolean visits(long first, long last, Predicate<Visit> taker) {
    TableCursor<Block> table =
        new TableCursor<>(file, visits, SeekHints.UNKNOWN, new LeafRoom(), Block::new);
    for (long next = first; table.seek(next) && table.key() <= last; next = table.key() + 1) {
      byte[] value = file.value(table.leaf(), table.entry());
      if (!taker.test(VisitCodec.decodeFormat1(table.key(), value))) {
        return false;
      }
    }
    return true;
  }
}
