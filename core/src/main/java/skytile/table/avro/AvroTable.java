package skytile.table.avro;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileConstants;
import skytile.avro.AvroFraming;
import skytile.table.FileText;
import skytile.table.FormatErrors;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.SegmentStream;
import skytile.table.Table;
import skytile.world.BadInput;

/** An Avro object container file, cut into pieces of whole blocks. */
public final class AvroTable implements Table {
  private static final long MIN_PIECE_BYTES = 64 << 10;
  private static final int MAX_PIECES = 60;

  /** What an entry of the header takes, beside its text. */
  private static final int ENTRY_BYTES = 256;

  private final MemorySegment blocks;
  private final ReadBudget budget;
  private final AvroFraming framing;
  private final AvroLayout layout;
  private final AvroCodec codec;
  private final Metadata metadata;

  public AvroTable(MemorySegment bytes, ReadBudget budget) {
    this.budget = budget;
    SegmentStream in = new SegmentStream(bytes);
    try {
      framing = AvroFraming.readHeader(in);
    } catch (AvroFraming.HeaderTooLarge e) {
      throw new BadInput.TooLarge(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw FormatErrors.of("Avro", e);
    }
    budget.spend((long) ENTRY_BYTES * framing.metadata().size());
    layout =
        budget.parseOnce(
            framing.schema(), AvroLayout.class, schema -> AvroLayout.of(schema, budget));
    codec = AvroCodec.named(framing.codec());
    blocks = bytes.asSlice(in.position());
    FileText text = new FileText();
    text.addAll(layout.text());
    Map<String, String> notes = new TreeMap<>(framing.metadata());
    notes.remove(DataFileConstants.SCHEMA);
    notes.forEach(text::addNote);
    metadata =
        new Metadata(
            List.of(),
            notes.entrySet().stream().map(it -> Parameter.of(it.getKey(), it.getValue())).toList(),
            List.of(),
            text);
  }

  @Override
  public List<Column> columns() {
    return layout.columns();
  }

  @Override
  public Metadata metadata() {
    return metadata;
  }

  @Override
  public List<Piece> pieces() {
    long pieceBytes = Math.max(MIN_PIECE_BYTES, blocks.byteSize() / MAX_PIECES);
    List<Piece> pieces = new ArrayList<>();
    SegmentStream in = new SegmentStream(blocks);
    try {
      for (long from = 0; in.available() > 0; from = in.position()) {
        while (in.available() > 0 && in.position() < from + pieceBytes) {
          long start = in.position();
          framing.skipBlock(in);
          AvroCodec.checkBlockSize(in.position() - start);
        }
        MemorySegment piece = blocks.asSlice(from, in.position() - from);
        pieces.add((row, visitor) -> scan(piece, row, visitor));
      }
    } catch (IOException e) {
      throw FormatErrors.of("Avro", e);
    }
    return pieces;
  }

  private void scan(MemorySegment piece, Row row, Consumer<Row> visitor) {
    try {
      for (SegmentStream in = new SegmentStream(piece); in.available() > 0; ) {
        AvroFraming.Extent block = framing.skipBlock(in);
        long start = in.position() - DataFileConstants.SYNC_SIZE - block.bytes();
        new AvroRecords(layout, codec.unpack(piece.asSlice(start, block.bytes()), budget))
            .scan(block.records(), row, visitor);
      }
    } catch (IOException | AvroRuntimeException e) {
      throw FormatErrors.of("Avro", e);
    }
  }
}
