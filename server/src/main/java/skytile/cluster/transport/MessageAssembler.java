package skytile.cluster.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skytile.world.Enclosure;
import skytile.world.Network.Reply;

/**
 * Reassembles messages from their frames. Each byte is copied once, into the memory that is handed
 * on.
 */
final class MessageAssembler {
  interface Receiver {
    /** False for a cancelled call, whose frames are then skipped and take no memory. */
    boolean wants(Frame frame);

    void receive(Frame.Kind kind, long call, Reply message);
  }

  private final Receiver receiver;
  private final ByteBuf header = space(Frame.HEADER_BYTES);
  private final Map<Long, ByteBuf> unfinished = new HashMap<>();
  private final Map<Long, List<EnclosedAlerts.Reader>> enclosures = new HashMap<>();
  private @Nullable Frame frame;
  private @Nullable ByteBuf target;
  private EnclosedAlerts.@Nullable Reader enclosure;
  private int pieceBytesLeft;

  MessageAssembler(Receiver receiver) {
    this.receiver = receiver;
  }

  /** Takes the next bytes of the connection, cut anywhere. */
  void read(ByteBuf in) {
    while (in.isReadable()) {
      if (frame == null) {
        header.writeBytes(in, Math.min(header.writableBytes(), in.readableBytes()));
        if (header.isWritable()) {
          return;
        }
        frame = Frame.readFrom(header);
        header.clear();
        pieceBytesLeft = frame.pieceBytes();
        if (receiver.wants(frame) && frame.kind() == Frame.Kind.ENCLOSURE) {
          enclosure = readerFor(frame);
        } else if (receiver.wants(frame)) {
          target = placeFor(frame);
        }
      }
      int length = Math.min(pieceBytesLeft, in.readableBytes());
      if (enclosure != null) {
        enclosure.read(in, length);
      } else if (target == null) {
        in.skipBytes(length);
      } else {
        target.writeBytes(in, length);
      }
      pieceBytesLeft -= length;
      if (pieceBytesLeft == 0) {
        finish(frame);
      }
    }
  }

  boolean isMidMessage() {
    return frame != null || !unfinished.isEmpty() || !enclosures.isEmpty();
  }

  /** Discards the frames received so far for this call. */
  void drop(long call) {
    unfinished.remove(call);
    takeEnclosures(call).forEach(Enclosure::release);
    if (frame != null && frame.call() == call) {
      target = null;
      enclosure = null;
    }
  }

  private ByteBuf placeFor(Frame next) {
    if (next.pieceBytes() == next.messageBytes()) {
      return space(next.messageBytes());
    }
    ByteBuf place = unfinished.computeIfAbsent(next.call(), _ -> space(next.messageBytes()));
    if (place.capacity() != next.messageBytes() || place.writableBytes() < next.pieceBytes()) {
      throw new CorruptedFrameException("a piece does not fit its message");
    }
    return place;
  }

  private EnclosedAlerts.Reader readerFor(Frame next) {
    var ofCall = enclosures.computeIfAbsent(next.call(), _ -> new ArrayList<>());
    if (ofCall.isEmpty() || ofCall.getLast().bytesLeft() == 0) {
      ofCall.add(new EnclosedAlerts.Reader(next.messageBytes()));
    }
    if (ofCall.getLast().bytesLeft() < next.pieceBytes()) {
      throw new CorruptedFrameException("a piece does not fit its enclosure");
    }
    return ofCall.getLast();
  }

  private List<Enclosure> takeEnclosures(long call) {
    List<EnclosedAlerts.Reader> ofCall = enclosures.remove(call);
    return ofCall == null
        ? List.of()
        : ofCall.stream().<Enclosure>map(EnclosedAlerts.Reader::finish).toList();
  }

  private static ByteBuf space(int bytes) {
    return Unpooled.wrappedBuffer(new byte[bytes]).clear();
  }

  private void finish(Frame ended) {
    ByteBuf message = target;
    frame = null;
    target = null;
    enclosure = null;
    if (message != null && !message.isWritable()) {
      unfinished.remove(ended.call());
      receiver.receive(
          ended.kind(), ended.call(), new Reply(message.array(), takeEnclosures(ended.call())));
    }
  }
}
