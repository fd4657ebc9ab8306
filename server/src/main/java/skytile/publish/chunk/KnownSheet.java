package skytile.publish.chunk;

import java.util.BitSet;
import skytile.owner.AlertKeys;

/** What a node knows of a sheet even when its heads have gone. */
public interface KnownSheet {
  AlertKeys keys();

  /**
   * The row at which each of its blocks begins, and then the number of rows. A block is what a
   * whole stream takes as one chunk. Nobody may change them.
   */
  int[] blocks();

  /** The rows that any filter is known to pass. Nobody may change them. */
  BitSet passed();

  /** How many filters pass any. */
  int passingFilters();

  /** The mean length of its histories, or somewhat more. */
  long meanCurveBytes();

  /** Whether its objects have just been seen before, and so will soon come again. */
  boolean isStare();
}
