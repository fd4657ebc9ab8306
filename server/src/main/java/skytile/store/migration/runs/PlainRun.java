package skytile.store.migration.runs;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import skytile.exposure.Curve;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Visit;
import skytile.store.Region;
import skytile.store.block.VisitCodec;
import skytile.store.index.IndexNode;
import skytile.store.index.LeafRoom;
import skytile.store.index.RunFile;
import skytile.store.index.SeekHints;
import skytile.store.index.TableCursor;
import skytile.store.layer.BlockDecoder;
import skytile.store.layer.CurveBuffer;
import skytile.store.layer.Fetch;
import skytile.store.layer.ReadBatch;
import skytile.store.layer.Run;
import skytile.store.layer.Tally;
import skytile.wire.ByteSink;

/**
 * A run of format 1, which is only read. It has two tables, light curves by object and visits by
 * exposure. An object has one value, of Avro records, and the index has no sums.
 */
public final class PlainRun extends Run {
  public static final int FORMAT = 1;
  public static final int FOOTER_BYTES = IndexNode.bytesFor(2);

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

  private final IndexNode curves;
  private final IndexNode visits;
  private final Map<PlainPiece, List<PlainPiece>> longValues = new ConcurrentHashMap<>();

  public PlainRun(Label label, RunFile file, byte[] footer) {
    super(label, file);
    curves = file.child(new IndexNode(footer), 0);
    visits = file.child(new IndexNode(footer), 1);
  }

  @Override
  public Cursor objects(SeekHints wanted, LeafRoom room) {
    TableCursor<IndexNode> table = new TableCursor<>(file, curves, wanted, room, IndexNode::new);

    return new Cursor() {
      private int part;

      @Override
      public long seek(long key) {
        part = 0;
        return table.seek(key) ? table.key() : Region.END;
      }

      private List<PlainPiece> parts() {
        IndexNode leaf = table.leaf();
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
  public boolean visits(long first, long last, Predicate<Visit> taker) {
    TableCursor<IndexNode> table =
        new TableCursor<>(file, visits, SeekHints.UNKNOWN, new LeafRoom(), IndexNode::new);
    for (long next = first; table.seek(next) && table.key() <= last; next = table.key() + 1) {
      byte[] value = file.value(table.leaf(), table.entry());
      if (!taker.test(VisitCodec.decodeFormat1(table.key(), value))) {
        return false;
      }
    }
    return true;
  }
}
