package skytile.owner;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import skytile.world.BadInput;

/** One of some disjoint parts of the stream. An object's part follows from its id alone. */
public record StreamPart(int index, int count) {
  public static final int MAX_COUNT = 1024;
  public static final StreamPart WHOLE = new StreamPart(0, 1);

  public StreamPart {
    if (index < 0 || index >= count || count > MAX_COUNT) {
      throw new BadInput(
          "part %s/%s is not I/N with 0 <= I < N <= %s".formatted(index, count, MAX_COUNT));
    }
  }

  public boolean holds(long objectId) {
    return Math.unsignedMultiplyHigh(HashCommon.murmurHash3(objectId), count) == index;
  }

  public BitSet rowsOf(AlertKeys keys) {
    BitSet rows = keys.all();
    for (int row = 0; count > 1 && row < keys.size(); row++) {
      rows.set(row, holds(keys.objectIds()[row]));
    }
    return rows;
  }
}
