package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skytile.world.ManualClock;

class SharedReadsTest {
  private final ManualClock clock = new ManualClock();
  private int begun;
  private final SharedReads<String, Integer> reads =
      new SharedReads<>(clock, _ -> CompletableFuture.completedFuture(++begun));

  @Test
  void aCrowdSharesAReadButNobodyGetsOneThatBeganBeforeItAsked() {
    assertThat(reads.get("a")).isCompletedWithValue(1);
    var crowd = List.of(reads.get("a"), reads.get("a"));
    assertThat(reads.get("b")).isCompletedWithValue(2);
    clock.advance(Duration.ofSeconds(1));

    assertThat(crowd).allMatch(answer -> answer.resultNow() == 3);
    assertThat(reads.get("a")).isCompletedWithValue(4);
  }
}
