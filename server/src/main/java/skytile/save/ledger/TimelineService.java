package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.UploadReceipt;
import skytile.save.log.ReplicatedLog;
import skytile.world.Futures;
import skytile.world.World;

/** The leader's side of {@link Timelines}: it logs forks. The control thread owns it. */
public final class TimelineService {
  /** The timelines, after a quorum read. */
  public record GetTimelines() implements Request<Timelines> {}

  /** The operator's word that new exposures may take lost ids. It answers with what was before. */
  public record ReopenSurvey() implements Request<Timelines> {}

  /** The receipt of the exposure that go-on cut off, as long as its id is free. */
  public record GetCutReceipt(long exposureId) implements Request<Optional<UploadReceipt>> {}

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ReplicatedLog log;
  private boolean isLogging;

  /** The last timeline in which an upload was told to await the reopening. */
  private Optional<SurveyTimeline> heldUpIn = Optional.empty();

  public TimelineService(
      World world, LedgerStateMachine stateMachine, Peers peers, ReplicatedLog log) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.log = log;
    stateMachine.onChange(this::logFork);
    peers.handleOnLoop(GetTimelines.class, _ -> whenSettled(() -> completedFuture(timelines())));
    peers.handleOnLoop(ReopenSurvey.class, _ -> whenSettled(this::reopen));
    peers.handleOnLoop(
        GetCutReceipt.class,
        ask ->
            whenSettled(
                () -> completedFuture(stateMachine.ledger().receiptOfCut(ask.exposureId()))));
  }

  /** Whether this leader has a fork to log, before which it may save and announce nothing. */
  public boolean hasForkToLog() {
    return dueEntry(0).isPresent();
  }

  void heldUpAnUpload() {
    heldUpIn = Optional.of(timelines().current());
  }

  /**
   * For the status. A closed survey is no problem until it holds a sender up, as a trial never
   * does.
   */
  public Optional<String> problem() {
    return heldUpIn
        .filter(it -> it.equals(timelines().current()) && timelines().awaitsReopen())
        .map(
            it ->
                ("The survey forked after exposure %s, and has refused an upload without a receipt."
                        + " Once the lost exposures are back, or given up, run 'skytile reopen'.")
                    .formatted(it.forkedAfter()));
  }

  /** A quorum read, which fails while a fork has yet to be logged. */
  <T> CompletableFuture<T> whenSettled(Supplier<CompletableFuture<T>> step) {
    return stateMachine.whenCurrent(
        () ->
            hasForkToLog() ? Futures.unavailable("the leader has yet to log a fork") : step.get());
  }

  /** Members of release 4.1 know only losses, and all of those are logged before any timeline. */
  private Optional<Command> dueEntry(long id) {
    Ledger ledger = stateMachine.ledger();
    int goOns = ReplicatedLog.goOns(stateMachine.term());
    long millis = world.loop().currentTimeMillis();
    if (ledger.has(FeatureLevel.EDITIONS) && ledger.hasLossToNote(goOns)) {
      int goOnsAtStart = ReplicatedLog.goOns(log.termAtStart());
      return Optional.of(new Command.NoteLoss(goOns, goOnsAtStart, EarlierLoss.mjdAt(millis)));
    }
    var breaks = new Forks.Breaks(goOns, ledger.cuts(), log.reboots());
    return ledger.has(FeatureLevel.TIMELINES) && !ledger.accountsFor(breaks)
        ? Optional.of(new Command.BeginTimeline(id, millis, breaks))
        : Optional.empty();
  }

  private void logFork() {
    if (stateMachine.leads() && hasForkToLog() && !isLogging) {
      isLogging = true;
      Runnable again =
          () -> {
            isLogging = false;
            logFork();
          };
      Futures.listen(
          stateMachine.record(dueEntry(world.random().nextLong()).orElseThrow()),
          _ -> again.run(),
          _ -> world.loop().schedule(Timeouts.RETRY, again));
    }
  }

  private Timelines timelines() {
    return stateMachine.ledger().timelines();
  }

  private CompletableFuture<Timelines> reopen() {
    Timelines before = timelines();
    if (!before.awaitsReopen()) {
      return completedFuture(before);
    }
    return stateMachine
        .record(new Command.Reopen(before.current().id()))
        .thenCompose(
            _ ->
                timelines().awaitsReopen()
                    ? Futures.unavailable("the survey forked again meanwhile")
                    : completedFuture(before));
  }
}
