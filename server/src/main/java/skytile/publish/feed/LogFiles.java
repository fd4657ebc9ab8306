package skytile.publish.feed;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.exposure.ContentHash;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Register;
import skytile.world.Futures;

/** A cluster's exposure files, from any voter, this node's own first. */
public final class LogFiles implements ExposureFiles {
  public record AwaitSaved(long after) implements Request<Optional<ExposureRecord>> {}

  public record GetRows(long exposureId, ContentHash hash) implements Request.Live<Stored> {}

  public record GetDecision(Lineage exposure) implements Request.Live<Stored> {}

  private static final Duration LONG_POLL = Duration.ofSeconds(1);

  /** A follower learns of a commit just after the leader, which told the asker. */
  private static final Duration WAIT_FOR_COMMIT = Duration.ofMillis(250);

  private final LedgerStateMachine stateMachine;
  private final ReplicaCalls voters;

  public LogFiles(LedgerStateMachine stateMachine, Peers peers, ReplicaCalls voters) {
    this.stateMachine = stateMachine;
    this.voters = voters;
    peers.handleOnLoop(AwaitSaved.class, ask -> nextSaved(ask.after()));
    peers.handleOnLoop(GetRows.class, this::readRows);
    peers.handleOnLoop(GetDecision.class, this::readDecision);
  }

  @Override
  public CompletableFuture<Optional<ExposureRecord>> awaitSaved(long after) {
    return ask(new AwaitSaved(after));
  }

  @Override
  public CompletableFuture<Stored> rows(ExposureRecord exposure) {
    return ask(new GetRows(exposure.id(), exposure.hash()));
  }

  @Override
  public CompletableFuture<Stored> decision(DecidedExposure exposure) {
    return ask(new GetDecision(Lineage.of(exposure)));
  }

  private <R> CompletableFuture<R> ask(Request<R> request) {
    return voters.askVoter(ReplicaCalls.Patience.USUAL, request);
  }

  private CompletableFuture<Optional<ExposureRecord>> nextSaved(long after) {
    if (stateMachine.ledger().map().isEmpty()) {
      return Futures.unavailable("this node has no log");
    }
    return stateMachine
        .watch()
        .until(() -> stateMachine.ledger().lastSaved() > after, LONG_POLL)
        .thenApply(_ -> register().between(after, Long.MAX_VALUE, 1).stream().findFirst());
  }

  private CompletableFuture<Stored> readRows(GetRows ask) {
    return read(
        ask.exposureId(),
        () ->
            register()
                .find(ask.exposureId())
                .filter(it -> it.hash().equals(ask.hash()))
                .isPresent(),
        stateMachine.payloads()::rowsFile);
  }

  private CompletableFuture<Stored> readDecision(GetDecision ask) {
    return read(
        ask.exposure().exposureId(),
        () -> register().continues(ask.exposure()),
        stateMachine.payloads()::decisionFile);
  }

  private CompletableFuture<Stored> read(
      long id,
      BooleanSupplier isCommitted,
      Function<HeldExposure, CompletableFuture<byte[]>> file) {
    return stateMachine
        .watch()
        .until(
            () -> id <= register().start().exposureId() || isCommitted.getAsBoolean(),
            WAIT_FOR_COMMIT)
        .thenCompose(
            met -> {
              if (!met) {
                return Futures.unavailable("this voter's log is behind");
              }
              Ledger ledger = stateMachine.ledger();
              List<HeldExposure> next = ledger.held(id - 1, Long.MAX_VALUE, 1, Integer.MAX_VALUE);
              long first =
                  next.isEmpty() ? ledger.lastSaved() + 1 : next.getFirst().exposure().id();
              return first > id
                  ? CompletableFuture.completedFuture(new Stored.Gone(first - 1))
                  : file.apply(next.getFirst()).thenApply(Stored.Held::new);
            });
  }

  private Register register() {
    return stateMachine.ledger().register();
  }
}
