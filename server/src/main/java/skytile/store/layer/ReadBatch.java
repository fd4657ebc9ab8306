package skytile.store.layer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import skytile.store.index.RunFile;
import skytile.world.Extents;

/** Values of one run, which do not overlap, that are read in one go and then checked. */
public final class ReadBatch {
  private final RunFile file;
  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList ends = new IntArrayList();
  private final IntArrayList checksums = new IntArrayList();
  private int total;
  private byte[] bytes = {};
  private int start;
  private int[] order = {};
  private Extents extents = new Extents(0);

  ReadBatch(RunFile file) {
    this.file = file;
  }

  /** Gives the offset that the value will have from {@link #start}. */
  public int add(long position, int length, int checksum) {
    total = Math.addExact(total, length);
    positions.add(position);
    ends.add(total);
    checksums.add(checksum);
    return total - length;
  }

  /**
   * Takes its place in an array from an offset on, if there is room, and gives the first unused
   * offset. The disk begins on it meanwhile.
   */
  int begin(byte[] room, int from) {
    if (positions.isEmpty()) {
      return from;
    }
    // The slack lets packed values be read a whole word at a time.
    boolean fits = total <= room.length - from - Long.BYTES;
    bytes = fits ? room : new byte[total + Long.BYTES];
    start = fits ? from : 0;
    order = byPosition();
    extents = new Extents(order.length);
    for (int value : order) {
      int at = value == 0 ? 0 : ends.getInt(value - 1);
      extents.add(positions.getLong(value), ends.getInt(value) - at, start + at);
    }
    file.expect(extents);
    return fits ? from + total : from;
  }

  void finish() {
    if (order.length > 0) {
      file.read(extents, bytes);
    }
    for (int at = 0; at < order.length; at++) {
      file.check(
          bytes,
          extents.target(at),
          extents.length(at),
          checksums.getInt(order[at]),
          extents.position(at));
    }
  }

  private int[] byPosition() {
    int[] order = new int[positions.size()];
    Arrays.setAll(order, value -> value);
    IntArrays.mergeSort(order, (a, b) -> Long.compare(positions.getLong(a), positions.getLong(b)));
    return order;
  }

  public int start() {
    return start;
  }

  public byte[] bytes() {
    return bytes;
  }
}
