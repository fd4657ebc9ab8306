package skytile.save.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import skytile.cluster.Timeouts;
import skytile.save.rejoin.Inquiry;
import skytile.save.rejoin.LogPosition;
import skytile.save.rejoin.Sightings;
import skytile.save.rejoin.Voter;
import skytile.world.Futures;
import skytile.world.Network.Lane;

/** Checks one session's health and reports what it waits for, until it ends. Then closes it. */
final class Watchdog {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final int TICKS_A_SECOND = 10;
  private static final long MAX_CLOSE_MILLIS = 60_000;

  private final Session session;
  private final Inquiry inquiry;
  private final Consumer<String> say;
  private CompletableFuture<?> judging = CompletableFuture.completedFuture(true);

  /** It says what the log waits for, or nothing. */
  Watchdog(Session session, Inquiry inquiry, Consumer<String> say) {
    this.session = session;
    this.inquiry = inquiry;
    this.say = say;
  }

  void run() throws InterruptedException {
    // This thread keeps off the disk, so that it can give up the lead when the disk hangs.
    List<Thread> helpers =
        List.of(start("log-scrub", new LogScrub(session)), start("log-records", this::keepRecords));
    try {
      watch();
    } catch (IllegalStateException | IllegalArgumentException e) {
      session.end(e.toString()); // Ratis throws these once its log has closed
    }
    close();
    for (Thread helper : helpers) {
      helper.join();
    }
  }

  private void watch() {
    lookAround(); // so that the others know of this start
    for (long tick = 0; !session.ending().isDone(); tick++) {
      session.checkHealth();
      judgeSightings();
      session.leadership().tick();
      session.standIfDue();
      if (!session.isLeaderless()) {
        say.accept(session.isBelowCommitBound() ? "catching up with " + session.commitBound() : "");
      }
      if (tick % TICKS_A_SECOND == 0 && (session.isLeaderless() || session.isLoneVoter())) {
        lookAround();
      }
      if (tick % TICKS_A_SECOND == 0) {
        keepConnections();
      }
      session.rest(TICK);
    }
  }

  /** An election, and the large call that follows it, would otherwise wait for handshakes. */
  private void keepConnections() {
    for (Voter voter : session.leadership().voters()) {
      var _ = session.context().peers().connect(voter.id(), Lane.CONTROL);
      var _ = session.context().peers().connect(voter.id(), Lane.SAVING);
    }
  }

  /** A rival's is left for the next reading of the folder, which records its voters. */
  private void judgeSightings() {
    Sightings.Batch seen = inquiry.sightings().soFar();
    if (!session.isLoneVoter()) {
      seen.settle();
    } else if (!seen.isEmpty() && judging.isDone()) {
      judging =
          session
              .standing()
              .thenAccept(own -> seen.rivalry(own).ifPresentOrElse(session::end, seen::settle));
    }
  }

  /** A lone voter never misses a leader, so it asks even while it leads. */
  private void lookAround() {
    Futures.listen(
        session.standing().thenCompose(inquiry::askAll),
        guard -> {
          guard.reasonToLeave().ifPresent(session::end);
          var _ = session.inbound().admits(guard.descent());
          if (session.isLeaderless() && !session.ending().isDone()) {
            say.accept(guard.whyNoLeader());
          }
        },
        _ -> {});
  }

  /**
   * Deletes what was set aside as soon as that is safe. Records the commit position once a second,
   * which later tells rot from a torn last write. A slow disk gives that a tenth of its time.
   */
  private void keepRecords() {
    LogPosition recorded = LogPosition.NONE;
    boolean recovered = false;
    long dueNanos = System.nanoTime();
    try {
      for (long tick = 1; session.rest(TICK); tick++) {
        if (!recovered && session.hasRecovered()) {
          session.context().folder().deleteAside();
          recovered = true;
        }
        if (tick % TICKS_A_SECOND == 0) {
          session.checkTerm();
          session.context().roster().save();
          long startNanos = System.nanoTime();
          if (recorded.isBelow(session.commitBound()) && startNanos - dueNanos >= 0) {
            recorded = session.recordCommitBound();
            dueNanos =
                startNanos
                    + Math.min(10 * (System.nanoTime() - startNanos), Timeouts.SLOW.toNanos());
          }
        }
      }
    } catch (IllegalStateException | IllegalArgumentException e) {
      session.end(e.toString()); // Ratis throws these once its log has closed
    } catch (IOException | UncheckedIOException e) {
      session.end("the log's folder cannot be written: " + e.getMessage());
    }
  }

  /**
   * Closes Ratis, or stops the node if that hangs: a second Ratis must never start on a folder that
   * the first may still write.
   */
  private void close() throws InterruptedException {
    FutureTask<Boolean> closing =
        new FutureTask<>(
            () -> {
              // The lead has ended by the time that anybody reads why.
              session.context().listenerCalls().following();
              say.accept("restarting the log: " + session.ending().join().reason());
              session.close();
              return true;
            });
    start("log-close", closing);
    try {
      for (long waited = 0; !closing.isDone() && waited < MAX_CLOSE_MILLIS; waited += 10) {
        Thread.sleep(10); // counted in steps, so that a pause of the process does not use it up
      }
      closing.get(0, MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IllegalStateException("Raft did not close", e);
    }
  }

  private static Thread start(String name, Runnable task) {
    return Thread.ofPlatform().name(name).daemon().start(task);
  }
}
