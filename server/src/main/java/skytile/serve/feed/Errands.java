package skytile.serve.feed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.world.Unavailable;

/**
 * One kind of request that any of a mirror's upstreams could answer, each asked of the one that
 * last answered first. Its news says nothing of that: it may trickle, lack the data, or be waiting
 * for this very mirror.
 *
 * <p>A request that is refused goes to the next upstream. One that is late is sent to another as
 * well, as a <em>trial</em>, and the first whole answer counts. Lateness may be the mirror's own
 * link or a busy cluster, which more requests would worsen. So trials start one at a time, and grow
 * rarer while they lose. Any thread may call.
 */
final class Errands {
  /** Makes a request, and blocks until the body of a good answer begins. */
  interface Opener {
    InputStream open(URI upstream) throws IOException;
  }

  /** One stay of an upstream among those that may be asked. */
  private record Stay(URI url, long number) {}

  private static final Logger LOG = LoggerFactory.getLogger(Errands.class);
  private static final long LATE_NANOS = Timeouts.LATE.toNanos();

  private final String kind;
  private final long longestPauseNanos;
  private final Executor threads;

  // Guarded by this.
  private List<Stay> stays = List.of();
  private long lastStay;
  private Optional<Stay> chosen = Optional.empty();
  private long pauseNanos = LATE_NANOS;
  private long trialNanos = System.nanoTime();
  private int trials;

  /**
   * Has no upstream at first.
   *
   * @param longestPause between two trials
   */
  Errands(String kind, Duration longestPause, Executor threads) {
    this.kind = kind;
    this.longestPauseNanos = longestPause.toNanos();
    this.threads = threads;
  }

  /** Says which upstreams may be asked. The first is, unless another has proved better. */
  synchronized void offer(List<URI> upstreams) {
    Map<URI, Stay> known = new HashMap<>();
    stays.forEach(stay -> known.put(stay.url(), stay));
    stays =
        upstreams.stream()
            .map(url -> known.computeIfAbsent(url, _ -> new Stay(url, ++lastStay)))
            .toList();
    chosen = chosen.filter(stays::contains).or(() -> stays.stream().findFirst());
  }

  synchronized boolean hasUpstream() {
    return !stays.isEmpty();
  }

  /** Blocks, and fails once every upstream has. */
  byte[] run(Opener opener) throws IOException {
    Semaphore ended = new Semaphore(0);
    Map<Stay, Attempt> attempts = new LinkedHashMap<>();
    long startNanos = System.nanoTime();
    try {
      while (true) {
        List<Attempt> running = new ArrayList<>();
        IOException failure = new IOException("none is connected");
        for (Attempt attempt : attempts.values()) {
          if (!attempt.isOver) {
            running.add(attempt);
          } else if (attempt.failure.isEmpty()) {
            won(attempt.from, attempts.size() > 1);
            return attempt.body.toByteArray();
          } else {
            failure = attempt.failure.get();
          }
        }
        running.forEach(this::giveUpIfGone);
        boolean isLate = System.nanoTime() - startNanos > LATE_NANOS;
        Optional<Stay> next = next(attempts, running.isEmpty(), isLate);
        if (next.isPresent()) {
          Attempt attempt = new Attempt(next.get(), ended);
          attempts.put(next.get(), attempt);
          threads.execute(() -> attempt.make(opener));
        } else if (running.isEmpty()) {
          throw failure;
        }
        boolean _ = ended.tryAcquire(Timeouts.HEARTBEAT.toNanos(), NANOSECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the mirror is stopping");
    } finally {
      attempts.values().forEach(attempt -> attempt.end(Optional.of(new IOException("it lost"))));
    }
  }

  private synchronized Optional<Stay> next(
      Map<Stay, Attempt> attempts, boolean isIdle, boolean isLate) {
    Optional<Stay> first = chosen.filter(it -> !attempts.containsKey(it));
    if (isIdle) {
      return first.or(() -> stays.stream().filter(it -> !attempts.containsKey(it)).findFirst());
    }
    if (!isLate || first.isPresent()) {
      return first.filter(_ -> isLate);
    }
    List<Stay> others =
        stays.stream()
            .filter(it -> !attempts.containsKey(it) || attempts.get(it).hasFailed())
            .toList();
    if (others.isEmpty() || System.nanoTime() - trialNanos < pauseNanos) {
      return Optional.empty();
    }
    trialNanos = System.nanoTime();
    // Each has its turn before the pause grows much.
    if (++trials % others.size() == 0) {
      pauseNanos = Math.min(2 * pauseNanos, longestPauseNanos);
    }
    return Optional.of(others.get(trials % others.size()));
  }

  private synchronized void won(Stay winner, boolean hadRival) {
    if (hadRival && stays.contains(winner) && !chosen.equals(Optional.of(winner))) {
      LOG.info("{} gave {} where another upstream was late or refused", winner.url(), kind);
      chosen = Optional.of(winner);
      pauseNanos = LATE_NANOS;
    } else if (!hadRival && System.nanoTime() - trialNanos > longestPauseNanos) {
      pauseNanos = LATE_NANOS;
    }
  }

  /**
   * A page may wait long for its turn, so silence alone proves little. But once the feed has left
   * its upstream too, it is given up, unless its bytes still come.
   */
  private synchronized void giveUpIfGone(Attempt attempt) {
    if (!stays.contains(attempt.from)
        && System.nanoTime() - attempt.movedNanos > Timeouts.ANSWER.toNanos()) {
      attempt.end(Optional.of(new IOException(attempt.from.url() + ": it is silent")));
    }
  }

  private static final class Attempt {
    final Stay from;
    final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final Semaphore ended;
    volatile long movedNanos = System.nanoTime();
    volatile Optional<IOException> failure = Optional.empty();
    volatile boolean isOver;

    Attempt(Stay from, Semaphore ended) {
      this.from = from;
      this.ended = ended;
    }

    void make(Opener opener) {
      byte[] piece = new byte[16 << 10];
      try (InputStream in = opener.open(from.url())) {
        for (int length; !isOver && (length = in.read(piece)) >= 0; ) {
          body.write(piece, 0, length);
          movedNanos = System.nanoTime();
        }
        end(Optional.empty());
      } catch (IOException | RuntimeException e) {
        end(Optional.of(new IOException(from.url() + ": " + e.getMessage(), e)));
      }
    }

    boolean hasFailed() {
      return failure.isPresent();
    }

    synchronized void end(Optional<IOException> why) {
      if (!isOver) {
        failure = why;
        isOver = true;
        ended.release();
      }
    }
  }
}
