package skytile.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Charter;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.world.Futures;

/**
 * Takes the heads of some alerts from the head log, still packed. It holds one whole page at a
 * time.
 *
 * @param pages have just the alerts that were found
 * @param lacking the others
 */
record HeadLookup(List<HeadPage.Packed> pages, AlertKeys lacking) {
  /** The rows that one page should have. */
  private record Part(int[] rows, CompletableFuture<Optional<HeadPage.Packed>> page) {}

  private static final Logger LOG = LoggerFactory.getLogger(HeadLookup.class);

  /** It blocks while it reads files, but not for pages that are yet to be made. */
  static CompletableFuture<HeadLookup> run(
      List<HeadLog.Entry> sets, AlertKeys keys, Charter charter) {
    int[] shards = keys.shards(charter);
    BitSet left = new BitSet();
    left.set(0, keys.size());
    List<Part> parts = new ArrayList<>();
    for (HeadLog.Entry entry : sets) {
      for (int index = 0; index < entry.set().pages().size(); index++) {
        int[] rows = takeRows(entry.set(), index, keys, shards, left);
        if (rows.length > 0) {
          var page = entry.page(index, rows.length);
          parts.add(new Part(rows, page.thenApply(its -> its.flatMap(it -> cut(it, keys, rows)))));
        }
      }
    }
    return Futures.all(parts.stream().map(Part::page).toList())
        .thenApply(
            found -> {
              parts.stream()
                  .filter(it -> it.page.join().isEmpty())
                  .forEach(lost -> Arrays.stream(lost.rows).forEach(left::set));
              return new HeadLookup(
                  found.stream().flatMap(Optional::stream).toList(), keys.select(left));
            });
  }

  /** Those of the rows that are left which a page has. */
  private static int[] takeRows(HeadSet set, int index, AlertKeys keys, int[] shards, BitSet left) {
    HeadSet.PageBounds page = set.pages().get(index);
    int from = keys.firstFrom(page.firstObjectId(), page.firstAlertId());
    int to = keys.firstAfter(page.lastObjectId(), page.lastAlertId());
    IntArrayList rows = new IntArrayList();
    for (int row = from; row < to; row++) {
      if (left.get(row) && set.has(shards[row])) {
        rows.add(row);
        left.clear(row);
      }
    }
    return rows.toIntArray();
  }

  /** Empty if the page lacks a row, which is then walked: the log is only a cache. */
  private static Optional<HeadPage.Packed> cut(HeadPage page, AlertKeys keys, int[] rows) {
    int[] places = new int[rows.length];
    for (int at = 0, place = -1; at < rows.length; at++) {
      place = page.find(keys.objectIds()[rows[at]], keys.alertIds()[rows[at]], place + 1);
      if (place < 0) {
        LOG.error(
            "a page of heads lacks alert {}, which is within its bounds",
            keys.alertIds()[rows[at]]);
        return Optional.empty();
      }
      places[at] = place;
    }
    return Optional.of(page.packed(places));
  }
}
