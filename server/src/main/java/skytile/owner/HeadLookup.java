package skytile.owner;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertSchema;
import skytile.alert.Alerts;
import skytile.alert.LightAlerts;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.owner.AlertSource.Order;

/**
 * Takes the heads of one request's orders from the head log. It goes through them in the stream's
 * order, and so holds one page at a time. An order of which any row is missing gets nothing.
 */
final class HeadLookup {
  /** To walk one row costs about as much as to read so much of a file. */
  private static final long BYTES_FOR_A_ROW = 64 << 10;

  /** An order, and how far it has come. */
  private static final class Progress {
    final Order order;
    final LightAlerts found;
    int row;

    Progress(Order order) {
      this.order = order;
      found = new LightAlerts(order.rows().size());
    }

    long exposureId() {
      return order.rows().exposureId(row);
    }

    long objectId() {
      return order.rows().objectIds()[row];
    }

    long alertId() {
      return order.rows().alertIds()[row];
    }
  }

  private record PageAt(HeadSet set, int index, CompletableFuture<Optional<HeadPage>> page) {}

  private final LoggedHeads log;
  private final AlertSchema schema;
  private final List<Order> orders;
  private final LoggedHeads.Need need;
  private final boolean isLive;
  private final Executor pool;
  private final Queue<Progress> open =
      new PriorityQueue<>(
          Comparator.comparingLong(Progress::exposureId).thenComparingLong(Progress::objectId));
  private final Map<Integer, Alerts> done = new HashMap<>();

  // The exposure at hand.
  private long exposureId;
  private long rowsOfExposure;
  private CompletableFuture<Optional<LoggedHeads.Found>> sets = new CompletableFuture<>();
  private @Nullable PageAt last;

  /** The orders' shards have applied their exposures. */
  HeadLookup(
      LoggedHeads log,
      AlertSchema schema,
      List<Order> orders,
      LoggedHeads.Need need,
      boolean isLive,
      Executor pool) {
    this.log = log;
    this.schema = schema;
    this.orders = orders;
    this.need = need;
    this.isLive = isLive;
    this.pool = pool;
    orders.stream().filter(it -> it.rows().size() > 0).map(Progress::new).forEach(open::add);
  }

  /** The light alerts of the orders that the log has, by shard. It blocks, and runs once. */
  CompletableFuture<Map<Integer, Alerts>> run() {
    while (!open.isEmpty()) {
      Progress next = open.element();
      if (next.exposureId() != exposureId) {
        turnTo(next.exposureId());
      }
      CompletableFuture<Optional<HeadPage>> page = sets.isDone() ? pageOf(next) : null;
      if (page == null || !page.isDone()) {
        return (page == null ? sets : page).thenComposeAsync(_ -> run(), pool);
      }
      open.remove();
      page.join().ifPresent(it -> take(it, next));
    }
    return CompletableFuture.completedFuture(done);
  }

  private void turnTo(long id) {
    exposureId = id;
    rowsOfExposure = open.stream().mapToLong(it -> it.order.rows().countOf(id)).sum();
    sets = log.find(id, orders.stream().map(Order::shard).toList(), need, isLive);
  }

  private CompletableFuture<Optional<HeadPage>> pageOf(Progress next) {
    Optional<LoggedHeads.Found> found = sets.join();
    Optional<HeadSet> set =
        found.flatMap(
            all -> all.sets().stream().filter(it -> it.has(next.order.shard())).findFirst());
    int index = set.map(it -> it.pageOf(next.objectId(), next.alertId())).orElse(-1);
    if (index < 0) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (last == null || last.index != index || !last.set.equals(set.get())) {
      long worthBytes = rowsOfExposure * BYTES_FOR_A_ROW;
      last =
          new PageAt(set.get(), index, log.page(found.get(), schema, set.get(), index, worthBytes));
    }
    return last.page;
  }

  /** An order goes on only if the page had its next row. */
  private void take(HeadPage page, Progress order) {
    HeadPage.Reader reader = page.new Reader();
    int first = order.row;
    int size = order.order.rows().size();
    for (int at = -1; order.row < size; order.row++) {
      at = page.find(order.objectId(), order.alertId(), at + 1);
      if (at < 0) {
        break;
      }
      reader.copy(at, order.found, order.row);
    }
    if (order.row == size) {
      done.put(order.order.shard(), order.found.finish());
    } else if (order.row > first) {
      open.add(order);
    }
  }
}
