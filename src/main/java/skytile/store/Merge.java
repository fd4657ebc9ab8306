package skytile.store;

import java.util.List;
import java.util.function.LongSupplier;

/** One merge of neighbouring runs, streamed a step at a time so that it can give way to others. */
final class Merge implements AutoCloseable {
  /**
   * A run is merged with all newer ones once it is no more than this many times their size. Sizes
   * then fall geometrically, so both the number of runs and the rewriting of a byte are
   * logarithmic.
   */
  private static final int RATIO = 3;

  private final List<Run> inputs;
  private final RunWriter writer;
  private int table;
  private long nextKey;
  private List<TableCursor> cursors;

  /** The inputs stay open until the merge is closed, because nothing else retires them. */
  Merge(List<Run> inputs, RunWriter writer) {
    this.inputs = inputs;
    this.writer = writer;
    cursors = cursors();
  }

  /**
   * The newest of these runs, as many as are due for a merge; none if none is. A merge may take
   * only half of the free space, so that it is never what fills the disk.
   */
  static List<Run> due(List<Run> runs, LongSupplier freeBytes) {
    int first = runs.size();
    long newerBytes = 0;
    for (int run = runs.size() - 1; run >= 0; run--) {
      long bytes = runs.get(run).bytes();
      if (bytes <= RATIO * newerBytes && bytes + newerBytes <= freeBytes.getAsLong() / 2) {
        first = run;
      }
      newerBytes += bytes;
    }
    return List.copyOf(runs.subList(first, runs.size()));
  }

  List<Run> inputs() {
    return inputs;
  }

  private List<TableCursor> cursors() {
    return inputs.stream().map(run -> run.cursor(table)).toList();
  }

  /** Writes about this many bytes, and says whether all is now written. */
  boolean step(long bytes) {
    long stop = writer.position() + bytes;
    while (writer.position() < stop) {
      if (!copyNextKey()) {
        if (table + 1 == Run.TABLES) {
          return true;
        }
        writer.startTable(++table);
        nextKey = 0;
        cursors = cursors();
      }
    }
    return false;
  }

  private boolean copyNextKey() {
    long key = Long.MAX_VALUE;
    for (TableCursor cursor : cursors) {
      if (cursor.seek(nextKey)) {
        key = Math.min(key, cursor.key());
      }
    }
    if (key == Long.MAX_VALUE) {
      return false;
    }
    for (TableCursor cursor : cursors) {
      if (cursor.seek(key) && cursor.key() == key) {
        cursor.scanValue(writer::appendToValue);
      }
    }
    writer.endValue(key);
    nextKey = key + 1;
    return true;
  }

  Run finish() {
    return writer.finish();
  }

  @Override
  public void close() {
    writer.close();
  }
}
