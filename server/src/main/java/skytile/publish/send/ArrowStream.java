package skytile.publish.send;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.avro.Schema;
import skytile.alert.AlertSchema;
import skytile.alert.MatchPages;
import skytile.alert.MatchedAlert;
import skytile.alert.Section;
import skytile.arrow.ArrowEncoder;
import skytile.arrow.BatchSections;
import skytile.publish.chunk.LongAlert;
import skytile.world.WeakValues;

/**
 * An Arrow IPC stream, with a record batch for each block. Progress is a batch of no rows, whose
 * metadata holds the mark.
 */
public record ArrowStream(
    AlertSchema alerts,
    boolean isCompressed,
    boolean hasProgress,
    boolean hasMatches,
    Optional<Schema> catalogRows,
    Shared shared)
    implements StreamFormat {
  public static final String MEDIA_TYPE = "application/vnd.apache.arrow.stream";

  private record Marked(ProgressMark mark, byte[] batch) {}

  /** What all streams of one format share. Those that keep up all send the same marks. */
  static final class Shared {
    /** The wider the schema, the fewer it keeps. A mark is shorter than the header. */
    private static final int MARKS_BYTES = 1 << 20;

    private final ArrowEncoder encoder;
    private final byte[] header;
    private final AtomicReferenceArray<Marked> marks;

    private Shared(Key key) {
      Schema alert = key.alerts.avro();
      encoder =
          new ArrowEncoder(
              key.hasMatches ? MatchedAlert.flat(alert, key.catalogRows) : alert, key.isCompressed);
      header = encoder.header();
      int kept = key.catalogRows.isPresent() ? 1 : Math.clamp(MARKS_BYTES / header.length, 1, 251);
      marks = new AtomicReferenceArray<>(kept);
    }
  }

  private record Key(
      AlertSchema alerts, boolean isCompressed, boolean hasMatches, Optional<Schema> catalogRows) {}

  /** A survey has a handful of schemas, but filters may name any set of its catalogues. */
  private static final WeakValues<Key, Shared> SHARED = new WeakValues<>();

  public ArrowStream(
      AlertSchema alerts,
      boolean isCompressed,
      boolean hasProgress,
      boolean hasMatches,
      Optional<Schema> catalogRows) {
    this(
        alerts,
        isCompressed,
        hasProgress,
        hasMatches,
        catalogRows,
        sharedOf(new Key(alerts, isCompressed, hasMatches, catalogRows)));
  }

  public ArrowStream(
      AlertSchema alerts, boolean isCompressed, boolean hasProgress, boolean hasMatches) {
    this(alerts, isCompressed, hasProgress, hasMatches, Optional.empty());
  }

  @Override
  public String mediaType() {
    return MEDIA_TYPE;
  }

  @Override
  public byte[] header(AlertSchema same) {
    return shared.header;
  }

  /** Each batch costs its reader some work for every column, so batches are larger. */
  @Override
  public int blockBytes() {
    return 512 << 10;
  }

  /** Even the cells of a row that is null take their room. */
  @Override
  public int bytesACell() {
    return Long.BYTES;
  }

  @Override
  public byte[] render(byte[] alerts) {
    return shared.encoder.batch(alerts, alerts.length, Map.of());
  }

  @Override
  public List<ByteBuffer> render(byte[] alerts, int length) {
    return shared.encoder.batchInParts(alerts, length, Map.of());
  }

  /** Arrow is columnar, so the history is read once for each of its buffers. */
  @Override
  public List<Section> sections(LongAlert alert, Optional<MatchPages> matches) {
    return BatchSections.ofLong(
        alerts.avro(), alert.light(), alerts.history(), alert.history(), matches, catalogRows);
  }

  @Override
  public List<Section> sections(AlertSchema schema, List<MatchedAlert.Apart> some) {
    return BatchSections.ofMatched(schema.avro(), some, catalogRows);
  }

  @Override
  public List<ByteBuffer> progress(ProgressMark mark, boolean isPadded) {
    AtomicReferenceArray<Marked> marks = shared.marks;
    int place = Math.floorMod(mark.hashCode(), marks.length());
    Marked known = marks.get(place);
    if (known == null || !known.mark.equals(mark)) {
      known = new Marked(mark, batchOf(mark));
      marks.set(place, known);
    }
    return List.of(ByteBuffer.wrap(known.batch));
  }

  private byte[] batchOf(ProgressMark mark) {
    Map<String, String> metadata =
        Map.of(
            "completeThrough", Long.toString(mark.completeThrough()),
            "digest", mark.digest(),
            "isLast", Boolean.toString(mark.isLast()));
    return shared.encoder.batch(new byte[0], 0, metadata);
  }

  @Override
  public byte[] trailer() {
    return ArrowEncoder.end();
  }

  private static Shared sharedOf(Key key) {
    return SHARED.get(key, () -> new Shared(key));
  }
}
