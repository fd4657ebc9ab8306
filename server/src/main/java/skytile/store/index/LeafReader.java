package skytile.store.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import skytile.world.Extents;

/**
 * Reads a table's leaves, in rising order. A disk takes as long for one as for dozens that lie
 * together, so each read brings the next wanted leaves of its directory too.
 */
final class LeafReader {
  private static final int MAX_LEAVES = 32;

  private final RunFile file;
  private final SeekHints wanted;
  private final LeafRoom room;
  private Extents held = new Extents(0);
  private byte[] bytes = {};
  private int next;

  LeafReader(RunFile file, SeekHints wanted, LeafRoom room) {
    this.room = room;
    this.file = file;
    this.wanted = wanted;
  }

  /**
   * Checks only this leaf, so that a flipped bit in another fails no read that can do without it.
   */
  <L> L leaf(Directory parent, int entry, TableCursor.Parser<L> parser) {
    IndexNode directory = parent.leaves;
    long position = directory.position(entry);
    while (next < held.size() && held.position(next) < position) {
      next++;
    }
    if (next == held.size() || held.position(next) != position) {
      readFrom(parent, entry);
    }
    int offset = held.target(next);
    file.check(bytes, offset, held.length(next), directory.checksum(entry), position);
    return parser.parse(bytes, offset, held.length(next));
  }

  private void readFrom(Directory parent, int first) {
    IntArrayList entries = new IntArrayList();
    for (int entry = first;
        entry >= 0 && entries.size() < MAX_LEAVES;
        entry = nextWanted(parent, entry)) {
      entries.add(entry);
    }
    held = new Extents(entries.size());
    next = 0;
    int total = 0;
    for (int at = 0; at < entries.size(); at++) {
      held.add(
          parent.leaves.position(entries.getInt(at)),
          parent.leaves.length(entries.getInt(at)),
          total);
      total += held.length(at);
    }
    bytes = room.bytes(total);
    file.read(held, bytes);
  }

  /** It is -1 if the directory has none. */
  private int nextWanted(Directory parent, int last) {
    int entry = last;
    for (long key = parent.leaves.key(last); ; ) {
      long later = wanted.after(key);
      if (later <= key || !parent.leaves.reaches(later)) {
        return -1;
      }
      key = later;
      entry = parent.leaves.ceiling(key, entry);
      if (!wanted.areKeys() || parent.mayHave(entry, key)) {
        return entry;
      }
    }
  }
}
