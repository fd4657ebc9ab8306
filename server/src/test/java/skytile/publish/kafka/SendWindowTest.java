package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writer keeps the window full, and each request takes all that waits. */
class SendWindowTest {
  private static final int PARTITIONS = 4;

  private long nanos;
  private long added;
  private long settled;
  private long inRequest;
  private final SendWindow window = new SendWindow(PARTITIONS, () -> nanos);

  @ParameterizedTest
  @ValueSource(longs = {700_000, 3_000_000, 20_000_000})
  void itHoldsAboutASecondOfALinkThatHasBecomeSlow(long bytesPerSecond) {
    request(6, 1_000_000_000, 5);
    assertThat(window.bytes()).isEqualTo(SendWindow.MAX_BYTES);
    request(20, bytesPerSecond, 0);
    assertThat((long) window.bytes()).isBetween(bytesPerSecond * 9 / 10, bytesPerSecond * 11 / 10);
  }

  @Test
  void itOpensWhollyToFarBrokersWithAFastLink() {
    request(20, 1_000_000_000, 150);
    assertThat(window.bytes()).isEqualTo(SendWindow.MAX_BYTES);
  }

  @Test
  void brokersThatAreSlowToSyncStillGetABatchForEachPartition() {
    request(20, 1_000_000_000, 5000);
    assertThat(window.bytes()).isEqualTo(PARTITIONS * SendWindow.LEAST_BYTES_OF_PARTITION);
  }

  private void request(int times, long bytesPerSecond, long waitMillis) {
    for (int i = 0; i < times; i++) {
      added = Math.max(added, settled + window.bytes());
      window.noteFull(added, settled);
      nanos += waitMillis * 1_000_000 + inRequest * 1_000_000_000 / bytesPerSecond;
      settled += inRequest;
      inRequest = added - settled;
    }
  }
}
