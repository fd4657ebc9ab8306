package skytile.cluster;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * Hedged requests: gets an answer for each shard from any one of its replicas, with one batch for
 * each node. When a node refuses, or is silent or slow, its shards are also asked of their next
 * replicas, and the first answer counts. Of a reply {@link ByShard}, only the refused shards are
 * asked again. A first choice whose calls are long is tried in {@link Races}. Any thread may use
 * it.
 *
 * <p>Of the replicas that seem well it asks this node, then those of its site, and then the others
 * by their {@link Distances}.
 */
public final class ReplicaCalls {
  /**
   * How long to wait.
   *
   * @param slow for a live node, before asking another as well
   * @param limit in all, before failing as {@code Unavailable}
   */
  public record Patience(Duration slow, Duration limit) {
    public static final Patience USUAL = new Patience(Timeouts.SILENT, Peers.DEFAULT_LIMIT);
  }

  private record Call(List<Integer> shards, CompletableFuture<?> reply) {}

  private final Scheduler loop;
  private final Peers peers;

  private final Supplier<Optional<ClusterMap>> map;

  public ReplicaCalls(Scheduler loop, Peers peers, Supplier<Optional<ClusterMap>> map) {
    this.loop = loop;
    this.peers = peers;

    this.map = map;
  }

  public <R> CompletableFuture<List<R>> ask(
      List<Integer> shards, Function<List<Integer>, ? extends Request<R>> request) {
    return ask(shards, Patience.USUAL, request);
  }

  /** The replies, in no set order, cover each shard once. */
  public <R> CompletableFuture<List<R>> ask(
      List<Integer> shards,
      Patience patience,
      Function<List<Integer>, ? extends Request<R>> request) {
    return new Inquiry<R>(this::holders, true, patience, request).start(shards);
  }

  /** The same, but this node's own replica is asked only in its turn within its site. */
  public <R> CompletableFuture<List<R>> askInOrder(
      List<Integer> shards,
      Patience patience,
      Function<List<Integer>, ? extends Request<R>> request) {
    return new Inquiry<R>(this::holders, false, patience, request).start(shards);
  }

  /**
   * Asks a shard's replicas, and then any other member, on which a load may have put it.
   *
   * @param last nodes that come after all the others
   */
  public <R> CompletableFuture<R> askWhoeverHas(
      int shard, Set<Integer> last, Patience patience, Request<R> request) {
    BiFunction<ClusterMap, Integer, List<Integer>> all =
        (known, _) ->
            Stream.concat(holders(known, shard).stream(), known.members().stream().map(Member::id))
                .distinct()
                .sorted(Comparator.comparing(last::contains))
                .toList();
    return new Inquiry<R>(all, true, patience, _ -> request)
        .start(List.of(shard))
        .thenApply(List::getFirst);
  }

  /** Asks for what no other replica can give. */
  public <R> CompletableFuture<R> askOnly(int node, Request<R> request, Duration limit) {
    return peers.call(node, request, limit);
  }

  /**
   * A shard's replicas: those of this site in the map's order, and then the others, the nearest
   * first. So a site's nodes agree on the first.
   */
  public List<Integer> ranked(ClusterMap known, int shard) {
    return peers.distances().nearestFirst(holders(known, shard));
  }

  public boolean isReplica(ClusterMap known, int shard) {
    return known.replicas().get(shard).contains(peers.self());
  }

  /** Whether this node holds a replica of the shard, but not its site's first. */
  public boolean isLaterReplica(ClusterMap known, int shard) {
    return ranked(known, shard).indexOf(peers.self()) > 0;
  }

  /** The shards of which this node holds its site's first replica. */
  public List<Integer> shardsAskedFirst(ClusterMap known) {
    return known.shardsOf(peers.self()).stream().filter(it -> !isLaterReplica(known, it)).toList();
  }

