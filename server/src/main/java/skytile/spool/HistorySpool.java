package skytile.spool;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import skytile.alert.LightAlert;
import skytile.buffer.AlertBytes;
import skytile.buffer.SlabRanges;
import skytile.owner.Heads;
import skytile.owner.PagedHeads;
import skytile.spool.SpoolIndex.Filing;
import skytile.spool.SpooledHistory.Prefix;
import skytile.world.Invariants;
import skytile.world.Scheduler;

/**
 * Histories by object, as they are sent. A history only grows, so an alert is its head and a prefix
 * of its object's latest history, and an object that returns adds one record, which its head has. A
 * process serves one history of the survey. Any thread may use it.
 */
public final class HistorySpool implements AutoCloseable {
  private static final Duration TRIM_PERIOD = Duration.ofSeconds(1);

  /** The files go once nobody has used any for this long. */
  private static final Duration IDLE = Duration.ofMinutes(2);

  /** An object that has come back within two minutes will most likely do so again. */
  private static final double STARE_DAYS = 2.0 / 1440;

  /**
   * The whole alerts of some rows.
   *
   * @param alerts one for each row that is set. Whoever gets them releases them
   */
  public record Found(BitSet rows, AlertBytes alerts) {}

  private final SpoolFiles files;
  private final long memoryBytes;
  private final Scheduler loop;
  private final Executor upkeep;
  private final ExtentWriter writer = new ExtentWriter();
  private final SpoolIndex index;

  /** The oldest first. It is also the lock of the upkeep. */
  private final Deque<SpoolFiles.File> written = new ArrayDeque<>();

  private final AtomicBoolean willWrite = new AtomicBoolean();
  private final AtomicBoolean willTrim = new AtomicBoolean();
  private volatile long filesUsedNanos;

  /**
   * Makes an empty one.
   *
   * @param memoryBytes for histories, outside the heap
   * @param upkeep may wait for the disk
   */
  public HistorySpool(
      SpoolFiles files, long memoryBytes, long heapBytes, Scheduler loop, Executor upkeep) {
    this.files = files;
    this.memoryBytes = memoryBytes;
    this.loop = loop;
    this.upkeep = upkeep;
    index = new SpoolIndex(writer, memoryBytes, heapBytes);
  }

  public long diskBytes() {
    return files.bytes();
  }

  public long memoryBytes() {
    return writer.memoryBytes();
  }

  /** Lets histories grow by these heads, also where nobody takes their alerts. */
  public void follow(PagedHeads paged) {
    Heads heads = paged.select(index.news(paged.keys()));
    for (int row = 0; row < heads.size(); row++) {
      index.learn(heads.keys().objectIds()[row], heads.alert(row), heads.keys().alertIds()[row]);
    }
    index.trim();
    writeIfDue();
  }

  /**
   * Follows some heads, and finds their histories.
   *
   * @param isWanted whether they go to a file when they must leave memory
   */
  public Lookup find(Heads heads, boolean isWanted) {
    @Nullable Prefix[] prefixes = new Prefix[heads.size()];
    for (int row = 0; row < prefixes.length; row++) {
      LightAlert head = heads.alert(row);
      if (isSpooled(head)) {
        prefixes[row] =
            index.find(heads.keys().objectIds()[row], head, heads.keys().alertIds()[row], isWanted);
      }
    }
    return new Lookup(heads, prefixes);
  }

  /** A longer history is read from the store a page at a time, which costs little for each. */
  private static boolean isSpooled(LightAlert head) {
    return head.historyLength() > 0 && head.isJoinable();
  }

  /** What the spool had of some heads at one moment. It holds nothing. */
  public final class Lookup {
    private final Heads heads;
    private final @Nullable Prefix[] prefixes;

    private Lookup(Heads heads, @Nullable Prefix[] prefixes) {
      this.heads = heads;
      this.prefixes = prefixes;
    }

    public boolean hasAny() {
      return Arrays.stream(prefixes).anyMatch(it -> it != null);
    }

    /** Whether {@link #alerts} would block. */
    public boolean readsDisk() {
      return Arrays.stream(prefixes)
          .anyMatch(it -> it != null && it.extent().place instanceof SpoolFiles.InFile);
    }

    /** The rows that have a history which the spool could hold, and does not. */
    public BitSet lacking() {
      BitSet rows = new BitSet();
      for (int row = 0; row < prefixes.length; row++) {
        rows.set(row, prefixes[row] == null && isSpooled(heads.alert(row)));
      }
      return rows;
    }

    /** The whole alerts of the rows whose histories are still there, or that have none. */
    public Found alerts() {
      long bytes = heads.start(heads.size());
      for (Prefix prefix : prefixes) {
        bytes += prefix == null ? 0 : copiedBytes(prefix);
      }
      AlertBytes.Builder out = new AlertBytes.Builder(heads.size(), bytes);
      BitSet found = new BitSet(heads.size());
      SlabRanges extent = new SlabRanges();
      try {
        for (int row = 0; row < prefixes.length; row++) {
          Prefix prefix = prefixes[row];
          if (prefix != null && load(prefix.extent(), extent)) {
            write(row, prefix, extent, out);
            found.set(row);
          } else if (heads.alert(row).historyLength() == 0) {
            heads.copy(row, out);
            found.set(row);
          }
          extent.release();
        }
      } catch (RuntimeException | OutOfMemoryError failure) {
        extent.release();
        out.discard();
        throw failure;
      }
      return new Found(found, out.build());
    }

