package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Rider;
import skytile.save.log.ReplicatedLog;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * The leader's side of the {@link Outlook}: it logs losses and riders, and tells what is logged.
 * The control thread owns it.
 */
public final class OutlookService {
  /** The outlook, after a quorum read. */
  public record GetOutlook() implements Request<Outlook> {}

  /**
   * Logs those that are not logged. If one cannot be, it logs none and fails as {@code BadInput}.
   */
  public record AddRiders(List<Rider> riders) implements Request<Outlook> {}

  /** The withdrawals of the exposures in a range, after a quorum read. */
  public record GetWithdrawals(long first, long last) implements Request<List<LoggedWithdrawal>> {}

  /** The operator's word that the last loss took the exposures up to this one. */
  public record StateLastLost(long exposureId) implements Request<Outlook> {}

  private final Scheduler loop;
  private final LedgerStateMachine stateMachine;
  private final ReplicatedLog log;
  private boolean isNoting;

  /** The go-ons that this node has led after while the level was too low, and since when. */
  private int earlyGoOns;

  private Optional<Loss> early = Optional.empty();

  /**
   * The go-ons and cuts, however old, that it has met below that level, and a bound on them all.
   */
  private int unloggedLosses;

  private Optional<Loss> anyUnlogged = Optional.empty();

  public OutlookService(
      Scheduler loop, LedgerStateMachine stateMachine, Peers peers, ReplicatedLog log) {
    this.loop = loop;
    this.stateMachine = stateMachine;
    this.log = log;
    stateMachine.onChange(this::noteEarlyLoss);
    stateMachine.onChange(this::boundUnloggedLosses);
    stateMachine.onChange(this::noteLoss);
    peers.handleOnLoop(GetOutlook.class, _ -> whenNoted(() -> completedFuture(outlook())));
    peers.handleOnLoop(
        AddRiders.class,
        ask -> whenNoted(() -> requireStored(ask.riders()).thenCompose(_ -> add(ask.riders()))));
    peers.handleOnLoop(
        GetWithdrawals.class,
        ask -> stateMachine.whenCurrent(() -> completedFuture(withdrawals(ask))));
    peers.handleOnLoop(StateLastLost.class, ask -> whenNoted(() -> lostThrough(ask.exposureId())));
  }

  /** Whether a loss has yet to be logged, so that nothing may be saved. */
  boolean isLossUnnoted() {
    return stateMachine.ledger().has(FeatureLevel.EDITIONS)
        && !stateMachine.ledger().losses().areNoted(goOns());
  }

  /** Below the level that logs losses, the go-on that this process has seen, if there is one. */
  List<Loss> unloggable() {
    return early.stream().toList();
  }

  /** Whether a loss that was too early to be logged may have taken another exposure of this id. */
  boolean mayReplaceUnlogged(ExposureRecord next) {
    return anyUnlogged.filter(loss -> loss.mayHaveTaken(next)).isPresent();
  }

  /** Nothing tells when those were, but it was before now. */
  private void boundUnloggedLosses() {
    int count = goOns() + stateMachine.ledger().cuts();
    if (stateMachine.ledger().has(FeatureLevel.EDITIONS)) {
      anyUnlogged = Optional.empty();
    } else if (stateMachine.leads() && count > unloggedLosses) {
      unloggedLosses = count;
      anyUnlogged = Optional.of(now());
    }
  }

  /** The level may rise weeks later, and what was taken meanwhile cannot have been lost. */
  private void noteEarlyLoss() {
    if (stateMachine.ledger().has(FeatureLevel.EDITIONS)) {
      early = early.filter(_ -> !stateMachine.ledger().losses().areNoted(0));
    } else if (goOns() > Math.max(earlyGoOns, goOnsAtStart())) {
      earlyGoOns = goOns();
      early = Optional.of(now());
    }
  }

  private Loss now() {
    return Loss.at(loop.currentTimeMillis(), 0);
  }

  private int goOns() {
    return ReplicatedLog.goOns(stateMachine.term());
  }

  private int goOnsAtStart() {
    return ReplicatedLog.goOns(log.termAtStart());
  }

  private void noteLoss() {
    if (stateMachine.leads() && isLossUnnoted() && !isNoting) {
      isNoting = true;
      double mjd = early.filter(_ -> earlyGoOns == goOns()).orElseGet(this::now).mjd();
      Futures.whenDone(
          stateMachine.record(new Command.NoteLoss(goOns(), goOnsAtStart(), mjd)),
          () ->
              loop.schedule(
                  Timeouts.RETRY,
                  () -> {
                    isNoting = false;
                    noteLoss();
                  }));
    }
  }

  private CompletableFuture<Outlook> whenNoted(Supplier<CompletableFuture<Outlook>> step) {
    return stateMachine.whenCurrent(
        () ->
            stateMachine.ledger().has(FeatureLevel.EDITIONS) && !isLossUnnoted()
                ? step.get()
                : Futures.unavailable("the leader has yet to log a loss, or the feature level"));
  }

  private List<LoggedWithdrawal> withdrawals(GetWithdrawals ask) {
    Ledger ledger = stateMachine.ledger();
    return LoggedWithdrawal.among(
        ledger.register().riders(), ledger.riders().all(), ask.first(), ask.last());
  }

  private Outlook outlook() {
    return stateMachine.ledger().outlook();
  }

  /** The ledger has no row below its base, and the asker's look-up may be from long ago. */
  private CompletableFuture<?> requireStored(List<Rider> orders) {
    Ledger ledger = stateMachine.ledger();
    List<CompletableFuture<Void>> checks = new ArrayList<>();
    for (Rider order : ledger.riders().unlogged(orders)) {
      if (order instanceof Rider.Withdrawal of
          && of.exposureId() < ledger.register().start().exposureId()) {
        checks.add(
            stateMachine
                .register()
                .records(RowQuery.latest(of.exposureId(), 1))
                .thenAccept(
                    rows ->
                        BadInput.require(
                            rows.stream().anyMatch(of::isOf), WaitingRiders.unsaved(of))));
      }
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Outlook> add(List<Rider> added) {
    return areLogged(added) && stateMachine.ledger().riders().placeToLeave(added).isEmpty()
        ? completedFuture(outlook())
        : stateMachine
            .record(new Command.Ride(added))
            .thenCompose(
                _ ->
                    areLogged(added)
                        ? completedFuture(outlook())
                        : Futures.unavailable("the ledger changed meanwhile"));
  }

  /** Throws {@link BadInput} if they are not, and cannot be. */
  private boolean areLogged(List<Rider> added) {
    WaitingRiders riders = stateMachine.ledger().riders();
    riders
        .objection(added)
        .ifPresent(
            why -> {
              throw new BadInput(why);
            });
    return riders.unlogged(added).isEmpty();
  }

  private CompletableFuture<Outlook> lostThrough(long exposureId) {
    BadInput.require(
        !outlook().losses().isEmpty(),
        "no go-on or restore has lost an exposure of this survey, so there is no last lost id");
    return stateMachine.record(new Command.LostThrough(exposureId)).thenApply(_ -> outlook());
  }
}
