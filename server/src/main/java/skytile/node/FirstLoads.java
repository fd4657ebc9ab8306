package skytile.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.node.GoOnProcedure.Survivor;
import skytile.serve.backup.BackupContents;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Compares what the nodes of a cluster that is not founded yet were loaded or restored with. A node
 * deletes its {@link BackupContents} before it uses its shards, so none that has run passes as
 * loaded.
 */
public final class FirstLoads {
  /**
   * Only a node that is loaded asks this, and only before there is a feature level. A node of an
   * earlier release fails the call, and with it the go-on, which that release would refuse too.
   */
  public record GetLoad() implements Request<UnusedLoad> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }
  }

  /** What a node would found the cluster on. */
  public record UnusedLoad(Optional<BackupContents> contents) {}

  private final World world;
  private final Peers peers;
  private final Disk shards;
  private final List<Integer> firstVoters;

  FirstLoads(World world, Peers peers, Disk shards, List<Integer> firstVoters) {
    this.world = world;
    this.peers = peers;
    this.shards = shards;
    this.firstVoters = firstVoters;
    peers.handle(GetLoad.class, _ -> own().thenApply(UnusedLoad::new));
  }

  /** Whether all would fit the founding, whichever voter among them comes to lead. */
  CompletableFuture<Boolean> areAlike(List<Survivor> survivors) {
    return own()
        .thenComposeAsync(
            own -> own.map(it -> allHave(it, survivors)).orElseGet(() -> completedFuture(false)),
            world.loop());
  }

  private CompletableFuture<Optional<BackupContents>> own() {
    return CompletableFuture.supplyAsync(() -> BackupContents.read(shards), world.background());
  }

  private CompletableFuture<Boolean> allHave(BackupContents load, List<Survivor> survivors) {
    return Futures.all(
            survivors.stream()
                .filter(it -> it.history().furthest() > 0 || firstVoters.contains(it.node()))
                .map(it -> has(load, it))
                .toList())
        .thenApply(answers -> !answers.contains(false));
  }

  /** One that cannot found may have been spared the register. It is checked after the founding. */
  private boolean isAlike(BackupContents theirs, BackupContents load, Survivor node) {
    return firstVoters.contains(node.node())
        ? theirs.isOfSameExposures(load)
        : theirs.through() == load.through();
  }

  private CompletableFuture<Boolean> has(BackupContents load, Survivor node) {
    return peers
        .call(node.node(), new GetLoad(), Timeouts.SLOW)
        .thenApply(
            theirs ->
                node.history().furthest() <= load.through()
                    && theirs
                        .contents()
                        .filter(it -> isAlike(it, load, node) && it.fits(load.charter()))
                        .isPresent());
  }
}
