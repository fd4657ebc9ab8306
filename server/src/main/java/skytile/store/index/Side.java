package skytile.store.index;

import java.util.List;
import skytile.exposure.ExtrasWanted;

/**
 * One of the two parts in which a run keeps a block's extras. Each lies apart from the other and
 * from the core columns, with an index of its own, so a read that does not want it touches none of
 * its bytes.
 */
public enum Side {
  /** The columns that histories have. */
  HISTORY(0),
  OTHERS(1);

  public static final List<Side> BOTH = List.of(values());

  /** Its place in a {@link Leaf}, and in arrays by side. */
  public final int at;

  Side(int at) {
    this.at = at;
  }

  /** Of a block whose last detection is of this exposure. */
  public boolean isIn(ExtrasWanted wanted, long exposureId) {
    return this == HISTORY ? wanted.wantsHistory(exposureId) : wanted.wantsOthers(exposureId);
  }
}
