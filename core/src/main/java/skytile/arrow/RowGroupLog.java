package skytile.arrow;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.AbstractList;
import java.util.List;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import skytile.world.Invariants;

/**
 * The notes on row groups that a Parquet footer needs. They grow with the table, by some percent of
 * it, so all but the last are kept in a file. For one thread.
 */
final class RowGroupLog implements Closeable {
  private static final int HELD_BYTES = 256 << 10;

  private final IOSupplier<FileChannel> newFile;
  private final ByteArrayOutputStream held = new ByteArrayOutputStream();
  private @Nullable FileChannel file;
  private int groups;
  private long rows;

  RowGroupLog(IOSupplier<FileChannel> newFile) {
    this.newFile = newFile;
  }

  void add(RowGroup group) throws IOException {
    // The library writes a group only as part of a footer.
    Util.writeFileMetaData(new FileMetaData(1, List.of(), 0, List.of(group)), held);
    groups++;
    rows += group.num_rows;
    if (held.size() > HELD_BYTES) {
      file = file == null ? newFile.get() : file;
      held.writeTo(Channels.newOutputStream(file));
      held.reset();
    }
  }

  long rows() {
    return rows;
  }

  /** All that were added, to be read once and in order. */
  List<RowGroup> read() throws IOException {
    InputStream earlier =
        file == null ? InputStream.nullInputStream() : Channels.newInputStream(file.position(0));
    InputStream all =
        new BufferedInputStream(
            new SequenceInputStream(earlier, new ByteArrayInputStream(held.toByteArray())));
    return new AbstractList<>() {
      private int next;

      @Override
      public RowGroup get(int index) {
        Invariants.check(index == next++, "row groups are read once and in order");
        return Uncheck.get(() -> Util.readFileMetaData(all).row_groups.getFirst());
      }

      @Override
      public int size() {
        return groups;
      }
    };
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
