package skytile.adql;

import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import skytile.alert.ObjectRows;
import skytile.filter.ObjectFilter;
import skytile.filter.ObjectNames;
import skytile.filter.ObjectOrder;

/** A table that is all in memory, as those of {@code TAP_SCHEMA} are. */
record HeldRows(ObjectRows all) implements TableRows {
  @Override
  public long count(Optional<String> where) {
    return passing(where).cardinality();
  }

  @Override
  public void forEach(
      Optional<String> where, Optional<String> orderBy, long limit, Consumer<ObjectRows> taker) {
    if (all.size() == 0) {
      return;
    }
    ObjectOrder order = new ObjectOrder(names(), orderBy);
    Comparator<Integer> byKeys = (_, _) -> 0;
    for (int key = 0; key < order.keyCount(); key++) {
      long[] keys = order.keys(key, all);
      byKeys = byKeys.thenComparingLong(row -> keys[row]);
    }
    var chosen = passing(where).stream().boxed().sorted(byKeys).limit(limit);
    taker.accept(all.select(chosen.mapToInt(row -> row).toArray()));
  }

  private BitSet passing(Optional<String> where) {
    BitSet chosen = new BitSet();
    chosen.set(0, all.size());
    if (where.isPresent() && all.size() > 0) {
      new ObjectFilter(names(), where.get()).narrow(all, chosen);
    }
    return chosen;
  }

  private ObjectNames names() {
    return new ObjectNames(all.schema(), Optional.empty());
  }
}
