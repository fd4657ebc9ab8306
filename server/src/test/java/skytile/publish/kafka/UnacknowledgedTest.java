package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class UnacknowledgedTest {
  @Test
  void aWaitEndsOnceEnoughIsSettledAndNeverBefore() throws InterruptedException {
    Random random = new Random(1);
    Unacknowledged count = new Unacknowledged();
    count.add(1);
    try (ExecutorService brokers = Executors.newSingleThreadExecutor()) {
      for (int record = 0; record < 2000; record++) {
        int bytes = random.nextInt(100);
        count.add(bytes);
        brokers.execute(() -> count.settle(bytes));
        int most = random.nextInt(1, 500);
        assertThat(count.awaitAtMost(most, Duration.ofSeconds(30))).isTrue();
        assertThat(count.bytes()).isLessThanOrEqualTo(most);
      }
    }
    assertThat(count.awaitAtMost(0, Duration.ofMillis(1))).isFalse();
  }
}
