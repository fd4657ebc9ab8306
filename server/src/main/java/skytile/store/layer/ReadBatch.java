package skytile.store.layer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import skytile.store.index.RunFile;
import skytile.world.Extents;

/** Values of one run, by rising position, that are read in one go and then checked. */
public final class ReadBatch {
  private final RunFile file;
  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList ends = new IntArrayList();
  private final IntArrayList checksums = new IntArrayList();
  private int total;
  private byte[] bytes = {};
  private int start;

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

  /** Reads into an array from an offset on, if there is room, and gives the first unused offset. */
  int read(byte[] room, int from) {
    if (positions.isEmpty()) {
      return from;
    }
    // The slack lets packed values be read a whole word at a time.
    boolean fits = total <= room.length - from - Long.BYTES;
    bytes = fits ? room : new byte[total + Long.BYTES];
    start = fits ? from : 0;
    Extents extents = new Extents(positions.size());
    for (int value = 0, at = 0; value < positions.size(); at = ends.getInt(value++)) {
      extents.add(positions.getLong(value), ends.getInt(value) - at, start + at);
    }
    file.read(extents, bytes);
    for (int value = 0; value < extents.size(); value++) {
      file.check(
          bytes,
          extents.target(value),
          extents.length(value),
          checksums.getInt(value),
          extents.position(value));
    }
    return fits ? from + total : from;
  }

  public int start() {
    return start;
  }

  public byte[] bytes() {
    return bytes;
  }
}
