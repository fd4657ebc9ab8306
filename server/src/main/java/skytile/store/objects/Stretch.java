package skytile.store.objects;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.save.ledger.Lineage;
import skytile.world.Bisection;

/**
 * The rows of all a shard's objects in a range of ids, as of one exposure. Both blocks are by
 * rising id.
 *
 * @param to exclusive
 * @param patch new rows, and rows that take the place of some in the base
 */
record Stretch(long from, long to, Lineage asOf, PackedRows base, PackedRows patch) {
  /** A patch is folded into the base once it has this part of its rows. */
  private static final int PATCH_PART = 4;

  /** Before the first exposure there was no object, so this is true of any range. */
  static Stretch blank(long from, long to) {
    return new Stretch(from, to, Lineage.NONE, PackedRows.NONE, PackedRows.NONE);
  }

  int mostRows() {
    return base.rows() + patch.rows();
  }

  long heapBytes() {
    return (long) base.heapBytes() + patch.heapBytes();
  }

  /**
   * What takes its place, once the objects below an id have been brought to a later exposure.
   *
   * @param fresh the rows of those that have changed
   */
  List<Stretch> advanced(Lineage later, long end, ObjectRows fresh, int blockRows) {
    if (end == to && fresh.size() == 0) {
      return List.of(new Stretch(from, to, later, base, patch));
    }
    ObjectSchema schema = fresh.schema();
    if (end == to && PATCH_PART * (patch.rows() + fresh.size()) < base.rows()) {
      ObjectRows patched = merge(patch.open(schema).rows(), fresh);
      return List.of(new Stretch(from, to, later, base, PackedRows.of(patched)));
    }
    ObjectRows old = rows(schema);
    ObjectRows rows = merge(within(old, from, end), fresh);
    long middle = rows.size() > blockRows * 3 / 2 ? rows.ids()[rows.size() / 2] : end;
    return Stream.of(
            of(from, middle, later, rows), of(middle, end, later, rows), of(end, to, asOf, old))
        .filter(it -> it.from < it.to)
        .toList();
  }

  /** One stretch of this and the next, which is as of the same exposure. */
  Stretch joined(Stretch next, ObjectSchema schema) {
    return of(from, next.to, asOf, merge(rows(schema), next.rows(schema)));
  }

  private ObjectRows rows(ObjectSchema schema) {
    return merge(base.open(schema).rows(), patch.open(schema).rows());
  }

  private static Stretch of(long from, long to, Lineage asOf, ObjectRows rows) {
    return new Stretch(from, to, asOf, PackedRows.of(within(rows, from, to)), PackedRows.NONE);
  }

  private static ObjectRows within(ObjectRows rows, long from, long to) {
    long[] ids = rows.ids();
    int first = Bisection.first(ids.length, row -> ids[row] >= from);
    int end = Bisection.first(ids.length, row -> ids[row] >= to);
    return end - first == ids.length ? rows : rows.select(IntStream.range(first, end).toArray());
  }

  private static ObjectRows merge(ObjectRows older, ObjectRows newer) {
    if (older.size() == 0 || newer.size() == 0) {
      return older.size() == 0 ? newer : older;
    }
    long[] olds = older.ids();
    long[] news = newer.ids();
    IntArrayList order = new IntArrayList(olds.length + news.length);
    for (int a = 0, b = 0; a < olds.length || b < news.length; ) {
      if (b == news.length || (a < olds.length && olds[a] < news[b])) {
        order.add(a++);
      } else {
        a += a < olds.length && olds[a] == news[b] ? 1 : 0;
        order.add(olds.length + b++);
      }
    }
    return ObjectRows.join(older.schema(), List.of(older, newer)).select(order.toIntArray());
  }
}
