package skytile.arrow;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.BodyCompressionMethod;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.avro.Schema;

/**
 * Turns Avro records into the messages of an Arrow IPC stream: a {@link #header}, any number of
 * {@link #batch}es and the {@link #end}. NaN becomes null. Safe for any number of threads.
 *
 * <p>Arrow's own writer is not used, because its vectors need off-heap memory outside the node's
 * budget and access to the JDK's internals.
 */
public final class ArrowEncoder {
  record Node(int rows, int nulls) {}

  private static final int CONTINUATION = -1;
  private static final int ALIGNMENT = 8;
  private static final byte[] PADDING = new byte[ALIGNMENT];

  private final ArrowField root;
  private final boolean isCompressed;

  /**
   * Makes an encoder for one kind of record.
   *
   * @param isCompressed whether each buffer is compressed with Zstandard
   */
  public ArrowEncoder(Schema record, boolean isCompressed) {
    root = new ArrowField(record.getName(), record);
    this.isCompressed = isCompressed;
  }

  public byte[] header() {
    FlatBufferBuilder out = new FlatBufferBuilder();
    int fields = root.describeChildren(out);
    int schema = org.apache.arrow.flatbuf.Schema.createSchema(out, Endianness.Little, fields, 0, 0);
    return message(out, MessageHeader.Schema, schema, 0, Map.of());
  }

  /** A record batch of the Avro records that lie end to end in the first bytes of an array. */
  public byte[] batch(byte[] records, int length, Map<String, String> metadata) {
    List<ByteBuffer> parts = batchInParts(records, length, metadata);
    ByteBuffer message = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(message::put);
    return message.array();
  }

  /** The same, for a caller who copies it anyway. */
  public List<ByteBuffer> batchInParts(byte[] records, int length, Map<String, String> metadata) {
    ArrowColumn table = ArrowColumn.of(root, records, length);
    List<ArrowColumn> columns = new ArrayList<>();
    addDescendants(table, columns);
    List<ByteBuffer> plain = columns.stream().flatMap(each -> each.buffers().stream()).toList();
    List<ByteBuffer> body = isCompressed ? compress(plain) : plain;
    long[] lengths = body.stream().mapToLong(ByteBuffer::remaining).toArray();
    List<Node> nodes = columns.stream().map(it -> new Node(it.rows(), it.nullCount())).toList();
    List<ByteBuffer> parts = new ArrayList<>();
    parts.add(ByteBuffer.wrap(metadata(table.rows(), nodes, lengths, isCompressed, metadata)));
    for (ByteBuffer buffer : body) {
      parts.add(buffer.duplicate());
      parts.add(ByteBuffer.wrap(PADDING, 0, -buffer.remaining() & (ALIGNMENT - 1)));
    }
    return parts;
  }

  public static byte[] end() {
    return littleEndian(2 * Integer.BYTES).putInt(CONTINUATION).array();
  }

  private static void addDescendants(ArrowColumn parent, List<ArrowColumn> depthFirst) {
    for (ArrowColumn child : parent.children()) {
      depthFirst.add(child);
      addDescendants(child, depthFirst);
    }
  }

  /** What comes before a batch's buffers, which have these lengths. It is built back to front. */
  static byte[] metadata(
      int rows,
      List<Node> columns,
      long[] lengths,
      boolean isCompressed,
      Map<String, String> custom) {
    FlatBufferBuilder out = new FlatBufferBuilder(4096);
    RecordBatch.startNodesVector(out, columns.size());
    for (Node column : columns.reversed()) {
      FieldNode.createFieldNode(out, column.rows(), column.nulls());
    }
    int nodes = out.endVector();
    RecordBatch.startBuffersVector(out, lengths.length);
    long offset = lengthOf(lengths);
    for (int buffer = lengths.length - 1; buffer >= 0; buffer--) {
      offset -= aligned(lengths[buffer]);
      Buffer.createBuffer(out, offset, lengths[buffer]);
    }
    int buffers = out.endVector();
    int compression =
        isCompressed
            ? BodyCompression.createBodyCompression(
                out, CompressionType.ZSTD, BodyCompressionMethod.BUFFER)
            : 0;
    int batch = RecordBatch.createRecordBatch(out, rows, nodes, buffers, compression, 0);
    return message(out, MessageHeader.RecordBatch, batch, lengthOf(lengths), custom);
  }

  /** Each buffer that has any bytes becomes its length and one frame. */
  private static List<ByteBuffer> compress(List<ByteBuffer> buffers) {
    List<ByteBuffer> packed = new ArrayList<>();
    try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1)) {
      for (ByteBuffer buffer : buffers) {
        if (buffer.hasRemaining()) {
          byte[] plain = new byte[buffer.remaining()];
          buffer.get(0, plain);
          byte[] frame = zstd.compress(plain);
          packed.add(
              littleEndian(Long.BYTES + frame.length)
                  .putLong(buffer.remaining())
                  .put(frame)
                  .flip());
        } else {
          packed.add(buffer);
        }
      }
    }
    return packed;
  }

  private static byte[] message(
      FlatBufferBuilder out, byte kind, int header, long bodyBytes, Map<String, String> metadata) {
    int[] pairs =
        new TreeMap<>(metadata)
            .entrySet().stream()
                .mapToInt(
                    pair ->
                        KeyValue.createKeyValue(
                            out,
                            out.createString(pair.getKey()),
                            out.createString(pair.getValue())))
                .toArray();
    int custom = pairs.length == 0 ? 0 : Message.createCustomMetadataVector(out, pairs);
    out.finish(Message.createMessage(out, MetadataVersion.V5, kind, header, bodyBytes, custom));
    ByteBuffer head = out.dataBuffer();
    int headBytes = (int) aligned(head.remaining());
    return littleEndian(2 * Integer.BYTES + headBytes)
        .putInt(CONTINUATION)
        .putInt(headBytes)
        .put(head)
        .array();
  }

  private static long lengthOf(long[] buffers) {
    return Arrays.stream(buffers).map(ArrowEncoder::aligned).sum();
  }

  static long aligned(long bytes) {
    return Math.ceilDiv(bytes, ALIGNMENT) * ALIGNMENT;
  }

  static ByteBuffer littleEndian(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
