package skytile.publish.kafka;

import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.exception.ExceptionUtils;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.exposure.Column;
import skytile.exposure.HistoryDigest;
import skytile.filter.Filter;
import skytile.owner.StreamPart;
import skytile.publish.lookup.Lookups;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Selection;
import skytile.publish.stream.Streams;
import skytile.save.access.LedgerClient;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Publishes to Kafka while this node leads. It is a subscriber with a thread of its own, and the
 * cluster knows nothing of its position, so it can hold nothing back. Two nodes that both think
 * they lead can only repeat alerts; see {@link TopicWriter}.
 */
public final class Publisher {
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration RETRY_FILTERS = Duration.ofSeconds(1);
  private static final Duration RETRY_WHEN_HALTED = Duration.ofSeconds(2);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(1);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(3);

  /** How long a leader that has been relieved may wait for the brokers in its last checkpoint. */
  private static final Duration LAST_CHECKPOINT_LIMIT = Duration.ofSeconds(2);

  private final KafkaSettings settings;
  private final Peers peers;
  private final LedgerClient ledger;
  private final Lookups lookups;
  private final Streams streams;
  private final PublisherHealth health;
  private final SurveyView view = new View();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final Tenure tenure;
  private volatile boolean isStopping;

  /** The node that was last heard to lead, until this one has relieved it. */
  private int predecessor = -1;

  /** Each subscription queues one step at a time, a check every second, and its heartbeats. */
  private final BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();

  public Publisher(KafkaSettings settings, Peers peers, LedgerClient ledger, Lookups lookups) {
    this.settings = settings;
    this.peers = peers;
    this.ledger = ledger;
    this.lookups = lookups;
    streams = lookups.streams();
    tenure = new Tenure(settings.cluster(), peers.self(), System::nanoTime);
    health = new PublisherHealth(settings.topics(), this::leads, System::nanoTime);
  }

  public void start() {
    peers.handle(
        KafkaStatus.GetKafkaStatus.class, _ -> CompletableFuture.completedFuture(health.status()));
    Thread.ofPlatform().name("kafka-publisher").daemon().start(this::run);
    BrokerReach reach = new BrokerReach(settings, peers.duties());
    Thread.ofVirtual().name("kafka-reach").start(() -> reach.judge(this::leads, this::isStopped));
  }

