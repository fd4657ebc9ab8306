package skytile.publish.send;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.file.ZstandardCodec;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryData;
import org.apache.commons.lang3.ArrayUtils;
import skytile.alert.AlertSchema;
import skytile.alert.MatchedAlert;
import skytile.publish.stream.LongAlert;

/**
 * An Avro object container. Its sync marker is fixed, so that every node sends the same bytes.
 *
 * @param codec {@code null}, {@code deflate} or {@code zstandard}
 */
public record AvroContainer(String codec, boolean hasProgress, boolean hasMatches)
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

  /** Java's reader holds a block back until this many more bytes come. Noise does not compress. */
  private static final byte[] PADDING = new byte[8192];

  static {
    new Random(1).nextBytes(PADDING);
  }

  /** A whole container that holds one alert. */
  public static byte[] single(AlertSchema schema, byte[] alert) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(PLAIN.header(schema));
    out.writeBytes(PLAIN.block(1, alert, alert.length));
    return out.toByteArray();
  }

  @Override
  public String mediaType() {
    return MEDIA_TYPE;
  }

  @Override
  public byte[] header(AlertSchema schema) {
    Schema bare = schema.avro();
    Schema alert = hasMatches ? MatchedAlert.around(bare) : bare;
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
  public Optional<Frame> frame(int count, int length) {
    return codec.equals("null")
        ? Optional.of(new Frame(opening(count, length), SYNC))
        : Optional.empty();
  }

  @Override
  public byte[] block(int count, byte[] alerts, int length) {
    ByteBuffer body = compress(ByteBuffer.wrap(alerts, 0, length));
    byte[] opening = opening(count, body.remaining());
    return ByteBuffer.allocate(opening.length + body.remaining() + SYNC.length)
        .put(opening)
        .put(body)
        .put(SYNC)
        .array();
  }

  @Override
  public List<LongAlert.Section> sections(LongAlert alert) {
    StoredCodec stored = StoredCodec.valueOf(codec.toUpperCase(Locale.ROOT));
    byte[] tagged = ArrayUtils.addAll(new byte[hasProgress ? 1 : 0], alert.head());
    byte[] head = ArrayUtils.addAll(stored.opening, stored.store(tagged));
    byte[] tail = ArrayUtils.addAll(stored.store(alert.tail()), stored.closing);
    long pages = alert.history().bytes() + (long) alert.pages() * stored.bytesAPage();
    return List.of(
        new LongAlert.Bytes(ArrayUtils.addAll(opening(1, head.length + pages + tail.length), head)),
        new LongAlert.Pages(stored),
        new LongAlert.Bytes(ArrayUtils.addAll(tail, SYNC)));
  }

  @Override
  public int growth() {
    return 1;
  }

  @Override
  public byte[] progress(ProgressMark mark, boolean isPadded) {
    byte[] padding = isPadded ? PADDING : new byte[0];
    byte[] digest = mark.digest().toString().getBytes(US_ASCII);
    byte[] record = new byte[padding.length + digest.length + 24];
    int at = BinaryData.encodeInt(1, record, 0);
    at += BinaryData.encodeLong(mark.completeThrough(), record, at);
    for (byte[] field : List.of(padding, digest)) {
      at += BinaryData.encodeInt(field.length, record, at);
      System.arraycopy(field, 0, record, at, field.length);
      at += field.length;
    }
    return block(1, record, at + BinaryData.encodeBoolean(mark.isLast(), record, at));
  }

  private static byte[] opening(int count, long length) {
    byte[] bytes = new byte[15];
    int at = BinaryData.encodeInt(count, bytes, 0);
    return Arrays.copyOf(bytes, at + BinaryData.encodeLong(length, bytes, at));
  }

  /** Avro's own codec leaves its native memory for the collector to free, which is far too late. */
  private static ByteBuffer deflate(ByteBuffer raw) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(1, true);
        DeflaterOutputStream out = new DeflaterOutputStream(packed, deflater, 8192)) {
      out.write(raw.array(), raw.arrayOffset() + raw.position(), raw.remaining());
    }
    return ByteBuffer.wrap(packed.toByteArray());
  }

  private ByteBuffer compress(ByteBuffer raw) {
    try {
      return switch (codec) {
        case "deflate" -> deflate(raw);
        case "zstandard" -> new ZstandardCodec(1, false, true).compress(raw);
        default -> raw;
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
