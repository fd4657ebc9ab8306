package skytile.export;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import skytile.world.Bisection;

/**
 * Scratch files of sorted runs of rows. They have no names once they are open, so not even a kill
 * leaves them behind. Safe on any thread.
 */
final class Spill implements AutoCloseable {
  /** Writes to one file wait for each other. */
  private static final int FILES = 8;

  private static final int PIECE_BYTES = 256 << 10;

  private record File(FileChannel channel, AtomicLong end) {}

  /** Rows by rising key, in one of the files. */
  record Run(FileChannel file, long position, int rows, int rowBytes) {
    /** How many have a lower key. */
    int before(long key) {
      ByteBuffer word = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      return Bisection.first(
          rows,
          row -> {
            read(word.clear(), position + (long) row * rowBytes);
            return word.getLong(0) >= key;
          });
    }

    Run part(int from, int to) {
      return new Run(file, position + (long) from * rowBytes, to - from, rowBytes);
    }

    void addTo(Rows into) {
      read(into.from(into.add(rows)), position);
    }

    private void read(ByteBuffer into, long from) {
      try {
        while (into.hasRemaining()) {
          if (file.read(into, from + into.position()) < 0) {
            throw new EOFException("a scratch file is cut short");
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final List<File> files = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();

  Spill(Path folder) throws IOException {
    for (int number = 0; number < FILES; number++) {
      FileChannel channel =
          FileChannel.open(
              folder.resolve("scratch-" + number),
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      files.add(new File(channel, new AtomicLong()));
    }
  }

  /** Keeps these of the rows, whose keys do not fall in this order. */
  Run write(Layout layout, Rows rows, int[] order) {
    File file = files.get(Math.floorMod(turn.getAndIncrement(), FILES));
    long start = file.end.getAndAdd((long) order.length * layout.rowBytes());
    Rows piece = new Rows(layout, PIECE_BYTES / layout.rowBytes());
    try {
      long position = start;
      for (int at = 0; at < order.length; piece.clear()) {
        while (at < order.length && piece.room() > 0) {
          piece.addCopy(rows, order[at++]);
        }
        for (ByteBuffer bytes = piece.from(0); bytes.hasRemaining(); ) {
          position += file.channel.write(bytes, position);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Run(file.channel, start, order.length, layout.rowBytes());
  }

  @Override
  public void close() throws IOException {
    for (File file : files) {
      file.channel.close();
    }
  }
}
