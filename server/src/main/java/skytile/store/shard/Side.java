package skytile.store.shard;

import java.util.List;
import skytile.exposure.ExtrasWanted;

/**
 * One of the two parts in which a run keeps a block's extras. Each lies apart from the other and
 * from the core columns, with an index of its own, so a read that does not want it touches none of
 * its bytes.
 */
enum Side {
  /** The columns that histories have. */
  HISTORY(0),
  OTHERS(1);

  static final List<Side> BOTH = List.of(values());

  /** Its place in a {@link Leaf}, and in arrays by side. */
  final int at;

  Side(int at) {
    this.at = at;
  }

  /** Of a block whose last detection is of this exposure. */
  boolean isIn(ExtrasWanted wanted, long exposureId) {
    return this == HISTORY ? wanted.wantsHistory(exposureId) : wanted.wantsOthers(exposureId);
  }
}
