package skytile.publish.kafka;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.exposure.HistoryDigest;
import skytile.publish.lookup.Lookups;
import skytile.publish.range.Selection;
import skytile.publish.stream.Streams;
import skytile.save.access.LedgerClient;
import skytile.world.Disk;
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
  private final PositionCopies copies;
  private final CopyExchange exchange;
  private volatile boolean isStopping;

  /** The node that was last heard to lead, until this one has relieved it. */
  private int predecessor = -1;

  /** Each subscription queues one step at a time, a check every second, and its heartbeats. */
  private final BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();

  /**
   * @param folder where it keeps a copy of the topics' positions
   */
  public Publisher(
      KafkaSettings settings, Peers peers, LedgerClient ledger, Lookups lookups, Disk folder) {
    this.settings = settings;
    this.peers = peers;
    this.ledger = ledger;
    this.lookups = lookups;
    streams = lookups.streams();
    tenure = new Tenure(settings.cluster(), peers.self(), System::nanoTime);
    copies = new PositionCopies(folder);
    exchange = new CopyExchange(copies, peers, ledger);
    health = new PublisherHealth(settings.topics(), this::leads, System::nanoTime);
  }

  public void start() {
    peers.handle(
        KafkaStatus.GetKafkaStatus.class, _ -> CompletableFuture.completedFuture(health.status()));
    Thread.ofPlatform().name("kafka-publisher").daemon().start(this::run);
    exchange.start();
    BrokerReach reach = new BrokerReach(settings, peers.duties());
    BooleanSupplier mayBeCutOff = () -> isStopped() && !health.throttling.isRecent();
    Thread.ofVirtual().name("kafka-reach").start(() -> reach.judge(this::leads, mayBeCutOff));
  }

  /** Waits briefly for a last checkpoint, so that a planned stop repeats no alert. */
  public void stop() {
    isStopping = true;
    stopped.completeOnTimeout(null, STOP_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
    exchange.save();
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
    boolean hasBegun = false;
    try (TopicWriter writer =
            new TopicWriter(settings, view, health, tenure, InstantSource.system());
        TopicStreams open =
            new TopicStreams(settings.topics(), streams, writer, health, steps::add)) {
      writer.begin();
      hasBegun = true;
      publish(writer, open);
      return TICK;
    } catch (ExecutionException | InterruptedException | RuntimeException failure) {
      health.failed(failure);
      if (failure instanceof OwnHistory.Foreign) {
        settings.topics().forEach(topic -> tenure.noteRefused(topic.name(), failure));
      } else if (failure instanceof TopicRefused refusal && hasBegun) {
        tenure.noteRefused(refusal.topic, refusal);
        return TICK; // the next writer sets it aside
      }
      return PublisherHealth.halts(failure) ? RETRY_WHEN_HALTED : TICK;
    }
  }

  /** Ends with a checkpoint: at a stop, with the lead, or to make way for the next writer. */
  private void publish(TopicWriter writer, TopicStreams open)
      throws ExecutionException, InterruptedException {
    open.subscribe();
    long triedNanos = System.nanoTime();
    while (!isStopping) {
      health.setAwaitsAlerts(true);
      runStep();
      health.setAwaitsAlerts(false);
      if (!leadsMajority()) {
        break;
      }
      view.requireLead();
      open.deliver();
      writer.checkpointIfDue(!steps.isEmpty() || writer.isOnItsWayTo(view.lastDecided()));
      if (writer.findsAnotherSilent()) {
        break;
      }
      if (System.nanoTime() - triedNanos > RETRY_WHEN_HALTED.toNanos()) {
        writer.retryRefused();
        triedNanos = System.nanoTime();
      }
      open.subscribe();
      writer.audit();
      health.idle(ledger.lastWatermarks().lastPublished());
    }
    writer.checkpoint();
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
    public long objectOf(long alertId) throws ExecutionException, InterruptedException {
      return streams
          .objectOf(alertId)
          .get()
          .orElseThrow(() -> new Unavailable("alert " + alertId + " is not known here yet"));
    }

    @Override
    public void replay(Topic topic, long from, long through, Predicate<Place> goesOn)
        throws ExecutionException, InterruptedException {
      PlaceReplay.run(streams, topic, Selection.Bounds.between(from, through), goesOn);
    }

    @Override
    public void keepCopy(TopicPosition position) {
      copies.keep(position);
    }

    @Override
    public void offerCopy(TopicPosition position) {
      copies.hear(position);
    }

    @Override
    public CompletableFuture<?> askForCopies() {
      return CompletableFuture.runAsync(exchange::askAll, Thread::startVirtualThread);
    }

    @Override
    public Map<PositionCopies.Key, TopicPosition> copies() {
      return copies.byTopic();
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