    private void write(int row, Prefix prefix, SlabRanges bytes, AlertBytes.Builder out) {
      LightAlert head = heads.alert(row);
      long exposureId = heads.keys().exposureId(row);
      int length = lengthAt(exposureId, head, prefix, bytes);
      ByteBuffer alert = out.begin(head.to() - head.from() + copiedBytes(prefix));
      Runnable records =
          () -> {
            if (ExtentWriter.isLong(prefix.extent().length)) {
              out.insert(bytes, length);
            } else {
              bytes.copyTo(0, length, alert);
            }
            alert.put(prefix.later(), 0, prefix.laterBytes());
          };
      head.writeWith(prefix.withdrawn(), records, alert);
      out.end();
      if (prefix.isOutgrown()) {
        index.fold(prefix, exposureId, head.historyLength(), bytes);
        writeIfDue();
      }
    }
  }

  /** At least what a history adds to its head, beside the pages that it shares. */
  private static int copiedBytes(Prefix prefix) {
    int length = prefix.extent().length;
    return prefix.withdrawn().length
        + LightAlert.MAX_COUNT_BYTES
        + (ExtentWriter.isLong(length) ? 0 : length)
        + prefix.laterBytes();
  }

  private boolean load(Extent extent, SlabRanges into) {
    Extent.Place place = extent.place;
    if (place instanceof SpoolFiles.InFile) {
      filesUsedNanos = loop.nanoTime();
    }
    return place.load(extent.length, into);
  }

  private int lengthAt(long exposureId, LightAlert head, Prefix prefix, SlabRanges bytes) {
    Extent extent = prefix.extent();
    try {
      return exposureId < extent.exposureId
          ? extent.lengthAt(exposureId, head.historyLength(), prefix.of().layout, bytes)
          : extent.length;
    } catch (Invariants.Broken contradicted) {
      index.forget(prefix.of().objectId);
      throw contradicted;
    }
  }

  /** Says which of these heads the caller is to read from the store. */
  public Claim claim(Heads heads, boolean isLate) {
    Claim claim = new Claim(isLate);
    for (int row = 0; row < heads.size(); row++) {
      LightAlert head = heads.alert(row);
      long objectId = heads.keys().objectIds()[row];
      claim.rows.set(
          row,
          !isSpooled(head) || index.claim(objectId, head, heads.keys().alertIds()[row], claim));
    }
    return claim;
  }

  /**
   * Keeps the histories of these heads' whole alerts.
   *
   * @param isWanted whether they go to a file when they must leave memory, as long ones of a stare
   *     do anyway
   */
  public void add(Heads heads, AlertBytes whole, boolean isWanted) {
    long[] objectIds = heads.keys().objectIds();
    for (int row = 0; row < heads.size(); row++) {
      LightAlert head = heads.alert(row);
      boolean isLast = row + 1 == heads.size() || objectIds[row + 1] != objectIds[row];
      // Streams may hold so many pages that dropping histories frees none.
      if (isLast && isSpooled(head) && memoryBytes() + whole.length(row) <= memoryBytes) {
        ByteBuffer alert = whole.view(row);
        byte[] list = head.listIn(alert);
        ByteBuffer records = head.recordsIn(alert, list);
        var extent =
            new Extent(
                heads.keys().exposureId(row),
                head.historyLength(),
                records.remaining(),
                writer.write(records));
        boolean isStaredAt =
            ExtentWriter.isLong(extent.length) && head.daysSincePrevious() < STARE_DAYS;
        index.add(objectIds[row], head.schema().history(), extent, list, isWanted || isStaredAt);
        writeIfDue();
      }
    }
  }

  /** Ends the claim of these heads, after whatever it has read was added. */
  public void settle(Claim claim, Heads heads) {
    claim.rows.stream().forEach(row -> index.unclaim(heads.keys().objectIds()[row], claim));
    claim.settled.complete(null);
  }

  private void writeIfDue() {
    if (index.hasFileToWrite() && !willWrite.getAndSet(true)) {
      upkeep.execute(
          () -> {
            try {
              write(index.takeWaiting());
            } finally {
              willWrite.set(false);
            }
            writeIfDue();
          });
    }
  }

  private void write(List<Filing> all) {
    synchronized (written) {
      long roomBytes =
          files.allowedBytes() - all.stream().mapToLong(it -> it.bytes().length()).sum();
      List<SpoolFiles.InFile> places = List.of();
      try {
        if (roomBytes >= 0 && !all.isEmpty()) {
          long[] objectIds = all.stream().mapToLong(it -> it.history().objectId).toArray();
          places = files.write(objectIds, all.stream().map(Filing::bytes).toList());
        }
      } finally {
        index.wrote(all, places);
      }
      if (!places.isEmpty()) {
        written.add(places.getFirst().file());
        filesUsedNanos = loop.nanoTime();
      }
      trim();
    }
  }

  /** Deletes the files that are lost or in excess, and comes back for as long as any is left. */
  private void trim() {
    synchronized (written) {
      long mostBytes = loop.hasPassed(IDLE, filesUsedNanos) ? 0 : files.allowedBytes();
      for (SpoolFiles.File file : List.copyOf(written)) {
        if (file.isLost || files.bytes() > mostBytes || index.isOverFiled()) {
          written.remove(file);
          index.forget(file);
          files.delete(file);
        }
      }
      if (!written.isEmpty() && !willTrim.getAndSet(true)) {
        loop.schedule(TRIM_PERIOD, () -> upkeep.execute(this::trimAgain));
      }
    }
  }

  private void trimAgain() {
    willTrim.set(false);
    trim();
  }

  /** Frees its memory and closes its files, for a process that outlives its stream server. */
  @Override
  public void close() {
    index.clear();
    synchronized (written) {
      written.forEach(file -> file.isLost = true);
      trim();
    }
  }
}
