package skytile.spool;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.buffer.Slab;
import skytile.buffer.SlabRanges;
import skytile.buffer.SlabRanges.Range;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.world.Invariants;

/**
 * The records of all an object's detections before some exposure, which are the history of its
 * alerts in that one. Its bytes never change. Any thread may use it.
 */
final class Extent {
  /** To find a record, it walks at most so many. */
  private static final int RECORDS_A_MARK = 64;

  /** Where the bytes lie. */
  sealed interface Place permits InMemory, InFile {
    /** Appends them, and says so. They may be gone, or damaged. */
    boolean load(int length, SlabRanges into);
  }

  /** Each range holds its page once, until it is released. */
  record InMemory(List<Range> ranges) implements Place {
    @Override
    public boolean load(int length, SlabRanges into) {
      return into.tryShare(ranges);
    }

    void release() {
      ranges.forEach(range -> range.slab().release());
    }
  }

  record InFile(SpoolFiles.File file, int start, int checksum) implements Place {
    @Override
    public boolean load(int length, SlabRanges into) {
      Slab slab = Slab.of(length);
      try {
        ByteBuffer bytes = slab.view(0, length);
        if (file.read(start, bytes) && file.isIntact(bytes.flip(), checksum)) {
          into.share(slab, 0, length);
          return true;
        }
        return false;
      } finally {
        slab.release();
      }
    }
  }

  final long exposureId;
  final int count;
  final int length;
  volatile Place place;

  /** Where the records start whose numbers are multiples of {@link #RECORDS_A_MARK}. */
  private volatile int @Nullable [] marks;

  Extent(long exposureId, int count, int length, Place place) {
    this.exposureId = exposureId;
    this.count = count;
    this.length = length;
    this.place = place;
  }

  /**
   * The length of the history that an alert of an earlier exposure has.
   *
   * @param entries how many its head says that it has
   * @param bytes all of the extent's
   */
  int lengthAt(long earlierId, int entries, DetectionLayout layout, SlabRanges bytes) {
    int[] starts = marks(layout, bytes);
    int mark = Math.min(entries / RECORDS_A_MARK, starts.length - 1);
    int from = starts[mark];
    ByteBuffer some =
        ByteBuffer.allocate((mark + 1 < starts.length ? starts[mark + 1] : length) - from);
    bytes.copyTo(from, some.capacity(), some);
    var record = layout.reader(some.array());
    int earlier = mark * RECORDS_A_MARK;
    while (record.next() && Ids.exposureOf(record.id()) < earlierId) {
      earlier++;
    }
    Invariants.check(
        earlier == entries && Ids.exposureOf(record.id()) == earlierId,
        "a head counts every earlier detection of its object");
    return from + record.start();
  }

  /** They are found when the first reader is late, since most extents never have one. */
  private int[] marks(DetectionLayout layout, SlabRanges bytes) {
    int[] starts = marks;
    if (starts == null) {
      starts = new int[Math.ceilDiv(count, RECORDS_A_MARK)];
      var record = layout.reader(bytes.toArray());
      for (int number = 0; record.next(); number++) {
        if (number % RECORDS_A_MARK == 0) {
          starts[number / RECORDS_A_MARK] = record.start();
        }
      }
      marks = starts;
    }
    return starts;
  }
}
