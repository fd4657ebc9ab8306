package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skytile.world.Unavailable;

class UploadTraceTest {
  @Test
  @Timeout(60)
  void anUploadThatHangsLeavesItsThreadInTheLog() {
    CompletableFuture<String> logged = new CompletableFuture<>();

    String line = new UploadTrace(Duration.ofMillis(50), logged::complete).watch(logged::join);

    assertThat(line).contains(Thread.currentThread().getName(), "\tat ");
  }

  @Test
  void aRunOfFailuresLeavesOneReason() {
    List<String> lines = new ArrayList<>();
    UploadTrace trace = new UploadTrace(Duration.ofHours(1), lines::add);

    assertThat(trace.watch(() -> 201)).isEqualTo(201);
    for (int tries = 0; tries < 3; tries++) {
      assertThatThrownBy(() -> trace.watch(UploadTraceTest::refuse))
          .isInstanceOf(Unavailable.class);
    }

    assertThat(lines).containsExactly("an upload was put off: the disk is far behind");
  }

  private static int refuse() {
    throw new Unavailable("the disk is far behind");
  }
}
