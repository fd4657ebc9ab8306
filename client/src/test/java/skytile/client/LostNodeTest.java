package skytile.client;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.client.FakeNode.alert;
import static skytile.client.FakeNode.last;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All readers have one list, and start on its first node. */
@Timeout(120)
class LostNodeTest {
  private static final int READERS = 60;
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Subscription AT_THE_FIRST =
      new Subscription(Map.of("from", "7", "until", "7"), Optional.empty(), 0, HOUR, HOUR);
  private static final HttpHandler REFUSING = FakeNode.answering(503, Map.of(), new byte[1]);
  private static final HttpHandler FIT = FakeNode.answering(200, Map.of(), new byte[0]);
  private static final HttpHandler SILENT = _ -> {};

  private final List<FakeNode> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(FakeNode::close);
  }

  /** The chance that one of three gets none of them, or over 45, is below one in a billion. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void itsReadersSpreadOverTheOthers(boolean isFrozen, boolean othersSayFit) throws Exception {
    add(isFrozen ? SILENT : REFUSING, SILENT);
    for (int other = 0; other < 3; other++) {
      add(whole(), othersSayFit ? FIT : SILENT);
    }

    readAll();

    assertThat(nodes.getFirst().queries).isNotEmpty();
    assertThat(nodes.subList(1, 4))
        .allSatisfy(node -> assertThat(node.queries).hasSizeBetween(1, 45));
  }

  @Test
  void aNodeThatSaysNoOrNothingIsOvertaken() throws Exception {
    add(REFUSING, SILENT);
    for (int other = 0; other < 3; other++) {
      add(whole(), other == 0 ? REFUSING : SILENT);
    }
    add(whole(), FIT);

    try (Client client = client()) {
      for (int reader = 0; reader < 20; reader++) {
        assertThat(read(client)).isOne();
      }
    }

    // On a starved machine a yes can come too late, and the reader then takes any.
    assertThat(nodes.getLast().queries).hasSizeGreaterThan(12);
  }

  @Test
  void eachRoundTriesEveryNodeOnceAndEachLossSpreadsEvenly() {
    SplittableRandom random = new SplittableRandom(1);
    List<Integer> listed = IntStream.range(0, 5).boxed().toList();
    int[][] moves = new int[5][5];
    NodeOrder<Integer> order = new NodeOrder<>(listed, 7);
    assertThat(order.current()).isEqualTo(2);
    for (int loss = 0; loss < 20_000; loss++) {
      int lost = order.current();
      order.drawOthers(random, loss * HOUR.toNanos());
      order.moveTo(order.others(4).get(random.nextInt(2)));
      moves[lost][order.current()]++;
      List<Integer> round = new ArrayList<>();
      for (int tries = 0; tries < 5; tries++, order.moveOn()) {
        round.add(order.current());
      }
      assertThat(round).containsExactlyInAnyOrderElementsOf(listed).endsWith(lost);
    }

    for (int from : listed) {
      for (int to : listed) {
        assertThat(moves[from][to]).isBetween(from == to ? 0 : 850, from == to ? 0 : 1150);
      }
    }
  }

  @Test
  void nodesThatServeAndThenFailAreEachTriedBeforeAnyIsTriedAgain() {
    SplittableRandom random = new SplittableRandom(2);
    List<Integer> listed = IntStream.range(0, 6).boxed().toList();
    NodeOrder<Integer> order = new NodeOrder<>(listed, 0);
    List<Integer> tried = new ArrayList<>();
    for (int loss = 0; loss < 6; loss++, order.moveOn()) {
      tried.add(order.current());
      assertThat(order.drawOthers(random, Duration.ofSeconds(15L * loss).toNanos()))
          .isEqualTo(5 - loss);
    }
    assertThat(tried).containsExactlyInAnyOrderElementsOf(listed);
  }

  private void readAll() throws Exception {
    try (Client client = client();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Integer> reader = () -> read(client);
      for (var alerts : threads.invokeAll(Collections.nCopies(READERS, reader))) {
        assertThat(alerts.get()).isOne();
      }
    }
  }

  private static int read(Client client) throws InterruptedException {
    try (AlertStream alerts = client.alerts(AT_THE_FIRST)) {
      return alerts.nextAlerts().size();
    }
  }

  private void add(HttpHandler stream, HttpHandler fitness) throws IOException {
    nodes.add(new FakeNode(stream));
    nodes.getLast().fitness = fitness;
  }

  private Client client() {
    return new Client(
        new Endpoints(
            nodes.stream().map(FakeNode::url).toList(), Optional.empty(), Optional.empty()));
  }

  private static HttpHandler whole() throws IOException {
    return FakeNode.answering(
        200, Map.of(), FakeNode.container(FakeNode.EITHER, List.of(alert(7L << 28), last(7)), 1));
  }
}
