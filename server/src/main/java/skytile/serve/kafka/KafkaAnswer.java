package skytile.serve.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.requests.ResponseHeader;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.world.Unavailable;

/**
 * One answer, with the memory that it holds until it is closed. Its records are written once, into
 * the buffers that the socket takes. One thread at a time uses it.
 */
final class KafkaAnswer implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Each connection may have this much outside the limit, so that heartbeats never wait. */
  private static final int FREE_BYTES = 4 << 10;

  private final Limiter unsent;
  private final Holder client;
  private final List<Limiter.Permit> permits = new ArrayList<>();
  private final List<ByteBuf> buffers = new ArrayList<>();
  private final List<ByteBuf> pieces = new ArrayList<>();
  private long reserved;

  KafkaAnswer(Limiter unsent, Holder client) {
    this.unsent = unsent;
    this.client = client;
  }

  /** Makes room for records. Only an answer that has none yet waits for it, and briefly. */
  boolean reserve(long more) {
    try {
      permits.add(unsent.await(client, more, 0, reserved == 0 ? PATIENCE : Duration.ZERO));
      reserved += more;
      return true;
    } catch (Unavailable full) {
      return false;
    }
  }

  /** Gives back what the last {@link #reserve} took beyond the bytes that were used. */
  void shrinkLast(long reservedBytes, long usedBytes) {
    permits.getLast().resize(usedBytes);
    reserved -= reservedBytes - usedBytes;
  }

  /**
   * Waits for room for an answer that has no records, before it is made. In the end it throws
   * {@link Unavailable}.
   */
  void awaitRoom(long bytes) {
    if (bytes > FREE_BYTES) {
      permits.add(unsent.await(client, bytes, 0, KafkaLimits.ROOM_PATIENCE));
      reserved += bytes;
    }
  }

  long reserved() {
    return reserved;
  }

  /** A buffer of just this length, which the answer releases. */
  ByteBuf allocate(int bytes) {
    buffers.add(ByteBufAllocator.DEFAULT.directBuffer(bytes, bytes).writerIndex(bytes));
    return buffers.getLast();
  }

  /** For a token of a login, which has no header. */
  void set(byte[] bare) {
    pieces.add(Unpooled.copyInt(bare.length));
    pieces.add(Unpooled.wrappedBuffer(bare));
  }

  /** What is already made does not wait for room: it evicts others, or is refused. */
  void set(ResponseHeader header, ApiMessage body, short version) {
    var cache = new ObjectSerializationCache();
    var size = new MessageSizeAccumulator();
    header.data().addSize(size, cache, header.headerVersion());
    body.addSize(size, cache, version);
    if (size.totalSize() - reserved > FREE_BYTES) {
      permits.add(unsent.take(client, size.totalSize() - reserved));
    }
    Splicer out = new Splicer(allocate(Integer.BYTES + size.sizeExcludingZeroCopy()));
    out.writeInt(size.totalSize());
    header.data().write(out, cache, header.headerVersion());
    body.write(out, cache, version);
    out.endPiece();
  }

  /** Gives all of it away, after its length. Whoever takes it releases it. */
  ByteBuf framed() {
    ByteBuf all =
        Unpooled.wrappedBuffer(pieces.stream().map(ByteBuf::retainedSlice).toArray(ByteBuf[]::new));
    release();
    return all;
  }

  private void release() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
  }

  @Override
  public void close() {
    release();
    permits.forEach(Limiter.Permit::close);
  }

  /** Writes a message's own fields to one buffer, and puts its records between slices of that. */
  private final class Splicer extends ByteBufferAccessor {
    private final ByteBuf fields;
    private int pieceStart;

    Splicer(ByteBuf fields) {
      super(fields.nioBuffer());
      this.fields = fields;
    }

    @Override
    public void writeRecords(BaseRecords records) {
      if (records instanceof RecordBatches own) {
        endPiece();
        pieces.addAll(own.batches());
      } else {
        super.writeRecords(records);
      }
    }

    void endPiece() {
      pieces.add(fields.slice(pieceStart, buffer().position() - pieceStart));
      pieceStart = buffer().position();
    }
  }
}
