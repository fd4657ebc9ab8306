package skytile.save.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterKeeper;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterStore;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Keeps the register on this node's disk up with the log, while the node has shards or a vote. It
 * loads the register, has it proved against the log, and then appends each decided exposure, and
 * later its wait. A first copy is the same, from further back. The control thread owns this.
 */
public final class RegisterFollower {
  private static final Logger LOG = LoggerFactory.getLogger(RegisterFollower.class);

  private final int self;
  private final World world;
  private final Scheduler loop;
  private final LedgerClient ledger;
  private final RegisterKeeper keeper;
  private final RegisterStore store;
  private final RegisterSource source;
  private final long startNanos;
  private BooleanSupplier holdsShards = () -> false;
  private boolean isCleared;
  private boolean isLoaded;
  private boolean isUnreadable;
  private boolean isProved;
  private boolean isBusy;
  private boolean asksForWaits;

  public RegisterFollower(
      int self, World world, LedgerClient ledger, RegisterKeeper keeper, RegisterSource source) {
    this.self = self;
    this.world = world;
    this.loop = world.loop();
    this.ledger = ledger;
    this.keeper = keeper;
    this.store = keeper.store();
    this.source = source;
    this.startNanos = loop.nanoTime();
  }

  /** Until the shards are cleared for use, the register is only read. */
  public void start(CompletableFuture<Void> shardsCleared, LocalTiles tiles) {
    holdsShards = () -> !tiles.replicas().isEmpty();
    Futures.listen(loop, shardsCleared, _ -> isCleared = true, _ -> {});
    ledger.decided().onAdvance(this::advance);
    loop.every(Timeouts.HEARTBEAT, this::tick);
    loop.every(Timeouts.HEARTBEAT, this::askForWaits);
    advance();
  }

  /**
   * Where the register ends, once it has been loaded. A tail whose reads keep failing is passed
   * over only where other voters vouch for the log: a lone voter's disk is the one witness of a
   * loss.
   */
  public Optional<Lineage> end() {
    boolean hasOtherVoters = ledger.map().filter(map -> map.voters().size() > 1).isPresent();
    return isLoaded && (!isUnreadable || hasOtherVoters)
        ? Optional.of(store.end())
        : Optional.empty();
  }

  /** The leader may need the rows of an unread tail before it can confirm any node's history. */
  private void tick() {
    if (!isBusy && store.isTailUnread() && !mayUse()) {
      run(load());
    } else {
      advance();
    }
  }

  private boolean mayUse() {
    return isCleared && ledger.decided().isKnown();
  }

  private void advance() {
    if (isBusy) {
      return;
    }
    if (!isLoaded) {
      run(load());
    } else if (!mayUse() || !isWanted()) {
      return;
    } else if (!isProved) {
      run(prove());
    } else if (keeper.through() < ledger.decided().last()) {
      run(
          Futures.handOver(loop, source.rows(keeper.through(), ledger.decided().lineage()))
              .thenCompose(keeper::append));
    } else if (store.isTailUnread()) {
      run(keeper.append(List.of()));
    }
  }

  /** A load may have put shards where the map has none, and they move only once they are proved. */
  private boolean isWanted() {
    return ledger
        .map()
        .filter(
            map ->
                map.voters().contains(self)
                    || !map.shardsOf(self).isEmpty()
                    || holdsShards.getAsBoolean())
        .isPresent();
  }

  /** A tail that could not be read may be the last copy, so it is tried after each failure. */
  private void run(CompletableFuture<Void> step) {
    isBusy = true;
    Futures.listen(
        loop,
        step,
        _ -> {
          isBusy = false;
          advance();
        },
        failure -> {
          if (!(failure instanceof Unavailable || failure instanceof UncheckedIOException)) {
            throw failure instanceof BadInput refusal
                ? refusal
                : new IllegalStateException(failure);
          }
          LOG.debug("the register waits: {}", failure.toString());
          isBusy = false;
          isLoaded &= !store.isTailUnread() && !(failure instanceof UncheckedIOException);
        });
  }

  private CompletableFuture<Void> load() {
    isProved = false;
    return Futures.handOver(loop, CompletableFuture.runAsync(store::load, world.files()))
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof UncheckedIOException
                        && store.isListed()
                        && loop.hasPassed(RegisterKeeper.LASTING, startNanos)
                    ? completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .thenAccept(
            wasRead -> {
              isUnreadable = !wasRead;
              isLoaded = true;
            });
  }

  /**
   * The leader has confirmed the shards by now. Rows past them that the log has lost have given no
   * alert here, so they are set aside, and do not stop the node.
   */
  private CompletableFuture<Void> prove() {
    return keeper
        .view(ledger.map().orElseThrow().charter().matchRadiusArcsec())
        .sharedWith(id -> Futures.handOver(loop, ledger.digestAsOf(id)))
        .thenCompose(
            shared ->
                shared == store.end().exposureId()
                    ? completedFuture(null)
                    : Futures.handOver(
                        loop,
                        CompletableFuture.runAsync(() -> store.cutAfter(shared), world.files())))
        .thenRun(
            () -> {
              isProved = true;
              keeper.accept();
            });
  }

  private void askForWaits() {
    long published = Math.min(ledger.lastWatermarks().lastPublished(), keeper.through());
    if (isProved && !asksForWaits && store.publishedThrough() < published) {
      asksForWaits = true;
      Futures.listen(
          loop,
          ledger.peekAtExposures(store.publishedThrough() + 1, DecidedExposures.PAGE),
          rows -> publish(rows, published),
          _ -> asksForWaits = false);
    }
  }

  private void publish(List<ExposureRecord> rows, long published) {
    asksForWaits = false;
    Map<Long, Double> waits = new HashMap<>();
    rows.forEach(row -> row.waitSeconds().ifPresent(seconds -> waits.put(row.id(), seconds)));
    keeper.publish(waits, rows.isEmpty() ? 0 : Math.min(published, rows.getLast().id()));
  }
}
