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

  /** Room for some of a run's rows, on their way to or from the disk. */
  private static final class Piece {
    final int rows;
    final ByteBuffer bytes;
    final long[] words;

    Piece(int allRows, int rowBytes) {
      rows = Math.min(allRows, PIECE_BYTES / rowBytes);
      bytes = ByteBuffer.allocate(rows * rowBytes).order(ByteOrder.LITTLE_ENDIAN);
      words = new long[bytes.capacity() / Long.BYTES];
    }
  }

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
      Piece piece = new Piece(rows, rowBytes);
      for (int done = 0; done < rows; done += piece.rows) {
        int count = Math.min(piece.rows, rows - done);
        read(piece.bytes.clear().limit(count * rowBytes), position + (long) done * rowBytes);
        piece.bytes.clear().asLongBuffer().get(piece.words);
        into.addWhole(piece.words, count);
      }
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
  Run write(Rows rows, int[] order) {
    File file = files.get(Math.floorMod(turn.getAndIncrement(), FILES));
    long start = file.end.getAndAdd((long) order.length * rows.rowBytes());
    Piece piece = new Piece(order.length, rows.rowBytes());
    try {
      long position = start;
      for (int done = 0; done < order.length; done += piece.rows) {
        int count = Math.min(piece.rows, order.length - done);
        rows.copyWhole(order, done, count, piece.words);
        piece.bytes.clear().asLongBuffer().put(piece.words);
        piece.bytes.limit(count * rows.rowBytes());
        while (piece.bytes.hasRemaining()) {
          position += file.channel.write(piece.bytes, position);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Run(file.channel, start, order.length, rows.rowBytes());
  }

  @Override
  public void close() throws IOException {
    for (File file : files) {
      file.channel.close();
    }
  }
}
