package skytile.store.layer;

import skytile.store.index.LeafLinks;
import skytile.store.index.LeafValues;
import skytile.store.index.PieceGroup;
import skytile.store.index.RunFile;

/** Where a packed {@code CurveBlock} lies. The places of its pieces share one. */
record StoredBlock(
    RunFile file,
    LeafLinks links,
    PieceGroup group,
    long position,
    int length,
    int checksum,
    int rows) {
  StoredBlock(RunFile file, LeafLinks links, LeafValues values, int value) {
    this(
        file,
        links,
        values.group(),
        values.position(value),
        values.length(value),
        values.checksum(value),
        values.rows(value));
  }
}
