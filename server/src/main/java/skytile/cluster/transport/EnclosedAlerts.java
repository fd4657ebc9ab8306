package skytile.cluster.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import skytile.buffer.AlertBytes;

/** The message of an enclosure: for each alert, its length in four bytes and then the alert. */
final class EnclosedAlerts {
  private EnclosedAlerts() {}

  static long length(AlertBytes alerts) {
    return alerts.length(0, alerts.size()) + (long) Integer.BYTES * alerts.size();
  }

  /** Writes the message in pieces that are cut anywhere. */
  static final class Writer {
    private final AlertBytes alerts;
    private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
    private ByteBuffer rest = ByteBuffer.allocate(0);
    private int fields;

    Writer(AlertBytes alerts) {
      this.alerts = alerts;
    }

    void write(ByteBuf out, int bytes) {
      for (int left = bytes, count; left > 0; left -= count) {
        if (!rest.hasRemaining()) {
          int row = fields / 2;
          rest =
              fields++ % 2 == 0 ? length.clear().putInt(0, alerts.length(row)) : alerts.view(row);
        }
        count = Math.min(left, rest.remaining());
        int end = rest.limit();
        out.writeBytes(rest.limit(rest.position() + count));
        rest.limit(end);
      }
    }
  }

  /** Reads it straight into the memory from which subscribers are sent the alerts. */
  static final class Reader {
    private final AlertBytes.Builder alerts;
    private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
    private ByteBuffer target = length;
    private boolean isInAlert;
    private int fieldBytesLeft = Integer.BYTES;
    private int bytesLeft;

    Reader(int messageBytes) {
      alerts = new AlertBytes.Builder(16, messageBytes);
      bytesLeft = messageBytes;
    }

    int bytesLeft() {
      return bytesLeft;
    }

    void read(ByteBuf in, int bytes) {
      for (int left = bytes, count; left > 0; left -= count) {
        count = Math.min(left, fieldBytesLeft);
        int end = target.limit();
        in.readBytes(target.limit(target.position() + count));
        target.limit(end);
        bytesLeft -= count;
        fieldBytesLeft -= count;
        while (fieldBytesLeft == 0) {
          nextField();
        }
      }
    }

    private void nextField() {
      if (isInAlert) {
        alerts.end();
        fieldBytesLeft = Integer.BYTES;
        target = length.clear();
      } else {
        fieldBytesLeft = length.getInt(0);
        if (fieldBytesLeft < 0 || fieldBytesLeft > bytesLeft) {
          throw new CorruptedFrameException("an alert does not fit its enclosure");
        }
        target = alerts.begin(fieldBytesLeft);
      }
      isInAlert = !isInAlert;
    }

    AlertBytes finish() {
      return alerts.build();
    }
  }
}
