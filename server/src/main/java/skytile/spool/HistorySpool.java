package skytile.spool;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.alert.LightAlert;
import skytile.buffer.AlertBytes;
import skytile.buffer.SlabRanges;
import skytile.owner.Heads;
import skytile.owner.PagedHeads;
import skytile.spool.SpoolIndex.Filing;
import skytile.spool.SpooledHistory.Prefix;
import skytile.world.Invariants;

/**
 * Histories by object, as they are sent. A history only grows, so an alert is its head and a prefix
 * of its object's latest history, and an object that returns adds one record, which its head has. A
 * process serves one history of the survey. Any thread may use it.
 */
public final class HistorySpool implements AutoCloseable {
  /** An object that has come back within two minutes will most likely do so again. */
  private static final double STARE_DAYS = 2.0 / 1440;

  private static final int STARE_SAMPLE = 32;

  /**
   * The whole alerts of some rows.
   *
   * @param alerts one for each row that is set. Whoever gets them releases them
   */
  public record Found(BitSet rows, AlertBytes alerts) {}

  private final SpoolFiles files;
  private final long memoryBytes;
  private final ExtentWriter writer = new ExtentWriter();
  private final SpoolIndex index;
  private final BlockSpool blocks;
  private final AtomicBoolean willWrite = new AtomicBoolean();

  /**
   * Makes an empty one.
   *
   * @param memoryBytes for histories and blocks, outside the heap
   */
  public HistorySpool(SpoolFiles files, long memoryBytes, long heapBytes, Supplier<Demand> demand) {
    this.files = files;
    this.memoryBytes = memoryBytes;
    index = new SpoolIndex(writer, memoryBytes, heapBytes, this::blockBytes);
    blocks = new BlockSpool(files, memoryBytes, heapBytes / 2, index::roomBytes, demand);
  }

  public long memoryBytes() {
    return writer.memoryBytes() + blockBytes();
  }

  private long blockBytes() {
    return blocks.memoryBytes();
  }

  /** Keeps a block, for as long as it has room. */
  public void add(SpooledBlock block) {
    blocks.add(block);
    trim();
  }

  /** Notes that so many rows of a block are about to be read. */
  public void touch(SpooledBlock block, int rows) {
    if (block.returnsFor(rows)) {
      add(block);
    }
    blocks.touch(block);
  }

  /** Whether more histories would push nothing out. */
  public boolean hasRoomToSpare() {
    return index.hasRoomToSpare();
  }

  /** Whether many of these objects have just been seen before, and so will soon come again. */
  public static boolean areStaredAt(PagedHeads all) {
    int step = Math.max(1, all.size() / STARE_SAMPLE);
    Heads some = all.select(IntStream.iterate(0, it -> it < all.size(), it -> it + step).toArray());
    long count = IntStream.range(0, some.size()).filter(it -> isStaredAt(some.alert(it))).count();
    return 4 * count > some.size();
  }

  private static boolean isStaredAt(LightAlert head) {
    return head.historyLength() > 0 && head.daysSincePrevious() < STARE_DAYS;
  }

  /** Lets histories grow by these heads, also where nobody takes their alerts. */
  public void follow(PagedHeads paged) {
    Heads heads = paged.select(index.news(paged.keys()));
    for (int row = 0; row < heads.size(); row++) {
      index.learn(heads.keys().objectIds()[row], heads.alert(row), heads.keys().alertIds()[row]);
    }
    trim();
  }

  private void trim() {
    blocks.trim();
    index.trim();
    writeIfDue();
  }

  /** Follows some heads, and finds their histories. */
  public Lookup find(Heads heads) {
    @Nullable Prefix[] prefixes = new Prefix[heads.size()];
    for (int row = 0; row < prefixes.length; row++) {
      LightAlert head = heads.alert(row);
      if (isSpooled(head)) {
        prefixes[row] =
            index.find(heads.keys().objectIds()[row], head, heads.keys().alertIds()[row]);
      }
    }
    if (heads.size() > 0 && isSpooled(heads.alert(0))) {
      index.noteSample(isStaredAt(heads.alert(0)));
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
          .anyMatch(it -> it != null && it.extent().place instanceof Extent.InFile);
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
          if (prefix != null && prefix.extent().place.load(prefix.extent().length, extent)) {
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

  /** Keeps the histories of these heads' whole alerts. */
  public void add(Heads heads, AlertBytes whole) {
    blocks.trim();
    long[] objectIds = heads.keys().objectIds();
    for (int row = 0; row < heads.size(); row++) {
      LightAlert head = heads.alert(row);
      boolean isLast = row + 1 == heads.size() || objectIds[row + 1] != objectIds[row];
      // Streams may hold so many pages that dropping histories frees none.
      if (isLast && isSpooled(head) && writer.memoryBytes() + whole.length(row) <= memoryBytes) {
        ByteBuffer alert = whole.view(row);
        byte[] list = head.listIn(alert);
        ByteBuffer records = head.recordsIn(alert, list);
        var extent =
            new Extent(
                heads.keys().exposureId(row),
                head.historyLength(),
                records.remaining(),
                writer.write(records));
        index.add(objectIds[row], head.schema().history(), extent, list);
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
      files.inBackground(this::writeWaiting);
    }
  }

  private void writeWaiting() {
    List<Filing> all = index.takeWaiting();
    try {
      files.write(
          all.stream().map(Filing::bytes).toList(),
          index::isOverFiled,
          () -> Demand.Level.NONE,
          written -> index.noteFiled(all, written));
    } finally {
      index.free(all);
      willWrite.set(false);
    }
    writeIfDue();
  }

  /** Frees its memory and closes its files, for a process that outlives its stream server. */
  @Override
  public void close() {
    index.clear();
    blocks.clear();
    files.clear();
  }
}
