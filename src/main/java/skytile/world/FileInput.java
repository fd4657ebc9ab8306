package skytile.world;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Reads a real file, taking extents that lie close together in one system call. It does not read
 * through a mapping, because a thread in a page fault holds up the collector, and with it the whole
 * node, for as long as a slow disk takes.
 */
final class FileInput implements Disk.Input {
  /** Copying this much from the page cache costs about as much as a system call. */
  private static final int READ_GAP_BYTES = 4096;

  /** Reading this much from an SSD costs about as much as a seek. */
  private static final int PREFETCH_GAP_BYTES = 32 << 10;

  /** Linux cuts one piece of advice short at its read-ahead size, which by default is this. */
  private static final int ADVICE_BYTES = 128 << 10;

  private static final int BUFFER_BYTES = 128 << 10;
  private static final long PAGE_BYTES = 16 << 10;
  private static final int WILL_NEED = 3;
  private static final MethodHandle ADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("posix_madvise"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));

  private final FileChannel channel;
  private final long size;
  private MemorySegment mapping = MemorySegment.NULL;
  private Runnable unmap = () -> {};

  FileInput(Path file) throws IOException {
    channel = FileChannel.open(file);
    size = channel.size();
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(Extents extents, byte[] into) {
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

  private void fill(ByteBuffer buffer, long position) {
    FolderDisk.run(
        () -> {
          while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
              throw new EOFException("the file ends before byte " + (position + buffer.limit()));
            }
          }
        });
  }

  /** Java can give advice on a file only through a mapping, which is never touched. */
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the file.
  private synchronized MemorySegment mapping() {
    if (mapping.byteSize() == 0) {
      Arena arena = Arena.ofShared();
      FolderDisk.run(() -> mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena));
      unmap = arena::close;
    }
    return mapping;
  }

  @Override
  public void prefetch(Extents extents) {
    for (int first = 0; first < extents.size(); ) {
      int last = extents.lastNear(first, PREFETCH_GAP_BYTES, Long.MAX_VALUE);
      long end = extents.end(last);
      MemorySegment file = mapping();
      for (long at = extents.position(first) & -PAGE_BYTES; at < end; at += ADVICE_BYTES) {
        advise(file.asSlice(at, Math.min(ADVICE_BYTES, end - at)));
      }
      first = last + 1;
    }
  }

  private static void advise(MemorySegment pages) {
    try {
      int _ = (int) ADVISE.invokeExact(pages, pages.byteSize(), WILL_NEED);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public synchronized void close() {
    unmap.run();
    FolderDisk.run(channel::close);
  }
}
