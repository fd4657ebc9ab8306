package skytile.save.files;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * Reads an exposure file from this node, or else from a peer. Failing to find a file is {@code
 * Unavailable}, and never proof that it is lost. The control thread owns this.
 *
 * <p>A search asks the file's keepers that have not lately been slow, or failing those any member.
 * The first voter that says it has one of the voters' files, and so usually the nearest, is for a
 * while the <em>source</em> of all those that are wanted. They are asked for without waiting for
 * each other, as far as the {@link LinkWindow} allows, and those that alerts wait for go first.
 * Nobody who wants a file meanwhile causes a second transfer.
 */
public final class FileReads {
  private static final class Wanted {
    final FileName name;
    final OptionalInt home;
    final long weight;
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    boolean canWait = true;

    /** How many sources have failed to give it. */
    int misses;

    OptionalInt holder = OptionalInt.empty();

    Wanted(FileName name, int bytes, OptionalInt home) {
      this.name = name;
      this.home = home;
      this.weight = (long) bytes + LocalFiles.OVERHEAD_BYTES;
    }
  }

  private record Source(int node, long foundNanos) {}

  /** After so many, a file gets a search of its own. One may only mean that a source has died. */
  private static final int MAX_MISSES = 2;

  private final Scheduler loop;
  private final Peers peers;
  private final LocalFiles local;
  private final Supplier<Optional<ClusterMap>> map;
  private final LinkWindow window;
  private final Map<FileName, Wanted> wanted = new HashMap<>();

  // Those that have yet to be asked for.
  private final SequencedSet<Wanted> urgent = new LinkedHashSet<>();
  private final SequencedSet<Wanted> refills = new LinkedHashSet<>();

  private Optional<Source> source = Optional.empty();
  private boolean isSearching;

  public FileReads(
      Scheduler loop, Peers peers, LocalFiles local, Supplier<Optional<ClusterMap>> map) {
    this.loop = loop;
    this.peers = peers;
    this.local = local;
    this.map = map;
    this.window = new LinkWindow(loop);
    local.onArrival(this::arrived);
  }

  /** Any thread may call. The future completes on the control thread. */
  public CompletableFuture<byte[]> read(FileName name, int bytes, OptionalInt home) {
    return read(new Wanted(name, bytes, home), false);
  }

  private CompletableFuture<byte[]> read(Wanted file, boolean canWait) {
    return Futures.on(
        loop, () -> local.read(file.name).exceptionallyCompose(_ -> enqueue(file, canWait)));
  }

  /** The same for a file that no alert waits for. */
  public CompletableFuture<byte[]> refill(FileName name, int bytes, OptionalInt home) {
    return read(new Wanted(name, bytes, home), true);
  }

  private CompletableFuture<byte[]> enqueue(Wanted anew, boolean canWait) {
    Wanted file = wanted.putIfAbsent(anew.name, anew);
    if (file == null) {
      file = anew;
      refills.add(file);
    }
    file.canWait &= canWait;
    if (!canWait && refills.remove(file)) {
      urgent.add(file);
    }
    fetchNext();
    return file.result;
  }

  private SequencedSet<Wanted> queueOf(Wanted file) {
    return file.canWait ? refills : urgent;
  }

  private void arrived(FileName name, byte[] bytes) {
    Wanted file = wanted.remove(name);
    if (file != null) {
      queueOf(file).remove(file);
      file.result.complete(bytes);
    }
  }

  private void fail(Wanted file, Throwable failure) {
    wanted.remove(file.name, file);
    queueOf(file).remove(file);
    file.result.completeExceptionally(failure);
  }

  private void fetchNext() {
    while (!urgent.isEmpty() || !refills.isEmpty()) {
      Wanted next = (urgent.isEmpty() ? refills : urgent).getFirst();
      source = source.filter(it -> !loop.hasPassed(Timeouts.SILENT, it.foundNanos()));
      if (next.holder.isEmpty()
          && (next.home.isPresent() || next.misses >= MAX_MISSES || source.isEmpty())) {
        search(next);
        return;
      }
      int node = next.holder.orElseGet(() -> source.orElseThrow().node());
      if (!window.hasRoomFor(next.weight, peers.distances().to(node))) {
        return;
      }
      queueOf(next).remove(next);
      get(node, next);
    }
  }

  /** The transfer stops if the file arrives some other way. */
  private void get(int node, Wanted file) {
    var call =
        peers.call(
            node,
            new LocalFiles.GetFile(file.name, file.canWait),
            QuorumWrites.transferLimit(window.begin(file.weight)));
    Futures.whenDone(file.result, () -> call.cancel(false));
    long startNanos = loop.nanoTime();
    Futures.listen(
        loop,
        call,
        bytes -> {
          window.end(file.weight, true);
          arrived(file.name, local.remember(file.name, bytes));
          fetchNext();
        },
        failure -> {
          window.end(file.weight, false);
          if (!file.result.isDone()) {
            missed(node, file, failure, startNanos);
          }
          fetchNext();
        });
  }

  /** A node that says at once that it has a file may have a disk that hangs. */
  private void missed(int node, Wanted file, Throwable failure, long startNanos) {
    source = source.filter(it -> it.node() != node);
    if (file.holder.isPresent() || loop.hasPassed(Timeouts.SILENT, startNanos)) {
      peers.health().wasSlow(node);
      fail(file, failure);
    } else {
      file.misses++;
      queueOf(file).addFirst(file);
    }
  }

  private void search(Wanted file) {
    if (isSearching) {
      return;
    }
    isSearching = true;
    CompletableFuture<Integer> holder = findHolder(file.name, file.home);
    Futures.whenDone(file.result, () -> holder.cancel(false));
    Futures.listen(
        loop,
        holder,
        node -> {
          isSearching = false;
          file.holder = OptionalInt.of(node);
          if (file.home.isEmpty()) {
            source = Optional.of(new Source(node, loop.nanoTime()));
          }
          fetchNext();
        },
        failure -> {
          isSearching = false;
          fail(file, failure);
          fetchNext();
        });
  }

  private CompletableFuture<Integer> findHolder(FileName name, OptionalInt home) {
    List<Integer> keepers = map.get().map(known -> keepers(known, home)).orElse(List.of());
    return firstHolder(name, keepers.stream().filter(node -> !peers.health().isSlow(node)))
        .exceptionallyCompose(_ -> firstHolder(name, peers.known().stream().map(Member::id)));
  }

  /** The nodes that keep a file with this home, or with none. */
  public static List<Integer> keepers(ClusterMap map, OptionalInt home) {
    return home.isPresent() ? map.replicas().get(home.getAsInt()) : map.voters();
  }

  private CompletableFuture<Integer> firstHolder(FileName name, Stream<Integer> nodes) {
    CompletableFuture<Integer> first = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> answers =
        nodes
            .filter(node -> node != peers.self())
            .map(
                node ->
                    peers
                        .call(node, new LocalFiles.FindFiles(List.of(name)), Timeouts.SILENT)
                        .thenApply(found -> !found.readable().isEmpty() && first.complete(node)))
            .toList();
    Futures.whenDone(
        Futures.all(answers),
        () ->
            first.completeExceptionally(
                new Unavailable("no node that answers has the file " + name + " and can read it")));
    return first;
  }
}
