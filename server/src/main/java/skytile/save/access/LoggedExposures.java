package skytile.save.access;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Charter;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.exposure.Decision;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Slice;
import skytile.save.files.FileName;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Payload;
import skytile.save.log.ReplicatedLog;
import skytile.world.Unavailable;
import skytile.world.World;

/** The exposures that a voter's log holds. The control thread owns this. */
public final class LoggedExposures implements HeldExposures {
  /** Good only if the log names these very rows, and this very file as their decision. */
  private record Early(
      ExposureRecord rows, Payload.InFile decision, CompletableFuture<List<Optional<Slice>>> cut) {
    boolean isOf(HeldExposure held) {
      return rows.id() == held.exposure().id()
          && rows.hash().equals(held.exposure().hash())
          && held.decision()
              .equals(Optional.of(new HeldExposure.Part(decision, 0, decision.bytes())));
    }
  }

  /**
   * A replica hears of a decision from the leader, and may ask a follower that has yet to apply it.
   */
  private static final Duration WAIT_FOR_COMMIT = Timeouts.LATE.dividedBy(4);

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ReplicatedLog log;
  private long cutThrough;
  private Optional<Early> early = Optional.empty();

  public LoggedExposures(
      World world, Peers peers, LedgerStateMachine stateMachine, ReplicatedLog log) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.log = log;
    peers.handleOnLoop(SharedCuts.GetHeld.class, ask -> find(ask.exposure()));
  }

  private CompletableFuture<HeldExposure> find(Lineage exposure) {
    long id = exposure.exposureId();
    return stateMachine
        .watch()
        .until(() -> canServe(id - 1, exposure) || !log.waitingFor().isEmpty(), WAIT_FOR_COMMIT)
        .thenApply(
            _ ->
                stateMachine.ledger().held(id - 1, id, 1, 0).stream()
                    .filter(_ -> canServe(id - 1, exposure))
                    .findAny()
                    .orElseThrow(() -> new Unavailable("this voter's log lacks exposure " + id)));
  }

  /**
   * Cuts the next exposure while its decision is being synced and logged, if replicas wait for it
   * here. In a backlog they may turn to another voter.
   */
  public void foresee(FileName name, byte[] bytes) {
    Ledger ledger = stateMachine.ledger();
    List<HeldExposure> next =
        ledger.held(ledger.lastDecided(), name.exposureId(), 2, Integer.MAX_VALUE);
    Payload.InFile file = new Payload.InFile(name, bytes.length);
    if (name.kind() == FileName.Kind.DECISIONS
        && cutThrough >= ledger.lastDecided()
        && ledger.lastSaved() == name.exposureId()
        && next.size() == 1
        && next.getFirst().exposure().id() == name.exposureId()
        && early.filter(one -> one.decision().equals(file) || !one.cut().isDone()).isEmpty()) {
      var decision =
          CompletableFuture.supplyAsync(() -> ExposureFile.decodeDecision(bytes), world.workers());
      early =
          Optional.of(
              new Early(next.getFirst().exposure(), file, cutWith(next.getFirst(), decision)));
    }
  }

  @Override
  public CompletableFuture<List<Held>> next(
      long after, Lineage within, int maxExposures, int maxDetections) {
    return stateMachine
        .watch()
        .until(() -> canServe(after, within) || !log.waitingFor().isEmpty(), WAIT_FOR_COMMIT)
        .thenApply(
            _ -> {
              Ledger ledger = stateMachine.ledger();
              if (!canServe(after, within)) {
                throw new Unavailable("this voter's log is behind");
              }
              long through = Math.min(ledger.lastDecided(), within.exposureId());
              return ledger.holdsAllAfter(after)
                  ? ledger.held(after, through, maxExposures, maxDetections).stream()
                      .map(this::held)
                      .toList()
                  : List.of();
            });
  }

  private boolean canServe(long after, Lineage within) {
    Ledger ledger = stateMachine.ledger();
    return ledger.lastDecided() > after && ledger.register().continues(within);
  }

  private Held held(HeldExposure held) {
    Ledger ledger = stateMachine.ledger();
    return new Held(
        ledger.register().lineage(held.exposure().id()),
        held.exposure().bulk(),
        ledger.map().orElseThrow().charter().shards(),
        () -> cut(held));
  }

  private CompletableFuture<List<Optional<Slice>>> cut(HeldExposure held) {
    cutThrough = Math.max(cutThrough, held.exposure().id());
    Optional<Early> foreseen = early.filter(one -> one.isOf(held));
    early = early.filter(one -> one.rows().id() > held.exposure().id());
    return foreseen
        .map(Early::cut)
        .filter(one -> !one.isCompletedExceptionally())
        .orElseGet(() -> cutWith(held, stateMachine.payloads().decision(held)));
  }

  private CompletableFuture<List<Optional<Slice>>> cutWith(
      HeldExposure held, CompletableFuture<Decision> decision) {
    Charter charter = stateMachine.ledger().map().orElseThrow().charter();
    return stateMachine
        .payloads()
        .exposure(held)
        .thenCombineAsync(
            decision, (rows, decided) -> Slicer.cut(charter, rows, decided), world.workers());
  }
}
