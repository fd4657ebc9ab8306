package skytile.sky;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** Object ids and alerts' bytes follow from these bits. {@code -Dsines.angles} tries more. */
class SinesTest {
  private static final long ANGLES = Long.getLong("sines.angles", 2_000_000);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anglesAllRoundTheCircleGiveStrictBits() {
    assertStrict(random.doubles(ANGLES, -10, 10));
  }

  @Test
  void soDoThoseNearWhereTheStepsChange() {
    double[] edges = {0, 0.3, -0.3, 0.78125, -0.78125, Math.PI / 4};
    assertStrict(
        random
            .doubles(ANGLES, -1, 1)
            .map(
                side ->
                    random.nextInt(-6, 7) * Math.PI / 2
                        + edges[random.nextInt(edges.length)]
                        + Math.scalb(side, -random.nextInt(56))));
  }

  @Test
  void soDoThoseThatAreNoAnglesOfTheSky() {
    assertStrict(DoubleStream.of(0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, 8, -8));
    assertStrict(random.longs(10_000).mapToDouble(Double::longBitsToDouble));
  }

  private static void assertStrict(DoubleStream angles) {
    assertThat(
            angles
                .filter(
                    it ->
                        Double.compare(Sines.sin(it), StrictMath.sin(it)) != 0
                            || Double.compare(Sines.cos(it), StrictMath.cos(it)) != 0)
                .limit(5))
        .isEmpty();
  }
}
