package skytile.store;

import java.util.List;

/** A place in the endless check of a shard's runs, which it takes in order of their numbers. */
final class Scrub {
  /** What reading any value is counted as at least: its entry in the index. */
  private static final int ENTRY_BYTES = 16;

  private long runNumber;
  private int table;
  private long nextKey;

  /** Checks about this many bytes, and stops early at the end of a round. */
  synchronized void advance(List<Run> runs, long bytes) {
    long left = bytes;
    while (left > 0) {
      Run next = null;
      for (Run run : runs) {
        long number = run.label().number();
        if (number >= runNumber && (next == null || number < next.label().number())) {
          next = run;
        }
      }
      if (next == null) {
        moveTo(0);
        return;
      }
      if (next.label().number() != runNumber) {
        moveTo(next.label().number());
      }
      left = check(next.cursor(table), left);
    }
  }

  private long check(TableCursor cursor, long bytes) {
    long left = bytes;
    for (; left > 0 && cursor.seek(nextKey); nextKey = cursor.key() + 1) {
      cursor.scanValue((_, _, _) -> {});
      left -= ENTRY_BYTES + cursor.length();
    }
    if (left > 0) {
      nextKey = 0;
      if (++table == Run.TABLES) {
        moveTo(runNumber + 1);
      }
    }
    return left;
  }

  private void moveTo(long number) {
    runNumber = number;
    table = 0;
    nextKey = 0;
  }
}
