package skytile.spool;

import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.buffer.Slab;
import skytile.buffer.SlabRanges;
import skytile.wire.Checksum;
import skytile.world.Disk;

/**
 * The spool's files. Each is extents end to end, and only the process that wrote it knows where
 * they lie. It is written once, never synced, and stays open. Every read is checked. Calls block,
 * and any thread may make them.
 */
public final class SpoolFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolFiles.class);
  private static final String PREFIX = "spool-";
  private static final long MOST_BYTES = 16L << 30;

  /** One that has been written. */
  static final class File {
    final String name;
    final Disk.Input input;

    /** Those whose extents it had at first. */
    final long[] objectIds;

    /** Once a read has failed. It is then read no more, and soon deleted. */
    volatile boolean isLost;

    /** Readers share it, so that the file is not closed under them. */
    private final ReadWriteLock use = new ReentrantReadWriteLock();

    File(String name, Disk.Input input, long[] objectIds) {
      this.name = name;
      this.input = input;
      this.objectIds = objectIds;
    }
  }

  record InFile(File file, int start, int checksum) implements Extent.Place {
    @Override
    public boolean load(int length, SlabRanges into) {
      Slab slab = Slab.of(length);
      file.use.readLock().lock();
      try {
        if (!file.isLost) {
          file.input.readUnadvised(start, slab.view(0, length));
          CRC32C found = new CRC32C();
          found.update(slab.view(0, length));
          if ((int) found.getValue() == checksum) {
            into.share(slab, 0, length);
            return true;
          }
        }
      } catch (UncheckedIOException e) {
        LOG.debug("the spool goes on without {}", file.name, e);
      } finally {
        file.use.readLock().unlock();
        slab.release();
      }
      file.isLost = true;
      return false;
    }
  }

  private final Disk disk;
  private final LongSupplier spareBytes;
  private final AtomicLong numbers = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();

  /**
   * Deletes what an earlier process has left.
   *
   * @param spareBytes gives what is free of the disk, beyond its reserve
   */
  public SpoolFiles(Disk disk, LongSupplier spareBytes) {
    this.disk = disk;
    this.spareBytes = spareBytes;
    try {
      disk.list().stream().filter(it -> it.startsWith(PREFIX)).forEach(this::delete);
    } catch (UncheckedIOException e) {
      LOG.warn("old files named {}* stay until the next start: {}", PREFIX, e.getMessage());
    }
  }

  long bytes() {
    return bytes.get();
  }

  /** A quarter of what would be spare without them, and so nothing of a full disk. */
  long allowedBytes() {
    try {
      return Math.min(MOST_BYTES, spareBytes.getAsLong() / 4 + bytes() / 4);
    } catch (UncheckedIOException e) {
      return 0;
    }
  }

  /** Writes one file, and gives the place of each extent, or none if the disk has failed. */
  List<InFile> write(long[] objectIds, List<SlabRanges> extents) {
    String name = PREFIX + numbers.incrementAndGet();
    int[] checksums = new int[extents.size()];
    File file;
    try {
      try (Disk.Output out = disk.create(name)) {
        append(extents, checksums, out);
      }
      Disk.Input input =
          disk.open(name)
              .orElseThrow(() -> new UncheckedIOException(new FileNotFoundException(name)));
      file = new File(name, input, objectIds);
    } catch (UncheckedIOException e) {
      LOG.debug("the spool goes on without {}", name, e);
      delete(name);
      return List.of();
    }
    bytes.addAndGet(file.input.size());
    List<InFile> places = new ArrayList<>();
    for (int at = 0, start = 0; at < checksums.length; start += extents.get(at++).length()) {
      places.add(new InFile(file, start, checksums[at]));
    }
    return places;
  }

  private static void append(List<SlabRanges> extents, int[] checksums, Disk.Output out) {
    int longest = extents.stream().mapToInt(SlabRanges::length).max().orElse(0);
    ByteBuffer batch = ByteBuffer.allocate(Math.max(longest, 256 << 10));
    for (int at = 0; at < checksums.length; at++) {
      int length = extents.get(at).length();
      if (batch.remaining() < length) {
        out.append(batch.array(), 0, batch.position());
        batch.clear();
      }
      extents.get(at).copyTo(0, length, batch);
      checksums[at] = Checksum.of(batch.array(), batch.position() - length, length);
    }
    out.append(batch.array(), 0, batch.position());
  }

  void delete(File file) {
    file.isLost = true;
    bytes.addAndGet(-file.input.size());
    file.use.writeLock().lock();
    try (file.input) {
      delete(file.name);
    } catch (UncheckedIOException e) {
      LOG.debug("{} did not close", file.name, e);
    } finally {
      file.use.writeLock().unlock();
    }
  }

  private void delete(String name) {
    try {
      disk.delete(name);
    } catch (UncheckedIOException e) {
      LOG.warn("{} stays until the next start: {}", name, e.getMessage());
    }
  }
}
