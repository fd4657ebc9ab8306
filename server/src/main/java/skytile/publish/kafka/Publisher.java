package skytile.publish.kafka;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.exception.ExceptionUtils;
import skytile.cluster.Peers;
import skytile.exposure.HistoryDigest;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Selection;
import skytile.publish.stream.StreamPart;
import skytile.publish.stream.Streams;
import skytile.save.access.LedgerClient;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Publishes to Kafka while this node leads. It is a subscriber with a thread of its own, and the
 * cluster knows nothing of its position, so it can hold nothing back. Two nodes that both think
 * they lead can only repeat alerts; see {@link TopicWriter}.
 */
public final class Publisher {
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration RETRY_WHEN_HALTED = Duration.ofSeconds(2);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(1);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(3);

  private final KafkaSettings settings;
  private final Peers peers;
  private final LedgerClient ledger;
  private final Streams streams;
  private final PublisherHealth health;
  private final SurveyView view = new View();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile boolean isStopping;

  /** The ids of the topics that this leader has published to, by name, until it is refused. */
  private Map<String, String> topicIds = Map.of();

  /** Each subscription queues one step at a time, a check every second, and its heartbeats. */
  private final BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();

  public Publisher(KafkaSettings settings, Peers peers, LedgerClient ledger, Streams streams) {
    this.settings = settings;
    this.peers = peers;
    this.ledger = ledger;
    this.streams = streams;
    health = new PublisherHealth(settings.topics(), this::leads, System::nanoTime);
  }

  public void start() {
    peers.handle(
        KafkaStatus.GetKafkaStatus.class, _ -> CompletableFuture.completedFuture(health.status()));
    Thread.ofPlatform().name("kafka-publisher").daemon().start(this::run);
  }

  /** Waits briefly for a last checkpoint, so that a planned stop repeats no alert. */
  public void stop() {
    isStopping = true;
    if (leads()) {
      stopped.completeOnTimeout(null, STOP_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
    }
  }

  /** Asks the node that publishes. It does not fail. */
  public CompletableFuture<KafkaStatus> status() {
    int leader = ledger.lastStatus().leader();
    if (leader < 0) {
      return CompletableFuture.completedFuture(KafkaStatus.waiting("no node leads"));
    }
    return peers
        .call(leader, new KafkaStatus.GetKafkaStatus(), STATUS_LIMIT)
        .exceptionally(why -> KafkaStatus.waiting(String.valueOf(Futures.cause(why).getMessage())));
  }

  /** Whether this node should be publishing, and is not. */
  public boolean isStopped() {
    return health.isStopped();
  }

  private void run() {
    while (!isStopping) {
      if (leads()) {
        attempt();
      } else {
        health.offDuty();
        topicIds = Map.of();
      }
      long end = System.nanoTime() + (isHalted() ? RETRY_WHEN_HALTED : TICK).toNanos();
      // The last steps of a closed subscription give back the chunks that it held.
      while (!isStopping && System.nanoTime() - end < 0) {
        runStep();
      }
    }
    stopped.complete(null);
  }

  private boolean isHalted() {
    return health.status().state() == KafkaStatus.State.HALTED;
  }

  private boolean leads() {
    return ledger.lastStatus().leader() == peers.self();
  }

  /** Whatever goes wrong here, a bug included, touches Kafka alone and must not stop the node. */
  private void attempt() {
    List<OpenStream> open = new ArrayList<>();
    try (TopicWriter writer = new TopicWriter(settings, view, health, InstantSource.system())) {
      topicIds = writer.begin(topicIds);
      Queue<TopicSubscriber.Event> events = new ArrayDeque<>();
      for (Topic topic : settings.topics()) {
        Selection.Bounds rest = writer.position(topic.name()).rest();
        open.add(streams.open(new Selection(rest, StreamPart.WHOLE, topic.filter(), true)).get());
        open.getLast()
            .deliverTo(new TopicSubscriber(topic.name(), open.getLast(), events), steps::add);
      }
      while (!isStopping) {
        health.setAwaitsAlerts(true);
        runStep();
        view.requireLead();
        health.setAwaitsAlerts(false);
        publish(events, writer);
        health.idle(ledger.lastWatermarks().lastPublished());
      }
      writer.checkpoint();
    } catch (ExecutionException | InterruptedException | IOException | RuntimeException failure) {
      health.failed(failure);
      // The remedy for other refusals may be to delete the topic, which then begins again.
      if (isHalted() && ExceptionUtils.indexOfType(failure, TopicWatch.Replaced.class) < 0) {
        topicIds = Map.of();
      }
    } finally {
      open.forEach(OpenStream::close);
    }
  }

  private void publish(Queue<TopicSubscriber.Event> events, TopicWriter writer)
      throws ExecutionException, InterruptedException {
    while (!events.isEmpty()) {
      switch (events.remove()) {
        case TopicSubscriber.Alert alert -> writer.add(alert);
        case TopicSubscriber.Unread unread -> {
          writer.checkpoint();
          writer.add(unread.read(settings.maxRecordBytes()));
        }
        case TopicSubscriber.Completed completed -> writer.add(completed);
        case TopicSubscriber.Cut(Throwable why) -> {
          writer.checkpoint();
          throw new ExecutionException(why);
        }
      }
    }
    writer.checkpointIfDue(!steps.isEmpty());
  }

  /** Runs the streams' next step, if one comes within a tick. */
  private void runStep() {
    try {
      Optional.ofNullable(steps.poll(TICK.toNanos(), TimeUnit.NANOSECONDS))
          .ifPresent(Runnable::run);
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts the publisher", e);
    }
  }

  private final class View implements SurveyView {
    @Override
    public void requireLead() {
      if (!leads()) {
        throw new Unavailable("this node no longer knows that it leads");
      }
      var _ = health.status(); // logs a stall even when nobody asks
    }

    @Override
    public long lastDecided() {
      return ledger.lastWatermarks().lastDecided();
    }

    @Override
    public Optional<HistoryDigest> digestAsOf(long exposureId)
        throws ExecutionException, InterruptedException {
      return ledger.digestAsOf(exposureId).get();
    }
  }
}
