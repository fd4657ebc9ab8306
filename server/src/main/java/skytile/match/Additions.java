package skytile.match;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.Function;
import skytile.association.KnownObjects;
import skytile.association.PackedObjects;
import skytile.association.SearchArea;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * What the batches that this node matches add to the objects, until the tiles have it. Only the
 * matchers of later batches read it, so nothing is shown before its commit. Any thread may use it.
 *
 * <p>The leader bounds the rows that a node has under way, and a row takes 40 bytes here.
 */
public final class Additions {
  /**
   * Asks what a batch adds within an area. The answer waits for that batch's verdicts only if its
   * rows come near the area.
   *
   * @param orGuess to have them as of its first verdicts, which may not stand
   */
  public record GetAdditions(long key, SearchArea within, boolean orGuess)
      implements Request.Saving<PackedObjects> {}

  /** Says that nobody will ask about a batch any more. */
  public record ForgetAdditions(long key) implements Request<Boolean> {}

  /** One batch, from when it is first heard of. */
  static final class Entry {
    /** It holds every object that the batch can add to. */
    final CompletableFuture<SearchArea> reach = new CompletableFuture<>();

    final CompletableFuture<KnownObjects> added = new CompletableFuture<>();

    final CompletableFuture<KnownObjects> guess = new CompletableFuture<>();
    final CompletableFuture<Boolean> guessWanted = new CompletableFuture<>();

    /** It completes once a later batch needs the additions. */
    final CompletableFuture<Boolean> wanted = new CompletableFuture<>();

    private final Queue<CompletableFuture<KnownObjects>> askers = new ConcurrentLinkedQueue<>();
    private volatile boolean isBegun;

    Entry() {
      Futures.listen(added, guess::complete, guess::completeExceptionally);
    }

    /** A future calls its newest waiter first, but all later batches wait for the oldest. */
    CompletableFuture<KnownObjects> addedInTurn() {
      CompletableFuture<KnownObjects> turn = new CompletableFuture<>();
      askers.add(turn);
      Futures.listen(
          added,
          all -> askers.remove().complete(all),
          why -> askers.remove().completeExceptionally(why));
      return turn;
    }

    void fail(Throwable why) {
      reach.completeExceptionally(why);
      added.completeExceptionally(why);
    }
  }

  /** A question can overtake its batch, but not by much. After this the batch was lost here. */
  private static final Duration OVERTAKING = Timeouts.HEARTBEAT.multipliedBy(3);

  /** So that what a dead leader had under way is dropped too. */
  private static final Duration KEPT = Timeouts.LASTING;

  private final World world;
  private final Map<Long, Entry> entries = new ConcurrentHashMap<>();

  Additions(World world, Peers peers) {
    this.world = world;
    peers.handle(GetAdditions.class, this::answer);
    peers.handle(ForgetAdditions.class, call -> completedFuture(forget(call.key())));
  }

  /** Once it is wanted, the caller must complete it or fail it. */
  Entry begin(long key, CompletableFuture<?> matched) {
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    entry.isBegun = true;
    Futures.whenDone(matched, () -> world.loop().schedule(KEPT, () -> forget(key)));
    return entry;
  }

  private CompletableFuture<PackedObjects> answer(GetAdditions call) {
    Entry entry = entries.computeIfAbsent(call.key(), this::expected);
    return entry.reach.thenCompose(
        reach ->
            reach.meets(call.within())
                ? addedWithin(entry, call)
                : completedFuture(PackedObjects.of(KnownObjects.NONE)));
  }

  private CompletableFuture<PackedObjects> addedWithin(Entry entry, GetAdditions call) {
    entry.wanted.complete(true);
    if (call.orGuess()) {
      entry.guessWanted.complete(true);
    }
    CompletableFuture<KnownObjects> added = call.orGuess() ? entry.guess : entry.added;
    Function<KnownObjects, PackedObjects> part = all -> PackedObjects.of(call.within().select(all));
    if (added.state() != Future.State.SUCCESS) {
      // The matcher's own thread sends what it has just worked out, so that no queue delays it.
      return (call.orGuess() ? added : entry.addedInTurn()).thenApply(part);
    }
    return Futures.within(
        world.loop(),
        Matcher.stepLimit(added.resultNow().size()),
        added.thenApplyAsync(part, world.workers()),
        () -> "the node of an earlier batch is slow");
  }

  private Entry expected(long key) {
    Entry entry = new Entry();
    Futures.unlessDone(
        world.loop(),
        OVERTAKING,
        entry.reach,
        () -> {
          if (!entry.isBegun) {
            forget(key);
          }
        });
    return entry;
  }

  private boolean forget(long key) {
    Optional<Entry> entry = Optional.ofNullable(entries.remove(key));
    entry
        .filter(it -> !it.added.isDone())
        .ifPresent(it -> it.fail(new Unavailable("an earlier batch is no longer being matched")));
    return entry.isPresent();
  }
}
