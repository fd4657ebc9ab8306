package skytile.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import skytile.world.World;

class RealWorldTest {
  @Test
  void readsThatWaitForTheDiskTakeNoWorker() throws Exception {
    CompletableFuture<Boolean> disk = new CompletableFuture<>();
    try (RealWorld threads = new RealWorld("", disk::completeExceptionally)) {
      World world = threads.world();
      for (int read = 0; read < 1000; read++) {
        world.readers().execute(disk::join);
      }
      try {
        assertRuns(world.workers());
      } finally {
        disk.complete(true);
      }
    }
  }

  @Test
  void whatSubscribersQueueHoldsUpNoSavingOrDeciding() throws Exception {
    CompletableFuture<Boolean> flood = new CompletableFuture<>();
    try (RealWorld threads = new RealWorld("", flood::completeExceptionally)) {
      World world = threads.world();
      try {
        for (int task = 0; task < 1000; task++) {
          world.queries().execute(flood::join);
        }
        assertRuns(world.delivery());
        for (int task = 0; task < 1000; task++) {
          world.delivery().execute(flood::join);
        }
        for (Executor pool :
            List.of(world.workers(), world.readers(), world.files(), world.background())) {
          assertRuns(pool);
        }
      } finally {
        flood.complete(true);
      }
    }
  }

  @Test
  void savingKeepsItsPriorityThoughAQueryIsTheFirstToUseItsThreads() throws Exception {
    try (RealWorld threads = new RealWorld("", _ -> {})) {
      World world = threads.world();
      List<Integer> found =
          CompletableFuture.supplyAsync(RealWorldTest::niceness, world.queries())
              .thenComposeAsync(
                  query ->
                      CompletableFuture.supplyAsync(
                          () -> List.of(query, niceness()), world.workers()),
                  world.queries())
              .get(60, SECONDS);
      assertThat(found).containsExactly(Math.max(10, niceness()), niceness());
    }
  }

  private static int niceness() {
    try {
      String stat = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void assertRuns(Executor pool) throws Exception {
    assertThat(CompletableFuture.supplyAsync(() -> true, pool).get(60, SECONDS)).isTrue();
  }
}
