package skytile.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.node.settings.Settings;
import skytile.save.ledger.Command;
import skytile.save.ledger.Loss;
import skytile.save.log.ReplicatedLog;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Gathers the machines' {@link LossRecord}s for the founding of a restored cluster. Its first
 * leader may have been down, or no voter, when the others recorded a loss. Later would be too late,
 * since each exposure counts the losses as it is saved.
 */
public final class FoundersLosses {
  /** Asked only for a founding at this release's feature level, which needs it on every node. */
  public record GetRecordedLosses() implements Request<List<Loss>> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }
  }

  private record Answer(int node, List<Loss> losses) {}

  private static final Logger LOG = LoggerFactory.getLogger(FoundersLosses.class);

  private final World world;
  private final Peers peers;
  private final ReplicatedLog log;

  FoundersLosses(World world, Peers peers, ReplicatedLog log, Settings settings) {
    this.log = log;
    this.world = world;
    this.peers = peers;
    peers.handle(
        GetRecordedLosses.class,
        _ -> CompletableFuture.supplyAsync(() -> recorded(settings), world.background()));
  }

  private static List<Loss> recorded(Settings settings) {
    try {
      return LossRecord.ofFormerClusters(settings);
    } catch (IOException e) {
      throw new Unavailable("its run-dir cannot be read: " + e);
    }
  }

  /** For the control thread. Fails as {@link Unavailable} unless most voters answer. */
  CompletableFuture<Command.Found> addTo(Command.Found entry) {
    if (entry.restored().filter(it -> !it.losses().isEmpty()).isEmpty()) {
      return completedFuture(entry);
    }
    var asked = entry.map().members().stream().map(member -> ask(member.id())).toList();
    return Futures.handOver(world.loop(), Futures.all(asked))
        .thenApply(all -> with(entry, all.stream().flatMap(Optional::stream).toList()));
  }

  private CompletableFuture<Optional<Answer>> ask(int node) {
    return peers
        .call(node, new GetRecordedLosses(), Timeouts.ANSWER)
        .thenApply(losses -> Optional.of(new Answer(node, losses)))
        .exceptionally(
            failure -> {
              LOG.warn(
                  "node {} gave no record of earlier losses: {}",
                  node,
                  Futures.cause(failure).getMessage());
              return Optional.empty();
            });
  }

  private Command.Found with(Command.Found entry, List<Answer> answers) {
    var voters = log.voters();
    if (2 * answers.stream().filter(it -> voters.contains(it.node())).count() <= voters.size()) {
      throw new Unavailable("too few voters gave their record of losses");
    }
    List<Loss> recorded = answers.stream().flatMap(it -> it.losses().stream()).toList();
    return new Command.Found(
        entry.map(), entry.base(), entry.restored().map(it -> it.knowingBeforeLast(recorded)));
  }
}
