package skytile.telescope;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each layout of tables, the most chips that one exposure has had rows on. A pipeline that has
 * put the whole camera into just such tables does so under clouds too.
 */
record WidestTables(Map<String, BitSet> widestByLayout) {
  WidestTables() {
    this(new TreeMap<>());
  }

  BitSet of(String layout) {
    return widestByLayout.getOrDefault(layout, new BitSet());
  }

  /** Returns whether that is news. */
  boolean add(String layout, BitSet chips) {
    boolean isWider = chips.cardinality() > Math.max(1, of(layout).cardinality());
    if (isWider) {
      widestByLayout.put(layout, chips);
    }
    return isWider;
  }
}
