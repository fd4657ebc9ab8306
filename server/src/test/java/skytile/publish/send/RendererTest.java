package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.buffer.SlabRanges;
import skytile.owner.StaredShard;

class RendererTest {
  private static final JsonLines JSON =
      new JsonLines(Recipe.of(Recipe.NEWEST).schema(), false, false);

  private final AlertBytes alerts = alerts();

  @AfterEach
  void release() {
    alerts.release();
  }

  /** The cache holds a few blocks, so lines are freed and their memory reused all the time. */
  @Test
  void threadsThatShareLinesWhileThoseAreEvictedAllGetTheirOwnText() {
    Renderer renderer = renderer(200_000);
    try (var threads = Executors.newFixedThreadPool(6)) {
      var readers =
          IntStream.range(0, 6)
              .mapToObj(seed -> CompletableFuture.runAsync(() -> read(renderer, seed), threads))
              .toList();
      readers.forEach(CompletableFuture::join);
    }
  }

  private void read(Renderer renderer, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 300; round++) {
      int[] rows =
          random.ints(random.nextInt(1, 9), round, round + 12).sorted().distinct().toArray();
      assertRenders(renderer, Runnable::run, rows);
    }
  }

  @Test
  void noLineOfABlockThatFailedIsServedToAnother() {
    Renderer renderer = renderer(1 << 20);
    var broken = new AlertBytes.Builder(1, 1);
    broken.add(new byte[] {-1});
    OpenBlock block = new OpenBlock(JSON, JSON.schema(), Optional.empty());
    block.add(alerts, 8, 7);
    block.add(broken.build(), 0, 9);
    block.finish();

    assertThat(renderer.render(JSON, true, Runnable::run, block)).isCompletedExceptionally();
    assertRenders(renderer, Runnable::run, 7);
  }

  @Test
  void aBlockForWhichMemoryRanOutDoesNotHoldUpAllWhoAskForItLater() {
    Renderer renderer = renderer(1 << 20);
    int[] rows = IntStream.range(0, alerts.size()).toArray();
    Executor full =
        _ -> {
          throw new OutOfMemoryError("as a test");
        };
    assertThatThrownBy(() -> renderer.render(JSON, true, full, block(rows)).join())
        .hasMessageContaining("as a test");

    assertRenders(renderer, Runnable::run, rows);
  }

  @Test
  void whatItKeepsIsGivenUpWhenOthersNeedTheMemory() {
    Renderer renderer = renderer(16 << 20);
    int[] rows = IntStream.range(0, alerts.size()).toArray();
    AtomicInteger renders = new AtomicInteger();
    Executor counting =
        task -> {
          renders.incrementAndGet();
          task.run();
        };
    assertRenders(renderer, counting, rows);
    renderer.giveUp(0);
    assertRenders(renderer, counting, rows);
    assertThat(renders).hasValue(1);

    renderer.giveUp(1);

    assertRenders(renderer, counting, rows);
    assertThat(renders).hasValue(2);
  }

  private void assertRenders(Renderer renderer, Executor helpers, int... rows) {
    OpenBlock block = block(rows);
    byte[] expected = JSON.render(block.bytes().toArray());
    var rendered = renderer.render(JSON, true, helpers, block);
    assertThat(rendered).succeedsWithin(Duration.ofMinutes(1));
    SlabRanges text = rendered.join();
    assertThat(Arrays.mismatch(text.toArray(), expected)).isEqualTo(-1);
    text.release();
  }

  /** A row's number stands for its id. */
  private OpenBlock block(int... rows) {
    OpenBlock block = new OpenBlock(JSON, JSON.schema(), Optional.empty());
    IntStream.of(rows).forEach(row -> block.add(alerts, row, row));
    block.finish();
    return block;
  }

  private static Renderer renderer(long cacheBytes) {
    return new Renderer(2, cacheBytes, new HistoryTexts(0));
  }

  private static AlertBytes alerts() {
    Alerts built = StaredShard.wholeAlerts(20, 20);
    var bytes = new AlertBytes.Builder(built.size(), 0);
    IntStream.range(0, built.size()).forEach(row -> bytes.add(built.bytes(row)));
    return bytes.build();
  }
}
