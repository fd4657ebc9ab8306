package skytile.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.rejoin.Guard;
import skytile.rejoin.Inquiry;
import skytile.rejoin.Mark;
import skytile.rejoin.Position;
import skytile.rejoin.Report;
import skytile.rejoin.Standing;
import skytile.rejoin.Verdict;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * The life of a node's log, on one thread: read the folder, wait for the guard, run a session until
 * it ends, and begin again. A first start, a repair and a full disk all take this one way.
 */
final class Keeper implements Inquiry.Subject {

  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
  private static final long TICK_MILLIS = 100;
  private static final int TICKS_A_SECOND = 10;
  private static final long MIN_FREE_BYTES = 32 << 20;
  private static final long MAX_CLOSE_MILLIS = 60_000;

  private final Parts parts;
  private final Inquiry inquiry;
  private final Semaphore wanted = new Semaphore(0);
  private final AtomicReference<Verdict.@Nullable Enter> order = new AtomicReference<>();
  private volatile boolean stopped;
  private volatile @Nullable Session session;
  private volatile @Nullable Standing outside;
  private volatile String waitingFor = "reading the log";

  Keeper(Parts parts, Inquiry inquiry) {
    this.parts = parts;
    this.inquiry = inquiry;
  }

  void run() throws InterruptedException {
    while (!stopped) {
      try {
        awaitEntry();
        Thread.sleep(TICK_MILLIS);
      } catch (IOException | UncheckedIOException e) {
        say("the log's disk fails, or is full: " + e.getMessage());
        Thread.sleep(TICK_MILLIS * TICKS_A_SECOND);
      }
    }
  }

  void stop() {
    stopped = true;
    wanted.release();
  }

  /** The session, while this node takes part. */
  Optional<Session> session() {
    return Optional.ofNullable(session).filter(it -> !it.ending().isDone());
  }

  String waitingFor() {
    return waitingFor;
  }

  private void awaitEntry() throws IOException, InterruptedException {
    outside = null;
    LogFolder.Inspection found = parts.folder().inspect();
    outside = found.standing();
    while (!stopped) {
      wanted.drainPermits();
      switch (judge(found)) {
        case Verdict.Enter entry -> {
          takePart(found, entry);
          return;
        }
        case Verdict.Wait(String reason) -> say(reason);
        case Verdict.Idle(boolean certain) -> {
          say("");
          if (certain && found.standing().hasLog()) {
            LOG.info("this node is no longer a voter, and drops its log");
            outside = null;
            parts.folder().replace(Optional.empty());
            return;
          }
          long patience = found.standing().hasLog() ? TICK_MILLIS * TICKS_A_SECOND : Long.MAX_VALUE;
          var _ = stopped || wanted.tryAcquire(patience, MILLISECONDS);
        }
      }
      Thread.sleep(TICK_MILLIS);
    }
  }

  private Verdict judge(LogFolder.Inspection found) {

    Guard guard = inquiry.askAll(found.standing()).join();
    long free = parts.folder().freeBytes();
    if (free < MIN_FREE_BYTES && guard.dismissal().isEmpty()) {
      return new Verdict.Wait("the log's disk is full: it needs 32 MiB free");
    }
    Optional<Position> entry = inquiry.askForEntry(guard).join();
    return Optional.ofNullable(order.getAndSet(null))
        .flatMap(guard::obey)
        .orElseGet(
            () -> guard.decide(found.identity(), found.damaged(), parts.highWater().mark(), entry));
  }

  private void takePart(LogFolder.Inspection found, Verdict.Enter entry)
      throws IOException, InterruptedException {
    Position log = found.standing().log();
    LOG.info(
        "let in ({}) with {}{}; term {}, floor at {}",
        entry.way(),
        log,
        found.damaged() ? ", after which the log was torn or damaged" : "",
        entry.term(),
        entry.floor());
    outside = null;
    parts.folder().record(entry.starts(), entry.floor());
    Position held = log.max(entry.floor());
    parts
        .highWater()
        .set(new Mark(found.identity(), entry.starts(), entry.term(), held, entry.floor()));
    Snapshot base = parts.folder().prepare(found, entry);
    parts.feed().restore(base);
    Session running = new Session(parts, entry, base);
    running.start();
    session = running;
    Thread scrub = Thread.ofPlatform().name("log-scrub").daemon().start(new Scrub(running));
    // Not on this thread, which must be free to give up the lead when the disk hangs.
    Thread floor =
        Thread.ofPlatform().name("log-floor").daemon().start(() -> recordFloor(running, entry));
    try {
      watch(running, entry);
    } catch (IOException
        | UncheckedIOException
        | IllegalStateException
        | IllegalArgumentException e) {
      running.end(e.toString()); // Ratis throws the last two once its log has closed
    } finally {
      running.end("the node is stopping");
      session = null;
      close(running);
      scrub.join();
      floor.join();
    }
    Session.Ending ending = running.ending().join();
    if (ending.replacement().isPresent()) {
      parts.folder().replace(ending.replacement());
    }
    parts.folder().record(entry.starts(), running.floor());
  }

