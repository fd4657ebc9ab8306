package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.exposure.Rider;
import skytile.world.BadInput;
import skytile.world.Futures;

/**
 * The leader's side of the {@link Outlook}: it logs riders, and tells what is logged. The control
 * thread owns it.
 */
public final class OutlookService {
  /** The outlook after a quorum read, for a reader whose last one had this mark. */
  public record GetOutlook(long known) implements Request<Outlook> {}

  /**
   * Logs those that are not logged. If one cannot be, it logs none and fails as {@code BadInput}.
   */
  public record AddRiders(List<Rider> riders) implements Request<Outlook> {}

  /** The withdrawals of the exposures in a range, after a quorum read. */
  public record GetWithdrawals(long first, long last) implements Request<List<LoggedWithdrawal>> {}

  private final LedgerStateMachine stateMachine;

  public OutlookService(LedgerStateMachine stateMachine, Peers peers, TimelineService timelines) {
    this.stateMachine = stateMachine;
    peers.handleOnLoop(
        GetOutlook.class,
        ask -> timelines.whenSettled(() -> completedFuture(outlook().forReaderOf(ask.known()))));
    peers.handleOnLoop(
        AddRiders.class,
        ask ->
            timelines.whenSettled(
                () -> requireStored(ask.riders()).thenCompose(_ -> add(ask.riders()))));
    peers.handleOnLoop(
        GetWithdrawals.class,
        ask -> stateMachine.whenCurrent(() -> completedFuture(withdrawals(ask))));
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
}
