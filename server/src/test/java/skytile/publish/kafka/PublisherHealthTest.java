package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.publish.kafka.KafkaStatus.State.HALTED;
import static skytile.publish.kafka.KafkaStatus.State.PUBLISHING;
import static skytile.publish.kafka.KafkaStatus.State.WAITING;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.exposure.Ids;

class PublisherHealthTest {
  private static final TopicPosition AT_5 = TopicPosition.first(new UUID(0, 0), "id", 1, 6);

  private long nanos;
  private final PublisherHealth health =
      new PublisherHealth(
          List.of(Topic.ALL_ALERTS, Topic.unfiltered("rare")), () -> true, () -> nanos);

  @BeforeEach
  void beUpToDate() {
    health.resumed(Map.of("alerts", AT_5, "rare", AT_5));
    assertThat(health.status().state()).isEqualTo(WAITING);
    health.idle(5);
    assertThat(health.status().state()).isEqualTo(PUBLISHING);
  }

  @Test
  void aPublisherThatIsStuckAnywhereIsWaitingWithoutSayingSo() {
    stall();
    assertThat(health.status().state()).isEqualTo(WAITING);
    assertThat(health.isStopped()).isTrue();
    health.idle(5);
    assertThat(health.status().state()).isEqualTo(PUBLISHING);
  }

  @Test
  void oneTopicWhoseAlertsDoNotComeIsNoticedThoughAnotherAdvances() {
    stall();
    health.setAwaitsAlerts(true);
    health.checkpointed(Map.of("alerts", AT_5.completed(6)), 1);
    health.idle(6);
    assertThat(health.status().state()).isEqualTo(WAITING);
    assertThat(health.status().problem()).contains("the cluster");
    health.advanced("rare");
    assertThat(health.status().state()).isEqualTo(PUBLISHING);
  }

  @Test
  void attemptsThatOnlyRepeatAlertsAreNotProgress() {
    health.failed(new TimeoutException());
    health.resumed(Map.of("alerts", AT_5, "rare", AT_5));
    health.advanced("alerts");
    health.advanced("rare");
    health.idle(6);
    assertThat(health.status().state()).isEqualTo(WAITING);
    health.checkpointed(Map.of("alerts", AT_5.completed(6), "rare", AT_5.completed(6)), 1);
    assertThat(health.status().state()).isEqualTo(PUBLISHING);
  }

  @Test
  void aRefusalStandsUntilItsAlertIsPassed() {
    long refused = Ids.alertId(6, 3);
    health.failed(new AlertProducer.SendFailed("alerts", refused, new RecordTooLargeException()));
    health.checkpointed(Map.of("alerts", AT_5.after(refused - 1), "rare", AT_5.completed(6)), 3);
    assertThat(health.status().state()).isEqualTo(HALTED);
    health.checkpointed(Map.of("alerts", AT_5.after(refused)), 1);
    assertThat(health.status().state()).isEqualTo(PUBLISHING);
  }

  @Test
  void aTakeOversRefusalEndsWithTheFirstThatPasses() {
    health.offDuty();
    health.failed(new OwnHistory.Foreign("the survey has not reached it"));
    health.resumed(Map.of("alerts", AT_5));
    assertThat(health.status().state()).isEqualTo(HALTED);
    health.resumed(Map.of("rare", AT_5));
    assertThat(health.status().state()).isEqualTo(WAITING);
    assertThat(health.status().problem()).doesNotContain("not reached");
  }

  @Test
  void aRefusalThatComesAfterEachTakeOverOutlastsThem() {
    health.offDuty();
    health.failed(new OwnHistory.Foreign("the survey has not reached it"));
    health.resumed(Map.of("alerts", AT_5, "rare", AT_5));
    health.failed(new OwnHistory.Foreign("its tail is another survey's"));
    health.resumed(Map.of("alerts", AT_5, "rare", AT_5));
    assertThat(health.status().state()).isEqualTo(HALTED);
    assertThat(health.status().problem()).contains("its tail");
  }

  private void stall() {
    nanos += PublisherHealth.STALL.toNanos() + 1;
  }
}
