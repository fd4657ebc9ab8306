package skytile.cluster.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * The header of one piece of a message. Pieces of different messages interleave on a connection.
 *
 * <pre>version: 1 byte | kind: 1 | call: 8 | messageBytes: 4 | pieceBytes: 4, all big-endian</pre>
 */
record Frame(Kind kind, long call, int messageBytes, int pieceBytes) {
  enum Kind {
    /**
     * A sign of life. The caller's first has a message: IP's type of service, for the replies, and
     * then the {@link Addressee}.
     */
    HEARTBEAT,
    REQUEST,
    REPLY,
    /** The caller has cancelled the call. */
    CANCEL,
    /** There will be no reply. Its message is the reason. */
    REFUSAL,
    /** {@link EnclosedAlerts}, of the reply that follows. */
    ENCLOSURE
  }

  static final int HEADER_BYTES = 18;

  /** A whole frame fills four TLS records. */
  static final int MAX_PIECE_BYTES = (64 << 10) - HEADER_BYTES;

  static final int MAX_MESSAGE_BYTES = 512 << 20;

  private static final int VERSION = 1;
  private static final Kind[] KINDS = Kind.values();

  Frame {
    if (pieceBytes < 0 || pieceBytes > messageBytes || messageBytes > MAX_MESSAGE_BYTES) {
      throw new CorruptedFrameException(
          "a piece of %s bytes of a message of %s".formatted(pieceBytes, messageBytes));
    }
  }

  static Frame readFrom(ByteBuf in) {
    int version = in.readUnsignedByte();
    int kind = in.readUnsignedByte();
    if (version != VERSION || kind >= KINDS.length) {
      throw new CorruptedFrameException(
          "a frame of unknown version %s or kind %s".formatted(version, kind));
    }
    return new Frame(KINDS[kind], in.readLong(), in.readInt(), in.readInt());
  }

  @SuppressWarnings("EnumOrdinal") // kinds are only ever added at the end
  ByteBuf writeTo(ByteBuf out) {
    return out.writeByte(VERSION)
        .writeByte(kind.ordinal())
        .writeLong(call)
        .writeInt(messageBytes)
        .writeInt(pieceBytes);
  }
}
