package skytile.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.AwkwardSky;
import skytile.sky.Position;
import skytile.survey.ForVerifier;

/**
 * The server's rule and the verifier's were written apart, from one page. They must give the same
 * bits on random scenes: sparse and piled up, with twins, shifted chips junk, and a past under
 * earlier recipes.
 */
class RuleAgreementTest {
  private static final int SEEDS = Integer.getInteger("agreement.seeds", 100);
  private static final int VISITS = 12;

  @Test
  void bothGiveTheSameObjectsConfidencesAndShifts() {
    IntStream.range(0, SEEDS).forEach(RuleAgreementTest::compare);
  }

  private static void compare(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double radiusArcsec = new double[] {2, 2, 0.1, 0.7, 10}[random.nextInt(5)];
    Scene scene = new Scene(random, radiusArcsec / 2);
    ReferenceCatalog catalog = new ReferenceCatalog(radiusArcsec);
    KnownObjects known = KnownObjects.NONE;
    int lastOfRecipe1 = random.nextInt(-3, 4);
    int lastOfRecipe3 = random.nextInt(-6, VISITS + 1);
    for (int id = 1; id <= VISITS; id++) {
      int recipe = id <= lastOfRecipe1 ? 1 : id <= lastOfRecipe3 ? 3 : 4;
      Exposure exposure = scene.observe(id);
      SentExposure sent = ForVerifier.sent(exposure);
      ReferenceCatalog.Assignment expected = catalog.associate(sent, recipe);
      catalog.append(sent, expected);
      long[] objectIds = Arrays.stream(expected.objects()).mapToLong(each -> each.id).toArray();
      Decision decision = Decision.ofRecipe1(objectIds);
      if (id > lastOfRecipe1) {
        decision = Association.prepare(exposure, radiusArcsec, recipe).decide(known);
        for (int row = 0; row < objectIds.length; row++) {
          var shift = decision.shift(sent.chip(row));
          Point wanted = expected.shifts()[row];
          assertThat(
                  List.of(
                      decision.objectIds()[row],
                      Byte.toUnsignedInt(decision.confidences()[row]) / 255f,
                      wanted.chordSquared(new Point(shift.x(), shift.y(), shift.z()))))
              .as("seed %d, exposure %d, row %d", seed, id, row)
              .isEqualTo(List.of(objectIds[row], expected.confidences()[row], 0.0));
        }
      }
      known = KnownObjects.sum(List.of(known, KnownObjects.addedBy(exposure, decision)));
    }
  }

  /** Stars around an awkward place. {@code unit} is half the match radius, in arcsec. */
  private static final class Scene {
    private final SplittableRandom random;
    private final double unit;
    private final int chips;
    private final Position centre;
    private final double reach;
    private final List<Position> stars;
    private final int junk;

    private record Sighting(int chip, Position at) {}

    Scene(SplittableRandom random, double unit) {
      this.random = random;
      this.unit = unit;
      chips = 1 + random.nextInt(6);
      centre = AwkwardSky.place(random);
      int count = (int) logUniform(1, 700);
      reach = unit * Math.sqrt(count) * logUniform(0.05, 60);
      stars =
          IntStream.range(0, count)
              .mapToObj(_ -> AwkwardSky.within(centre, reach, random))
              .toList();
      junk = random.nextBoolean() ? 0 : (int) logUniform(1, 2 * count);
    }

    Exposure observe(int id) {
      double seen = random.nextDouble(0.1, 1.3);
      double doubled = random.nextDouble(-0.2, 0.3);
      List<Sighting> rows = new ArrayList<>();
      for (int chip = 0; chip < chips; chip++) {
        double scatter = random.nextInt(8) == 0 ? 0 : unit * logUniform(0.02, 1.5);
        double shift = random.nextBoolean() ? 0 : unit * random.nextDouble(3);
        double bearing = random.nextDouble(2 * Math.PI);
        for (int star = chip; star < stars.size(); star += chips) {
          Position at = AwkwardSky.offset(stars.get(star), shift, bearing);
          for (double chance = seen; random.nextDouble() < chance; chance = doubled) {
            rows.add(
                new Sighting(
                    random.nextInt(20) == 0 ? 255 : chip,
                    AwkwardSky.at(at, scatter * Math.abs(random.nextGaussian()), random)));
          }
        }
      }
      for (int row = 0; row < junk; row++) {
        rows.add(new Sighting(random.nextInt(chips), AwkwardSky.within(centre, reach, random)));
      }
      rows.sort(Comparator.comparingInt(Sighting::chip));
      Exposure exposure = Exposure.blank(id, 61_000 + id, Band.R, rows.size());
      for (int row = 0; row < rows.size(); row++) {
        exposure.keys()[row] = rows.get(row).chip << 20 | row;
        exposure.ra()[row] = rows.get(row).at.raDeg();
        exposure.dec()[row] = rows.get(row).at.decDeg();
        exposure.flux()[row] = (float) (random.nextInt(-4, 5) * random.nextInt(1, 13));
        exposure.fluxErr()[row] = (float) random.nextInt(3);
      }
      return exposure;
    }

    private double logUniform(double low, double high) {
      return low * Math.pow(high / low, random.nextDouble());
    }
  }
}