  /** Waits briefly for a last checkpoint, so that a planned stop repeats no alert. */
  public void stop() {
    isStopping = true;
    stopped.completeOnTimeout(null, STOP_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /** Asks the node that publishes. It does not fail. */
  public CompletableFuture<KafkaStatus> status() {
    int leader = ledger.lastLeader();
    if (leader < 0) {
      return CompletableFuture.completedFuture(KafkaStatus.waiting("no node leads"));
    }
    return statusOf(leader);
  }

  private CompletableFuture<KafkaStatus> statusOf(int node) {
    return peers
        .call(node, new KafkaStatus.GetKafkaStatus(), STATUS_LIMIT)
        .exceptionally(why -> KafkaStatus.waiting(String.valueOf(Futures.cause(why).getMessage())));
  }

  /** Whether this node should be publishing, and is not. */
  public boolean isStopped() {
    return health.isStopped();
  }

  private void run() {
    while (!isStopping) {
      Duration pause = TICK;
      if (leads()) {
        awaitPredecessor();
        pause = attempt();
      }
      if (!leadsMajority()) {
        tenure.interrupt();
      }
      int leader = ledger.lastLeader();
      if (leader != peers.self()) {
        health.offDuty();
      }
      if (leader != peers.self() && leader >= 0) {
        predecessor = leader;
        tenure.end();
      }
      long end = System.nanoTime() + pause.toNanos();
      // The last steps of a closed subscription give back the chunks that it held.
      while (!isStopping && System.nanoTime() - end < 0) {
        runStep();
      }
    }
    health.offDuty();
    stopped.complete(null);
  }

  /**
   * Lets the last leader make its last checkpoint before it is displaced, so that no hand-over
   * repeats alerts. It names no topics once it is off duty, or if it does not answer.
   */
  private void awaitPredecessor() {
    long end = System.nanoTime() + STOP_LIMIT.toNanos();
    while (predecessor >= 0
        && peers.health().heardWithin(predecessor, Timeouts.LATE)
        && !statusOf(predecessor).join().topics().isEmpty()
        && System.nanoTime() - end < 0) {
      runStep();
    }
    predecessor = -1;
  }

  private boolean isHalted() {
    return health.status().state() == KafkaStatus.State.HALTED;
  }

  private boolean leads() {
    return ledger.lastLeader() == peers.self();
  }

  /** A leader that is cut off answers its own heartbeats for many seconds. */
  private boolean leadsMajority() {
    return leads() && !ledger.isCutOff();
  }

  /**
   * Whatever goes wrong here, a bug included, touches Kafka alone and must not stop the node.
   *
   * @return the pause before the next attempt
   */
  private Duration attempt() {
    Map<String, OpenStream> open = new HashMap<>();
    try (TopicWriter writer =
        new TopicWriter(settings, view, health, tenure, InstantSource.system())) {
      writer.begin();
      publish(writer, open);
      return TICK;
    } catch (ExecutionException | InterruptedException | RuntimeException failure) {
      health.failed(failure);
      // The remedy for other refusals may be to delete the topic, which then begins again.
      if (isHalted() && ExceptionUtils.indexOfType(failure, TopicWatch.Replaced.class) < 0) {
        tenure.setTopicIds(Map.of());
      }
      return isHalted() ? RETRY_WHEN_HALTED : TICK;
    } finally {
      open.values().forEach(OpenStream::close);
    }
  }

  /**
   * Ends with a checkpoint: at a stop, with the lead, or so that a held topic is tried again, or a
   * silent publisher's is taken.
   */
  private void publish(TopicWriter writer, Map<String, OpenStream> open)
      throws ExecutionException, InterruptedException {
    Queue<TopicSubscriber.Event> events = new ArrayDeque<>();
    List<Topic> unopened = new ArrayList<>(settings.topics());
    unopened.removeIf(topic -> !writer.writes(topic.name()));
    subscribe(unopened, writer, open, events);
    long subscribedNanos = System.nanoTime();
    long retryNanos = System.nanoTime() + RETRY_WHEN_HALTED.toNanos();
    while (!isStopping) {
      health.setAwaitsAlerts(true);
      runStep();
      health.setAwaitsAlerts(false);
      if (!leadsMajority()) {
        break;
      }
      view.requireLead();
      if (!unopened.isEmpty() && System.nanoTime() - subscribedNanos > RETRY_FILTERS.toNanos()) {
        subscribe(unopened, writer, open, events);
        subscribedNanos = System.nanoTime();
      }
      while (!events.isEmpty()) {
        write(events.remove(), writer, open);
      }
      writer.checkpointIfDue(!steps.isEmpty() || writer.isOnItsWayTo(view.lastDecided()));
      if (writer.findsAnotherSilent()) {
        break;
      }
      long lastPublished = ledger.lastWatermarks().lastPublished();
      health.idle(lastPublished);
      if (writer.owesOnlyHeldTopics(lastPublished) && System.nanoTime() - retryNanos > 0) {
        break;
      }
    }
    writer.checkpoint();
  }

  /** Opens these topics' streams, and leaves in the list those whose columns are not declared. */
  private void subscribe(
      List<Topic> topics,
      TopicWriter writer,
      Map<String, OpenStream> open,
      Queue<TopicSubscriber.Event> events)
      throws ExecutionException, InterruptedException {
    List<Column> declared = streams.columns().get();
    for (Topic topic : List.copyOf(topics)) {
      Optional<Filter> filter;
      try {
        filter = topic.filter(declared);
      } catch (BadInput mistake) {
        health.lacksFilter(topic.name(), mistake);
        continue;
      }
      health.hasFilter(topic.name());
      Selection.Bounds rest = writer.position(topic.name()).rest();
      OpenStream stream =
          streams.openToStay(new Selection(rest, StreamPart.WHOLE, filter, true)).get();
      open.put(topic.name(), stream);
      stream.deliverTo(new TopicSubscriber(topic.name(), stream, events), steps::add);
      topics.remove(topic);
    }
  }

  private static void write(
      TopicSubscriber.Event event, TopicWriter writer, Map<String, OpenStream> open)
      throws ExecutionException, InterruptedException {
    if (writer.isHeld(event.topic())) {
      return;
    }
    switch (event) {
      case TopicSubscriber.Alert alert -> writer.add(alert);
      case TopicSubscriber.Unread unread -> writer.add(unread);
      case TopicSubscriber.Completed completed -> writer.add(completed);
      case TopicSubscriber.Cut(String _, Throwable why) -> {
        writer.checkpoint();
        throw new ExecutionException(why);
      }
    }
    if (writer.isHeld(event.topic())) {
      Objects.requireNonNull(open.remove(event.topic())).close();
    }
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
    private long ledNanos;

    @Override
    public void confirmLead() throws ExecutionException, InterruptedException {
      if (ledger.status().get().leader() != peers.self()) {
        throw new Unavailable("another node leads");
      }
      ledNanos = System.nanoTime();
    }

    @Override
    public void requireLead() {
      if (leadsMajority()) {
        ledNanos = System.nanoTime();
      } else if (System.nanoTime() - ledNanos > LAST_CHECKPOINT_LIMIT.toNanos()) {
        throw new Unavailable("this node no longer knows that it leads");
      }
      var _ = health.status(); // logs a stall even when nobody asks
    }

    @Override
    public boolean hasAlert(long alertId, byte[] value)
        throws ExecutionException, InterruptedException {
      Optional<Lookups.Alert> ours = lookups.alert(alertId).get();
      return ours.isPresent() && HeldAlert.isRecordOf(ours.get(), value);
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
