package skytile.store.objects;

import static skytile.alert.ObjectRows.merge;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.save.ledger.Lineage;

/**
 * The rows of all a shard's objects in a range of ids, as of one exposure. Both blocks are by
 * rising id.
 *
 * @param to exclusive
 * @param base rows of short histories alone, so that no exposure needs it to be read
 * @param patch the rows of long histories, and those that have changed lately. They take the place
 *     of any in the base
 */
record Stretch(long from, long to, Lineage asOf, PackedRows base, PackedRows patch) {
  /** Tells one base from another. */
  record Base(long from, long to, PackedRows.Label label) {}

  /** A patch's short rows go to the base once they are this part of its rows. */
  private static final int PATCH_PART = 8;

  /** Before the first exposure there was no object, so this is true of any range. */
  static Stretch blank(long from, long to) {
    return new Stretch(from, to, Lineage.NONE, PackedRows.NONE, PackedRows.NONE);
  }

  static List<Base> basesOf(List<Stretch> some) {
    return some.stream().map(it -> new Base(it.from, it.to, it.base.label())).toList();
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
    ObjectRows patched = merge(patch.open(schema).rows(), fresh);
    if (end == to
        && base.rows() + patched.size() <= 2 * blockRows
        && PATCH_PART * shortRows(patched).cardinality() < base.rows()) {
      return List.of(new Stretch(from, to, later, base, PackedRows.withSums(patched)));
    }
    ObjectRows old = rows(schema);
    ObjectRows rows = merge(old.between(from, end), fresh);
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
    ObjectRows own = rows.between(from, to);
    BitSet chosen = shortRows(own);
    PackedRows base = PackedRows.of(own.select(chosen));
    chosen.flip(0, own.size());
    return new Stretch(from, to, asOf, base, PackedRows.withSums(own.select(chosen)));
  }

  private static BitSet shortRows(ObjectRows rows) {
    BitSet chosen = rows.reaching(ObjectSchema.N_DETECTIONS, 1, ObjectWalk.LONGEST_SHORT + 1);
    chosen.flip(0, rows.size());
    return chosen;
  }
}
