package skytile.serve.api;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.serve.http.Call;
import skytile.world.Disk;
import skytile.world.Futures;

/**
 * Finds the {@link EarlierRelease} that a restore left. A node that was added or emptied since has
 * none, so before its first upload it asks the others. Any thread may use it.
 */
public final class RestoreNote {
  /** Asks for the note on a node's own disk. */
  public record ReadRestoreNote() implements Request<Optional<EarlierRelease>> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(RestoreNote.class);

  private final Peers peers;
  private final Disk shards;
  private volatile Optional<EarlierRelease> note = Optional.empty();
  private volatile boolean isSettled;

  public RestoreNote(Peers peers, Disk shards, Executor reads) {
    this.peers = peers;
    this.shards = shards;
    peers.handle(
        ReadRestoreNote.class,
        _ -> CompletableFuture.supplyAsync(() -> EarlierRelease.read(shards), reads));
  }

  /** Blocks, until there is a note or most nodes have said that they have none. */
  Optional<EarlierRelease> get() {
    return isSettled ? note : find();
  }

  private Optional<EarlierRelease> find() {
    Optional<EarlierRelease> own = EarlierRelease.read(shards);
    List<Optional<EarlierRelease>> answers = own.isPresent() ? List.of(own) : askTheOthers();
    Optional<EarlierRelease> found = answers.stream().flatMap(Optional::stream).findFirst();
    if (found.isPresent()) {
      note = found;
    }
    if (found.isPresent() || 2 * (answers.size() + 1) > peers.known().size()) {
      isSettled = true;
    }
    found.filter(_ -> own.isEmpty()).ifPresent(this::keep);
    return found;
  }

  private List<Optional<EarlierRelease>> askTheOthers() {
    List<CompletableFuture<List<Optional<EarlierRelease>>>> calls =
        peers.known().stream()
            .filter(node -> node.id() != peers.self())
            .map(node -> peers.call(node.id(), new ReadRestoreNote(), Timeouts.LATE))
            .map(call -> call.thenApply(List::of).exceptionally(_ -> List.of()))
            .toList();
    return Call.await(Futures.all(calls)).stream().flatMap(List::stream).toList();
  }

  private synchronized void keep(EarlierRelease found) {
    try {
      found.write(shards);
    } catch (UncheckedIOException e) {
      LOG.warn("the restore's note is asked for again after a restart: {}", e.getMessage());
    }
  }
}
