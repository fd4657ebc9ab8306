package skytile.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class FuturesTest {
  @Test
  void whatACallbackThrowsReachesItsThreadsHandler() throws InterruptedException {
    List<Throwable> uncaught = new CopyOnWriteArrayList<>();
    RuntimeException bug = new IllegalStateException("a bug");
    Runnable faulty =
        () -> {
          throw bug;
        };

    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, thrown) -> uncaught.add(thrown))
        .start(
            () -> {
              Futures.whenDone(CompletableFuture.completedFuture(1), faulty);
              Futures.whenDone(Futures.unavailable("gone"), faulty);
            })
        .join();

    assertThat(uncaught).containsExactly(bug, bug);
  }
}
