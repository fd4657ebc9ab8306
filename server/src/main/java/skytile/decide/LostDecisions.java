package skytile.decide;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.match.MatchBatch;
import skytile.match.MatchedBatch;
import skytile.match.Matcher;
import skytile.save.files.FileName;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.world.Futures;
import skytile.world.Network.Lane;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Works out again a file of decisions that no node has. A decision is a function of the rows, and
 * of the tiles as the exposure before left them. The result counts only if it has the hash in the
 * file's name, so no decision is ever revised. The control thread owns this.
 */
public final class LostDecisions {
  /** Asks the leader to do it for a keeper that does not vote, and so has no ledger. */
  public record RedoDecisions(FileName name) implements Request<byte[]> {
    @Override
    public Lane lane() {
      return Lane.SAVING;
    }
  }

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final Matcher matcher;
  private final Function<RedoDecisions, CompletableFuture<byte[]>> askLeader;
  private long triedNanos;

  public LostDecisions(
      World world,
      Peers peers,
      LedgerStateMachine stateMachine,
      Matcher matcher,
      Function<RedoDecisions, CompletableFuture<byte[]>> askLeader) {
    this.askLeader = askLeader;
    this.world = world;
    this.stateMachine = stateMachine;
    this.matcher = matcher;
    this.triedNanos = world.loop().nanoTime();
    peers.handleOnLoop(RedoDecisions.class, request -> redoHere(request.name()));
  }

  /** The file's bytes. */
  public CompletableFuture<byte[]> redo(FileName name) {
    return name.kind() == FileName.Kind.DECISIONS
            && stateMachine.ledger().custody().find(name).isEmpty()
        ? askLeader.apply(new RedoDecisions(name))
        : redoHere(name);
  }

  /** It rests after a try that fails, since each costs as much as deciding. */
  private CompletableFuture<byte[]> redoHere(FileName name) {
    Ledger ledger = stateMachine.ledger();
    List<HeldExposure> held =
        ledger.held(0, name.exposureId(), Integer.MAX_VALUE, Integer.MAX_VALUE);
    List<HeldExposure> batch =
        held.stream()
            .filter(one -> one.files().stream().anyMatch(file -> file.name().equals(name)))
            .toList();
    if (name.kind() != FileName.Kind.DECISIONS
        || batch.isEmpty()
        || !world.loop().hasPassed(Timeouts.SILENT, triedNanos)) {
      return Futures.unavailable(name + " cannot be worked out now");
    }
    int before = held.indexOf(batch.getFirst());
    long after =
        before == 0 ? ledger.register().start().exposureId() : held.get(before - 1).exposure().id();
    MatchBatch again =
        new MatchBatch(
            world.random().nextLong(),
            ledger.map().orElseThrow().charter(),
            after,
            List.of(),
            batch.stream().map(MatchBatch.Rows::of).toList(),
            Optional.empty());
    CompletableFuture<byte[]> redone =
        matcher
            .match(again, Optional.empty())
            .thenApply(MatchedBatch.class::cast) // it follows no batch that could hold it up
            .thenApplyAsync(
                made -> {
                  if (!name.matches(made.file())) {
                    throw new Unavailable(name + " comes out differently now");
                  }
                  return made.file();
                },
                world.workers());
    Futures.listen(world.loop(), redone, _ -> {}, _ -> triedNanos = world.loop().nanoTime());
    return redone;
  }
}
