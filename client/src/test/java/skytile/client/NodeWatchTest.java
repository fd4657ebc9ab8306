package skytile.client;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.client.FakeNode.alert;
import static skytile.client.FakeNode.last;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The streams here would bear an hour of silence, so only the watch can move them. */
@Timeout(60)
class NodeWatchTest {
  private static final long FIRST = 7L << 28;
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Subscription PATIENT =
      new Subscription(Map.of("from", "7", "until", "7"), Optional.empty(), 0, HOUR, HOUR);

  private List<FakeNode> nodes = List.of();
  private Client client;

  @AfterEach
  void stop() {
    client.close();
    nodes.forEach(FakeNode::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFrozenOrCutOffNodeIsLeftForOneThatIsFit(boolean isFrozen) throws Exception {
    byte[] start = container(alert(FIRST));
    cluster(
        exchange -> FakeNode.begin(exchange, 200, Map.of(), start),
        _ -> {},
        FakeNode.answering(200, Map.of(), container(alert(FIRST + 1), last(7))));
    nodes.get(0).fitness = isFrozen ? _ -> {} : fitness(503, Duration.ZERO);
    nodes.get(2).fitness = fitness(200, Duration.ZERO);

    try (AlertStream stream = client.alerts(PATIENT)) {
      assertThat(stream.nextAlerts()).hasSize(2);
    }
    assertThat(nodes.get(1).queries).as("the next node is dead too").isEmpty();
    assertThat(nodes.get(2).queries).singleElement().asString().contains("after=" + FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFitNodeIsFoundBehindOthersThatAreNot(boolean areFrozen) throws Exception {
    HttpHandler whole = FakeNode.answering(200, Map.of(), container(alert(FIRST), last(7)));
    cluster(_ -> {}, _ -> {}, _ -> {}, whole, _ -> {});
    nodes.forEach(node -> node.fitness = areFrozen ? _ -> {} : fitness(503, Duration.ZERO));
    nodes.get(3).fitness = fitness(200, Duration.ZERO);

    try (AlertStream stream = client.alerts(PATIENT)) {
      assertThat(stream.nextAlerts()).hasSize(1);
      assertThat(stream.failures()).isOne();
    }
  }

  @Test
  void aNodeIsAskedAgainThoughAQuestionToItWasLost() throws Exception {
    cluster(_ -> {}, FakeNode.answering(200, Map.of(), container(alert(FIRST), last(7))));
    nodes.get(1).fitness = _ -> nodes.get(1).fitness = fitness(200, Duration.ZERO);

    try (AlertStream stream = client.alerts(PATIENT)) {
      assertThat(stream.nextAlerts()).hasSize(1);
    }
  }

  /** All take as long to say that they are fit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1500, 2500})
  void aQuietNodeKeepsItsSubscriberHoweverSlowTheLink(int millis) throws Exception {
    HttpHandler whole = FakeNode.answering(200, Map.of(), container(alert(FIRST), last(7)));
    cluster(after(Duration.ofSeconds(4), whole), whole, whole, whole, whole);
    nodes.forEach(node -> node.fitness = fitness(200, Duration.ofMillis(millis)));

    try (AlertStream stream = client.alerts(PATIENT)) {
      assertThat(stream.nextAlerts()).hasSize(1);
      assertThat(stream.failures()).isZero();
    }
  }

  @Test
  void aLargeUploadGoesToAnotherNodeLongBeforeItsTimeIsUp() throws Exception {
    cluster(_ -> {}, FakeNode::acknowledge);
    nodes.get(1).fitness = fitness(200, Duration.ZERO);
    Upload eightSeconds = new Upload(1, 61_000, "r", Upload.CSV, new byte[60_000_000]);

    assertThat(client.save(eightSeconds, Duration.ofSeconds(7))).isInstanceOf(Outcome.Saved.class);
  }

  private void cluster(HttpHandler... handlers) throws IOException {
    FakeNode[] made = new FakeNode[handlers.length];
    for (int i = 0; i < made.length; i++) {
      made[i] = new FakeNode(handlers[i]);
    }
    nodes = List.of(made);
    client =
        new Client(
            new Endpoints(
                nodes.stream().map(FakeNode::url).toList(), Optional.empty(), Optional.empty()));
  }

  private static HttpHandler fitness(int status, Duration delay) {
    return after(delay, FakeNode.answering(status, Map.of(), new byte[0]));
  }

  private static HttpHandler after(Duration delay, HttpHandler handler) {
    return exchange -> {
      LockSupport.parkNanos(delay.toNanos());
      handler.handle(exchange);
    };
  }

  private static byte[] container(GenericRecord... records) throws IOException {
    return FakeNode.container(FakeNode.EITHER, List.of(records), 1);
  }
}
