package skytile.spool;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.alert.LightAlert;
import skytile.buffer.SlabRanges;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.owner.AlertKeys;
import skytile.spool.SpooledHistory.Prefix;
import skytile.world.Invariants;

/**
 * Which histories the spool has, and which give way. Any thread may use it.
 *
 * <p>A history begins among the <em>recent</em> ones, in memory. When that is full, the one that
 * has been idle the longest is dropped, or is <em>filed</em> during a stare, when even the rare
 * objects will return. It then waits in memory until its file is written. An object may have one of
 * each kind, if it is read from the store again meanwhile.
 */
@SuppressWarnings("ReferenceEquality")
final class SpoolIndex {
  /** This part of the memory is for histories that wait for their file. Past that they go. */
  private static final int WAITING_PART = 8;

  /** A file is written once this part waits, or so many histories. */
  private static final int FILE_PART = 32;

  private static final int FILE_HISTORIES = 512;

  private static final int MOST_LEAD = 16;

  /** A history on its way to a file, with its bytes held. */
  record Filing(SpooledHistory history, Extent extent, SlabRanges bytes) {}

  private final ExtentWriter writer;
  private final long memoryBytes;
  private final long heapBytes;
  private final LongSupplier blockBytes;

  /** The longest idle first. */
  private final Long2ObjectLinkedOpenHashMap<SpooledHistory> recent =
      new Long2ObjectLinkedOpenHashMap<>();

  private final Long2ObjectOpenHashMap<SpooledHistory> filed = new Long2ObjectOpenHashMap<>();
  private List<Filing> waiting = new ArrayList<>();

  /** With those that are being written. */
  private long waitingBytes;

  // Of the heap. The recent may take half. Only a stare has filed ones, which may take all.
  private long recentBytes;
  private long filedBytes;

  /** By how many the latest samples of a stare outnumber the others. */
  private int stareLead;

  /** The supplier gives what blocks take of the memory. */
  SpoolIndex(ExtentWriter writer, long memoryBytes, long heapBytes, LongSupplier blockBytes) {
    this.blockBytes = blockBytes;
    this.writer = writer;
    this.memoryBytes = memoryBytes;
    this.heapBytes = heapBytes;
  }

  /** The rows that a history may learn from. A sheet that is loaded again has few. */
  synchronized int[] news(AlertKeys keys) {
    return IntStream.range(0, keys.size())
        .filter(
            row ->
                lacks(recent.get(keys.objectIds()[row]), keys.exposureId(row))
                    || lacks(filed.get(keys.objectIds()[row]), keys.exposureId(row)))
        .toArray();
  }

  private static boolean lacks(@Nullable SpooledHistory history, long exposureId) {
    return history != null && exposureId >= history.wholeBefore;
  }

  /** Lets an object's histories learn from a joinable head. */
  synchronized void learn(long objectId, LightAlert head, long alertId) {
    learn(fitting(recent.get(objectId), head), fitting(filed.get(objectId), head), head, alertId);
  }

  private void learn(
      @Nullable SpooledHistory inMemory,
      @Nullable SpooledHistory inFile,
      LightAlert head,
      long alertId) {
    if (inMemory != null) {
      inMemory.learn(head, alertId);
      recentBytes += recount(inMemory);
    }
    if (inFile != null && filedBytes < heapBytes) {
      inFile.learn(head, alertId);
      filedBytes += recount(inFile);
    }
  }

  /** Learns from a head, and gives its history if it has that. */
  synchronized @Nullable Prefix find(long objectId, LightAlert head, long alertId) {
    SpooledHistory inMemory = fitting(recent.getAndMoveToLast(objectId), head);
    SpooledHistory inFile = fitting(filed.get(objectId), head);
    learn(inMemory, inFile, head, alertId);
    Prefix found = prefix(inMemory, head, alertId);
    return found != null ? found : prefix(inFile, head, alertId);
  }

  /** Notes whether the object of some alert that was asked for had just been seen before. */
  synchronized void noteSample(boolean isStaredAt) {
    stareLead = Math.clamp(stareLead + (isStaredAt ? 1L : -1L), -MOST_LEAD, MOST_LEAD);
  }

