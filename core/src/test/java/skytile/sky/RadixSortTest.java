package skytile.sky;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
  @Test
  void itIsAStableSortWhateverTheClumpsAndRepeats() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long[] clumps = random.longs(random.nextInt(1, 40), 0, Long.MAX_VALUE).toArray();
      int leastShift = random.nextInt(1, 64);
      long[] keys = new long[random.nextInt(1 << random.nextInt(13))];
      Arrays.setAll(
          keys,
          _ ->
              clumps[random.nextInt(clumps.length)]
                  ^ (random.nextLong() >>> random.nextInt(leastShift, 64)));

      assertThat(RadixSort.order(keys))
          .as("seed %s", seed)
          .isEqualTo(
              IntStream.range(0, keys.length)
                  .boxed()
                  .sorted(Comparator.comparingLong(at -> keys[at]))
                  .mapToInt(at -> at)
                  .toArray());
    }
  }
}
