package skytile.simulation;

import static skytile.simulation.Timeline.MILLI;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import skytile.limit.FairPool;
import skytile.world.Scheduler;
import skytile.world.SharedPool;
import skytile.world.World;

/** One run of a node's process, from its start until it is killed: its threads and its clock. */
final class Life implements Scheduler {
  private final Timeline timeline;
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private SharedPool senders = pool(MILLI)::execute;
  private long clockOffset;
  private long wallOffsetMillis;
  private long extraDiskNanos;
  private long stalledUntilNanos;
  private long extraUpkeepNanos;
  private long extraFileNanos;
  private long queryWaitNanos;
  private long deliveryWaitNanos;
  private boolean areReadsStuck;
  private boolean areFilesStuck;
  private boolean isUpkeepStuck;
  private boolean areQueriesStuck;
  private boolean paused;
  private boolean dead;
  private boolean draining;

  Life(Timeline timeline) {
    this.timeline = timeline;
    clockOffset = timeline.random.nextLong(-1L << 60, 1L << 60);
  }

  World world() {
    return new World(
        this,
        pool(2 * MILLI),
        this::read,
        this::onFiles,
        this::inBackground,
        this::deliver,
        this::query,
        new SharedPool() {
          @Override
          public void execute(Runnable task) {
            senders.execute(task);
          }

          @Override
          public Executor shareOf(Object client) {
            return task -> senders.shareOf(client).execute(task);
          }
        },
        pool(MILLI)::execute,
        timeline.random.split());
  }

  /** From now on clients take turns at one sender's thread, on which each task takes so long. */
  void shareOneSender(long taskNanos) {
    long[] freeNanos = {nanoTime()};
    Executor thread =
        task -> {
          freeNanos[0] = Math.max(freeNanos[0], nanoTime()) + taskNanos;
          schedule(Duration.ofNanos(freeNanos[0] - nanoTime()), task);
        };
    senders = new FairPool(thread, this::nanoTime);
  }

  boolean isRunning() {
    return !dead && !paused;
  }

  boolean isDead() {
    return dead;
  }

  void kill() {
    dead = true;
    ready.clear();
  }

  void pause(boolean isPaused) {
    paused = isPaused;
    drainSoon();
  }

  void slowDisk(long extraNanos) {
    extraDiskNanos = extraNanos;
  }

  /** No task of a pool that is begun within this time ends before it is over. */
  void stallDisk(long nanos) {
    stalledUntilNanos = timeline.now() + nanos;
  }

  /** Slows flushes and merges, and leaves appends and reads as fast as before. */
  void slowUpkeep(long extraNanos) {
    extraUpkeepNanos = extraNanos;
  }

  /** Slows reads and writes of exposure files alone. */
  void slowFiles(long extraNanos) {
    extraFileNanos = extraNanos;
  }

  /** Each step of a look-up or a replay waits this long for a core, and other work does not. */
  void starveQueries(Duration wait) {
    queryWaitNanos = wait.toNanos();
  }

  /** The same for each step of live delivery. */
  void starveDelivery(Duration wait) {
    deliveryWaitNanos = wait.toNanos();
  }

  private void deliver(Runnable task) {
    if (deliveryWaitNanos == 0) {
      read(task);
    } else {
      timeline.after(deliveryWaitNanos, () -> read(task));
    }
  }

  /** No flush or merge ends from now on. */
  void hangUpkeep() {
    isUpkeepStuck = true;
  }

  /** No live read of a tile ends from now on. */
  void hangReads() {
    areReadsStuck = true;
  }

  /** No read for a look-up or a replay ends from now on. */
  void hangQueries() {
    areQueriesStuck = true;
  }

  /** No read or write of an exposure file ends from now on. */
  void hangFiles() {
    areFilesStuck = true;
  }

  /** Moves the time of day alone. */
  void stepWallClock(Duration step) {
    wallOffsetMillis += step.toMillis();
  }

  void jumpClock(long nanos) {
    timeline.jumpedNanos += nanos;
    clockOffset += nanos;
  }

  @Override
  public long currentTimeMillis() {
    return timeline.now() / MILLI + wallOffsetMillis;
  }

  @Override
  public long nanoTime() {
    return timeline.now() + clockOffset;
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    timeline.after(delay.toNanos(), () -> execute(task));
  }

  @Override
  public void execute(Runnable task) {
    if (!dead) {
      ready.add(task);
      drainSoon();
    }
  }

  private void read(Runnable task) {
    if (!areReadsStuck) {
      pool(2 * MILLI).execute(task);
    }
  }

  private void query(Runnable task) {
    if (!areQueriesStuck) {
      pool(queryWaitNanos, 10 * MILLI).execute(task);
    }
  }

  private void onFiles(Runnable task) {
    if (!areFilesStuck) {
      pool(2 * MILLI + extraFileNanos).execute(task);
    }
  }

  private void inBackground(Runnable task) {
    if (!isUpkeepStuck) {
      pool(50 * MILLI + extraUpkeepNanos).execute(task);
    }
  }

  private Executor pool(long delayNanos) {
    return pool(0, delayNanos);
  }

  /** Tasks in a pool overtake each other. */
  private Executor pool(long leastNanos, long delayNanos) {
    return task ->
        timeline.after(
            Math.max(leastNanos, stalledUntilNanos - timeline.now())
                + timeline.delay(delayNanos + extraDiskNanos),
            () -> execute(task));
  }

  private void drainSoon() {
    if (!draining && isRunning() && !ready.isEmpty()) {
      draining = true;
      timeline.after(timeline.delay(MILLI / 10), this::runOne);
    }
  }

  private void runOne() {
    draining = false;
    if (isRunning()) {
      ready.remove().run();
      drainSoon();
    }
  }
}
