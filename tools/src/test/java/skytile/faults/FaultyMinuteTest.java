package skytile.faults;

import static java.time.Instant.ofEpochSecond;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FaultyMinuteTest {
  @Test
  void onlyTheTimeOfAFaultIsExcused() {
    FaultyMinute minute = new FaultyMinute(ofEpochSecond(0));
    minute.observe(ofEpochSecond(100), false);
    minute.observe(ofEpochSecond(200), true);
    minute.observe(ofEpochSecond(400), false);

    assertThat(judged(minute, 0, 60)).isEmpty();
    assertThat(judged(minute, 0, 61)).containsExactly("exposure 1 waited 61 s outside faults");
    assertThat(judged(minute, 70, 230)).isEmpty();
    assertThat(judged(minute, 70, 231)).hasSize(1);
    assertThat(judged(minute, 150, 260)).isEmpty();
    assertThat(judged(minute, 150, 261)).hasSize(1);
    assertThat(judged(minute, 300, 361)).hasSize(1);
  }

  private static List<String> judged(FaultyMinute minute, long saved, long arrived) {
    return minute.mistakes(
        List.of(new Observatory.Receipt(1, ofEpochSecond(saved), ofEpochSecond(saved))),
        Map.of(1L, ofEpochSecond(arrived)));
  }
}
