package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.Test;
import skytile.alert.LongHistory;
import skytile.alert.Recipe;
import skytile.publish.chunk.LongAlert;

class TopicSubscriberTest {
  @Test
  @SuppressWarnings("NullAway") // Its history must not be read.
  void anAlertThatTheProducerWouldTakeButTheHeapWouldNotIsRefused() {
    long bytes = Runtime.getRuntime().maxMemory() / 2;
    LongAlert alert =
        new LongAlert(
            Recipe.of(Recipe.NEWEST).schema(),
            1,
            2,
            new byte[1],
            new LongHistory(1_000_000, bytes, 0, 0, List.of(), 0, 0));
    assertThatThrownBy(() -> new TopicSubscriber.Unread("alerts", alert, null).read(Long.MAX_VALUE))
        .cause()
        .isInstanceOf(RecordTooLargeException.class)
        .hasMessageContaining("memory-mib");
  }
}
