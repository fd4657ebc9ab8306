package skytile.heads;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import skytile.alert.Nights;
import skytile.exposure.DecidedExposure;
import skytile.wire.Checksum;
import skytile.wire.Wire;
import skytile.world.Disk;

/**
 * A file with the pages of one {@link HeadSet}: those end to end, a directory in the form of {@link
 * Wire}, and the directory's length (4 bytes). The name has the directory's checksum, and that has
 * each page's. Nothing is synced, so every read is checked. Calls block, and fail with {@code
 * UncheckedIOException} or {@link Wire.Malformed}.
 */
record HeadFile(HeadFileName name, Directory directory) {
  /** Where each page ends, and its checksum. */
  record Directory(HeadSet set, long[] ends, int[] checksums) {}

  static HeadFile open(Disk disk, HeadFileName name) {
    try (Disk.Input file = input(disk, name)) {
      long end = name.bytes() - Integer.BYTES;
      require(end > 0 && file.size() == name.bytes(), name);
      int length = ByteBuffer.wrap(file.readUnadvised(end, Integer.BYTES)).getInt();
      require(length > 0 && length <= end, name);
      byte[] bytes = file.readUnadvised(end - length, length);
      require(Checksum.of(bytes, 0, length) == name.checksum(), name);
      Directory directory = (Directory) Wire.decode(Directory.class, bytes, 0);
      require(directory.set.digest().equals(name.digest()), name);
      return new HeadFile(name, directory);
    }
  }

  int pageBytes(int page) {
    return (int) (directory.ends[page] - (page == 0 ? 0 : directory.ends[page - 1]));
  }

  byte[] read(Disk disk, int page) {
    try (Disk.Input file = input(disk, name)) {
      byte[] bytes = file.readUnadvised(directory.ends[page] - pageBytes(page), pageBytes(page));
      require(Checksum.of(bytes, 0, bytes.length) == directory.checksums[page], name);
      return bytes;
    }
  }

  private static Disk.Input input(Disk disk, HeadFileName name) {
    return disk.open(name.toString())
        .orElseThrow(() -> new UncheckedIOException(new FileNotFoundException(name + " is gone")));
  }

  private static void require(boolean isIntact, HeadFileName name) {
    if (!isIntact) {
      throw new Wire.Malformed(name + " is not as it was written");
    }
  }

  /** Writes one under a passing name. For one thread at a time. */
  static final class Draft {
    private final Disk disk;
    private final String draftName;
    private final Disk.Output out;
    private final LongArrayList ends = new LongArrayList();
    private final IntArrayList checksums = new IntArrayList();
    private long bytes;

    Draft(Disk disk, long number) {
      this.disk = disk;
      draftName = HeadFileName.PREFIX + "draft-" + number;
      out = disk.create(draftName);
    }

    long bytes() {
      return bytes;
    }

    void add(byte[] page) {
      append(page);
      ends.add(bytes);
      checksums.add(Checksum.of(page, 0, page.length));
    }

    HeadFile finish(DecidedExposure exposure, HeadSet set) {
      Directory directory = new Directory(set, ends.toLongArray(), checksums.toIntArray());
      byte[] encoded = Wire.encode(Directory.class, directory);
      append(encoded);
      append(ByteBuffer.allocate(Integer.BYTES).putInt(encoded.length).array());
      out.close();
      var name =
          new HeadFileName(
              exposure.id(),
              exposure.digest(),
              Nights.of(exposure.exposure().mjd()),
              bytes,
              Checksum.of(encoded, 0, encoded.length));
      disk.rename(draftName, name.toString());
      return new HeadFile(name, directory);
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
