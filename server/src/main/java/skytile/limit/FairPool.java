package skytile.limit;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import skytile.world.SharedPool;

/**
 * Fair queueing of tasks: a free thread takes the oldest task of the client that has had the least
 * time. A task is never interrupted, so tasks should be short. Any thread may use it.
 *
 * <p>The <em>virtual time</em> is what a client would have had if it had always been busy. One that
 * becomes busy starts no lower than that, so being idle earns no credit, and a flood of new clients
 * starves no old one.
 */
public final class FairPool implements SharedPool {
  private record Weighted(Object client, int weight) {}

  private static final class Share {
    final int weight;
    final Queue<Runnable> waiting = new ArrayDeque<>();
    int unfinished;
    long usedNanos;
    long turn;

    Share(int weight) {
      this.weight = weight;
    }
  }

  private final Executor threads;
  private final LongSupplier nanoTime;
  private final Map<Object, Share> shares = new LinkedHashMap<>();
  private final NavigableSet<Share> ready =
      new TreeSet<>(comparingLong((Share it) -> it.usedNanos).thenComparingLong(it -> it.turn));
  private final Queue<Runnable> urgent = new ArrayDeque<>();
  private long virtualNanos;
  private long turns;
  private int busyWeight;
  private int tasksUntilSweep;

  public FairPool(Executor threads, LongSupplier nanoTime) {
    this.threads = threads;
    this.nanoTime = nanoTime;
  }

  @Override
  public void execute(Runnable task) {
    submit(this, task);
  }

  @Override
  public Executor shareOf(Object client) {
    return task -> submit(client, task);
  }

  @Override
  public Executor shareOf(Object client, int weight) {
    return shareOf(weight == 1 ? client : new Weighted(client, weight));
  }

  @Override
  public Executor first() {
    return task -> {
      synchronized (this) {
        urgent.add(task);
      }
      threads.execute(this::runNext);
    };
  }

  private void submit(Object client, Runnable task) {
    synchronized (this) {
      Share share =
          shares.computeIfAbsent(
              client, _ -> new Share(client instanceof Weighted it ? it.weight : 1));
      if (share.unfinished++ == 0) {
        busyWeight += share.weight;
        share.usedNanos = Math.max(share.usedNanos, virtualNanos);
      }
      share.waiting.add(task);
      if (share.waiting.size() == 1) {
        lineUp(share);
      }
    }
    threads.execute(this::runNext);
  }

  private void runNext() {
    next().run();
  }

  private synchronized Runnable next() {
    if (!urgent.isEmpty()) {
      return urgent.remove();
    }
    Share share = ready.removeFirst();
    Runnable task = share.waiting.remove();
    lineUp(share);
    return () -> run(task, share);
  }

  private void run(Runnable task, Share share) {
    long startNanos = nanoTime.getAsLong();
    try {
      task.run();
    } finally {
      charge(share, nanoTime.getAsLong() - startNanos);
    }
  }

  private synchronized void charge(Share share, long nanos) {
    ready.remove(share);
    share.usedNanos += nanos / share.weight;
    lineUp(share);
    virtualNanos += nanos / busyWeight;
    if (--share.unfinished == 0) {
      busyWeight -= share.weight;
    }
    // So seldom that a crowd's sweeps cost no more than its tasks. The wait is fixed beforehand,
    // since new clients may come as fast as tasks end.
    if (--tasksUntilSweep < 0) {
      shares.values().removeIf(it -> it.unfinished == 0 && it.usedNanos <= virtualNanos);
      tasksUntilSweep = shares.size();
    }
  }

  private void lineUp(Share share) {
    if (!share.waiting.isEmpty()) {
      share.turn = ++turns;
      ready.add(share);
    }
  }
}
