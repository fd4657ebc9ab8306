package skytile.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import skytile.client.Client;
import skytile.client.Container;
import skytile.client.Endpoints;
import skytile.client.FakeNode;
import skytile.client.StreamEvent;

class RawSubscriberTest {
  private static final long FIRST = 3L << 28;
  private static final int COUNT = 600;
  private static final List<GenericRecord> ALERTS =
      LongStream.range(FIRST, FIRST + COUNT).mapToObj(FakeNode::alert).toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private int cutsLeft;

  @Test
  void blocksChunksAndCutsAnywhereChangeNeitherCountNorChecksum() throws Exception {
    StreamTally due = new StreamTally();
    try (Container all =
        new Container(
            new ByteArrayInputStream(FakeNode.container(FakeNode.ALERT, ALERTS, COUNT)))) {
      all.nextBlock()
          .forEach(each -> due.addAlert(ByteBuffer.wrap(((StreamEvent.Alert) each).bytes())));
    }
    assertThat(due.sum().alerts()).isEqualTo(COUNT);
    try (FakeNode node = new FakeNode(this::serve);
        Client client =
            new Client(new Endpoints(List.of(node.url()), Optional.empty(), Optional.empty()))) {
      for (int run = 0; run < 30; run++) {
        cutsLeft = run % 4;
        StreamTally got =
            new RawSubscriber(client, List.of(node.url()), 0, Map.of("from", "3")).read(() -> {});
        assertThat(got.sum()).as("run %d", run).isEqualTo(due.sum());
      }
      assertThat(node.queries)
          .filteredOn(query -> query.startsWith("after="))
          .hasSizeGreaterThan(30);
    }
  }

  @Test
  void aTimeIsNeverEarlierThanTheAlertThatItIsAskedFor() {
    StreamTally tally = new StreamTally();
    tally.reached(10, 1_000_000);
    tally.reached(20, 1_100_000);
    tally.reached(30, 9_000_000);
    assertThat(LongStream.of(1, 20, 21, 30).map(tally::nanosAt))
        .containsExactly(1_100_000L, 1_100_000L, 9_000_000L, 9_000_000L);
  }

  private synchronized void serve(HttpExchange exchange) throws IOException {
    String target = exchange.getRequestURI().toString();
    int index = (int) (Long.parseLong(target.replaceAll("/v1|\\D", "")) - FIRST);
    if (!target.contains("?")) {
      FakeNode.answering(
              200,
              Map.of(),
              FakeNode.container(FakeNode.ALERT, ALERTS.subList(index, index + 1), 1))
          .handle(exchange);
      return;
    }
    List<GenericRecord> rest = ALERTS.subList(target.contains("after=") ? index + 1 : 0, COUNT);
    byte[] body = FakeNode.container(FakeNode.EITHER, rest, random.nextInt(1, 50));
    if (cutsLeft-- > 0) {
      FakeNode.begin(exchange, 200, Map.of(), Arrays.copyOf(body, random.nextInt(body.length)));
      throw new IOException("cut");
    }
    FakeNode.answering(200, Map.of(), body).handle(exchange);
  }
}
