package skytile.save.register;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.exposure.DecidedExposure;
import skytile.exposure.HistoryDigest;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.ledger.RegisterView;
import skytile.save.ledger.RowQuery;
import skytile.world.Futures;
import skytile.world.Watch;
import skytile.world.World;

/**
 * A node's or a mirror's register, as its tiles depend on it: no shard is served past {@link
 * #through}, and none counts as synced past {@link #synced}. The control thread owns this.
 */
public final class RegisterKeeper {
  /** How long a read must keep failing before a file counts as damaged. */
  public static final Duration LASTING = Timeouts.LASTING;

  private static final Logger LOG = LoggerFactory.getLogger(RegisterKeeper.class);

  private final World world;
  private final RegisterStore store;
  private final PageRepairs repairs;
  private final SkyIndex sky;
  private final Watch watch;
  private final List<Runnable> listeners = new ArrayList<>();
  private CompletableFuture<Void> syncing = completedFuture(null);
  private volatile long through;

  /**
   * Prepares to keep it.
   *
   * @param source of the rows of damaged pages
   */
  public RegisterKeeper(World world, RegisterStore store, RegisterSource source) {
    this.world = world;
    this.store = store;
    this.watch = new Watch(world.loop());
    this.repairs = new PageRepairs(world, store, source, this::changed);
    this.sky = new SkyIndex(store, this::through, world.files(), world.background());
  }

  public RegisterStore store() {
    return store;
  }

  public SkyIndex sky() {
    return sky;
  }

  /** Says that what the store has loaded is of the survey's history. */
  public void accept() {
    through = store.end().exposureId();
    repairs.findGaps();
    changed();
  }

  /** The last exposure that it has, once it is accepted. Any thread may ask. */
  public long through() {
    return through;
  }

  /** What the log may forget for this copy's part. While it is damaged that is nothing. */
  public long synced() {
    return repairs.isWhole() ? Math.min(through, store.syncedThrough()) : 0;
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  public Watch watch() {
    return watch;
  }

  /**
   * The rows count at once. The future holds the next ones back while a page waits for the disk.
   */
  public CompletableFuture<Void> append(List<RegisterRow> rows) {
    CompletableFuture<Void> room = store.isSyncDue() ? syncing : completedFuture(null);
    store.append(rows);
    noteAppended();
    syncWhile(store::isSyncDue);
    return room;
  }

  /** Lets the tiles go on to the rows that the store has been given. */
  public void noteAppended() {
    through = store.end().exposureId();
    changed();
  }

  /** As {@link RegisterStore#publish}. */
  public void publish(Map<Long, Double> waitSeconds, long publishedThrough) {
    store.publish(waitSeconds, publishedThrough);
    syncWhile(store::isSyncDue);
  }

  /** Starts to sync, without waiting for the tiles' next flush. */
  public void syncSoon() {
    syncWhile(() -> !store.isSynced() && !store.isTailUnread());
  }

  private void syncWhile(BooleanSupplier isDue) {
    if (syncing.isDone() && isDue.getAsBoolean()) {
      syncing = new CompletableFuture<>();
      sync(isDue, true);
    }
  }

  private void sync(BooleanSupplier isDue, boolean isFirstTry) {
    Futures.listen(
        world.loop(),
        CompletableFuture.runAsync(store::sync, world.files()),
        _ -> {
          syncing.complete(null);
          changed();
          syncWhile(isDue);
        },
        failure -> {
          if (isFirstTry) {
            LOG.warn("the register cannot be written, and waits: {}", failure.toString());
          }
          world.loop().schedule(Timeouts.LATE, () -> sync(isDue, false));
        });
  }

  /** Completes once it has this exposure, or soon fails as Unavailable. Any thread may call. */
  public CompletableFuture<Void> reach(long exposureId) {
    return through >= exposureId
        ? completedFuture(null)
        : Futures.on(world.loop(), () -> watch.until(() -> through >= exposureId, Timeouts.SILENT))
            .thenCompose(
                met ->
                    met
                        ? completedFuture(null)
                        : Futures.unavailable("the register is still being copied"));
  }

  /** The same, and the exposure's row is then on disk. It completes on the control thread. */
  public CompletableFuture<Void> persist(long exposureId) {
    return Futures.handOver(
        world.loop(), reach(exposureId).thenRunAsync(store::sync, world.background()));
  }

  /** As {@link SkyIndex#riders}, once it has that exposure. Any thread may call. */
  public CompletableFuture<List<Rider.Carried>> riders(long exposureId) {
    return reach(exposureId)
        .thenCompose(_ -> sky.load())
        .thenApplyAsync(_ -> sky.riders(exposureId), world.queries());
  }

  /** This copy alone, whether it is accepted or not. */
  public RegisterView view(double matchRadiusArcsec) {
    return new RegisterView(
        HistoryDigest.origin(matchRadiusArcsec), store.end().exposureId(), this::read);
  }

  private CompletableFuture<List<DecidedExposure>> read(RowQuery query) {
    return store
        .fromTail(query)
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () ->
                Futures.handOver(
                    world.loop(),
                    CompletableFuture.supplyAsync(() -> store.exposures(query), world.queries())));
  }

  private void changed() {
    var _ = sky.load();
    watch.signal();
    listeners.forEach(Runnable::run);
  }
}
