package skytile.heads;

import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import skytile.alert.AlertSchema;
import skytile.wire.Checksum;
import skytile.wire.Wire;
import skytile.world.Disk;

/**
 * A file with the pages of one large {@link HeadSet} or of several small ones: their columns end to
 * end, a directory in the form of {@link Wire}, and the directory's length (4 bytes). The name has
 * the directory's checksum, and that has each column's. Nothing is synced, so every read is
 * checked. Calls block, and fail with {@code UncheckedIOException} or {@link Wire.Malformed}.
 */
record HeadFile(HeadFileName name, Directory directory) {
  record Directory(List<FiledSet> sets) {}

  record FiledSet(HeadSet set, List<FiledPage> pages) {}

  /**
   * Where a page lies.
   *
   * @param ends of its columns, from its start
   */
  record FiledPage(long start, int rows, int[] ends, int[] checksums) {
    int bytes() {
      return ends[ends.length - 1];
    }

    private int startOf(int column) {
      return column == 0 ? 0 : ends[column - 1];
    }
  }

  static HeadFile open(Disk disk, HeadFileName name) {
    try (Disk.Input file = input(disk, name)) {
      long end = name.bytes() - Integer.BYTES;
      require(end > 0 && file.size() == name.bytes(), name);
      int length = ByteBuffer.wrap(file.readUnadvised(end, Integer.BYTES)).getInt();
      require(length > 0 && length <= end, name);
      byte[] bytes = checked(file.readUnadvised(end - length, length), name.checksum(), name);
      return new HeadFile(name, (Directory) Wire.decode(Directory.class, bytes, 0));
    }
  }

  long heapBytes() {
    return directory.sets.stream()
        .mapToLong(its -> 512 + its.pages.stream().mapToLong(it -> 128 + 8L * it.ends.length).sum())
        .sum();
  }

  /** A whole page, in one read. */
  static HeadPage.Packed read(Disk disk, HeadFileName name, FiledPage page) {
    try (Disk.Input file = input(disk, name)) {
      byte[] all = file.readUnadvised(page.start, page.bytes());
      List<byte[]> columns = new ArrayList<>(page.ends.length);
      for (int column = 0; column < page.ends.length; column++) {
        byte[] its = Arrays.copyOfRange(all, page.startOf(column), page.ends[column]);
        columns.add(checked(its, page.checksums[column], name));
      }
      return new HeadPage.Packed(page.rows, columns);
    }
  }

  /** Gives a reader a page of which only the columns that it uses are read. It must not keep it. */
  static <T> T scan(
      Disk disk,
      HeadFileName name,
      AlertSchema schema,
      FiledPage page,
      Function<HeadPage, T> reader) {
    try (Disk.Input file = input(disk, name)) {
      IntFunction<byte[]> columns =
          column -> {
            int from = page.startOf(column);
            byte[] bytes = file.readUnadvised(page.start + from, page.ends[column] - from);
            return checked(bytes, page.checksums[column], name);
          };
      return reader.apply(new HeadPage(schema, page.rows, columns));
    }
  }

  private static Disk.Input input(Disk disk, HeadFileName name) {
    return disk.open(name.toString())
        .orElseThrow(() -> new UncheckedIOException(new FileNotFoundException(name + " is gone")));
  }

  private static byte[] checked(byte[] bytes, int checksum, HeadFileName name) {
    require(Checksum.of(bytes, 0, bytes.length) == checksum, name);
    return bytes;
  }

  private static void require(boolean isIntact, HeadFileName name) {
    if (!isIntact) {
      throw new Wire.Malformed(name + " is not as it was written");
    }
  }

  /** Writes one under a passing name. For one thread at a time. */
  static final class Draft {
    private static final int PROBE_BYTES = 4096;

    private final Disk disk;
    private final String draftName;
    private final Disk.Output out;
    private long bytes;

    Draft(Disk disk, long number) {
      this.disk = disk;
      draftName = HeadFileName.PREFIX + "draft-" + number;
      out = disk.create(draftName);
    }

    long bytes() {
      return bytes;
    }

    FiledPage add(HeadPage.Packed page) {
      int[] ends = new int[page.columns().size()];
      int[] checksums = new int[ends.length];
      ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(page.bytes()));
      for (int index = 0; index < ends.length; index++) {
        byte[] column = page.columns().get(index);
        ends[index] = all.put(column).position();
        checksums[index] = Checksum.of(column, 0, column.length);
      }
      long start = bytes;
      append(all.array());
      return new FiledPage(start, page.rows(), ends, checksums);
    }

    /**
     * Ends it with the sets whose pages were added, which are in order.
     *
     * @param night that of the last exposure
     */
    HeadFile finish(List<FiledSet> sets, int night) {
      Directory directory = new Directory(sets);
      byte[] encoded = Wire.encode(Directory.class, directory);
      append(encoded);
      append(ByteBuffer.allocate(Integer.BYTES).putInt(encoded.length).array());
      out.close();
      var name =
          new HeadFileName(
              sets.getFirst().set.first(),
              sets.getLast().set.last(),
              night,
              bytes,
              Checksum.of(encoded, 0, encoded.length));
      disk.rename(draftName, name.toString());
      return new HeadFile(name, directory);
    }

    /** Writes a little, and discards it. */
    void probe() {
      try {
        append(new byte[PROBE_BYTES]);
      } finally {
        discard();
      }
    }

    void discard() {
      try (out) {
        disk.delete(draftName);
      }
    }

    private void append(byte[] more) {
      out.append(more, 0, more.length);
      bytes += more.length;
    }
  }
}
