package skytile.association;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;

/** What is done in stripes gives the same as without, also where the stripes meet. */
class KnownObjectsTest {
  private static final int[] SIZES = {0, 1, 100, 8191, 8192, 8193, 16_384, 30_000};

  @Test
  void twoPartsAddUpAsAnyNumberDo() {
    SplittableRandom random = new SplittableRandom(1);
    for (int size : SIZES) {
      for (int otherSize : SIZES) {
        KnownObjects one = objects(size, random);
        KnownObjects other = objects(otherSize, random);

        assertSame(one.plus(other), KnownObjects.sum(List.of(one, other)));
      }
    }
  }

  @Test
  void packingLosesNothingAndTellsObjectsApart() {
    for (int size : SIZES) {
      KnownObjects objects = objects(size, new SplittableRandom(size));
      PackedObjects packed = PackedObjects.of(objects);

      assertSame(packed.unpacked(), objects);
      assertThat(packed.isSameAs(PackedObjects.of(objects))).isTrue();
      if (size > 0) {
        objects.northSums()[size - 1]++;
        assertThat(packed.isSameAs(PackedObjects.of(objects))).isFalse();
      }
    }
  }

  /** The field is so dense that objects have rows in two stripes. */
  @Test
  void verdictsAddWhatTheirDecisionAdds() {
    SplittableRandom random = new SplittableRandom(2);
    KnownObjects known = KnownObjects.NONE;
    for (int id = 1; id <= 3; id++) {
      Exposure exposure = Exposure.blank(id, 61_000 + id, Band.R, 40_000);
      Arrays.setAll(exposure.keys(), row -> Ids.key(0, row));
      Arrays.setAll(exposure.ra(), _ -> 45 + random.nextDouble(0.02));
      Arrays.setAll(exposure.dec(), _ -> random.nextDouble(0.02));
      Arrays.fill(exposure.fluxErr(), 10);
      Verdicts verdicts = Association.prepare(exposure, 2, Recipe.NEWEST).judge(known);

      assertSame(verdicts.added(), KnownObjects.addedBy(exposure, verdicts.decision()));
      known = known.plus(verdicts.added());
    }
  }

  /** Two such parts share many ids, or lie partly or wholly apart. */
  private static KnownObjects objects(int size, SplittableRandom random) {
    long[] ids = random.longs(size, 1, random.nextInt(2, 6)).toArray();
    long first = random.nextBoolean() ? 0 : random.nextInt(50_000);
    Arrays.parallelPrefix(ids, Long::sum);
    return new KnownObjects(
        IntStream.range(0, size).mapToLong(row -> first + ids[row]).toArray(),
        random.longs(size, 1, 1000).toArray(),
        random.longs(size, -1_000_000, 1_000_000).toArray(),
        random.longs(size, -1_000_000, 1_000_000).toArray(),
        random.longs(size, 1, 1000).toArray());
  }

  private static void assertSame(KnownObjects actual, KnownObjects expected) {
    assertThat(columnsOf(actual)).isDeepEqualTo(columnsOf(expected));
  }

  private static long[][] columnsOf(KnownObjects all) {
    return new long[][] {
      all.ids(), all.counts(), all.eastSums(), all.northSums(), all.lastExposures()
    };
  }
}
