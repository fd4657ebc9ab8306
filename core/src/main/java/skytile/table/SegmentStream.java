package skytile.table;

import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Reads a request's buffer or a mapped file of any size as a stream. */
public final class SegmentStream extends InputStream {
  private final MemorySegment bytes;
  private long position;

  public SegmentStream(MemorySegment bytes) {
    this.bytes = bytes;
  }

  public long position() {
    return position;
  }

  @Override
  public int read() {
    return available() == 0 ? -1 : bytes.get(ValueLayout.JAVA_BYTE, position++) & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    int count = Math.min(length, available());
    MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, position, into, offset, count);
    position += count;
    return count == 0 && length > 0 ? -1 : count;
  }

  @Override
  public byte[] readNBytes(int count) {
    byte[] read =
        bytes.asSlice(position, Math.min(count, available())).toArray(ValueLayout.JAVA_BYTE);
    position += read.length;
    return read;
  }

  @Override
  public long skip(long count) {
    long skipped = Math.clamp(count, 0, bytes.byteSize() - position);
    position += skipped;
    return skipped;
  }

  @Override
  public int available() {
    return (int) Math.min(Integer.MAX_VALUE, bytes.byteSize() - position);
  }
}