  private @Nullable Prefix prefix(@Nullable SpooledHistory history, LightAlert head, long alertId) {
    if (history == null) {
      return null;
    }
    try {
      return history.prefixOf(head, Ids.exposureOf(alertId));
    } catch (Invariants.Broken contradicted) {
      forget(history.objectId);
      throw contradicted;
    }
  }

  /** Within a survey, the number of declared columns tells which they are. */
  private static @Nullable SpooledHistory fitting(
      @Nullable SpooledHistory history, LightAlert head) {
    return history != null && history.layout.size() == head.schema().history().size()
        ? history
        : null;
  }

  /**
   * Makes a head's object the claim's, and says so, unless another has read it or is doing so. One
   * that is on time never waits for one that is late, which the store serves last.
   */
  synchronized boolean claim(long objectId, LightAlert head, long alertId, Claim claim) {
    SpooledHistory history = open(objectId, head.schema().history());
    if (history == null) {
      return true;
    }
    history.learn(head, alertId);
    recentBytes += recount(history);
    if (prefix(history, head, alertId) != null) {
      return false;
    }
    Claim other = history.claim;
    if (other != null && other != claim && (claim.isLate || !other.isLate)) {
      claim.others.add(other);
      return false;
    }
    history.claim = claim;
    return true;
  }

  /** Null if it has more columns: a replay from before a declaration keeps no live history out. */
  private @Nullable SpooledHistory open(long objectId, DetectionLayout layout) {
    SpooledHistory history = recent.getAndMoveToLast(objectId);
    if (history != null && history.layout.size() >= layout.size()) {
      return history.layout.size() == layout.size() ? history : null;
    }
    recentBytes -= drop(history);
    history = new SpooledHistory(objectId, layout);
    recent.put(objectId, history);
    return history;
  }

  synchronized void unclaim(long objectId, Claim claim) {
    SpooledHistory history = recent.get(objectId);
    if (history != null && history.claim == claim) {
      history.claim = null;
      recentBytes -= history.extent == null ? drop(recent.remove(objectId)) : 0;
    }
  }

  /** Keeps an extent in memory, unless it has a longer one. */
  synchronized void add(long objectId, DetectionLayout layout, Extent extent, byte[] withdrawn) {
    SpooledHistory history = open(objectId, layout);
    if (history != null && (history.extent == null || history.extent.count <= extent.count)) {
      history.replace(extent, withdrawn);
      recentBytes += recount(history);
    } else if (extent.place instanceof Extent.InMemory memory) {
      memory.release();
    }
    trim();
  }

  /**
   * Moves an alert's later records into its extent, unless another has. One that was filed is
   * recent again.
   *
   * @param bytes those of the extent
   */
  synchronized void fold(Prefix prefix, long exposureId, int entries, SlabRanges bytes) {
    SpooledHistory history = prefix.of();
    Extent old = prefix.extent();
    // One that comes back pushes another out, which must find room to wait.
    boolean mustWait =
        old.place instanceof Extent.InFile && waitingBytes > memoryBytes / WAITING_PART / 2;
    if (history.extent != old || mustWait) {
      return;
    }
    ByteBuffer later = ByteBuffer.wrap(prefix.later(), 0, prefix.laterBytes());
    int length = old.length + prefix.laterBytes();
    Extent.InMemory place;
    if (old.place instanceof Extent.InMemory memory && ExtentWriter.isLong(old.length)) {
      place = writer.extend(memory, later);
    } else {
      ByteBuffer all = ByteBuffer.allocate(length);
      bytes.copyTo(0, old.length, all);
      place = writer.write(all.put(later).flip());
    }
    history.replace(new Extent(exposureId, entries, length, place), prefix.withdrawn());
    if (filed.remove(history.objectId, history)) {
      filedBytes -= history.countedBytes;
      recentBytes +=
          history.countedBytes - drop(recent.putAndMoveToLast(history.objectId, history));
    }
    recentBytes += recount(history);
    trim();
  }

  /** What blocks may take of the memory before any history gives way. It takes no lock. */
  long roomBytes() {
    return memoryBytes - memoryBytes / WAITING_PART - writer.memoryBytes();
  }

