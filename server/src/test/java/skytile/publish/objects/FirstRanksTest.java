package skytile.publish.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FirstRanksTest {
  @Test
  void keepsTheLowestRanksOnceEachWhateverTheirSpreadAndTies() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int keys = random.nextInt(3);
      int limit = random.nextInt(1, 200);
      int shift = random.nextInt(Long.SIZE);
      long[] few = {Long.MIN_VALUE, Long.MAX_VALUE, 0, 1, random.nextLong()};
      int extremes = random.nextInt(3);
      FirstRanks first = new FirstRanks(keys, limit, new long[0]);
      TreeSet<long[]> all = new TreeSet<>(Arrays::compare);
      for (int offer = random.nextInt(1, 9); offer > 0; offer--) {
        long[][] ranks = new long[keys + 1][random.nextInt(150)];
        for (long[] column : ranks) {
          Arrays.setAll(
              column,
              _ ->
                  random.nextInt(4) < extremes
                      ? few[random.nextInt(few.length)]
                      : random.nextLong() >> shift);
        }
        first.offer(ranks);
        IntStream.range(0, ranks[0].length).forEach(row -> all.add(FirstRanks.rankAt(ranks, row)));
      }
      long[][] result = first.result();

      assertThat(IntStream.range(0, result[0].length).mapToObj(it -> FirstRanks.rankAt(result, it)))
          .as("seed %s", seed)
          .containsExactlyElementsOf(all.stream().limit(limit).toList());
    }
  }
}
