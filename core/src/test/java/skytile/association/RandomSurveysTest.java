package skytile.association;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.association.Scenes.RECIPE;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.AwkwardSky;
import skytile.sky.Cone;
import skytile.sky.Position;

/** The rule gives the bits of its plain statement over many visits, from any view of the past. */
class RandomSurveysTest {
  private static final double[] RADII = {0.1, 1, 2, 2, 5, 10};
  private static final double[] SPACINGS = {0.15, 0.5, 2, 4, 8, 70};

  @Test
  void itAgreesWithThePlainRuleOnTheAwkwardSky() {
    List<Decision> all =
        IntStream.range(0, 600)
            .parallel()
            .mapToObj(seed -> survey(seed, seed % 5 == 0 ? 600 : 120))
            .flatMap(List::stream)
            .toList();
    assertThat(all.stream().filter(one -> one.shifts().length > 0).count()).isGreaterThan(100);
  }

  @Test
  void aChainOfTwinsOrOfClaimsIsSettledAsOne() {
    for (double step : new double[] {0.07, 0.9}) {
      Sky sky = new Sky(new SplittableRandom(1), 2);
      for (int visit = 0; visit < 4; visit++) {
        double start = visit * step / 2;
        List<Position> line =
            IntStream.range(0, 1500)
                .mapToObj(at -> AwkwardSky.offset(new Position(0, 0), start + at * step, 1))
                .toList();
        sky.check(Scenes.exposure(line, row -> row), "step " + step);
      }
    }
  }

  @Test
  void itAgreesWithThePlainRuleAmongOneOffsOfEveryAge() {
    IntStream.range(0, 12).parallel().forEach(RandomSurveysTest::age);
  }

  /** Stars among junk that grows denser than a detection's candidates can show. */
  private static void age(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Position centre = AwkwardSky.place(random);
    double spread = 15 << random.nextInt(3);
    List<Position> stars =
        Stream.generate(() -> AwkwardSky.within(centre, spread, random)).limit(60).toList();
    Sky sky = new Sky(random, 2);
    for (int visit = 1; visit <= 40; visit++) {
      List<Position> positions =
          Stream.concat(
                  stars.stream()
                      .filter(_ -> random.nextInt(4) > 0)
                      .map(star -> AwkwardSky.within(star, 0.3, random)),
                  Stream.generate(() -> AwkwardSky.within(centre, spread, random)).limit(50))
              .toList();
      Exposure exposure = Scenes.exposure(positions, _ -> random.nextInt(5, 14), row -> row / 40);
      sky.check(Scenes.numbered(visit, exposure), "seed %s, visit %s".formatted(seed, visit));
    }
  }

  /** Overlapping visits with twins, ties, thin chips and chips that are off. */
  private static List<Decision> survey(int seed, int mostStars) {
    SplittableRandom random = new SplittableRandom(seed);
    double radius = RADII[random.nextInt(RADII.length)];
    int count = random.nextInt(10, mostStars);
    double spread = Math.sqrt(count) * radius / 4 * SPACINGS[random.nextInt(SPACINGS.length)];
    Position centre = AwkwardSky.place(random);
    List<Position> stars =
        Stream.generate(() -> AwkwardSky.within(centre, spread, random)).limit(count).toList();
    Sky sky = new Sky(random, radius);
    List<Decision> decisions = new ArrayList<>();
    for (int visit = 0; visit < 5; visit++) {
      Cone field = new Cone(AwkwardSky.within(centre, spread, random).vector(), 1.5 * spread);
      double scatter = random.nextInt(8) == 0 ? 0 : radius * random.nextDouble(0.02, 0.4);
      double seen = random.nextDouble(0.3, 1.1);
      List<Position> positions = new ArrayList<>();
      for (Position star : stars) {
        if (field.contains(star.vector()) && random.nextDouble() < seen) {
          for (int copies = random.nextInt(8) == 0 ? 2 : 1; copies > 0; copies--) {
            double away = random.nextInt(10) == 0 ? radius : scatter;
            positions.add(away == 0 ? star : AwkwardSky.within(star, away, random));
          }
        }
      }
      int chipRows = random.nextInt(6, 150);
      double off = random.nextBoolean() ? 0 : random.nextDouble(0.7 * radius);
      positions
          .subList(0, Math.min(random.nextBoolean() ? chipRows : count, positions.size()))
          .replaceAll(at -> AwkwardSky.offset(at, off, 2));
      Exposure exposure =
          Scenes.numbered(
              10L * visit + 1,
              Scenes.exposure(positions, _ -> 9 * random.nextInt(4), row -> 2 * (row / chipRows)));
      sky.recipe = visit < seed % 7 - 1 ? 3 : 4;
      decisions.add(sky.check(exposure, "seed %s, visit %s".formatted(seed, visit)));
    }
    return decisions;
  }

  /** Each visit is read as of a random earlier one, with the additions since. */
  private static final class Sky {
    final SplittableRandom random;
    final double radius;
    final List<KnownObjects> known = new ArrayList<>(List.of(KnownObjects.NONE));
    final List<KnownObjects> additions = new ArrayList<>();
    int recipe = RECIPE;

    Sky(SplittableRandom random, double radius) {
      this.random = random;
      this.radius = radius;
    }

    Decision check(Exposure exposure, String name) {
      Decision expected = PlainRule.decide(exposure, known.getLast(), radius, recipe);
      Association prepared = Association.prepare(exposure, radius, recipe);
      Verdicts verdicts = prepared.judge(objectsNear(prepared));
      Decision decision = verdicts.decision();
      assertThat(decision.objectIds()).as(name).isEqualTo(expected.objectIds());
      assertThat(decision.confidences()).as(name).isEqualTo(expected.confidences());
      assertThat(decision.shifts()).as(name).isEqualTo(expected.shifts());
      assertThat(decision.newObjects()).as(name).isEqualTo(expected.newObjects());

      KnownObjects added = KnownObjects.addedBy(exposure, expected);
      additions.add(PackedObjects.of(verdicts.added()).unpacked());
      assertThat(columns(additions.getLast())).as(name).isEqualTo(columns(added));
      assertThat(prepared.area().select(added).size()).as(name).isEqualTo(added.size());
      known.add(known.getLast().plus(added));
      return expected;
    }

    KnownObjects objectsNear(Association prepared) {
      int asOf = random.nextInt(known.size());
      SearchArea area = prepared.area();
      KnownObjects stored = area.select(known.get(asOf));
      return additions.stream()
          .skip(asOf)
          .map(area.coarsened(random.nextInt(14))::select)
          .reduce(
              random.nextBoolean() ? Seekers.thinned(stored, List.of(prepared.seekers())) : stored,
              KnownObjects::plus);
    }

    static long[][] columns(KnownObjects some) {
      return new long[][] {
        some.ids(), some.counts(), some.eastSums(), some.northSums(), some.lastExposures()
      };
    }
  }
}