  /** Whether more would take nothing from blocks, and push no history out. */
  synchronized boolean hasRoomToSpare() {
    return roomBytes() > memoryBytes / 2 && recentBytes < heapBytes / 4;
  }

  synchronized void trim() {
    long mostBytes = (memoryBytes - blockBytes.getAsLong()) / WAITING_PART * (WAITING_PART - 1);
    while (!recent.isEmpty()
        && (writer.memoryBytes() - waitingBytes > mostBytes || recentBytes > heapBytes / 2)) {
      SpooledHistory idlest = recent.removeFirst();
      Extent extent = idlest.extent;
      if (stareLead > 0
          && extent != null
          && waitingBytes + extent.length <= memoryBytes / WAITING_PART) {
        recentBytes -= idlest.countedBytes;
        file(idlest, extent);
      } else {
        recentBytes -= drop(idlest);
      }
    }
  }

  private void file(SpooledHistory history, Extent extent) {
    SlabRanges bytes = new SlabRanges();
    Invariants.check(extent.place.load(extent.length, bytes), "a recent history holds its pages");
    waiting.add(new Filing(history, extent, bytes));
    waitingBytes += extent.length;
    history.claim = null;
    history.countedBytes = 0;
    filedBytes += recount(history) - drop(filed.put(history.objectId, history));
  }

  synchronized boolean hasFileToWrite() {
    return !waiting.isEmpty()
        && (waitingBytes >= memoryBytes / FILE_PART
            || waiting.size() >= FILE_HISTORIES
            || isOverFiled());
  }

  /** Whether the oldest file should go, to spare the heap. */
  synchronized boolean isOverFiled() {
    return filedBytes > heapBytes;
  }

  /** The caller hands them back to {@link #free}. */
  synchronized List<Filing> takeWaiting() {
    List<Filing> all = waiting;
    waiting = new ArrayList<>();
    return all;
  }

  /** Notes where they lie now, and gives what drops those that still do. */
  synchronized Runnable noteFiled(List<Filing> all, SpoolFiles.Written written) {
    SpoolFiles.File file = written.file();
    for (int at = 0; at < all.size(); at++) {
      Filing one = all.get(at);
      if (one.history.extent == one.extent) {
        Extent.InMemory memory = (Extent.InMemory) one.extent.place;
        one.extent.place = new Extent.InFile(file, written.starts()[at], written.checksums()[at]);
        memory.release();
        filedBytes += recount(one.history);
      }
    }
    long[] objectIds = all.stream().mapToLong(it -> it.history.objectId).toArray();
    return () -> forget(file, objectIds);
  }

  /** Frees their memory. Those that have got no file are dropped. */
  synchronized void free(List<Filing> all) {
    for (Filing one : all) {
      waitingBytes -= one.extent.length;
      one.bytes.release();
      if (one.history.extent == one.extent && one.extent.place instanceof Extent.InMemory) {
        filedBytes -= drop(filed.remove(one.history.objectId));
      }
    }
  }

  private synchronized void forget(SpoolFiles.File file, long[] objectIds) {
    for (long objectId : objectIds) {
      SpooledHistory history = filed.get(objectId);
      if (history != null
          && history.extent != null
          && history.extent.place instanceof Extent.InFile place
          && place.file() == file) {
        filedBytes -= drop(filed.remove(objectId));
      }
    }
    if (filed.isEmpty()) {
      filed.trim();
    }
  }

  synchronized void forget(long objectId) {
    recentBytes -= drop(recent.remove(objectId));
    filedBytes -= drop(filed.remove(objectId));
  }

  /** Drops all that is in memory. */
  synchronized void clear() {
    while (!recent.isEmpty()) {
      recentBytes -= drop(recent.removeFirst());
    }
    free(takeWaiting());
    writer.closePage();
  }

  /** Gives by how much it has grown on the heap. */
  private static int recount(SpooledHistory history) {
    int before = history.countedBytes;
    history.countedBytes = history.heapBytes();
    return history.countedBytes - before;
  }

  /** Gives what it took of the heap. */
  private static int drop(@Nullable SpooledHistory removed) {
    if (removed == null) {
      return 0;
    }
    removed.free();
    return removed.countedBytes;
  }
}
