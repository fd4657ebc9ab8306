package skytile.cluster.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import skytile.buffer.AlertBytes;
import skytile.world.Enclosure;
import skytile.world.Network.Reply;

/**
 * One connection's outgoing messages, interleaved a frame at a time: small and large messages
 * alternate, and the large ones go round robin. So no message waits for the whole of another.
 */
final class SendQueue {
  static final long MAX_SMALL_BYTES = 32 << 20;
  static final long MAX_BULK_BYTES = Frame.MAX_MESSAGE_BYTES;

  /** Its enclosures go before its bytes. */
  private static final class Message {
    final Frame.Kind kind;
    final long call;
    final byte[] bytes;
    final long length;
    final Queue<AlertBytes> enclosures = new ArrayDeque<>(0);
    EnclosedAlerts.@Nullable Writer writer;

    // Of the first enclosure, or of the bytes.
    int partBytes;
    int sent;

    Message(Frame.Kind kind, long call, Reply content) {
      this.kind = kind;
      this.call = call;
      bytes = content.bytes();
      length = lengthOf(content);
      content.enclosures().forEach(alerts -> enclosures.add((AlertBytes) alerts));
    }

    ByteBuf nextFrame(ByteBufAllocator allocator) {
      if (sent == 0) {
        AlertBytes alerts = enclosures.peek();
        writer = alerts == null ? null : new EnclosedAlerts.Writer(alerts);
        partBytes = alerts == null ? bytes.length : (int) EnclosedAlerts.length(alerts);
      }
      int count = Math.min(Frame.MAX_PIECE_BYTES, partBytes - sent);
      ByteBuf frame =
          new Frame(writer == null ? kind : Frame.Kind.ENCLOSURE, call, partBytes, count)
              .writeTo(allocator.directBuffer(Frame.HEADER_BYTES + count));
      if (writer == null) {
        frame.writeBytes(bytes, sent, count);
      } else {
        writer.write(frame, count);
      }
      sent += count;
      if (writer != null && sent == partBytes) {
        enclosures.remove().release();
        sent = 0;
      }
      return frame;
    }

    boolean isSent() {
      return writer == null && sent == partBytes;
    }
  }

  private static final class MessageQueue {
    final ArrayDeque<Message> messages = new ArrayDeque<>();
    long heldBytes;

    void drop(LongPredicate calls) {
      for (var each = messages.iterator(); each.hasNext(); ) {
        Message message = each.next();
        if (calls.test(message.call)) {
          heldBytes -= message.length;
          message.enclosures.forEach(AlertBytes::release);
          each.remove();
        }
      }
    }
  }

  private final MessageQueue small = new MessageQueue();
  private final MessageQueue bulk = new MessageQueue();
  private long smallBytesSinceBulk;

  static long lengthOf(Reply content) {
    long length = content.bytes().length;
    for (Enclosure alerts : content.enclosures()) {
      length += EnclosedAlerts.length((AlertBytes) alerts);
    }
    return length;
  }

  boolean hasRoomFor(long length) {
    MessageQueue queue = queueOf(length);
    return queue.heldBytes + length <= (queue == small ? MAX_SMALL_BYTES : MAX_BULK_BYTES);
  }

  void add(Frame.Kind kind, long call, byte[] message) {
    add(kind, call, new Reply(message));
  }

  void add(Frame.Kind kind, long call, Reply content) {
    Message message = new Message(kind, call, content);
    MessageQueue queue = queueOf(message.length);
    queue.messages.add(message);
    queue.heldBytes += message.length;
  }

  /** Forgets what is still unsent of these calls. */
  void drop(LongPredicate calls) {
    small.drop(calls);
    bulk.drop(calls);
  }

  boolean isEmpty() {
    return small.messages.isEmpty() && bulk.messages.isEmpty();
  }

  ByteBuf nextFrame(ByteBufAllocator allocator) {
    boolean bulkIsDue = smallBytesSinceBulk >= Frame.MAX_PIECE_BYTES && !bulk.messages.isEmpty();
    MessageQueue queue = bulkIsDue || small.messages.isEmpty() ? bulk : small;
    Message message = queue.messages.remove();
    ByteBuf frame = message.nextFrame(allocator);
    if (message.isSent()) {
      queue.heldBytes -= message.length;
    } else {
      queue.messages.add(message);
    }
    smallBytesSinceBulk = queue == bulk ? 0 : smallBytesSinceBulk + frame.readableBytes();
    return frame;
  }

  private MessageQueue queueOf(long length) {
    return length <= Frame.MAX_PIECE_BYTES ? small : bulk;
  }
}
