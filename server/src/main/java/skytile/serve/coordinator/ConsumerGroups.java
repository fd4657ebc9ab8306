package skytile.serve.coordinator;

import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.limit.BytePace;
import skytile.publish.topic.FutureWaits;
import skytile.publish.topic.ServedTopics;
import skytile.save.consumers.CoordinatorState;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Coordinates all consumer groups while this node is chosen to. No coordinator is made until a
 * client asks for it.
 *
 * <p>One write is in flight at a time, and a pause follows each, so however many consumers commit,
 * the store sees a bounded trickle. A change of members cuts that pause short, at a pace of its
 * own, since kafka-python loses an assignment that outlasts its poll. After a write whose outcome
 * is unknown, the coordinator's memory may be ahead of the store. It is then dropped, and a new
 * claim loads what is true.
 */
public final class ConsumerGroups implements AutoCloseable {
  /** Every voter keeps this much in memory at most. */
  public static final long USUAL_MAX_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroups.class);

  private static final Duration WRITE_PAUSE = Duration.ofMillis(50);
  private static final int HURRIED_WRITES_A_SECOND = 20;
  private static final int HURRIED_WRITES_AT_ONCE = 200;
  private static final Duration SWEEP = Duration.ofMinutes(10);
  private static final Duration RECHECK = Duration.ofMillis(200);
  private static final Duration STORE_PATIENCE = Duration.ofSeconds(5);

  /** How long a request waits for a coordinator that is starting. */
  private static final Duration START_PATIENCE = Duration.ofSeconds(3);

  private final CoordinatorStore store;
  private final long maxStateBytes;
  private final int memoryMib;
  private final ServedTopics topics;
  private final BooleanSupplier isChosen;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Thread thread;
  private volatile CompletableFuture<Void> asked = new CompletableFuture<>();
  private volatile CompletableFuture<RunningCoordinator> claimed = new CompletableFuture<>();

  /**
   * Starts its virtual thread.
   *
   * @param maxStateBytes past this, whatever would store more is refused. Groups still commit to
   *     the partitions that they have, and can be deleted
   * @param isChosen need not agree with other nodes'. Two that are chosen only depose each other
   */
  public ConsumerGroups(
      CoordinatorStore store,
      long maxStateBytes,
      int memoryMib,
      ServedTopics topics,
      BooleanSupplier isChosen) {
    this.store = store;
    this.maxStateBytes = maxStateBytes;
    this.memoryMib = memoryMib;
    this.topics = topics;
    this.isChosen = isChosen;
    thread = Thread.ofVirtual().name("consumer-groups").start(this::run);
  }

  /** Empty unless this node has a claim. It blocks briefly for one that it could get. */
  public Optional<RunningCoordinator> coordinator() {
    CompletableFuture<RunningCoordinator> next = claimed;
    if (!next.isDone() && isChosen.getAsBoolean()) {
      asked.complete(null);
      FutureWaits.forAny(List.of(next), START_PATIENCE.toNanos());
    }
    return next.isDone() ? Optional.of(next.join()) : Optional.empty();
  }

  /** The coordinator takes only the header and the address from it. */
  public static RequestContext contextOf(RequestHeader header, InetAddress client) {
    return contextOf(header, client, ClientInformation.EMPTY);
  }

  /** The same for a client that has named its software. */
  public static RequestContext contextOf(
      RequestHeader header, InetAddress client, ClientInformation software) {
    SecurityProtocol protocol = SecurityProtocol.PLAINTEXT;
    return new RequestContext(
        header,
        "",
        client,
        KafkaPrincipal.ANONYMOUS,
        ListenerName.forSecurityProtocol(protocol),
        protocol,
        software,
        false);
  }

  /** Blocks until the coordinator has stopped. */
  @Override
  public void close() {
    closed.complete(null);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    String lastFailure = "";
    while (!closed.isDone()) {
      CompletableFuture.anyOf(asked, closed).join();
      try {
        if (isChosen.getAsBoolean() && !closed.isDone()) {
          coordinate(claimWhatFits());
        }
      } catch (RuntimeException e) {
        Throwable why = Futures.cause(e);
        if (why instanceof Unavailable) {
          LOG.info("this node does not coordinate consumer groups for now: {}", why.getMessage());
        } else if (!why.toString().equals(lastFailure)) {
          LOG.error("the coordinator of consumer groups has failed", why);
        }
        lastFailure = why.toString();
      }
      asked = new CompletableFuture<>();
      FutureWaits.forAny(List.of(closed), RECHECK.toNanos());
    }
  }

  private CoordinatorState.Write claimWhatFits() {
    CoordinatorState.Write claim = await(store.claim());
    Map<String, List<CoordinatorState.Entry>> removals =
        AssignmentRoom.toShed(claim.entries(), memoryMib).stream()
            .collect(Collectors.groupingBy(GroupEntries::groupOf));
    if (removals.isEmpty()) {
      return claim;
    }
    LOG.warn(
        "memory-mib={} cannot hold all assignments, so the members of the {} widest consumer groups"
            + " must join again",
        memoryMib,
        removals.size());
    WriteQueue queue = new WriteQueue(0);
    removals.values().forEach(queue::add);
    for (long number = 1; queue.hasAny().isDone(); number++) {
      write(new CoordinatorState.Write(claim.epoch(), number, queue.take().entries()));
    }
    return await(store.claim());
  }

  private void write(CoordinatorState.Write next) {
    if (!await(store.write(next))) {
      throw new Unavailable("another node has claimed them");
    }
  }

  private void coordinate(CoordinatorState.Write claim) {
    GroupAdmission admission = new GroupAdmission(System::nanoTime, memoryMib);
    CoordinatorLog log = new CoordinatorLog(claim, maxStateBytes, admission);
    BytePace hurried = new BytePace(HURRIED_WRITES_A_SECOND, HURRIED_WRITES_AT_ONCE);
    try (var running = new RunningCoordinator(log, admission, List.copyOf(topics.all()), SWEEP)) {
      claimed.complete(running);
      while (!closed.isDone() && isChosen.getAsBoolean()) {
        running.tellIfChanged(List.copyOf(topics.all()));
        running.tidyNowAndThen();
        FutureWaits.forAny(List.of(log.hasQueued(), closed), RECHECK.toNanos());
        if (log.hasQueued().isDone()) {
          write(log.nextWrite());
          log.stored();
          CompletableFuture<?> hurry = hurried.waitNanos() == 0 ? log.hasQueuedMembers() : closed;
          FutureWaits.forAny(List.of(hurry, closed), WRITE_PAUSE.toNanos());
          var _ = hurried.charge(hurry.isDone() ? 1 : 0);
        }
      }
    } finally {
      claimed = new CompletableFuture<>();
    }
  }

  private <T> T await(CompletableFuture<T> answer) {
    FutureWaits.forAny(List.of(answer, closed), STORE_PATIENCE.toNanos());
    if (!answer.isDone()) {
      throw new Unavailable("their store has not answered");
    }
    return answer.join();
  }
}
