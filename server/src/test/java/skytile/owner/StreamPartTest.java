package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.sky.Healpix;

class StreamPartTest {
  private static final int OBJECTS = 60_000;

  @ParameterizedTest
  @CsvSource({"20, 2, 0.2", "30, 4, 0.2", "60, 12, 0.25", "180, 12, 0.1"})
  void evenASmallFieldIsDividedEvenly(double sideArcmin, int count, double tolerance) {
    SplittableRandom random = new SplittableRandom(count);
    for (int field = 0; field < 10; field++) {
      double ra = random.nextDouble(350);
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
      long[] sizes =
          IntStream.range(0, count)
              .mapToObj(index -> new StreamPart(index, count).inSurveyFrom(3))
              .mapToLong(part -> LongStream.of(objects).filter(part::holds).count())
              .toArray();

      assertThat(LongStream.of(sizes).sum()).isEqualTo(OBJECTS);
      for (long size : sizes) {
        assertThat((double) size * count / OBJECTS).isBetween(1 - tolerance, 1 + tolerance);
      }
    }
  }

  @Test
  void aSurveyThatBeganBeforeRecipeThreeKeepsItsParts() {
    for (long object : new SplittableRandom(1).longs(1000, 0, 12L << 58).toArray()) {
      int index = (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(object), 12);
      assertThat(new StreamPart(index, 12).inSurveyFrom(2).holds(object)).isTrue();
    }
  }
}
