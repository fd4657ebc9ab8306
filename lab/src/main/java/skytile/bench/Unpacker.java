package skytile.bench;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one subscriber's streams into blocks and progress marks, and notes them in its holdings. It
 * decodes no more than the first id of a block, until it is asked where to resume.
 */
abstract sealed class Unpacker implements AutoCloseable {
  final Holdings holdings;

  private Unpacker(Holdings holdings) {
    this.holdings = holdings;
  }

  static Unpacker of(Taste taste, Holdings holdings) {
    return switch (taste.encoding()) {
      case AVRO -> new OfAvro(holdings, taste.codec());
      case JSON -> new OfJson(holdings);
      case ARROW -> new OfArrow(holdings);
    };
  }

  /** Begins a new connection, and forgets any block that the last one left unfinished. */
  void begin(RawResponse body) throws IOException {}

  /** Reads a little, and gives the number of bytes. The body must have more. */
  abstract int read(RawResponse body) throws IOException;

  /** Of the last block that was noted. */
  abstract long lastAlertId() throws IOException;

  @Override
  public void close() {}

  static CRC32C checksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return checksum;
  }

  private static final class OfAvro extends Unpacker {
    private final @Nullable BlockCodec codec;
    private @Nullable BinaryDecoder decoder;
    private String schema = "";
    private byte[] spare = {};
    private byte[] packed = {};
    private ByteBuffer last = ByteBuffer.allocate(0);
    private int lastCount;

    OfAvro(Holdings holdings, String codecName) {
      super(holdings);
      codec =
          switch (codecName) {
            case DataFileConstants.DEFLATE_CODEC -> new BlockCodec.Deflate();
            case DataFileConstants.ZSTANDARD_CODEC -> new BlockCodec.Zstandard();
            default -> null;
          };
    }

    @Override
    void begin(RawResponse body) throws IOException {
      schema = body.readAvroHeader().intern();
    }

    @Override
    int read(RawResponse body) throws IOException {
      int count = (int) body.readLong();
      int size = (int) body.readLong();
      ByteBuffer block = readBlock(body, size);
      spare = block.array();
      body.skip(DataFileConstants.SYNC_SIZE);
      BinaryDecoder in = decoder(block);
      if (in.readIndex() != RawSubscriber.ALERT_BRANCH[0]) {
        holdings.complete(in.readLong());
        return size;
      }
      holdings.add(
          in.readLong(), count, size, checksum(block.array(), block.arrayOffset(), block.limit()));
      spare = last.array();
      last = block;
      lastCount = count;
      return size;
    }

    @Override
    long lastAlertId() throws IOException {
      var records = new GenericDatumReader<GenericRecord>(new Schema.Parser().parse(schema));
      BinaryDecoder in = decoder(last);
      GenericRecord record = records.read(null, in);
      for (int i = 1; i < lastCount; i++) {
        record = records.read(record, in);
      }
      return (long)
          (record.get(0) instanceof GenericRecord matched ? matched : record).get("alertId");
    }

    @Override
    public void close() {
      if (codec != null) {
        codec.close();
      }
    }

    private ByteBuffer readBlock(RawResponse body, int size) throws IOException {
      if (codec == null) {
        byte[] plain = ByteArrays.grow(spare, size, 0);
        body.readInto(plain, 0, size);
        return ByteBuffer.wrap(plain, 0, size);
      }
      packed = ByteArrays.grow(packed, size, 0);
      body.readInto(packed, 0, size);
      return codec.open(packed, size, spare);
    }

    private BinaryDecoder decoder(ByteBuffer block) {
      decoder =
          DecoderFactory.get()
              .binaryDecoder(block.array(), block.arrayOffset(), block.limit(), decoder);
      return decoder;
    }
  }

  private static final class OfJson extends Unpacker {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String START = "{\"alertId\":\"";

    /** The start of the line at hand, which is all of a progress mark. */
    private final byte[] text = new byte[512];

    private final CRC32C checksum = new CRC32C();
    private int length;
    private long lastAlertId;

    OfJson(Holdings holdings) {
      super(holdings);
    }

    @Override
    void begin(RawResponse body) {
      beginLine();
    }

    private void beginLine() {
      checksum.reset();
      length = 0;
    }

    @Override
    int read(RawResponse body) throws IOException {
      int size = body.leftInChunk();
      body.readChunk(this::take);
      return size;
    }

    private void take(ByteBuffer piece) {
      ByteBuf all = Unpooled.wrappedBuffer(piece); // which searches eight bytes at a time
      for (int from = 0, to; from < piece.limit(); from = to) {
        int newline = all.indexOf(from, piece.limit(), (byte) '\n');
        to = newline < 0 ? piece.limit() : newline + 1;
        if (length < text.length) {
          piece.get(from, text, length, Math.min(to - from, text.length - length));
        }
        checksum.update(piece.slice(from, to - from));
        length += to - from;
        if (newline >= 0) {
          endLine();
          beginLine();
        }
      }
    }

    private void endLine() {
      String head = new String(text, 0, Math.min(length, 40), US_ASCII);
      if (head.startsWith(START) && head.charAt(START.length()) != '"') {
        lastAlertId = Long.parseLong(head, START.length(), head.indexOf('"', START.length()), 10);
        holdings.add(lastAlertId, 1, length, checksum);
      } else {
        holdings.complete(
            Uncheck.get(() -> JSON.readTree(text, 0, length)).required("completeThrough").asLong());
      }
    }

    @Override
    long lastAlertId() {
      return lastAlertId;
    }
  }

  private static final class OfArrow extends Unpacker {
    private static final int PREFIX_BYTES = 8;

    private byte[] bytes = {};
    private long lastAlertId;

    OfArrow(Holdings holdings) {
      super(holdings);
    }

    @Override
    int read(RawResponse body) throws IOException {
      int headBytes = append(body, 0, PREFIX_BYTES).getInt(Integer.BYTES);
      if (headBytes == 0) {
        return PREFIX_BYTES;
      }
      Message message =
          Message.getRootAsMessage(append(body, PREFIX_BYTES, headBytes).position(PREFIX_BYTES));
      int start = PREFIX_BYTES + headBytes;
      ByteBuffer whole = append(body, start, (int) message.bodyLength());
      if (message.headerType() != MessageHeader.RecordBatch) {
        return whole.limit();
      }
      RecordBatch batch = (RecordBatch) message.header(new RecordBatch());
      int rows = (int) batch.length();
      if (rows > 0) {
        // The ids are the first column, whose values follow its bits of validity.
        int ids = start + (int) batch.buffers(1).offset();
        holdings.add(whole.getLong(ids), rows, whole.limit(), checksum(bytes, 0, whole.limit()));
        lastAlertId = whole.getLong(ids + (rows - 1) * Long.BYTES);
      }
      for (int i = 0; i < message.customMetadataLength(); i++) {
        KeyValue pair = message.customMetadata(i);
        if (pair.key().equals("completeThrough")) {
          holdings.complete(Long.parseLong(pair.value()));
        }
      }
      return whole.limit();
    }

    /** Gives all of the message so far. */
    private ByteBuffer append(RawResponse body, int offset, int size) throws IOException {
      bytes = ByteArrays.grow(bytes, offset + size, offset);
      body.readInto(bytes, offset, size);
      return ByteBuffer.wrap(bytes, 0, offset + size).order(LITTLE_ENDIAN);
    }

    @Override
    long lastAlertId() {
      return lastAlertId;
    }
  }
}
