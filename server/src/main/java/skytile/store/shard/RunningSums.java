package skytile.store.shard;

import skytile.association.KnownObjects;

/** Adds up rows, whose ids never fall, by object. */
final class RunningSums {
  private KnownObjects sums = KnownObjects.blank(256);
  private int size;

  void add(long id, long count, long eastSum, long northSum) {
    if (size == 0 || sums.ids()[size - 1] != id) {
      if (size == sums.size()) {
        sums = sums.resized(4 * size);
      }
      sums.ids()[size++] = id;
    }
    sums.counts()[size - 1] += count;
    sums.eastSums()[size - 1] += eastSum;
    sums.northSums()[size - 1] += northSum;
  }

  void addAll(KnownObjects rows) {
    for (int row = 0; row < rows.size(); row++) {
      add(rows.ids()[row], rows.counts()[row], rows.eastSums()[row], rows.northSums()[row]);
    }
  }

  /** The last of them may be unfinished. */
  int objects() {
    return size;
  }

  KnownObjects finish() {
    return sums.resized(size);
  }
}
