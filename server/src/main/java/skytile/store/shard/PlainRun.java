package skytile.store.shard;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import skytile.exposure.Curve;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Visit;

/**
 * A run of format 1, which is only read. It has two tables, light curves by object and visits by
 * exposure. An object has one value, of Avro records, and the index has no sums.
 */
final class PlainRun extends Run {
  static final int FORMAT = 1;
  static final int FOOTER_BYTES = Block.bytesFor(2);

  private record Records(ReadBatch batch, int from, int to) implements Piece {
    @Override
    public void appendTo(CurveBuffer buffer) {
      buffer.addRecords(batch.bytes(), batch.start() + from, batch.start() + to);
    }

    @Override
    public void appendTo(Curve curve, BlockDecoder decoder) {
      curve.addRecords(batch.bytes(), batch.start() + from, batch.start() + to);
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
  public Cursor objects(SeekHints wanted) {
    TableCursor<Block> table = new TableCursor<>(file, curves, wanted, Block::new);
    ReadBatch batch = new ReadBatch(file);
    return new Cursor() {
      private int part;

      @Override
      public boolean seek(long key) {
        part = 0;
        return table.seek(key);
      }

      @Override
      public long key() {
        return table.key();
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
      public int recordBytes() {
        return parts().get(part).length();
      }

      @Override
      public long lastId() {
        return parts().get(part).lastId();
      }

      @Override
      public Piece piece(ExtrasWanted extras) {
        PlainPiece piece = parts().get(part);
        int start = batch.add(piece.position(), piece.length(), piece.checksum());
        return new Records(batch, start, start + piece.length());
      }

      @Override
      public List<ReadBatch> batches() {
        return List.of(batch);
      }
    };
  }

  @Override
  public MergeInput mergeInput() {
    return new PlainInput(this);
  }

  @Override
  public boolean visits(long first, long last, Predicate<Visit> taker) {
    TableCursor<Block> table = new TableCursor<>(file, visits, SeekHints.UNKNOWN, Block::new);
    for (long next = first; table.seek(next) && table.key() <= last; next = table.key() + 1) {
      byte[] value = file.value(table.leaf(), table.entry());
      if (!taker.test(VisitCodec.decodeFormat1(table.key(), value))) {
        return false;
      }
    }
    return true;
  }
}
