package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import skytile.publish.offsets.SafeEnds;

class RefusalsTest {
  private static final TopicPartition PARTITION = new TopicPartition("alerts", 0);

  private long nanos;
  private final Refusals refusals = new Refusals(() -> nanos);

  @Test
  void theTrueEndIsToldAgainOnceTheConsumerHasGoneToTheSafeOne() {
    refusals.refused(PARTITION, new SafeEnds(0, 100));
    assertThat(refusals.awaitsQuestion()).isTrue();
    nanos += 100 * Refusals.ASKS_AGAIN_WITHIN.toNanos();
    assertThat(refusals.awaitsQuestion()).isFalse();
    assertThat(refusals.endOf(PARTITION)).contains(100L);

    refusals.fetched(PARTITION, 100, 0);

    assertThat(refusals.endOf(PARTITION)).isEmpty();
  }

  @Test
  void oneThatARebalanceHasSentToItsCommitIsToldThatIfItAsksAgain() {
    refusals.refused(PARTITION, new SafeEnds(0, 100));
    refusals.fetched(PARTITION, 250, 0);
    refusals.fetched(PARTITION, 300, 0);
    assertThat(refusals.endOf(PARTITION)).contains(250L);

    nanos += Refusals.ASKS_AGAIN_WITHIN.toNanos();

    assertThat(refusals.endOf(PARTITION)).isEmpty();
  }
}
