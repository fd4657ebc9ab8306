package skytile.world;

/** Stretches of one file, rising and disjoint, each with the offset in memory that it goes to. */
public final class Extents {
  private final long[] positions;
  private final int[] lengths;
  private final int[] targets;
  private int size;

  public Extents(int capacity) {
    positions = new long[capacity];
    lengths = new int[capacity];
    targets = new int[capacity];
  }

  /** Just one, which goes to the start of the array. */
  static Extents of(long position, int length) {
    Extents one = new Extents(1);
    one.add(position, length, 0);
    return one;
  }

  public void add(long position, int length, int target) {
    positions[size] = position;
    lengths[size] = length;
    targets[size++] = target;
  }

  /** The same stretches, so many bytes further on in the file. */
  public Extents movedBy(long bytes) {
    Extents moved = new Extents(size);
    for (int extent = 0; extent < size; extent++) {
      moved.add(positions[extent] + bytes, lengths[extent], targets[extent]);
    }
    return moved;
  }

  public int size() {
    return size;
  }

  public long position(int extent) {
    return positions[extent];
  }

  public int length(int extent) {
    return lengths[extent];
  }

  public long end(int extent) {
    return positions[extent] + lengths[extent];
  }

  public int target(int extent) {
    return targets[extent];
  }

  /** The last extent that can be read together with {@code first}, within both bounds. */
  int lastNear(int first, int maxGapBytes, long maxSpanBytes) {
    int last = first;
    while (last + 1 < size
        && positions[last + 1] - end(last) <= maxGapBytes
        && end(last + 1) - positions[first] <= maxSpanBytes) {
      last++;
    }
    return last;
  }
}
