package skytile.world;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Reads a real file, taking extents that lie close together in one system call. It does not read
 * through a mapping, because a thread in a page fault holds up the collector, and with it the whole
 * node, for as long as a slow disk takes.
 */
final class FileInput implements Disk.Input {
  /** Copying this much from the page cache costs about as much as a system call. */
  private static final int READ_GAP_BYTES = 4096;

  private static final int BUFFER_BYTES = 128 << 10;
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));

  private final FileChannel channel;
  private final long size;

  /**
   * Made when it is first needed, since to unmap a file the JVM stops each of its threads in turn.
   */
  private volatile @Nullable ReadAhead readAhead;

  /** So many more reads go without advice, and so without a mapping. */
  private final AtomicInteger plainReads;

  FileInput(Path file) throws IOException {
    this(file, 0);
  }

  FileInput(Path file, int plainReads) throws IOException {
    this.plainReads = new AtomicInteger(plainReads);
    channel = FileChannel.open(file);
    try {
      size = channel.size();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(Extents extents, byte[] into) {
    if (isPlain()) {
      plainReads.decrementAndGet();
    } else {
      expect(extents);
    }
    copy(extents, into);
  }

  @Override
  public void expect(Extents extents) {
    if (!isPlain() && (extents.size() != 1 || extents.position(0) > 0 || extents.end(0) < size)) {
      readAhead().fetch(extents);
    }
  }

  @Override
  public byte[] readUnadvised(long position, int length) {
    byte[] bytes = new byte[length];
    copy(Extents.of(position, length), bytes);
    return bytes;
  }

  @Override
  public void readUnadvised(long position, ByteBuffer into) {
    fill(into, position);
  }

  private void copy(Extents extents, byte[] into) {
    ByteBuffer buffer = BUFFER.get();
    for (int first = 0; first < extents.size(); ) {
      int last = extents.lastNear(first, READ_GAP_BYTES, BUFFER_BYTES);
      for (long from = extents.position(first); from < extents.end(last); from += BUFFER_BYTES) {
        long to = Math.min(extents.end(last), from + BUFFER_BYTES);
        fill(buffer.clear().limit((int) (to - from)), from);
        for (int extent = first; extent <= last; extent++) {
          long start = Math.max(from, extents.position(extent));
          buffer.get(
              (int) (start - from),
              into,
              extents.target(extent) + (int) (start - extents.position(extent)),
              (int) (Math.min(to, extents.end(extent)) - start));
        }
      }
      first = last + 1;
    }
  }

  @Override
  public boolean isCached(long position, int length) {
    // Only a mapping can tell, and taking a cold file for cached would keep it from being read
    // ahead.
    return !isPlain() && readAhead().isCached(position, length);
  }

  @Override
  public byte[] readOnce(long position, int length) {
    if (isPlain()) {
      return read(position, length);
    }
    BitSet cold = readAhead().coldPages(position, length);
    byte[] bytes = read(position, length);
    readAhead().evict(cold);
    return bytes;
  }

  @Override
  public void evict() {
    readAhead().evict(0, size);
  }

  private boolean isPlain() {
    return plainReads.get() > 0;
  }

  private ReadAhead readAhead() {
    ReadAhead made = readAhead;
    return made == null ? makeReadAhead() : made;
  }

  private synchronized ReadAhead makeReadAhead() {
    if (readAhead == null) {
      if (!channel.isOpen()) {
        throw new UncheckedIOException(new ClosedChannelException());
      }
      readAhead = new ReadAhead(channel, size);
    }
    return readAhead;
  }

  private void fill(ByteBuffer buffer, long position) {
    long startNanos = System.nanoTime();
    Uncheck.run(
        () -> {
          while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
              throw new EOFException("the file ends before byte " + (position + buffer.limit()));
            }
          }
        });
    ReadTimes.OF_PROCESS.note(System.nanoTime() - startNanos);
  }

  @Override
  public synchronized void close() {
    if (readAhead != null) {
      readAhead.close();
    }
    Uncheck.run(channel::close);
  }
}
