package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.cluster.Charter;
import skytile.sky.Healpix;

class StreamPartTest {
  private static final int OBJECTS = 60_000;
  private static final double CELL_ARCMIN = 3.44;

  /**
   * Cells are dealt as if at random, so a part lies within four standard deviations of the mean.
   */
  @ParameterizedTest
  @CsvSource({"30, 2", "60, 4", "180, 2", "180, 12", "600, 12"})
  void aFieldIsDividedAsEvenlyAsItsCellsAllow(double sideArcmin, int count) {
    double tolerance = 4 * Math.sqrt(count - 1.0) * CELL_ARCMIN / sideArcmin;
    SplittableRandom random = new SplittableRandom(count);
    for (int field = 0; field < 10; field++) {
      long[] sizes = sizesInAField(random, sideArcmin, count);

      assertThat(LongStream.of(sizes).sum()).isEqualTo(OBJECTS);
      for (long size : sizes) {
        assertThat((double) size * count / OBJECTS).isBetween(1 - tolerance, 1 + tolerance);
      }
    }
  }

  /** docs/reference/streams.md states these, for a usual field. */
  @ParameterizedTest
  @CsvSource({"60, 1.3", "180, 1.1"})
  void theLargestOfTwelvePartsIsAsStated(double sideArcmin, double timesTheMean) {
    SplittableRandom random = new SplittableRandom(1);
    double largest =
        LongStream.generate(
                () -> LongStream.of(sizesInAField(random, sideArcmin, 12)).max().orElseThrow())
            .limit(30)
            .average()
            .orElseThrow();
    assertThat(largest * 12 / OBJECTS).isLessThan(timesTheMean + 0.05);
  }

  private static long[] sizesInAField(SplittableRandom random, double sideArcmin, int count) {
    double ra = random.nextDouble(330);
    double dec = random.nextDouble(-30, 30);
    double side = sideArcmin / 60;
    long[] objects =
        LongStream.generate(
                () ->
                    Healpix.index(
                        Healpix.MAX_ORDER,
                        ra + random.nextDouble(side),
                        dec + random.nextDouble(side)))
            .limit(OBJECTS)
            .toArray();
    return parts(count)
        .mapToLong(part -> LongStream.of(objects).filter(part::holds).count())
        .toArray();
  }

  @Test
  void aPartMeetsEveryShardThatHasOneOfItsObjects() {
    SplittableRandom random = new SplittableRandom(2);
    for (int trial = 0; trial < 5000; trial++) {
      int shards = random.nextBoolean() ? 1 << random.nextInt(13) : random.nextInt(1, 4097);
      Charter charter = new Charter(random.nextInt(9, 12), 2, shards, 3);
      int count = random.nextInt(1, 1 + (1 << random.nextInt(11)));
      long object = random.nextLong(12L << 58);
      assertThat(parts(count).filter(part -> part.holds(object)))
          .singleElement()
          .matches(part -> part.meets(charter.shardOf(object), charter));
    }
  }

  /** An object never changes its part, so no later release may deal these otherwise. */
  @Test
  void aSurveyThatBeganWithRecipeThreeKeepsItsParts() {
    assertThat(
            LongStream.rangeClosed(1, 16)
                .mapToObj(step -> step * 0x2F0123456789ABCL)
                .flatMap(object -> parts(1000).filter(part -> part.holds(object)))
                .map(StreamPart::index))
        .containsExactly(
            6, 591, 161, 881, 302, 793, 907, 202, 814, 489, 421, 307, 689, 307, 659, 187);
  }

  @Test
  void twelvePartsShareOnlyTheShardsAtTheirEnds() {
    Charter charter = new Charter(10, 2, 256, 3);
    assertThat(
            parts(12)
                .map(part -> IntStream.range(0, 256).filter(it -> part.meets(it, charter)).count()))
        .containsOnly(22L);
  }

  private static Stream<StreamPart> parts(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new StreamPart(index, count).inSurveyFrom(3));
  }

  @Test
  void aSurveyThatBeganBeforeRecipeThreeKeepsItsParts() {
    for (long object : new SplittableRandom(1).longs(1000, 0, 12L << 58).toArray()) {
      int index = (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(object), 12);
      assertThat(new StreamPart(index, 12).inSurveyFrom(2).holds(object)).isTrue();
    }
  }
}
