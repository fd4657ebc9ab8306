package skytile.serve.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import skytile.cluster.FeatureLevel;
import skytile.save.consumers.CoordinatorState.Write;
import skytile.save.ledger.Command;
import skytile.save.ledger.LedgerStateMachine;
import skytile.world.Futures;
import skytile.world.World;

/** A cluster's store, which is in its log. Only the log's leader can use it. */
public record LoggedCoordinatorStore(World world, LedgerStateMachine stateMachine)
    implements CoordinatorStore {
  @Override
  public CompletableFuture<Write> claim() {
    return Futures.on(
        world.loop(),
        () ->
            record(Write.claim(world.random().nextLong()))
                .thenCompose(
                    hasCounted ->
                        hasCounted
                            ? completedFuture(stateMachine.ledger().consumers().whole())
                            : Futures.unavailable("another node has claimed them")));
  }

  @Override
  public CompletableFuture<Boolean> write(Write write) {
    return Futures.on(world.loop(), () -> record(write));
  }

  private CompletableFuture<Boolean> record(Write write) {
    if (!stateMachine.leads() || !stateMachine.ledger().has(FeatureLevel.TIMELINES)) {
      return LedgerStateMachine.notLeading();
    }
    return stateMachine
        .record(new Command.Coordinate(write))
        .thenApply(_ -> stateMachine.ledger().consumers().hasCounted(write));
  }
}
