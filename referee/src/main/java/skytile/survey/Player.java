package skytile.survey;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Plays a run of exposures to a cluster, with a few being made or on their way at once.
 *
 * @param dueNanos the earliest that an exposure may set out, counted from the start
 * @param receipts is given each acknowledgment at once, and so perhaps out of order, one at a time
 */
public record Player(
    LongFunction<Upload> uploads,
    LongUnaryOperator dueNanos,
    Sender sender,
    Consumer<Receipt> receipts) {
  public static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final int AT_ONCE = 6;
  private static final int BACKLOG_AT_ONCE = 64;
  private static final int BACKLOG_BYTES = 32 << 20;

  /** Sends one exposure until it is saved or refused. */
  public interface Sender {
    Outcome save(Upload upload, Duration patience) throws IOException, InterruptedException;
  }

  /** When an exposure set out and when it was acknowledged, by {@link System#nanoTime}. */
  public record Receipt(long exposureId, long sentNanos, long savedNanos) {}

  /** As fast as the cluster takes them. */
  public Player(LongFunction<Upload> uploads, Sender sender) {
    this(uploads, _ -> 0, sender, _ -> {});
  }

  /** Returns once all are saved, and throws if one will not be. */
  public void play(long fromId, long untilId) throws InterruptedException, ExecutionException {
    play(fromId, untilId, AT_ONCE);
  }

  /** The same with as many on their way as {@code ingest} has, for uploads that are ready. */
  public void playBacklog(long fromId, long untilId)
      throws InterruptedException, ExecutionException {
    int bytes = uploads.apply(fromId).body().length;
    play(fromId, untilId, Math.clamp(BACKLOG_BYTES / bytes, AT_ONCE, BACKLOG_AT_ONCE));
  }

  private void play(long fromId, long untilId, int atOnce)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    ExecutorService threads =
        Executors.newCachedThreadPool(Thread.ofPlatform().name("player").daemon().factory());
    try {
      Queue<Future<?>> open = new ArrayDeque<>();
      for (long next = fromId; next <= untilId || !open.isEmpty(); open.remove().get()) {
        for (; next <= untilId && open.size() < atOnce; next++) {
          long id = next;
          open.add(threads.submit(() -> play(uploads.apply(id), id - fromId, startNanos)));
        }
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private Receipt play(Upload upload, long earlierInRun, long startNanos)
      throws IOException, InterruptedException {
    long id = upload.exposureId();
    TimeUnit.NANOSECONDS.sleep(startNanos + dueNanos.applyAsLong(id) - System.nanoTime());
    long sentNanos = System.nanoTime();
    while (true) {
      switch (sender.save(upload, PATIENCE)) {
        case Outcome.Saved _ -> {
          Receipt receipt = new Receipt(id, sentNanos, System.nanoTime());
          synchronized (this) {
            receipts.accept(receipt);
          }
          return receipt;
        }
        // The one before it is on its way, and if that fails, this thread is interrupted.
        case Outcome.TooEarly _ when earlierInRun > 0 -> Thread.sleep(10);
        case Outcome.TooEarly(long lastSaved) ->
            throw new BadInput("exposure %s cannot follow exposure %s".formatted(id, lastSaved));
        case Outcome.Refused refused ->
            throw new BadInput("exposure %s was refused: %s".formatted(id, refused.message()));
        case Outcome.Backlogged _ -> throw new Unavailable("the backlog stays at its bound");
        case Outcome.Unknown(String cause) ->
            throw new Unavailable("no node acknowledges exposure %s: %s".formatted(id, cause));
      }
    }
  }
}
