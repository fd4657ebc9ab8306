package skytile.decide;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Timeouts;
import skytile.save.files.FileName;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Works out again a file of decisions that no node has. A decision is a function of the rows, and
 * of the tiles as the exposure before left them. The result counts only if it has the hash in the
 * file's name, so no decision is ever revised. The control thread owns this.
 */
public final class LostDecisions {
  private final World world;
  private final LedgerStateMachine stateMachine;
  private final Proposals proposals;
  private long triedNanos;

  public LostDecisions(World world, LedgerStateMachine stateMachine, Proposals proposals) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.proposals = proposals;
    this.triedNanos = world.loop().nanoTime();
  }

  /** The file's bytes. It rests after a try that fails, since each costs as much as deciding. */
  public CompletableFuture<byte[]> redo(FileName name) {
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
    Precedents past = new Precedents(after, List.of());
    List<Integer> recipes = batch.stream().map(one -> one.exposure().recipe()).toList();
    CompletableFuture<byte[]> redone =
        Futures.all(batch.stream().map(stateMachine.payloads()::exposure).toList())
            .thenComposeAsync(
                rows -> proposals.rule(ledger.map().orElseThrow().charter(), past, rows, recipes),
                world.loop())
            .thenApplyAsync(
                ruling -> {
                  ByteArrayOutputStream file = new ByteArrayOutputStream();
                  ruling.packed().forEach(one -> file.writeBytes(one.file()));
                  if (!name.matches(file.toByteArray())) {
                    throw new Unavailable(name + " comes out differently now");
                  }
                  return file.toByteArray();
                },
                world.workers());
    Futures.listen(world.loop(), redone, _ -> {}, _ -> triedNanos = world.loop().nanoTime());
    return redone;
  }
}
