package skytile.store.write;

import skytile.store.index.RunFile;

/** A stretch of a run that a merge has read ahead. */
final class ReadWindow {
  private static final int READ_BYTES = 256 << 10;

  private final RunFile file;
  private byte[] bytes = {};
  private long start;

  ReadWindow(RunFile file) {
    this.file = file;
  }

  /** Each stretch is a new array, since the writer may still hold a block of the last. */
  byte[] bytes() {
    return bytes;
  }

  /** Gives the offset of a value in {@link #bytes}. It reads no further than the limit. */
  int checked(long position, int length, int checksum, long limit) {
    load(position, position + length, limit);
    int offset = (int) (position - start);
    file.check(bytes, offset, length, checksum, position);
    return offset;
  }

  void load(long from, long to, long limit) {
    if (from < start || to > start + bytes.length) {
      long end = Math.max(to, Math.min(limit, from + READ_BYTES));
      bytes = file.read(from, Math.toIntExact(end - from));
      start = from;
    }
  }

  void drop() {
    bytes = new byte[0];
  }
}
