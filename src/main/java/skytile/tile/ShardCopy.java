package skytile.tile;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import skytile.cluster.Replicas;
import skytile.cluster.Request;
import skytile.store.Store;
import skytile.store.Visit;
import skytile.world.Futures;

/**
 * Reads one shard, as of one exposure, from whichever replicas can give each page. A page that none
 * can give is asked for in smaller parts, so a shard survives damage on all its replicas as long as
 * each light curve is whole on one.
 */
public final class ShardCopy {
  private static final int FULL_PAGE = 1 << 15;
  private static final Replicas.Patience PATIENCE =
      new Replicas.Patience(Duration.ofSeconds(3), Duration.ofSeconds(5));

  private final Replicas replicas;
  private final Executor writer;
  private final int shard;
  private final long asOf;
  private final Store.Replacement into;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private int pageSize = FULL_PAGE;

  private ShardCopy(
      Replicas replicas, Executor writer, int shard, long asOf, Store.Replacement into) {
    this.replicas = replicas;
    this.writer = writer;
    this.shard = shard;
    this.asOf = asOf;
    this.into = into;
  }

  /** Fills the replacement, and leaves it to the caller to commit or close. */
  public static CompletableFuture<Void> run(
      Replicas replicas, Executor writer, int shard, long asOf, Store.Replacement into) {
    ShardCopy copy = new ShardCopy(replicas, writer, shard, asOf, into);
    copy.curves(0);
    return copy.done;
  }

  private void curves(long from) {
    page(
        new ShardPages.CopyCurves(shard, asOf, from, pageSize),
        () -> curves(from),
        page -> {
          if (page.next() == ShardPages.END) {
            visits(1);
          } else {
            into.addLightCurves(page.curves());
            curves(page.next());
          }
        });
  }

  private void visits(long from) {
    page(
        new ShardPages.CopyVisits(shard, asOf, from, pageSize),
        () -> visits(from),
        (List<Visit> page) -> {
          page.forEach(into::addVisit);
          if (page.isEmpty() || page.getLast().exposureId() == asOf) {
            done.complete(null);
          } else {
            visits(page.getLast().exposureId() + 1);
          }
        });
  }

  private <R> void page(Request<R> request, Runnable again, Consumer<R> write) {
    Futures.listen(
        replicas.ask(List.of(shard), PATIENCE, _ -> request),
        replies -> {
          pageSize = Math.min(FULL_PAGE, pageSize * 2);
          Futures.listen(
              CompletableFuture.runAsync(() -> write.accept(replies.getFirst()), writer),
              _ -> {},
              done::completeExceptionally);
        },
        failure -> {
          if (pageSize == 1) {
            done.completeExceptionally(failure);
          } else {
            pageSize = Math.max(1, pageSize / 16);
            again.run();
          }
        });
  }
}
