package skytile.limit;

import static java.util.Comparator.comparingLong;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skytile.limit.FairShare.Claim;
import skytile.limit.Holder.State;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * A weighted semaphore that is fair among clients. When it is full, {@link FairShare} says who is
 * evicted. Of those who wait, the client that asks for the least goes first, and within a client
 * the lowest rank, then the earliest. A request for more than the capacity takes all of it. Any
 * thread may use it, and no holder is evicted or granted under its lock.
 *
 * <p>A permit moves from waiting to held, from held to evicted, and from any of them to closed. A
 * reader's may also move between held and the {@link SparePlaces}, and from those to evicted.
 */
public final class Limiter {
  /** How often the first in line looks again for a holder that has stalled. */
  private static final Duration RECHECK = Duration.ofMillis(250);

  private final String name;
  private final Set<Permit> held = new LinkedHashSet<>();
  private final Set<Permit> evicted = new LinkedHashSet<>();
  private final Map<Origin, NavigableSet<Permit>> waiting = new LinkedHashMap<>();

  /** What is held or waited for, by address and by origin. */
  private final Map<Object, Long> demand = new HashMap<>();

  private final PastStalls stalls;
  private final SparePlaces<Permit> spare;
  private final Counter refusals;
  private final Counter evictions;
  private long capacity;
  private long used;
  private long turns;

  /**
   * Makes one.
   *
   * @param name what it counts, as in "its limit of 64 replays"
   */
  public Limiter(String name, long capacity) {
    this(name, capacity, System::nanoTime);
  }

  /** The clock is that by which truces lapse. */
  Limiter(String name, long capacity, LongSupplier nanoTime) {
    this(name, capacity, 0, nanoTime);
  }

  private Limiter(String name, long capacity, int sparePlaces, LongSupplier nanoTime) {
    spare = new SparePlaces<>(sparePlaces);
    stalls = new PastStalls(nanoTime);
    this.name = name;
    this.capacity = capacity;
    refusals = counter(name, "refused", "Requests that were refused because a limit was reached");
    evictions = evictionsUnder(name);
  }

  /** One that counts readers, who each {@link #take} 1, and has {@link SparePlaces} for them. */
  public static Limiter ofReaders(String name, int capacity, int sparePlaces) {
    return new Limiter(name, capacity, sparePlaces, System::nanoTime);
  }

  /** The metric of the evictions under a limit. */
  public static Counter evictionsUnder(String name) {
    return counter(name, "evicted", "Clients that were cut to make room under a limit");
  }

  /** Some of the capacity, until it is closed. */
  public final class Permit implements AutoCloseable {
    private final Holder holder;
    private final long rank;
    private final long turn = turns++;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();
    private long amount;

    private Permit(Holder holder, long amount, long rank) {
      this.holder = holder;
      this.amount = Math.min(amount, capacity);
      this.rank = rank;
    }

    /** Says how much is really in use. It never waits, and so may overdraw the capacity. */
    public void resize(long newAmount) {
      synchronized (Limiter.this) {
        if (held.contains(this)) {
          used += newAmount - amount;
          count(holder, newAmount - amount);
          amount = newAmount;
        }
      }
      grant();
    }

    /** May be called more than once. */
    @Override
    public void close() {
      synchronized (Limiter.this) {
        if (held.remove(this) || evicted.remove(this)) {
          used -= amount;
          count(holder, -amount);
        } else if (spare.remove(this) || dequeue(this)) {
          count(holder, -amount);
        }
        if (used < capacity) {
          spare.firstReader().filter(spare::remove).ifPresent(Limiter.this::hold);
        }
        if (used < capacity / 2) {
          stalls.forget();
        }
      }
      grant();
    }
  }

  /** Gives a permit at once, while those evicted for it are still leaving, or refuses. */
  public Permit take(Holder holder, long amount) {
    Permit permit;
    List<Permit> victims;
    synchronized (this) {
      permit = new Permit(holder, amount, 0);
      victims = amount > 0 ? displace(permit) : List.of();
      if (amount > 0 && shortfall(permit) > 0) {
        throw refusal();
      }
      count(holder, permit.amount);
      hold(permit);
    }
    evict(victims);
    return permit;
  }

  /** Blocks until there is room, or refuses once the patience has run out. */
  public Permit await(Holder holder, long amount, long rank, Duration patience) {
    Permit permit = enqueue(holder, amount, rank);
    grant();
    long deadline = System.nanoTime() + patience.toNanos();
    while (!isGrantedWithin(permit, Math.min(RECHECK.toNanos(), deadline - System.nanoTime()))) {
      if (System.nanoTime() - deadline >= 0 || Thread.currentThread().isInterrupted()) {
        permit.close();
        throw refusal();
      }
      List<Permit> victims;
      synchronized (this) {
        victims = next().filter(permit::equals).map(this::displace).orElse(List.of());
      }
      evict(victims);
    }
    return permit;
  }

  /** Starts the node's own job on the executor, in its turn, and holds a permit until it ends. */
  public <T> CompletableFuture<T> run(
      long amount, long rank, Executor executor, Supplier<CompletableFuture<T>> job) {
    return run(Holder.NODE, amount, rank, executor, job);
  }

  /** The same for a client's job. */
  public <T> CompletableFuture<T> run(
      Holder client,
      long amount,
      long rank,
      Executor executor,
      Supplier<CompletableFuture<T>> job) {
    Permit permit = enqueue(client, Math.max(1, amount), rank);
    CompletableFuture<T> result = permit.granted.thenComposeAsync(_ -> job.get(), executor);
    Futures.whenDone(result, permit::close);
    grant();
    return result;
  }

