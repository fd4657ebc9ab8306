package skytile.store.objects;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import skytile.limit.MemoryShare;
import skytile.world.Disk;

/** The memory and the disk that all of a node's tables share. Any thread may use it. */
public final class TableRoom {
  /**
   * The sizes of a table's parts. <em>Work</em> is counted in detections walked.
   *
   * @param stepWork the most that one step walks, unless a single object has more
   * @param savedWork the least that is worth a file
   */
  public record Sizes(
      int blockRows, int stepWork, int fileStretches, int savedWork, long heapBytes) {
    public static final Sizes USUAL =
        new Sizes(8192, 1 << 18, 8, 1 << 16, MemoryShare.OBJECT_TABLE.bytes());
  }

  final Disk disk;
  final Sizes sizes;
  final AtomicLong heapBytes = new AtomicLong();
  final AtomicLong diskBytes = new AtomicLong();
  final AtomicLong walkedObjects = new AtomicLong();
  private final LongSupplier spareBytes;

  /** The supplier gives what is free of the disk, beyond its reserve. */
  public TableRoom(Disk disk, LongSupplier spareBytes, Sizes sizes) {
    this.disk = disk;
    this.spareBytes = spareBytes;
    this.sizes = sizes;
  }

  public long heapBytes() {
    return heapBytes.get();
  }

  public long diskBytes() {
    return diskBytes.get();
  }

  public long walkedObjects() {
    return walkedObjects.get();
  }

  /** Tables grow to half of what would be spare without them. */
  boolean mayWrite(long moreBytes) {
    return diskBytes() + 2 * moreBytes <= spareBytes.getAsLong();
  }

  /** Whether the survey itself has come to need their room. */
  boolean mustGiveWay() {
    return diskBytes() > 0 && diskBytes() / 2 > spareBytes.getAsLong();
  }
}
