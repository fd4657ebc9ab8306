package skytile.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.limit.ReadQueue.Position;
import skytile.world.Unavailable;

class ReadQueueTest {
  private static final Origin HOG = new Origin("hog", "");
  private static final Origin MODEST = new Origin("modest", "");

  private final List<Object> started = new ArrayList<>();
  private final List<CompletableFuture<Void>> running = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  /** Each stream asks again as soon as it is served. The hog's are all further back. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theRearAndEachClientHaveTheirSharesWhateverAnotherAsksFor(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean forgesNames = random.nextBoolean();
    List<Position> positions =
        new ArrayList<>(List.of(new Position(MODEST, random.nextBoolean(), 9999, 0)));
    for (int left = 1 << random.nextInt(10); left > 0; left--) {
      Origin client = forgesNames ? new Origin(HOG.address(), "name" + left) : HOG;
      positions.add(new Position(client, false, positions.size(), 0));
    }
    long[] costs = random.longs(positions.size(), 16_000, 2_000_000).toArray();
    ReadQueue<Integer> queue = new ReadQueue<>();
    IntStream.range(0, costs.length).forEach(it -> queue.add(it, positions.get(it), costs[it]));

    double[] got = new double[costs.length];
    double all = 0;
    while (all < 2e10) {
      int stream = queue.next();
      got[stream] += (double) costs[stream];
      all += (double) costs[stream];
      queue.add(stream, positions.get(stream), costs[stream]);
    }
    assertThat(got[0] / all).as("about half of a quarter").isGreaterThan(1.0 / 12);
    assertThat(got[1] / all).isGreaterThan(0.74);
  }

  @Test
  void aLoadThatAnotherAskedForFirstStartsInTheTurnOfWhoeverJoinsIt() {
    QueuedLoads loads = new QueuedLoads(1, false, Runnable::run);
    IntStream.range(0, 100).forEach(key -> ask(loads, key, 1));
    loads.join(99, new Position(MODEST, false, 99, 0));
    while (!running.isEmpty()) {
      running.removeFirst().complete(null);
    }

    assertThat(started).hasSize(100).doesNotHaveDuplicates();
    assertThat(started.indexOf(99)).isLessThan(8);
  }

  @Test
  void aHeavyLoadWaitsForRoomUnpassedAndAFailedOneGivesItsRoomBack() {
    QueuedLoads loads = new QueuedLoads(3, false, Runnable::run);
    ask(loads, 5, 1);
    ask(loads, 6, 100);
    ask(loads, 1, 1);
    assertThat(started).containsExactly(5);

    running.removeFirst().completeExceptionally(new Unavailable("away"));
    assertThat(started).containsExactly(5, 6);
    running.removeFirst().complete(null);
    assertThat(started).containsExactly(5, 6, 1);
  }

  private void ask(QueuedLoads loads, int key, long weight) {
    var _ =
        loads.run(
            key,
            weight,
            new Position(HOG, false, key, 0),
            () -> {
              started.add(key);
              running.add(new CompletableFuture<>());
              return running.getLast();
            });
  }
}
