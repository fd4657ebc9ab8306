package skytile.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * The alert stream, which resumes on another node after a cut, a node's failure ({@link
 * NodeWatch}), a silence or a trickle, just past the last event that it handed out. It never drops
 * a repeat, so what it yields is what the nodes sent. From a far node it is read on several
 * connections ({@link FarLinks}). One thread reads; any may close.
 */
public final class AlertStream implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AlertStream.class);
  private static final Duration PAUSE_AFTER_A_ROUND = Duration.ofMillis(250);
  private static final int BATCH_BYTES = 32 << 20;
  private static final String TOO_SLOW = "its alerts come too slowly";

  private final List<URI> nodes;
  private final Queue<StreamEvent> ready = new ArrayDeque<>();
  private final Subscription subscription;
  private final NodeWatch watch;
  private final StreamConnector connector;
  private final Bookmark bookmark;
  private final SlowStreamDetector slowness;
  private final FarLinks farLinks;
  private final UntrustedNodes untrusted;
  private final AtomicInteger failures = new AtomicInteger();
  private boolean isWaitingForTheSurvey;
  private String timeline = "";

  /** How many the node offered. It is 0 once they have been considered. */
  private int stripesOffered;

  /** What the next call throws. A refusal stays, so that it never looks like the stream's end. */
  private @Nullable RuntimeException failure;

  private volatile @Nullable BlockSource source;
  private volatile boolean closed;

  AlertStream(
      HttpClient http, Endpoints endpoints, UntrustedNodes untrusted, Subscription subscription) {
    nodes = endpoints.nodes();
    this.untrusted = untrusted;
    this.subscription = subscription;
    watch = new NodeWatch(http, nodes, subscription.firstNode(), subscription.silence());
    var _ = watch.drawOthers();
    connector = new StreamConnector(http, untrusted, watch, subscription, endpoints.groupToken());
    bookmark = new Bookmark(subscription);
    slowness = new SlowStreamDetector(subscription.silence());
    farLinks = new FarLinks(connector);
  }

  /**
   * Waits for the next event. Empty once the stream has reached its end, or is closed.
   *
   * @throws BadInput if a node refuses the subscription or its position, or none is trusted
   * @throws Unavailable if no node has served it for the subscription's patience
   */
  public Optional<StreamEvent> next() throws InterruptedException {
    RuntimeException due = failure;
    if (due != null) {
      failure = closed ? due : null;
      throw due;
    }
    long deadlineNanos = System.nanoTime() + subscription.patience().toNanos();
    for (int tries = 1; ready.isEmpty() && !closed; tries++) {
      try {
        readBlock();
      } catch (BadInput refused) {
        close();
        failure = refused;
        throw refused;
      } catch (IOException e) {
        if (Thread.interrupted()) {
          drop();
          throw new InterruptedException();
        }
        if (!closed) {
          moveOn(e, tries, deadlineNanos);
        }
      }
    }
    if (closed) {
      disconnect();
      return Optional.empty();
    }
    StreamEvent event = ready.remove();
    bookmark.current().pass(event);
    if (bookmark.turns()) {
      drop();
      return next();
    }
    if (bookmark.current().isAtEnd()) {
      close();
    }
    return Optional.of(event);
  }

  /**
   * For a stream with an end: its next 32 MiB or so of alerts, or none once all have come. The
   * position has passed those that came before a failure, so it returns them, and the next call
   * throws.
   */
  public List<StreamEvent.Alert> nextAlerts() throws InterruptedException {
    List<StreamEvent.Alert> batch = new ArrayList<>();
    try {
      long bytes = 0;
      do {
        if (next().orElse(null) instanceof StreamEvent.Alert alert) {
          batch.add(alert);
          bytes += alert.bytes().length;
        }
      } while (bytes < BATCH_BYTES && !closed);
    } catch (RuntimeException e) {
      if (batch.isEmpty()) {
        throw e;
      }
      failure = e;
    } catch (InterruptedException e) {
      if (batch.isEmpty()) {
        throw e;
      }
      Thread.currentThread().interrupt();
    }
    return batch;
  }

  /** The schema of the alerts on the connection that gave the last event. */
  public Schema alertSchema() {
    return Objects.requireNonNull(source, "no event has come yet").alertSchema();
  }

  /**
   * The parameters with which another subscription goes on after the last event handed out. With an
   * end by time they include {@code late}, which only this client reads: see {@link Bookmark}.
   */
  public Map<String, String> position() {
    return bookmark.resumption();
  }

  /** How often a connection has failed so far. */
  public int failures() {
    return failures.get();
  }

  private void readBlock() throws IOException, InterruptedException {
    BlockSource from = source;
    if (from == null) {
      from = connector.open(watch.node(), bookmark.current().target(), this::begin);
    } else if (stripesOffered > 0 && farLinks.isBulky()) {
      Optional<BlockSource> wide =
          farLinks.widen(watch.node(), bookmark.current().target(), timeline, stripesOffered);
      stripesOffered = 0;
      wide.ifPresent(_ -> disconnect());
      from = wide.orElse(from);
    }
    source = from;
    if (closed) {
      return;
    }
    List<StreamEvent> block = nextBlockInTime(from);
    long alertBytes = StreamEvent.alertBytes(block);
    slowness.received(alertBytes);
    farLinks.received(alertBytes, bookmark.current().isInsideAnExposure());
    ready.addAll(block);
  }

  /** A trickle can take any time over one block, so the wait itself is cut short. */
  private List<StreamEvent> nextBlockInTime(BlockSource from)
      throws IOException, InterruptedException {
    if (nodes.size() > 1 && slowness.callsForAMove()) {
      throw new IOException(TOO_SLOW);
    }
    boolean isInside = bookmark.current().hasBegunAnExposure();
    long startNanos = System.nanoTime();
    CompletableFuture<Boolean> inTime = new CompletableFuture<>();
    if (nodes.size() > 1 && isInside) {
      Futures.listen(
          inTime.orTimeout(slowness.nanosLeft(), TimeUnit.NANOSECONDS), _ -> {}, _ -> from.close());
    }
    try {
      List<StreamEvent> block = from.nextBlock();
      slowness.waited(System.nanoTime() - startNanos, isInside);
      return block;
    } catch (IOException e) {
      if (!inTime.isDone()) {
        throw e;
      }
      slowness.waited(System.nanoTime() - startNanos, isInside);
      throw new IOException(TOO_SLOW, e);
    } finally {
      inTime.complete(true);
    }
  }

  private void begin(HttpHeaders head) {
    isWaitingForTheSurvey = false;
    head.firstValueAsLong("Skytile-From").ifPresent(bookmark::startsAt);
    head.firstValueAsLong("Skytile-Until").ifPresent(bookmark.current()::endsAt);
    timeline = StreamConnector.timelineIn(head);
    bookmark.current().isServedIn(timeline);
    stripesOffered = (int) head.firstValueAsLong("Skytile-Stripes").orElse(0);
  }

  private void moveOn(IOException cause, int tries, long deadlineNanos)
      throws InterruptedException {
    String what = watch.node() + ": " + untrusted.failed(watch.node(), cause);
    drop();
    failures.incrementAndGet();
    if (tries == 1) {
      watch.scatter();
    } else {
      watch.moveOn();
    }
    slowness.moved();
    untrusted.requireANodeToTrust();
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new Unavailable("no node serves the alert stream; the last was " + what);
    }
    if (cause instanceof StreamConnector.SurveyBehind) {
      if (!isWaitingForTheSurvey) {
        LOG.warn("waiting for the survey to catch up: {}", cause.getMessage());
      }
      isWaitingForTheSurvey = true;
    } else if (tries == 1) {
      LOG.warn(
          "the alert stream failed, and every node will be tried until one serves it: {}", what);
    }
    if (tries % nodes.size() == 0) {
      Thread.sleep(PAUSE_AFTER_A_ROUND);
    }
  }

  private void drop() {
    disconnect();
    source = null;
  }

  private void disconnect() {
    BlockSource open = source;
    if (open != null) {
      open.close();
    }
  }

  @Override
  public void close() {
    closed = true;
    watch.abandon();
    disconnect();
  }
}
