package skytile.publish.objects;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectRows;
import skytile.catalog.CatalogShelf;
import skytile.filter.ObjectFilter;
import skytile.filter.ObjectOrder;
import skytile.publish.objects.ObjectScans.ScanObjects;
import skytile.store.objects.Portion;
import skytile.store.objects.TablePass;
import skytile.wire.BitPacking;

/** Puts one question to the rows of all the shards that a request names. Any thread may use it. */
final class Sifting {
  private record Ready(List<ObjectFilter> filters, ObjectOrder order, FirstRanks first) {}

  private final ScanObjects asked;
  private final CatalogShelf catalogs;

  /** The columns are known only once a shard has reached the exposure. */
  private volatile @Nullable Ready ready;

  Sifting(ScanObjects asked, CatalogShelf catalogs) {
    this.catalogs = catalogs;
    this.asked = asked;
  }

  /** Whether the rest of a pass may add anything. It is asked before the pass shows a row. */
  boolean needs(TablePass pass) {
    Ready now = readyFor(pass);
    return now.order.keyCount() > 0 || now.first.mayTake(pass.position());
  }

  /** Gives how many rows pass. That is exact only where they are counted, and not ranked. */
  int sift(Portion portion) {
    Ready now = requireNonNull(ready);
    int keys = now.order.keyCount();
    if (!now.filters.stream().allMatch(it -> it.mayPass(portion.extremes()))
        || (keys > 0 && !now.first.mayTake(now.order.leastFirstKey(portion.extremes())))) {
      return 0;
    }
    ObjectRows passing =
        portion.choose((rows, chosen) -> now.filters.forEach(it -> it.narrow(rows, chosen)));
    if (asked.limit() > 0 && passing.size() > 0) {
      rank(passing, now);
    }
    return passing.size();
  }

  /** None, if no shard was read. */
  List<long[]> ranks() {
    Ready now = ready;
    return now == null ? List.of() : List.of(now.first.result());
  }

  private static void rank(ObjectRows rows, Ready now) {
    long[][] ranks = new long[now.order.keyCount() + 1][];
    for (int key = 0; key < ranks.length; key++) {
      ranks[key] = key < ranks.length - 1 ? now.order.keys(key, rows) : rows.ids();
      if (key == 0 && !now.first.mayTake(BitPacking.least(ranks[0], rows.size()))) {
        return;
      }
    }
    now.first.offer(ranks);
  }

  private synchronized Ready readyFor(TablePass pass) {
    Ready now = ready;
    if (now == null) {
      Question.Compiled compiled = asked.question().compile(pass.schema(), catalogs);

      now =
          new Ready(
              compiled.filters(),
              compiled.order(),
              new FirstRanks(compiled.order().keyCount(), asked.limit(), asked.after()));
      ready = now;
    }
    return now;
  }
}
