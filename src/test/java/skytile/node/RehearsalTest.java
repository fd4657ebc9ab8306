package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
  @Test
  void everyMadeUpDetectionBecomesAnAlertAndNothingIsLeftBehind(@TempDir Path dir)
      throws Exception {
    assertThat(Rehearsal.play(dir)).isEqualTo(8 * 25_000);
    assertThat(dir).isEmptyDirectory();
    assertThat(Thread.getAllStackTraces().keySet())
        .filteredOn(thread -> thread.getName().startsWith("rehearsal-"))
        .allSatisfy(thread -> assertThat(thread.join(Duration.ofMinutes(1))).isTrue());
  }
}
