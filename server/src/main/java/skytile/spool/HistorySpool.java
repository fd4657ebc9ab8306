package skytile.spool;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.LightAlert;
import skytile.buffer.AlertBytes;
import skytile.owner.Heads;
import skytile.spool.SpoolIndex.Extent;
import skytile.wire.Checksum;
import skytile.wire.Wire;
import skytile.world.Disk;
import skytile.world.Scheduler;

/**
 * Histories by object, in files that are written once and never synced, so that they are mostly
 * read from the page cache. A history only grows, so an alert is its head and a prefix of any later
 * history of its object. A process serves one history of the survey, and deletes what another left.
 *
 * <p>Every read is checked, and a file that fails is dropped. Any thread may use it.
 */
public final class HistorySpool {
  private static final Logger LOG = LoggerFactory.getLogger(HistorySpool.class);

  private static final String PREFIX = "spool-";
  private static final long MOST_BYTES = 16L << 30;
  private static final Duration TRIM_PERIOD = Duration.ofSeconds(1);

  /** Everything goes once nobody has used it for this long. */
  private static final Duration IDLE = Duration.ofMinutes(2);

  /** Extents that lie side by side are read together, up to this much. */
  private static final int MOST_READ_BYTES = 64 << 10;

  /**
   * Where the files go.
   *
   * @param spareBytes gives what is free of the disk, beyond its reserve
   */
  public record Room(Disk disk, LongSupplier spareBytes) {}

  /**
   * The whole alerts of some rows.
   *
   * @param alerts one for each row that is set. Whoever gets them releases them
   */
  public record Found(BitSet rows, AlertBytes alerts) {}

  private final Room room;
  private final long mostExtents;
  private final Scheduler loop;
  private final Executor upkeep;
  private final SpoolIndex index = new SpoolIndex();
  private final AtomicLong numbers = new AtomicLong();
  private final AtomicBoolean willTrim = new AtomicBoolean();
  private volatile long usedNanos;

  /** Blocks while it deletes what an earlier process has left. */
  public HistorySpool(Room room, long heapBytes, Scheduler loop, Executor upkeep) {
    this.room = room;
    this.loop = loop;
    this.upkeep = upkeep;
    mostExtents = heapBytes / SpoolIndex.EXTENT_HEAP_BYTES;
    try {
      room.disk.list().stream().filter(it -> it.startsWith(PREFIX)).forEach(this::delete);
    } catch (UncheckedIOException e) {
      LOG.warn("old files named {}* stay until the next start: {}", PREFIX, e.getMessage());
    }
  }

  public long diskBytes() {
    return index.bytes();
  }

  /** A quarter of what would be spare without it, and so nothing of a full disk. It blocks. */
  public long allowedBytes() {
    return Math.min(MOST_BYTES, room.spareBytes.getAsLong() / 4 + diskBytes() / 4);
  }

  /** The rows that have a history which it could hold, and does not. */
  public int[] lacking(Heads heads) {
    @Nullable Extent[] found = find(heads);
    return IntStream.range(0, heads.size())
        .filter(row -> found[row] == null && hasHistory(heads.alert(row)))
        .toArray();
  }

  /** Whether it seems to have any of these alerts' histories. */
  public boolean hasAny(Heads heads) {
    return diskBytes() > 0 && Arrays.stream(find(heads)).anyMatch(it -> it != null);
  }

  private @Nullable Extent[] find(Heads heads) {
    int[] counts = new int[heads.size()];
    Arrays.setAll(
        counts,
        row -> hasHistory(heads.alert(row)) ? heads.alert(row).historyLength() : Integer.MAX_VALUE);
    return index.find(heads.keys().objectIds(), counts, heads.recipe().schema().history().size());
  }

  private static boolean hasHistory(LightAlert head) {
    return head.historyLength() > 0 && head.isJoinable();
  }