  private void watch(Session running, Verdict.Enter entry) throws IOException {
    for (long tick = 0; !stopped && !running.ending().isDone(); tick++) {
      running.checkHealth();
      running.lead().tick();
      boolean leaderless = running.isLeaderless();
      if (order.get() != null) {
        running.end("an operator said to go on");
      } else if (!leaderless) {

        say(running.isBelowFloor() ? "catching up with " + entry.floor() : "");
      }
      if (tick == 0 || (leaderless && tick % TICKS_A_SECOND == 0)) {
        lookAround(running); // the first time, so that the others know of this start
      }
      running.rest(Duration.ofMillis(TICK_MILLIS));
    }
  }

  /** What was committed is worth a sync a second: it tells later rot from a torn last write. */
  private void recordFloor(Session running, Verdict.Enter entry) {
    Position recorded = entry.floor();
    try {
      while (running.rest(Duration.ofSeconds(1))) {
        Position floor = running.floor();
        if (recorded.isBelow(floor)) {
          parts.folder().record(entry.starts(), floor);
          recorded = floor;
        }
      }
    } catch (UncheckedIOException e) {
      running.end("the log's folder cannot be written: " + e.getMessage());
    }
  }

  private void lookAround(Session running) {
    Futures.listen(
        onOwnThread(running::standing).thenCompose(inquiry::askAll),
        guard -> {
          if (guard.dismissal().isPresent()) {
            running.end("this node is no longer a voter");
          } else if (running.isLeaderless() && !running.ending().isDone()) {
            say(guard.whyNoLeader());
          }
        },
        _ -> {});
  }

  /** A Ratis that does not close may still write, so nothing but a new process is safe then. */
  private void close(Session running) throws InterruptedException {
    say("restarting the log: " + running.ending().join().reason());
    FutureTask<Boolean> closing =
        new FutureTask<>(
            () -> {
              running.close();
              return true;
            });
    Thread.ofPlatform().name("log-close").daemon().start(closing);
    try {
      for (long waited = 0; !closing.isDone() && waited < MAX_CLOSE_MILLIS; waited += 10) {
        Thread.sleep(10); // counted in steps, so that a pause of the process does not use it up
      }
      closing.get(0, MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IllegalStateException("Raft did not close", e);
    }
  }

  private void say(String text) {
    if (!text.equals(waitingFor) && !text.isEmpty() && !stopped) {
      LOG.info("log: {}", text);
    }
    waitingFor = text;
  }

  /** This node's standing, whether it takes part or not. */
  CompletableFuture<Standing> standing() {
    return report(parts.settings().self().id(), 0).thenApply(Report::standing);
  }

  @Override
  public CompletableFuture<Report> report(int asker, long askerStarts) {
    Standing standing = outside;
    if (standing != null) {
      return CompletableFuture.completedFuture(
          new Report(standing, Report.Role.OUTSIDE, askerStarts));
    }
    return session()
        .map(
            running ->
                onOwnThread(
                    () ->
                        new Report(
                            running.standing(), running.lead().roleTowards(asker), askerStarts)))
        .orElseGet(() -> Futures.unavailable(waitingFor));
  }

  @Override
  public CompletableFuture<Position> commitEntry() {
    return session()
        .map(running -> running.lead().append(new byte[0]))
        .orElseGet(() -> Futures.unavailable(waitingFor));
  }

  @Override
  public void wanted() {
    if (wanted.availablePermits() == 0) {
      wanted.release();
    }
  }

  @Override
  public void overruled(Verdict.Enter given) {
    order.set(given);
  }

  private static <T> CompletableFuture<T> onOwnThread(Callable<T> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            result.complete(step.call());
          } catch (Exception e) {
            result.completeExceptionally(new Unavailable(e.toString()));
          }
        });
    return result;
  }
}
