package skytile.store.layer;

import skytile.store.index.Leaf;
import skytile.store.index.LeafLinks;
import skytile.store.index.RunFile;

/** Where a packed {@code CurveBlock} lies. The places of its pieces share one. */
record StoredBlock(
    RunFile file, LeafLinks links, long position, int length, int checksum, int rows) {
  StoredBlock(RunFile file, Leaf leaf, int value) {
    this(
        file,
        leaf.links(),
        leaf.position(value),
        leaf.length(value),
        leaf.checksum(value),
        (int) leaf.get(Leaf.Field.ROWS, value));
  }
}
