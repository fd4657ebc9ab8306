package skytile.telescope;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each form of name, the most chips that one table of that form has had rows on. A pipeline
 * that has put the whole camera into such a file does so under clouds too.
 */
record WidestTables(Map<String, BitSet> widestByForm) {
  WidestTables() {
    this(new TreeMap<>());
  }

  BitSet of(String form) {
    return widestByForm.getOrDefault(form, new BitSet());
  }

  /** Returns whether that is news. */
  boolean add(String form, BitSet chips) {
    boolean isWider = chips.cardinality() > Math.max(1, of(form).cardinality());
    if (isWider) {
      widestByForm.put(form, chips);
    }
    return isWider;
  }
}
