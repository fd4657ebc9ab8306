package skytile.store.shard;

import skytile.world.Extents;

/**
 * Reads a table's leaves, in rising order. A disk takes as long for one as for dozens that lie
 * together, so each read brings the next wanted leaves of its directory too.
 */
final class LeafReader {
  private static final int MAX_LEAVES = 32;

  private final RunFile file;
  private final SeekHints wanted;
  private Extents held = new Extents(0);
  private byte[] bytes = {};
  private int next;

  LeafReader(RunFile file, SeekHints wanted) {
    this.file = file;
    this.wanted = wanted;
  }

  /**
   * Checks only this leaf, so that a flipped bit in another fails no read that can do without it.
   */
  <L> L leaf(Block directory, int entry, TableCursor.Parser<L> parser) {
    long position = directory.position(entry);
    while (next < held.size() && held.position(next) < position) {
      next++;
    }
    if (next == held.size() || held.position(next) != position) {
      readFrom(directory, entry);
    }
    int offset = held.target(next);
    file.check(bytes, offset, held.length(next), directory.checksum(entry), position);
    return parser.parse(bytes, offset, held.length(next));
  }

  private void readFrom(Block directory, int first) {
    held = new Extents(MAX_LEAVES);
    next = 0;
    int total = 0;
    for (int entry = first; held.size() < MAX_LEAVES; ) {
      held.add(directory.position(entry), directory.length(entry), total);
      total += directory.length(entry);
      long key = wanted.after(directory.key(entry));
      if (key <= directory.key(entry) || !directory.reaches(key)) {
        break;
      }
      entry = directory.ceiling(key, entry + 1);
    }
    bytes = new byte[total];
    file.read(held, bytes);
  }
}
