package skytile.spool;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skytile.alert.LightAlert;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.world.Invariants;

/**
 * What the spool has of one object: an extent, and the <em>later records</em>, which it learns from
 * the object's heads in whatever order those come. It is used under the index's lock.
 *
 * <p>Later records may have gaps. They serve a head only if there are as many from before its
 * exposure as it counts, since so many different detections can only be all of them.
 */
final class SpooledHistory {
  /** What it and its extent take of the heap, with their place in the index. */
  private static final int FIXED_BYTES = 160;

  /** The objects that stand for pages take a little of the heap too. */
  private static final int BYTES_FOR_ONE_OF_HEAP = 80;

  // Later records join the extent once they are a sixteenth of it, within these bounds.
  private static final int LEAST_LATER_RECORDS = 4;
  private static final int MOST_LATER_BYTES = 4 << 10;

  /**
   * The history of one alert. Nobody changes it.
   *
   * @param later its first so many bytes follow the extent
   * @param withdrawn the Avro block that lists its withdrawn detections
   */
  record Prefix(SpooledHistory of, Extent extent, byte[] later, int laterBytes, byte[] withdrawn) {
    /** Whether its later records should join the extent. */
    boolean isOutgrown() {
      return laterBytes >= of.usualLaterBytes(extent.length);
    }
  }

  final long objectId;
  final DetectionLayout layout;

  /** Null until the store has answered. */
  @Nullable Extent extent;

  /** The last reading of it from the store, while that is under way. */
  @Nullable Claim claim;

  /** What the index has counted it for. */
  int countedBytes;

  /** The longest list that it has seen. */
  private byte[] withdrawn = ByteArrays.EMPTY_ARRAY;

  // By rising id. Prefixes share the array, so it is only appended to, or replaced.
  private byte[] later = ByteArrays.EMPTY_ARRAY;
  private int laterBytes;
  private long lastLaterId;

  /** It has every detection before this exposure, which spares looking for those. */
  long wholeBefore;

  // So many later records are known to lie before that, and need not be walked again.
  private int wholeRecords;
  private int wholeBytes;

  SpooledHistory(long objectId, DetectionLayout layout) {
    this.objectId = objectId;
    this.layout = layout;
  }

  /** Takes a head's own detection. Past a bound the last records are left out, as a gap. */
  void learn(LightAlert head, long alertId) {
    if (Ids.exposureOf(alertId) < wholeBefore || alertId == lastLaterId) {
      return;
    }
    int mostBytes = 2 * usualLaterBytes(extent == null ? Integer.MAX_VALUE : extent.length);
    if (alertId <= lastLaterId) {
      insert(head, alertId, Math.max(mostBytes, wholeBytes));
    } else if (laterBytes < mostBytes) {
      byte[] entry = head.entry();
      later = ByteArrays.grow(later, laterBytes + entry.length, laterBytes);
      System.arraycopy(entry, 0, later, laterBytes, entry.length);
      laterBytes += entry.length;
      lastLaterId = alertId;
    }
  }

  private void insert(LightAlert head, long alertId, int mostBytes) {
    var record = layout.reader(later, 0, laterBytes);
    while (record.next() && record.id() < alertId) {
      // It goes before the first that is later.
    }
    if (record.id() == alertId) {
      return;
    }
    byte[] entry = head.entry();
    int place = record.start();
    byte[] all = Arrays.copyOf(later, laterBytes + entry.length);
    System.arraycopy(entry, 0, all, place, entry.length);
    System.arraycopy(later, place, all, place + entry.length, laterBytes - place);
    later = all;
    for (record = layout.reader(all); record.end() < mostBytes && record.next(); ) {
      laterBytes = record.end();
      lastLaterId = record.id();
    }
  }

  /** A head's history, or null unless it has all of that. */
  @Nullable Prefix prefixOf(LightAlert head, long exposureId) {
    byte[] list = head.nWithdrawn() == 0 ? ByteArrays.EMPTY_ARRAY : withdrawn;
    if (extent == null || !head.hasList(list)) {
      return null;
    }
    if (exposureId < extent.exposureId) {
      return new Prefix(this, extent, later, 0, list);
    }
    boolean goesOn = exposureId >= wholeBefore;
    int count = extent.count + (goesOn ? wholeRecords : 0);
    int end = goesOn ? wholeBytes : 0;
    var record = layout.reader(later, end, laterBytes);
    for (; record.next() && Ids.exposureOf(record.id()) < exposureId; count++) {
      end = record.end();
    }
    int entries = head.historyLength();
    Invariants.check(count <= entries, "a head counts every earlier detection of its object");
    if (count < entries) {
      return null;
    }
    if (goesOn) {
      wholeBefore = exposureId;
      wholeRecords = count - extent.count;
      wholeBytes = end;
    }
    return new Prefix(this, extent, later, end, list);
  }

  /** Takes an extent that is no shorter than its own, and the list that goes with that. */
  void replace(Extent longer, byte[] list) {
    free();
    extent = longer;
    wholeBefore = Math.max(wholeBefore, longer.exposureId);
    withdrawn = list.length > withdrawn.length ? list : withdrawn;
    int taken = layout.endOf(longer.exposureId - 1, later, 0, laterBytes);
    later = ByteArrays.copy(later, taken, laterBytes - taken);
    laterBytes -= taken;
    wholeRecords = 0;
    wholeBytes = 0;
    lastLaterId = laterBytes == 0 ? 0 : lastLaterId;
  }

  /** Lets go of the extent. Streams keep what they are sending of it. */
  void free() {
    if (extent != null && extent.place instanceof Extent.InMemory memory) {
      memory.release();
    }
    extent = null;
  }

  int heapBytes() {
    int memoryBytes = extent != null && extent.place instanceof Extent.InMemory ? extent.length : 0;
    return FIXED_BYTES + memoryBytes / BYTES_FOR_ONE_OF_HEAP + later.length + withdrawn.length;
  }

  private int usualLaterBytes(int extentBytes) {
    return Math.max(
        LEAST_LATER_RECORDS * layout.maxBytes(), Math.min(extentBytes / 16, MOST_LATER_BYTES));
  }
}
