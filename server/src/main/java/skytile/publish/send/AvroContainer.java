package skytile.publish.send;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryData;
import org.apache.commons.lang3.ArrayUtils;
import skytile.alert.AlertSchema;
import skytile.alert.MatchPages;
import skytile.alert.MatchedAlert;
import skytile.alert.Section;
import skytile.publish.chunk.LongAlert;
import skytile.world.WeakValues;

/**
 * An Avro object container. Its sync marker is fixed, so that every node sends the same bytes.
 *
 * @param codec {@code null}, {@code deflate} or {@code zstandard}
 */
public record AvroContainer(
    String codec, boolean hasProgress, boolean hasMatches, Optional<Schema> catalogRows)
    implements StreamFormat {
  public static final String MEDIA_TYPE = "application/avro";
  public static final AvroContainer PLAIN = new AvroContainer("null", false, false);

  private static final byte[] SYNC = "skytile.alerts.1".getBytes(US_ASCII);
  private static final Schema PROGRESS =
      SchemaBuilder.record("skytile.Progress")
          .fields()
          .requiredLong("completeThrough")
          .requiredBytes("padding")
          .name("digest")
          .type()
          .stringType()
          .stringDefault("")
          .name("isLast")
          .type()
          .booleanType()
          .booleanDefault(false)
          .endRecord();

  /** Java's reader holds a block back until this many more bytes come. */
  private static final int PADDING_BYTES = 8192;

  private static final ByteBuffer PADDING = ByteBuffer.allocateDirect(PADDING_BYTES);

  static {
    // A proxy that compresses cannot shrink it, and so does not hold it back.
    byte[] noise = new byte[PADDING_BYTES];
    new Random(1).nextBytes(noise);
    PADDING.put(0, noise);
  }

  private record Headed(AvroContainer format, AlertSchema schema) {}

  /** A survey has a handful of schemas, and thousands of streams may open at once. */
  private static final Map<Headed, byte[]> HEADERS = new ConcurrentHashMap<>();

  /** There is no end to the sets of catalogues, and a header may take a megabyte. */
  private static final WeakValues<Headed, byte[]> UNSENT_HEADERS = new WeakValues<>();

  public AvroContainer(String codec, boolean hasProgress, boolean hasMatches) {
    this(codec, hasProgress, hasMatches, Optional.empty());
  }

  /** A whole container that holds one alert. */
  public static byte[] single(AlertSchema schema, byte[] alert) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(PLAIN.header(schema));
    out.writeBytes(PLAIN.block(1, alert));
    return out.toByteArray();
  }

  @Override
  public String mediaType() {
    return MEDIA_TYPE;
  }

  @Override
  public byte[] header(AlertSchema schema) {
    Headed key = new Headed(this, schema);
    return catalogRows.isPresent()
        ? UNSENT_HEADERS.get(key, () -> newHeader(schema))
        : HEADERS.computeIfAbsent(key, _ -> newHeader(schema));
  }

  private byte[] newHeader(AlertSchema schema) {
    Schema bare = schema.avro();
    Schema alert = hasMatches ? MatchedAlert.around(bare, catalogRows) : bare;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (DataFileWriter<Object> file = new DataFileWriter<>(new GenericDatumWriter<>())) {
      file.setCodec(CodecFactory.fromString(codec));
      file.create(hasProgress ? Schema.createUnion(alert, PROGRESS) : alert, out, SYNC);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  @Override
  public boolean isTagged() {
    return hasProgress;
  }

  @Override
  public boolean isRendered() {
    return !codec.equals("null");
  }

  @Override
  public boolean setsApart(int alertBytes) {
    return isRendered() && alertBytes >= LoneAlert.LEAST_BYTES;
  }

  @Override
  public Frame frame(int count, int length) {
    return new Frame(opening(count, length), SYNC);
  }

  @Override
  public byte[] render(byte[] alerts) {
    return switch (codec) {
      case "deflate" -> QuickDeflate.compress(alerts);
      case "zstandard" -> zstandard(alerts);
      default -> alerts;
    };
  }

  @Override
  public List<Section> sections(LongAlert alert, Optional<MatchPages> matches) {
    List<Section> body = new ArrayList<>(alert.asAvro());
    body.addFirst(tagged(new byte[0]));
    matches.ifPresent(it -> body.addAll(it.asAvro()));
    long pagesBytes = alert.history().bytes() + alert.history().withdrawnBytes();
    for (Section section : body) {
      pagesBytes +=
          section instanceof Section.Pages some
              ? (long) alert.pages(some) * stored().bytesAPage()
              : 0;
    }
    return framed(1, body, pagesBytes);
  }

  @Override
  public List<Section> sections(AlertSchema schema, List<MatchedAlert.Apart> alerts) {
    List<Section> body = new ArrayList<>();
    for (MatchedAlert.Apart each : alerts) {
      body.add(tagged(each.alert()));
      body.addAll(each.matches().asAvro());
    }
    return framed(alerts.size(), body, 0);
  }

  private Section tagged(byte[] start) {
    return new Section.Bytes(ArrayUtils.addAll(new byte[hasProgress ? 1 : 0], start));
  }

  /** The block of a body, whose pages of a history take so many bytes once they are stored. */
  private List<Section> framed(int count, List<Section> body, long pagesBytes) {
    StoredCodec stored = stored();
    List<Section> block = new ArrayList<>(body.stream().map(stored::store).toList());
    long length = stored.opening.length + pagesBytes + stored.closing.length;
    for (Section section : block) {
      length += section instanceof Section.Ready ready ? ready.weight() : 0;
    }
    block.addFirst(new Section.Bytes(ArrayUtils.addAll(opening(count, length), stored.opening)));
    block.add(new Section.Bytes(ArrayUtils.addAll(stored.closing, SYNC)));
    return block;
  }

  /** It is stored, since it must keep its length, and a compressor is dear to start. */
  @Override
  public List<ByteBuffer> progress(ProgressMark mark, boolean isPadded) {
    int padding = isPadded ? PADDING_BYTES : 0;
    byte[] digest = mark.digest().getBytes(US_ASCII);
    byte[] fields = new byte[digest.length + 24];
    int before = BinaryData.encodeInt(1, fields, 0);
    before += BinaryData.encodeLong(mark.completeThrough(), fields, before);
    before += BinaryData.encodeInt(padding, fields, before);
    int end = before + BinaryData.encodeInt(digest.length, fields, before);
    System.arraycopy(digest, 0, fields, end, digest.length);
    end += digest.length + BinaryData.encodeBoolean(mark.isLast(), fields, end + digest.length);

    StoredCodec stored = stored();
    byte[] start = stored.startOfOneBlock(end + padding);
    byte[] opening = opening(1, (long) start.length + end + padding + stored.closing.length);
    ByteBuffer head = ByteBuffer.allocate(opening.length + start.length + before);
    ByteBuffer tail = ByteBuffer.allocate(end - before + stored.closing.length + SYNC.length);
    return List.of(
        head.put(opening).put(start).put(fields, 0, before).flip(),
        PADDING.slice(0, padding),
        tail.put(fields, before, end - before).put(stored.closing).put(SYNC).flip());
  }

  StoredCodec stored() {
    return StoredCodec.valueOf(codec.toUpperCase(Locale.ROOT));
  }

  private static byte[] opening(int count, long length) {
    byte[] bytes = new byte[15];
    int at = BinaryData.encodeInt(count, bytes, 0);
    return Arrays.copyOf(bytes, at + BinaryData.encodeLong(length, bytes, at));
  }

  /** In one call, which sizes the compressor's tables to the block, as Avro's codec does not. */
  private static byte[] zstandard(byte[] raw) {
    try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1)) {
      return zstd.compress(raw);
    }
  }
}
