package skytile.store.shard;

import skytile.association.KnownObjects;

/** Adds up rows, whose ids never fall, by object. It keeps its room from one sum to the next. */
final class RunningSums {
  private KnownObjects sums = KnownObjects.blank(64);
  private int size;

  void add(long id, long count, long eastSum, long northSum) {
    if (size > 0 && sums.ids()[size - 1] == id) {
      sums.counts()[size - 1] += count;
      sums.eastSums()[size - 1] += eastSum;
      sums.northSums()[size - 1] += northSum;
      return;
    }
    if (size + 1 == sums.size()) {
      sums = sums.resized(3 * size);
    }
    sums.ids()[size] = id;
    sums.counts()[size] = count;
    sums.eastSums()[size] = eastSum;
    sums.northSums()[size++] = northSum;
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

  /** Gives the sums, and starts afresh. They are a copy, since the room is never quite full. */
  KnownObjects finish() {
    KnownObjects all = sums.resized(size);
    size = 0;
    return all;
  }
}
