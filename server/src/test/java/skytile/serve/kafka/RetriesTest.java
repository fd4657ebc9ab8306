package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import skytile.publish.topic.TopicDefinition;

class RetriesTest {
  private long nanos = -5_000_000_000L;

  @Test
  void refusedPartitionsTryInTurnOnceASecondUntilOneIsServed() {
    List<TopicPartition> all = TestFronts.partitionsOf(TopicDefinition.ALERTS);
    var retries = new Retries(() -> nanos);
    all.forEach(retries::refused);
    List<TopicPartition> tried = new ArrayList<>();
    for (int tenths = 0; tenths <= 80; tenths++, nanos += 100_000_000) {
      for (TopicPartition partition : all) {
        if (retries.waitNanos(partition) == 0) {
          tried.add(partition);
          retries.refused(partition);
        }
      }
    }
    assertThat(tried).isEqualTo(all);

    retries.served(new TopicPartition("never refused", 0));
    assertThat(all).allMatch(it -> retries.waitNanos(it) > 0);
    retries.served(all.getFirst());
    assertThat(all).allMatch(it -> retries.waitNanos(it) == 0);
  }
}
