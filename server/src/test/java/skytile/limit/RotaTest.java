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
import skytile.limit.Rota.Place;
import skytile.world.Unavailable;

class RotaTest {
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
    List<Place> places = new ArrayList<>(List.of(new Place(MODEST, random.nextBoolean(), 9999, 0)));
    for (int left = 1 << random.nextInt(10); left > 0; left--) {
      Origin client = forgesNames ? new Origin(HOG.address(), "name" + left) : HOG;
      places.add(new Place(client, false, places.size(), 0));
    }
    long[] costs = random.longs(places.size(), 16_000, 2_000_000).toArray();
    Rota<Integer> rota = new Rota<>();
    IntStream.range(0, costs.length).forEach(it -> rota.add(it, places.get(it), costs[it]));

    double[] got = new double[costs.length];
    double all = 0;
    while (all < 2e10) {
      int stream = rota.next();
      got[stream] += (double) costs[stream];
      all += (double) costs[stream];
      rota.add(stream, places.get(stream), costs[stream]);
    }
    assertThat(got[0] / all).as("about half of a quarter").isGreaterThan(1.0 / 12);
    assertThat(got[1] / all).isGreaterThan(0.74);
  }

  @Test
  void aLoadThatAnotherAskedForFirstStartsInTheTurnOfWhoeverJoinsIt() {
    RotaLoads loads = new RotaLoads(1, Runnable::run);
    IntStream.range(0, 100).forEach(key -> ask(loads, key, 1));
    loads.join(99, new Place(MODEST, false, 99, 0));
    while (!running.isEmpty()) {
      running.removeFirst().complete(null);
    }

    assertThat(started).hasSize(100).doesNotHaveDuplicates();
    assertThat(started.indexOf(99)).isLessThan(8);
  }

  @Test
  void aHeavyLoadWaitsForRoomUnpassedAndAFailedOneGivesItsRoomBack() {
    RotaLoads loads = new RotaLoads(3, Runnable::run);
    ask(loads, 5, 1);
    ask(loads, 6, 100);
    ask(loads, 1, 1);
    assertThat(started).containsExactly(5);

    running.removeFirst().completeExceptionally(new Unavailable("away"));
    assertThat(started).containsExactly(5, 6);
    running.removeFirst().complete(null);
    assertThat(started).containsExactly(5, 6, 1);
  }

  private void ask(RotaLoads loads, int key, long weight) {
    var _ =
        loads.run(
            key,
            weight,
            new Place(HOG, false, key, 0),
            () -> {
              started.add(key);
              running.add(new CompletableFuture<>());
              return running.getLast();
            });
  }
}
