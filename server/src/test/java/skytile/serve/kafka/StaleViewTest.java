package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.serve.kafka.BrokerView.Broker;

class StaleViewTest {
  private long nanos = Long.MAX_VALUE - Duration.ofSeconds(2).toNanos();
  private final Departures departures = new Departures(() -> nanos);

  @Test
  void eachDepartureFailsTwoFetchesAndAReturnNone() {
    var connection = new StaleView(departures);
    hearAway();
    assertThat(secondsOfRefusals(connection)).isEmpty();
    hearAway(1);
    assertThat(secondsOfRefusals(connection)).containsExactly(0, 4);
    hearAway(1);
    hearAway();
    assertThat(secondsOfRefusals(connection)).isEmpty();
    hearAway(1);
    assertThat(secondsOfRefusals(connection)).containsExactly(0, 4);
  }

  @Test
  void aNewConnectionIsRefusedOnlyIfItsClientMayHaveReadTheViewBefore() {
    hearAway(2);
    pass(Duration.ofSeconds(20));
    assertThat(secondsOfRefusals(new StaleView(departures))).containsExactly(0);
    assertThat(secondsOfRefusals(new StaleView(departures))).isEmpty();
  }

  @Test
  void itHangsUpOnceAndOnlyOnKafkaPython() {
    var quiet = new StaleView(departures);
    var ofAnotherClient = new StaleView(departures);
    ofAnotherClient.askedForVersions();

    hearAway(0);
    assertThat(quiet.hangsUp(() -> false)).isFalse();
    pass(StaleView.HANG_UP_AFTER);

    assertThat(quiet.hangsUp(() -> true)).as("on a bystander").isFalse();
    assertThat(quiet.hangsUp(() -> false)).isTrue();
    assertThat(List.of(ofAnotherClient, new StaleView(departures)))
        .noneMatch(it -> it.hangsUp(() -> false));
  }

  private List<Integer> secondsOfRefusals(StaleView connection) {
    List<Integer> refused = new ArrayList<>();
    for (int second = 0; second < 100; second++) {
      if (connection.refusesFetch(() -> false)) {
        refused.add(second);
      }
      pass(Duration.ofSeconds(1));
    }
    return refused;
  }

  private void pass(Duration time) {
    nanos += time.toNanos();
  }

  private void hearAway(Integer... ids) {
    List<Broker> brokers =
        IntStream.range(0, 3)
            .mapToObj(id -> new Broker(id, "", 0, !List.of(ids).contains(id)))
            .toList();
    departures.hear(new BrokerView("test", brokers, 0));
  }
}
