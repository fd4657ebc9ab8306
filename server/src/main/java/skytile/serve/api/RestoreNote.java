package skytile.serve.api;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.save.access.ClusterStatus;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * Finds the {@link EarlierRelease} that a restore left. A node that was added or emptied since has
 * none, and copies it as it starts, while those that give it the log and the shards are there to
 * ask. So if there is a note, most voters have it. Any thread may use it.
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
  private final Executor files;
  private final Supplier<CompletableFuture<List<ClusterStatus.Node>>> nodes;
  private final Set<Integer> withoutNote = ConcurrentHashMap.newKeySet();
  private volatile Optional<EarlierRelease> note = Optional.empty();
  private volatile boolean isAbsent;

  /**
   * Starts to answer the other nodes.
   *
   * @param nodes as the leader knows them
   */
  public RestoreNote(
      Peers peers,
      Disk shards,
      Executor files,
      Supplier<CompletableFuture<List<ClusterStatus.Node>>> nodes) {
    this.peers = peers;
    this.shards = shards;
    this.files = files;
    this.nodes = nodes;
    peers.handle(
        ReadRestoreNote.class,
        _ ->
            note.isPresent()
                ? CompletableFuture.completedFuture(note)
                : CompletableFuture.supplyAsync(() -> EarlierRelease.read(shards), files));
  }

  /**
   * Asks until it has the note, or every member has said that it has none.
   *
   * @param members empty until this node has a map
   */
  public void copyWhenOffered(Scheduler loop, Supplier<Optional<List<Member>>> members) {
    Optional<List<Member>> all = members.get();
    Futures.whenDone(
        ask(all.orElse(List.of()), Timeouts.LATE),
        () -> {
          if (all.isPresent()
              && all.get().stream().map(Member::id).allMatch(withoutNote::contains)) {
            isAbsent = true;
          } else if (note.isEmpty()) {
            Duration pause =
                all.isEmpty() ? Timeouts.HEARTBEAT : isAbsent ? Timeouts.SLOW : Timeouts.LATE;
            loop.schedule(pause, () -> copyWhenOffered(loop, members));
          }
        });
  }

  /** Fails as {@link Unavailable} unless there is a note, or most voters have none. */
  CompletableFuture<Optional<EarlierRelease>> get() {
    return isSettled()
        ? CompletableFuture.completedFuture(note)
        : nodes
            .get()
            .thenCompose(
                all ->
                    settle(all, Timeouts.LATE)
                        .exceptionallyCompose(_ -> settle(all, Timeouts.ANSWER)));
  }

  private boolean isSettled() {
    return note.isPresent() || isAbsent;
  }

  private CompletableFuture<Optional<EarlierRelease>> settle(
      List<ClusterStatus.Node> all, Duration limit) {
    List<ClusterStatus.Node> voters = all.stream().filter(ClusterStatus.Node::voter).toList();
    return ask(all.stream().map(ClusterStatus.Node::member).toList(), limit)
        .thenApply(
            _ -> {
              if (2 * voters.stream().filter(this::hasNone).count() > voters.size()) {
                isAbsent = true;
              }
              if (!isSettled()) {
                throw new Unavailable(
                    "too few voters have told this node whether the cluster was restored from an"
                        + " earlier release's backup; send it again, or to another node");
              }
              return note;
            });
  }

  /** Release 3.0 cannot answer, and its restore left no note. */
  private boolean hasNone(ClusterStatus.Node node) {
    return withoutNote.contains(node.member().id())
        || node.version().filter(version -> version.startsWith("3.0.")).isPresent();
  }

  private CompletableFuture<?> ask(List<Member> members, Duration limit) {
    return Futures.all(
        members.stream()
            .map(Member::id)
            .map(
                node ->
                    peers
                        .call(node, new ReadRestoreNote(), limit)
                        .thenAccept(answer -> hear(node, answer))
                        .handle((_, _) -> node))
            .toList());
  }

  private synchronized void hear(int node, Optional<EarlierRelease> answer) {
    if (answer.isEmpty()) {
      withoutNote.add(node);
    } else if (note.isEmpty()) {
      note = answer;
      if (node != peers.self()) {
        files.execute(() -> keep(answer.get()));
      }
    }
  }

  private void keep(EarlierRelease found) {
    try {
      found.write(shards);
    } catch (UncheckedIOException e) {
      LOG.warn("the restore's note is asked for again after a restart: {}", e.getMessage());
    }
  }
}
