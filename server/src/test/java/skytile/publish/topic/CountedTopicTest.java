package skytile.publish.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.filter.Filter;
import skytile.limit.Holder;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.pull.PartCounts;
import skytile.publish.pull.Pull;
import skytile.publish.pull.PulledAlert;
import skytile.publish.pull.Subscriptions;
import skytile.publish.pull.WantedAlerts;
import skytile.publish.topic.NodeCountFolders.GetCountPages;
import skytile.serve.kafka.MadeUpSurvey;
import skytile.world.Await;
import skytile.world.Network;
import skytile.world.Scheduler;

/** Four nodes wake to a past that none has counted, and that takes until the test says so. */
class CountedTopicTest {
  private static final int NODES = 4;
  private static final int EXPOSURES = 40;
  private static final int ALERTS = 50;

  /** A node that is behind asks two peers each time, so with this call it has woken again. */
  private static final int CALL_OF_SECOND_WAKING = 3;

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final CompletableFuture<Void> pastIsListed = new CompletableFuture<>();
  private final List<Integer> live = new CopyOnWriteArrayList<>(List.of(0, 1, 2, 3));
  private final Set<Node> counters = ConcurrentHashMap.newKeySet();
  private final List<Node> nodes = IntStream.range(0, NODES).mapToObj(Node::new).toList();

  /** No call runs out of time. */
  private static final class StoppedClock implements Scheduler {
    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public long currentTimeMillis() {
      return 0;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {}

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  private final class Node implements Network, Subscriptions {
    final int id;
    final AtomicInteger calls = new AtomicInteger();
    final CompletableFuture<CountedTopic> topic = new CompletableFuture<>();
    final Peers peers;
    NodeCountFolders folders;
    Function<byte[], CompletableFuture<Reply>> handler;

    Node(int id) {
      this.id = id;
      List<Member> members =
          live.stream().map(it -> new Member(it, "" + it, 7400, "", true)).toList();
      peers = new Peers(id, members, new StoppedClock(), this);
      peers.handle(GetCountPages.class, ask -> topic.thenApply(it -> it.pages(ask.firstPage())));
    }

    void start(Path root) {
      folders = new NodeCountFolders(root.resolve("" + id), peers, () -> live);
      topic.complete(
          new CountedTopic(
              TopicDefinition.ALERTS,
              survey,
              this,
              folders,
              Duration.ofMillis(20),
              new CountingProgress("alerts", false, System::nanoTime),
              () -> {}));
    }

    Object[] pages() {
      return topic.join().pages(0).toArray();
    }

    PartitionOffsets read() {
      return topic.join().offsetsThrough(EXPOSURES, System.nanoTime() + Long.MAX_VALUE / 2);
    }

    @Override
    public CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request) {
      calls.incrementAndGet();
      return nodes.get(Integer.parseInt(host)).handler.apply(request);
    }

    @Override
    public void serve(Function<byte[], CompletableFuture<Reply>> handler) {
      this.handler = handler;
    }

    @Override
    public CompletableFuture<Pull<PulledAlert>> alerts(
        WantedAlerts wanted, long exposureId, int skipped, Holder client) {
      return survey.alerts(wanted, exposureId, skipped, client);
    }

    @Override
    public CompletableFuture<Pull<PartCounts>> counts(
        Optional<Filter> filter, int parts, long exposureId, Holder client) {
      if (exposureId <= EXPOSURES) {
        counters.add(this);
      }
      return pastIsListed.thenCompose(_ -> survey.counts(filter, parts, exposureId, client));
    }
  }

  @BeforeEach
  void wakeAll(@TempDir Path root) throws InterruptedException {
    IntStream.range(0, EXPOSURES).forEach(_ -> survey.expose(ALERTS, 1));
    nodes.forEach(it -> it.start(root));
    Await.until(
        "each node to count, or to rest again",
        () ->
            !counters.isEmpty()
                && nodes.stream()
                    .allMatch(
                        it -> counters.contains(it) || it.calls.get() >= CALL_OF_SECOND_WAKING));
  }

  @AfterEach
  void close() {
    pastIsListed.complete(null);
    nodes.forEach(it -> it.topic.join().close());
    nodes.forEach(it -> it.folders.close());
  }

  @Test
  void oneNodeCountsWhatNobodyReadsAndTheOthersCopyItsOffsets() throws InterruptedException {
    assertThat(counters).hasSize(1);
    pastIsListed.complete(null);
    Node counter = counters.iterator().next();
    List<Long> ends = endsOf(counter.read());
    Object[] pages = counter.pages();
    Await.until(
        "copies", () -> nodes.stream().allMatch(it -> Arrays.deepEquals(it.pages(), pages)));

    assertThat(nodes).allSatisfy(it -> assertThat(endsOf(it.read())).isEqualTo(ends));
    assertThat(ends.stream().mapToLong(it -> it).sum()).isEqualTo(EXPOSURES * ALERTS);
    assertThat(counters).hasSize(1);
  }

  @Test
  void anotherCountsOnceThatOneIsNotLive() throws InterruptedException {
    int lost = counters.iterator().next().id;
    live.removeIf(it -> it == lost);

    Await.until("a second node to count", () -> counters.size() > 1);
  }

  private static List<Long> endsOf(PartitionOffsets offsets) {
    return IntStream.range(0, TopicDefinition.ALERTS.partitions()).mapToObj(offsets::end).toList();
  }
}
