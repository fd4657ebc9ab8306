package skytile.wire;

import java.nio.ByteBuffer;

/** Takes bytes a stretch at a time. The array is only lent for the call. */
@FunctionalInterface
public interface ByteSink {
  void append(byte[] bytes, int from, int to);

  /** Appends at the buffer's position. */
  static ByteSink into(ByteBuffer out) {
    return (bytes, from, to) -> out.put(bytes, from, to - from);
  }
}
