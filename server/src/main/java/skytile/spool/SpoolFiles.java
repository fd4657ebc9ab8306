package skytile.spool;

import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.buffer.SlabRanges;
import skytile.spool.Demand.Level;
import skytile.wire.Checksum;
import skytile.world.Disk;
import skytile.world.Scheduler;

/**
 * The spool's files. Each is pieces end to end, and only the process that wrote it knows where they
 * lie. It is written once, never synced, and stays open. When the disk or the heap is short the
 * oldest gives way to a new one, unless readers are on their way to it. Those who have stopped give
 * way to those who read. All go once nobody has used any for a while. Any thread may use it.
 */
public final class SpoolFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolFiles.class);
  private static final String PREFIX = "spool-";
  private static final long MOST_BYTES = 16L << 30;
  private static final Duration TRIM_PERIOD = Duration.ofSeconds(1);
  private static final Duration IDLE = Duration.ofMinutes(2);

  /** One that has been written. */
  final class File {
    private final String name;
    private final Disk.Input input;

    /** Once a read has failed. It is then read no more, and soon deleted. */
    volatile boolean isLost;

    /** Readers share it, so that the file is not closed under them. */
    private final ReadWriteLock use = new ReentrantReadWriteLock();

    File(String name, Disk.Input input) {
      this.name = name;
      this.input = input;
    }

    /** Fills a buffer, and says so. It blocks, and the caller checks the bytes. */
    boolean read(int start, ByteBuffer into) {
      usedNanos = loop.nanoTime();
      use.readLock().lock();
      try {
        if (!isLost) {
          input.readUnadvised(start, into);
          return true;
        }
      } catch (UncheckedIOException e) {
        LOG.debug("the spool goes on without {}", name, e);
      } finally {
        use.readLock().unlock();
      }
      isLost = true;
      return false;
    }

    /** Checks what remains in a buffer. */
    boolean isIntact(ByteBuffer piece, int checksum) {
      CRC32C found = new CRC32C();
      found.update(piece);
      if ((int) found.getValue() != checksum) {
        isLost = true;
      }
      return (int) found.getValue() == checksum;
    }
  }

  /**
   * A new file, and the CRC-32C of each piece.
   *
   * @param starts where each lies, and then where the last ends
   */
  record Written(File file, int[] starts, int[] checksums) {}

  private record Kept(
      File file, BooleanSupplier isHeapShort, Supplier<Level> demand, Runnable forget) {}

  private final Disk disk;
  private final LongSupplier spareBytes;
  private final Scheduler loop;
  private final Executor upkeep;

  /** The oldest first. */
  private final SequencedSet<Kept> kept = new LinkedHashSet<>();

  private long number;
  private volatile long bytes;
  private volatile long usedNanos;
  private volatile long refusedNanos;
  private boolean willTrim;

  /**
   * Deletes what an earlier process has left.
   *
   * @param spareBytes gives what is free of the disk, beyond its reserve
   * @param upkeep may wait for the disk
   */
  public SpoolFiles(Disk disk, LongSupplier spareBytes, Scheduler loop, Executor upkeep) {
    this.disk = disk;
    this.spareBytes = spareBytes;
    this.loop = loop;
    this.upkeep = upkeep;
    refusedNanos = loop.nanoTime() - TRIM_PERIOD.toNanos();
    try {
      disk.list().stream().filter(it -> it.startsWith(PREFIX)).forEach(this::delete);
    } catch (UncheckedIOException e) {
      LOG.warn("old files named {}* stay until the next start: {}", PREFIX, e.getMessage());
    }
  }

  public long bytes() {
    return bytes;
  }

  /** Whether blocks that a reader will soon want have just gone without one. */
  public boolean hasJustRefused() {
    return !loop.hasPassed(TRIM_PERIOD, refusedNanos);
  }

  void noteRefusal() {
    refusedNanos = loop.nanoTime();
  }

  void inBackground(Runnable writing) {
    upkeep.execute(writing);
  }

  /** A quarter of what would be spare without them, and so nothing of a full disk. */
  private long allowedBytes() {
    try {
      return Math.min(MOST_BYTES, spareBytes.getAsLong() / 4 + bytes / 4);
    } catch (UncheckedIOException e) {
      return 0;
    }
  }

  /**
   * Writes one file, unless the disk has no room or fails. It blocks.
   *
   * @param isHeapShort says whether the oldest file of this kind should go, to spare the heap
   * @param note is given the file, and gives what is run before that is deleted
   */
  synchronized void write(
      List<SlabRanges> pieces,
      BooleanSupplier isHeapShort,
      Supplier<Level> demand,
      Function<Written, Runnable> note) {
    int[] starts = new int[pieces.size() + 1];
    for (int at = 0; at < pieces.size(); at++) {
      starts[at + 1] = Math.addExact(starts[at], pieces.get(at).length());
    }
    String name = PREFIX + ++number;
    long mostBytes = allowedBytes() - starts[pieces.size()];
    makeRoom(mostBytes, demand.get() == Level.SOON ? Level.SOON : Level.PERHAPS);
    try {
      if (!pieces.isEmpty()
          && bytes <= mostBytes
          && (kept.isEmpty() || !isHeapShort.getAsBoolean())) {
        int[] checksums;
        try (Disk.Output out = disk.create(name)) {
          checksums = append(pieces, out);
        }
        Disk.Input input =
            disk.open(name)
                .orElseThrow(() -> new UncheckedIOException(new FileNotFoundException(name)));
        File file = new File(name, input);
        bytes = Math.addExact(bytes, input.size());
        usedNanos = loop.nanoTime();
        kept.add(
            new Kept(file, isHeapShort, demand, note.apply(new Written(file, starts, checksums))));
      }
    } catch (UncheckedIOException e) {
      LOG.debug("the spool goes on without {}", name, e);
      delete(name);
    }
    trim();
  }

  /** Gives their checksums. */
  private static int[] append(List<SlabRanges> pieces, Disk.Output out) {
    int[] checksums = new int[pieces.size()];
    int longest = pieces.stream().mapToInt(SlabRanges::length).max().orElse(0);
    ByteBuffer batch = ByteBuffer.allocate(Math.max(longest, 256 << 10));
    for (int at = 0; at < checksums.length; at++) {
      int length = pieces.get(at).length();
      if (batch.remaining() < length) {
        out.append(batch.array(), 0, batch.position());
        batch.clear();
      }
      pieces.get(at).copyTo(0, length, batch);
      checksums[at] = Checksum.of(batch.array(), batch.position() - length, length);
    }
    out.append(batch.array(), 0, batch.position());
    return checksums;
  }

  /** Deletes the files that are lost or in excess, and comes back for as long as any is left. */
  private synchronized void trim() {
    long mostBytes = loop.hasPassed(IDLE, usedNanos) ? 0 : allowedBytes();
    kept.stream().filter(it -> it.file.isLost).toList().forEach(this::delete);
    makeRoom(mostBytes, Level.PERHAPS);
    while (bytes > Math.max(0, mostBytes)) {
      delete(kept.getLast());
    }
    if (!kept.isEmpty() && !willTrim) {
      willTrim = true;
      loop.schedule(TRIM_PERIOD, () -> upkeep.execute(this::trimAgain));
    }
  }

  /** Deletes the oldest, up to the first that is wanted so much. */
  private void makeRoom(long mostBytes, Level toStay) {
    for (Kept oldest : List.copyOf(kept)) {
      if (bytes > mostBytes || oldest.isHeapShort.getAsBoolean()) {
        if (oldest.demand.get().isAtLeast(toStay)) {
          return;
        }
        delete(oldest);
      }
    }
  }

  private synchronized void trimAgain() {
    willTrim = false;
    trim();
  }

  synchronized void clear() {
    kept.forEach(one -> one.file.isLost = true);
    trim();
  }

  private void delete(Kept one) {
    kept.remove(one);
    one.forget.run();
    File file = one.file;
    file.isLost = true;
    bytes = Math.subtractExact(bytes, file.input.size());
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
