package skytile.client;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.client.FakeNode.alert;
import static skytile.client.FakeNode.last;

import com.sun.net.httpserver.HttpHandler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.world.KnownBug;

class LostNodeTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Subscription AT_THE_FIRST =
      new Subscription(Map.of("from", "7", "until", "7"), Optional.empty(), 0, HOUR, HOUR);

  @Test
  @KnownBug(value = "lost-nodes-readers-all-move-to-the-next", fails = "nodes that took them")
  void itsReadersSpreadOverTheOthers() throws Exception {
    byte[] stream = FakeNode.container(FakeNode.EITHER, List.of(alert(7L << 28), last(7)), 1);
    HttpHandler whole = FakeNode.answering(200, Map.of(), stream);
    try (var lost = new FakeNode(FakeNode.answering(503, Map.of(), new byte[1]));
        var second = new FakeNode(whole);
        var third = new FakeNode(whole);
        var client =
            new Client(
                new Endpoints(
                    List.of(lost.url(), second.url(), third.url()),
                    Optional.empty(),
                    Optional.empty()))) {
      for (int reader = 0; reader < 20; reader++) {
        try (AlertStream alerts = client.alerts(AT_THE_FIRST)) {
          assertThat(alerts.nextAlerts()).hasSize(1);
        }
      }

      assertThat(Stream.of(second, third).filter(it -> !it.queries.isEmpty()).count())
          .as("nodes that took them")
          .isEqualTo(2);
    }
  }
}