  /** Changes the capacity, and evicts what no longer fits. */
  public void resize(long newCapacity) {
    List<Permit> victims;
    synchronized (this) {
      capacity = newCapacity;
      victims = displace(new Permit(Holder.NODE, 0, 0));
    }
    evict(victims);
    grant();
  }

  public synchronized long used() {
    return used;
  }

  private synchronized Permit enqueue(Holder holder, long amount, long rank) {
    Permit permit = new Permit(holder, amount, rank);
    count(holder, permit.amount);
    waiting
        .computeIfAbsent(
            holder.origin(),
            _ -> new TreeSet<>(comparingLong((Permit p) -> p.rank).thenComparingLong(p -> p.turn)))
        .add(permit);
    return permit;
  }

  private boolean dequeue(Permit permit) {
    Set<Permit> queue = waiting.get(permit.holder.origin());
    boolean wasWaiting = queue != null && queue.remove(permit);
    waiting.remove(permit.holder.origin(), Set.of());
    return wasWaiting;
  }

  private Optional<Permit> next() {
    return waiting.values().stream()
        .map(NavigableSet::first)
        .min(
            comparingLong((Permit p) -> demand.getOrDefault(p.holder.origin().address(), 0L))
                .thenComparingLong(p -> demand.getOrDefault(p.holder.origin(), 0L))
                .thenComparingLong(p -> p.turn));
  }

  private void grant() {
    List<Permit> granted = new ArrayList<>();
    synchronized (this) {
      for (Optional<Permit> next = next();
          next.isPresent() && used + next.get().amount <= capacity;
          next = next()) {
        dequeue(next.get());
        hold(next.get());
        granted.add(next.get());
      }
    }
    granted.forEach(permit -> permit.granted.complete(null));
  }

  private void hold(Permit permit) {
    held.add(permit);
    used += permit.amount;
  }

  private void count(Holder holder, long more) {
    for (Object client : List.of(holder.origin().address(), holder.origin())) {
      demand.merge(client, more, Long::sum);
      demand.remove(client, 0L);
    }
  }

  /** What would still be lacking once the evicted have left. */
  private long shortfall(Permit newcomer) {
    return used - evicted.stream().mapToLong(p -> p.amount).sum() + newcomer.amount - capacity;
  }

  /** Marks those who must leave for the newcomer. What a client waits for counts against it. */
  private List<Permit> displace(Permit newcomer) {
    long needed = shortfall(newcomer);
    if (needed <= 0) {
      return List.of();
    }
    List<Claim<Permit>> claims = new ArrayList<>();
    held.forEach(p -> claims.add(claimAgainst(newcomer, p)));
    waiting.values().stream()
        .flatMap(Set::stream)
        .filter(p -> !p.equals(newcomer))
        .forEach(p -> claims.add(Claim.of(p, Holder.pinned(p.holder.origin()), p.amount)));
    List<Permit> victims = new ArrayList<>();
    Origin client = newcomer.holder.origin();
    for (Permit chosen : new FairShare(client, newcomer.amount, capacity).victims(claims, needed)) {
      held.remove(chosen);
      if (isReprieved(Claim.of(chosen, chosen.holder, chosen.amount), client)) {
        Optional<Permit> out = spare.add(chosen, chosen.holder).filter(spare::remove);
        out.ifPresent(victims::add);
        used -= out.isPresent() ? 0 : chosen.amount; // One that is evicted counts until it closes.
      } else {
        victims.add(chosen);
      }
    }
    evicted.addAll(victims);
    victims.stream()
        .map(it -> it.holder)
        .filter(it -> it.state() == State.STALLED)
        .forEach(it -> stalls.noteEviction(it.origin(), it.waitedNanos()));
    return victims;
  }

  private Claim<Permit> claimAgainst(Permit newcomer, Permit permit) {
    Claim<Permit> claim = Claim.of(permit, permit.holder, permit.amount);
    Origin client = newcomer.holder.origin();
    // Those who keep coming back would otherwise push each other through the spare places.
    return claim.state() == State.STALLED
            && (stalls.spares(claim, client, hasOthers(newcomer))
                || (isReprieved(claim, client) && stalls.hasTruce(client, claim.origin())))
        ? new Claim<>(permit, claim.origin(), State.ACTIVE, claim.waitedNanos(), claim.amount())
        : claim;
  }

  private boolean isReprieved(Claim<Permit> claim, Origin newcomer) {
    return spare.isFor(claim, demand.getOrDefault(claim.origin(), 0L), newcomer);
  }

  /** Whether its client holds anything, or waits for more. */
  private boolean hasOthers(Permit newcomer) {
    Origin client = newcomer.holder.origin();
    return demand.getOrDefault(client, 0L) > (waiting.containsKey(client) ? newcomer.amount : 0);
  }

  private void evict(List<Permit> victims) {
    evictions.increment(victims.size());
    victims.forEach(victim -> victim.holder.evict());
  }

  private static boolean isGrantedWithin(Permit permit, long nanos) {
    try {
      permit.granted.get(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (TimeoutException | ExecutionException notYet) {
      return false;
    }
    return permit.granted.isDone();
  }

  private synchronized Unavailable refusal() {
    refusals.increment();
    return new Unavailable(
        "this node is at its limit of %s %s; try another, or later".formatted(capacity, name));
  }

  private static Counter counter(String name, String event, String description) {
    return Counter.builder("skytile.limit." + event)
        .description(description)
        .tag("limit", name)
        .register(Metrics.globalRegistry);
  }
}