  /** Keeps the histories of these heads' whole alerts, in one file. It blocks. */
  public void add(Heads heads, AlertBytes whole) {
    int size = heads.size();
    var file =
        new SpoolFile(
            PREFIX + numbers.incrementAndGet(),
            heads.recipe().schema().history().size(),
            new long[size],
            new int[size],
            new int[size],
            new int[size],
            new int[size]);
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(whole.length(0, size)));
    int extents = 0;
    for (int row = 0; row < size; row++) {
      LightAlert head = heads.alert(row);
      if (hasHistory(head)) {
        byte[] list = head.listIn(whole.view(row));
        bytes.put(list).put(head.recordsIn(whole.view(row), list));
        file.objectIds()[extents] = heads.keys().objectIds()[row];
        file.counts()[extents] = head.historyLength();
        file.listBytes()[extents] = list.length;
        file.ends()[extents] = bytes.position();
        file.checksums()[extents] =
            Checksum.of(bytes.array(), file.start(extents), file.length(extents));
        extents++;
      }
    }
    write(file.first(extents), bytes.array());
  }

  private void write(SpoolFile file, byte[] bytes) {
    long allowedBytes = allowedBytes();
    if (file.bytes() == 0 || file.bytes() > allowedBytes) {
      return;
    }
    trim(allowedBytes - file.bytes(), mostExtents - file.ends().length);
    try (Disk.Output out = room.disk.create(file.name())) {
      out.append(bytes, 0, file.bytes());
    } catch (UncheckedIOException e) {
      drop(file, e);
      return;
    }
    usedNanos = loop.nanoTime();
    index.add(file);
    trimSoon();
  }

  /** Makes the whole alerts of the rows whose histories it has, or that have none. It blocks. */
  public Found read(Heads heads) {
    usedNanos = loop.nanoTime();
    @Nullable Extent[] extents = find(heads);
    long bytes = 0;
    for (int row = 0; row < heads.size(); row++) {
      bytes += extents[row] == null ? 0 : heads.alert(row).mostWholeBytes();
    }
    AlertBytes.Builder out = new AlertBytes.Builder(heads.size(), bytes);
    BitSet found = new BitSet(heads.size());
    try (Reader reader = new Reader(extents)) {
      for (int row = 0; row < heads.size(); row++) {
        if (heads.alert(row).historyLength() == 0) {
          heads.copy(row, out);
          found.set(row);
        } else {
          found.set(row, reader.write(row, heads.alert(row), out));
        }
      }
      return new Found(found, out.since(0));
    } finally {
      out.discard();
    }
  }

  /** Reads some extents in turn, and keeps the last file open. */
  private final class Reader implements AutoCloseable {
    private final @Nullable Extent[] extents;
    private @Nullable SpoolFile file;
    private Disk.@Nullable Input input;

    // The stretch of that file that was read last.
    private byte[] window = ByteArrays.EMPTY_ARRAY;
    private int windowStart;
    private int windowEnd;

    Reader(@Nullable Extent[] extents) {
      this.extents = extents;
    }

    /** Adds a row's whole alert, if it can, and says so. */
    boolean write(int row, LightAlert head, AlertBytes.Builder out) {
      Extent extent = extents[row];
      if (extent == null || !load(extent, row)) {
        return false;
      }
      SpoolFile of = extent.file();
      int start = of.start(extent.index()) - windowStart;
      int first = start + of.listBytes()[extent.index()];
      byte[] list = Arrays.copyOfRange(window, start, head.nWithdrawn() == 0 ? start : first);
      if (!head.hasList(list)) {
        return false;
      }
      int end = endOfRecords(head, extent, first, start + of.length(extent.index()));
      ByteBuffer alert = out.begin(head.mostWholeBytes());
      head.writeWith(list, () -> alert.put(window, first, end - first), alert);
      out.end();
      return true;
    }

    private int endOfRecords(LightAlert head, Extent extent, int first, int end) {
      int wanted = head.historyLength();
      if (wanted == extent.file().counts()[extent.index()]) {
        return end;
      }
      var record = head.schema().history().reader(window, first, end);
      for (int count = 0; count < wanted; count++) {
        record.next();
      }
      return record.end();
    }

    /** Brings an extent into the window, and says whether it is as it was written. */
    @SuppressWarnings("ReferenceEquality")
    private boolean load(Extent extent, int row) {
      SpoolFile wanted = extent.file();
      int start = wanted.start(extent.index());
      int length = wanted.length(extent.index());
      try {
        if (file != wanted) {
          open(wanted);
        }
        if (input == null) {
          return false;
        }
        if (start < windowStart || start + length > windowEnd) {
          windowStart = start;
          windowEnd = endOfRun(extent, row);
          window = ByteArrays.grow(window, windowEnd - start, 0);
          input.readUnadvised(start, windowEnd - start, window);
        }
        if (Checksum.of(window, start - windowStart, length)
            != wanted.checksums()[extent.index()]) {
          throw new Wire.Malformed(wanted.name() + " is not as it was written");
        }
        return true;
      } catch (UncheckedIOException | Wire.Malformed e) {
        close();
        drop(wanted, e);
        return false;
      }
    }

    private void open(SpoolFile wanted) {
      close();
      file = wanted;
      windowEnd = 0;
      input =
          room.disk
              .open(wanted.name())
              .orElseThrow(
                  () -> new UncheckedIOException(new FileNotFoundException(wanted.name())));
    }

    /** Where the extents end that follow this one, both in its file and among the rows. */
    @SuppressWarnings("ReferenceEquality")
    private int endOfRun(Extent first, int firstRow) {
      SpoolFile of = first.file();
      int last = first.index();
      for (int row = firstRow + 1; row < extents.length; row++) {
        Extent next = extents[row];
        if (next != null) {
          if (next.file() != of
              || next.index() != last + 1
              || of.ends()[next.index()] - of.start(first.index()) > MOST_READ_BYTES) {
            break;
          }
          last = next.index();
        }
      }
      return of.ends()[last];
    }

    @Override
    public void close() {
      Disk.Input open = input;
      input = null;
      if (open != null) {
        open.close();
      }
    }
  }

  private void drop(SpoolFile file, RuntimeException why) {
    LOG.debug("the spool goes on without {}", file.name(), why);
    index.remove(file);
    delete(file.name());
  }

  private void trim(long mostBytes, long extents) {
    index.trim(mostBytes, extents).forEach(file -> delete(file.name()));
  }

  /** Looks after the disk for as long as it has any file. */
  private void trimSoon() {
    if (diskBytes() > 0 && !willTrim.getAndSet(true)) {
      loop.schedule(TRIM_PERIOD, () -> upkeep.execute(this::trimNow));
    }
  }

  private void trimNow() {
    try {
      trim(loop.hasPassed(IDLE, usedNanos) ? 0 : allowedBytes(), mostExtents);
    } catch (UncheckedIOException e) {
      trim(0, 0);
    } finally {
      willTrim.set(false);
      trimSoon();
    }
  }

  private void delete(String name) {
    try {
      room.disk.delete(name);
    } catch (UncheckedIOException e) {
      LOG.warn("{} stays until the next start: {}", name, e.getMessage());
    }
  }
}