  /** The same, and those in which it stands in, since all replicas before it are gone. */
  public List<Integer> shardsAskedNow(ClusterMap known) {
    PeerHealth health = peers.health();
    return known.shardsOf(peers.self()).stream()
        .filter(
            shard ->
                ranked(known, shard).stream()
                    .takeWhile(node -> node != peers.self())
                    .allMatch(it -> health.isSilent(it) || health.isAbsentFor(it, Timeouts.LATE)))
        .toList();
  }

  /** Asks any voter, in the same way. */
  public <R> CompletableFuture<R> askVoter(Patience patience, Request<R> request) {
    return new Inquiry<R>((known, _) -> spread(known.voters()), true, patience, _ -> request)
        .start(List.of(0))
        .thenApply(List::getFirst);
  }

  /**
   * The map may put the same node second in all of another's shards. So within one site the later
   * replicas take turns at that, and a dead node's work falls evenly on the rest.
   */
  private List<Integer> holders(ClusterMap known, int shard) {
    List<Integer> all = known.replicas().get(shard);
    int turn = all.size() < 3 ? 0 : Math.floorMod(HashCommon.murmurHash3(shard), all.size() - 1);
    if (turn == 0 || !all.stream().allMatch(peers.distances()::isNear)) {
      return all;
    }
    List<Integer> turned = new ArrayList<>(all);
    Collections.swap(turned, 1, 1 + turn);
    return turned;
  }

  private List<Integer> spread(List<Integer> voters) {
    List<Integer> rotated = new ArrayList<>(voters);
    Collections.rotate(rotated, peers.self());
    return rotated;
  }

  private final class Inquiry<R> {
    private final BiFunction<ClusterMap, Integer, List<Integer>> holders;
    private final Patience patience;
    private final Function<List<Integer>, ? extends Request<R>> request;
    private final Set<Integer> answered = ConcurrentHashMap.newKeySet();
    private final Set<Integer> stranded = ConcurrentHashMap.newKeySet();
    private final Set<Integer> faulty = ConcurrentHashMap.newKeySet();
    private final boolean prefersSelf;
    private final long startNanos = loop.nanoTime();
    private volatile String lastRefusal = "none answered";

    Inquiry(
        BiFunction<ClusterMap, Integer, List<Integer>> holders,
        boolean prefersSelf,
        Patience patience,
        Function<List<Integer>, ? extends Request<R>> request) {
      this.holders = holders;
      this.prefersSelf = prefersSelf;
      this.patience = patience;
      this.request = request;
    }

    CompletableFuture<List<R>> start(List<Integer> shards) {
      CompletableFuture<List<R>> result = new CompletableFuture<>();
      round(shards, Map.of(), result);
      return Futures.within(
          loop, patience.limit(), result, () -> "no replica can answer: " + lastRefusal);
    }

    /** Completes the result from nodes that are not in {@code asked}. */
    private void round(
        List<Integer> shards, Map<Integer, Call> asked, CompletableFuture<List<R>> result) {
      Map<Integer, List<Integer>> batches = new TreeMap<>();
      Optional<ClusterMap> known = map.get();
      for (int shard : shards) {
        Optional<Integer> next = known.flatMap(m -> best(holders.apply(m, shard), asked));
        if (next.isEmpty()
            && known.filter(m -> faulty.containsAll(holders.apply(m, shard))).isPresent()) {
          // To ask on until the limit would keep the caller's turn from others.
          result.completeExceptionally(new Unavailable("no replica can answer: " + lastRefusal));
          return;
        }
        if (next.isEmpty()) {
          narrowLastCall(stillOpen(asked), shards);
          Futures.unlessDone(loop, pause(), result, () -> round(shards, stillOpen(asked), result));
          return;
        }
        batches.computeIfAbsent(next.get(), _ -> new ArrayList<>()).add(shard);
      }
      List<CompletableFuture<List<R>>> parts = new ArrayList<>();
      batches.forEach((node, batch) -> parts.add(askNode(node, batch, asked)));
      Futures.whenDone(result, () -> parts.forEach(part -> part.cancel(false)));
      Futures.listen(
          Futures.all(parts),
          replies -> result.complete(replies.stream().flatMap(List::stream).toList()),
          result::completeExceptionally);
    }

