package skytile.store.write;

import java.io.ByteArrayOutputStream;
import skytile.world.Disk;
import skytile.world.Extents;

/** A small run in memory, before it becomes a section or is sent. */
public final class MemoryFile extends ByteArrayOutputStream implements Disk.Output {
  public MemoryFile(int capacity) {
    super(capacity);
  }

  @Override
  public void append(byte[] bytes, int offset, int length) {
    write(bytes, offset, length);
  }

  /** It begins with what was appended. */
  public byte[] room() {
    return buf;
  }

  /** Reads what was appended. */
  public Disk.Input open() {
    return new Disk.Input() {
      @Override
      public long size() {
        return count;
      }

      @Override
      public void read(Extents extents, byte[] into) {
        for (int at = 0; at < extents.size(); at++) {
          System.arraycopy(
              buf, (int) extents.position(at), into, extents.target(at), extents.length(at));
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
