package skytile.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Cases worked out from docs/reference/association.md, on the equator, with a radius of 2 arcsec.
 */
class OddsRuleTest {
  private final ReferenceCatalog catalog = new ReferenceCatalog(2);
  private long exposureId;

  @Test
  void confidenceFallsWithTheGap() {
    ReferenceObject[] first = decide(2, 0, 1000, 2000).objects();
    // With V = 0.18 and a density of 0.002, the odds are 403.6, 2.64 and 0. Hidden are 1.47.
    ReferenceCatalog.Assignment second = decide(2, 0.3, 1001.9, 2002.5);
    assertThat(second.objects()).startsWith(first[0], first[1]).doesNotContain(first[2]);
    assertThat(second.confidences()).containsExactly(253 / 255f, 132 / 255f, 1);
  }

  @Test
  void detectionsOfRecipe1MoveTheCentroid() {
    ReferenceObject star = decide(1, 0).objects()[0];
    for (int i = 0; i < 3; i++) {
      assertThat(decide(1, 1.8).confidences()[0]).isNaN();
    }
    assertThat(decide(2, 2.6).objects()).containsExactly(star);
    assertThat(decide(1, 2.6).objects()).doesNotContain(star);
  }

  @Test
  void aLoneDetectionWithinTheRadiusJoinsAgainstTheOdds() {
    ReferenceObject star = decide(2, 0).objects()[0];
    decide(2, 1.5);
    ReferenceCatalog.Assignment far = decide(2, -1.9);
    assertThat(far.objects()).containsExactly(star);
    assertThat(far.confidences()).containsExactly(0);
  }

  @Test
  void aChipIsShiftedOnceFiveDetectionsAgree() {
    for (int stars : new int[] {4, 5, 29, 30}) {
      double[] field = IntStream.range(0, stars).mapToDouble(i -> stars * 1e4 + i * 100).toArray();
      ReferenceObject[] first = decide(2, field).objects();
      ReferenceCatalog.Assignment moved =
          decide(2, DoubleStream.of(field).map(east -> east + 2.5).toArray());
      assertThat(Arrays.equals(moved.objects(), first)).isEqualTo(stars >= 5);
    }
  }

  @Test
  void foundersAreTwinsOnlyWithinHalfAUnit() {
    ReferenceObject[] objects = decide(2, 0, 0.05, 1000, 1000.6).objects();
    assertThat(objects[1]).isSameAs(objects[0]);
    assertThat(objects[3]).isNotSameAs(objects[2]);
  }

  private ReferenceCatalog.Assignment decide(int recipe, double... eastArcsec) {
    int size = eastArcsec.length;
    float[] ones = new float[size];
    Arrays.fill(ones, 1);
    SentExposure sent =
        new SentExposure(
            ++exposureId,
            61000 + exposureId,
            "r",
            IntStream.range(0, size).toArray(),
            DoubleStream.of(eastArcsec).map(east -> 10 + east / 3600).toArray(),
            new double[size],
            ones,
            ones,
            new int[size],
            List.of());
    ReferenceCatalog.Assignment assignment = catalog.associate(sent, recipe);
    catalog.append(sent, assignment);
    return assignment;
  }
}
