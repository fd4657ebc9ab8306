package skytile.telescope;

import skytile.exposure.Assembly;
import skytile.table.Stamp;

/** The rows of one exposure, as a chain of entries in the {@link Spool}. */
final class Group {
  final Stamp stamp;

  /** The table in which the exposure was first met. */
  final int firstTable;

  long lastEntry = Spool.NONE;
  int rows;
  boolean spansTables;

  /** The valid rows; known once the group has been checked. */
  int detections;

  Group(Stamp stamp, int firstTable) {
    this.stamp = stamp;
    this.firstTable = firstTable;
  }

  void add(int table, long entry) {
    Assembly.checkSize(++rows);
    lastEntry = entry;
    spansTables |= table != firstTable;
  }
}
