package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import skytile.exposure.Detection;

/**
 * Rows on their way from files to exposures, in a temporary file, so that input of any size and in
 * any order needs memory for one exposure only. Each entry names the one before it in its exposure.
 * All entries are appended before any is read. For one thread.
 */
final class Spool implements Closeable {
  static final long NONE = -1;
  private static final int ENTRY_BYTES = 56;
  private static final ValueLayout.OfLong PREVIOUS =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  /** For a bad row, only the detection's chip means anything. */
  record Entry(long previous, int table, int row, int line, boolean bad, Detection detection) {}

  private final FileChannel file;
  private final ByteBuffer pending = ByteBuffer.allocate(1024 * ENTRY_BYTES);
  private final Arena arena = Arena.ofShared();
  private MemorySegment entries = MemorySegment.NULL;
  private long size;

  Spool() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("skytile-", ".rows"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Returns the entry's index. */
  long append(Entry entry) {
    if (!pending.hasRemaining()) {
      flush();
    }
    Detection row = entry.detection();
    pending
        .putLong(entry.previous())
        .putInt(entry.table())
        .putInt(entry.row())
        .putInt(entry.line());
    pending
        .putShort((short) (entry.bad() ? 1 : 0))
        .putShort((short) row.chip())
        .putInt(row.source());
    pending.putDouble(row.ra()).putDouble(row.dec());
    pending.putFloat(row.flux()).putFloat(row.fluxErr()).putInt(row.flags());
    return size++;
  }

  void endAppending() throws IOException {
    flush();
    entries = file.map(FileChannel.MapMode.READ_ONLY, 0, size * ENTRY_BYTES, arena);
  }

  long previous(long index) {
    return entries.get(PREVIOUS, index * ENTRY_BYTES);
  }

  Entry get(long index) {
    ByteBuffer in = entries.asSlice(index * ENTRY_BYTES, ENTRY_BYTES).asByteBuffer();
    return new Entry(
        in.getLong(),
        in.getInt(),
        in.getInt(),
        in.getInt(),
        in.getShort() == 1,
        new Detection(
            in.getShort(),
            in.getInt(),
            in.getDouble(),
            in.getDouble(),
            in.getFloat(),
            in.getFloat(),
            in.getInt()));
  }

  private void flush() {
    try {
      for (pending.flip(); pending.hasRemaining(); ) {
        file.write(pending);
      }
      pending.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    arena.close();
    file.close();
  }
}