    /** It grows with the wait, since every round holds some memory until the inquiry ends. */
    private Duration pause() {
      return Duration.ofNanos(
          Math.clamp(
              (loop.nanoTime() - startNanos) / 8,
              Timeouts.RETRY.toNanos(),
              Timeouts.LATE.toNanos()));
    }

    private CompletableFuture<List<R>> askNode(
        int node, List<Integer> shards, Map<Integer, Call> asked) {
      CompletableFuture<List<R>> result = new CompletableFuture<>();
      Request<R> message = request.apply(shards);
      CompletableFuture<R> call = peers.call(node, message, patience.limit());
      AtomicBoolean passedOver = new AtomicBoolean();
      Call own = new Call(shards, call);
      Runnable passOver =
          () -> {
            if (!result.isDone() && passedOver.compareAndSet(false, true)) {
              round(shards, with(asked, node, own), result);
            }
          };
      Futures.listen(
          call,
          reply -> {
            if (reply instanceof ByShard<?> some && !some.refused().isEmpty()) {
              lastRefusal = some.reason();
              askForTheRest(reply, some.refused(), with(asked, node, own), result);
            } else {
              answered.addAll(shards);
              result.complete(List.of(reply));
            }
          },
          failure -> {
            if (failure instanceof BadInput) {
              result.completeExceptionally(failure);
            } else if (!result.isDone()) {
              lastRefusal = String.valueOf(failure.getMessage());
              if (failure instanceof HandlerFault) {
                faulty.add(node);
              }
              passOver.run();
            }
          });
      peers.health().watchRead(node, call, patience.slow(), passOver);
      if (asked.isEmpty()) {
        peers.health().races().follow(node, message.lane(), call, result, passOver);
      } else {
        Futures.whenDone(result, () -> call.cancel(false));
      }
      return result;
    }

    private void askForTheRest(
        R reply,
        List<Integer> refused,
        Map<Integer, Call> asked,
        CompletableFuture<List<R>> result) {
      CompletableFuture<List<R>> rest = new CompletableFuture<>();
      Futures.whenDone(result, () -> rest.cancel(false));
      Futures.listen(
          rest,
          others -> result.complete(Stream.concat(Stream.of(reply), others.stream()).toList()),
          result::completeExceptionally);
      round(refused, asked, rest);
    }

    private static Map<Integer, Call> with(Map<Integer, Call> asked, int node, Call call) {
      Map<Integer, Call> more = new HashMap<>(asked);
      more.put(node, call);
      return more;
    }

    /**
     * Cancels the last open call once other replicas have answered at least half of its shards, and
     * no other can answer the rest. Its node is then asked for just the rest. With more left, the
     * restart would waste more work than it saves.
     */
    private void narrowLastCall(Map<Integer, Call> open, List<Integer> shards) {
      if (open.size() == 1) {
        stranded.addAll(shards);
        Call last = open.values().iterator().next();
        List<Integer> rest = last.shards().stream().filter(it -> !answered.contains(it)).toList();
        if (2 * rest.size() <= last.shards().size() && stranded.containsAll(rest)) {
          last.reply().cancel(false);
        }
      }
    }

    private Optional<Integer> best(List<Integer> nodes, Map<Integer, ?> asked) {
      int self = peers.self();
      // The usual case, which a stream meets for nearly every long alert.
      if (prefersSelf
          && asked.isEmpty()
          && nodes.contains(self)
          && peers.health().doubt(self) == 0) {
        return Optional.of(self);
      }
      return nodes.stream()
          .filter(node -> !asked.containsKey(node))
          .min(
              Comparator.<Integer>comparingDouble(peers.health()::doubt)
                  .thenComparing(node -> prefersSelf && node != self)
                  .thenComparing(peers.distances()::to));
    }

    private Map<Integer, Call> stillOpen(Map<Integer, Call> asked) {
      Map<Integer, Call> open = new HashMap<>(asked);
      open.values().removeIf(call -> call.reply().isDone());
      return open;
    }
  }
}
