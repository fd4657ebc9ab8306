package skytile.association;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.association.Scenes.RECIPE;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.AwkwardSky;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Position;

/** Owners and a seam give the bits of the whole-sky rule, however the sky is cut. */
class SplitTest {
  private static final double[] RADII = {0.1, 1, 2, 2, 5, 10};
  private static final double[] SPACINGS = {0.15, 0.5, 2, 4, 8, 70};

  @Test
  void ownersAgreeWithThePlainRuleOnTheAwkwardSky() {
    List<Decision> all =
        IntStream.range(0, 600)
            .parallel()
            .mapToObj(seed -> survey(seed, seed % 5 == 0 ? 600 : 120))
            .flatMap(List::stream)
            .toList();
    assertThat(all.stream().filter(one -> one.shifts().length > 0).count()).isGreaterThan(100);
  }

  @Test
  void aChainOfTwinsOrOfClaimsAcrossManyTilesIsSettledAsOne() {
    for (double step : new double[] {0.07, 0.9}) {
      Owners owners = new Owners(new SplittableRandom(1), 13, 5, 50, 2);
      for (int visit = 0; visit < 4; visit++) {
        double start = visit * step / 2;
        List<Position> line =
            IntStream.range(0, 1500)
                .mapToObj(at -> AwkwardSky.offset(new Position(0, 0), start + at * step, 1))
                .toList();
        owners.check(Scenes.exposure(line, row -> row), "step " + step);
      }
    }
  }

  @Test
  void theSeamOfAnOrdinaryFieldIsUnderATenthOfIt() {
    SplittableRandom random = new SplittableRandom(3);
    List<Position> stars =
        Stream.generate(() -> AwkwardSky.within(new Position(150, -20), 1400, random))
            .limit(20_000)
            .toList();
    Owners owners = new Owners(random, 10, 3, 2048, 2);
    for (int visit = 0; visit < 3; visit++) {
      Exposure exposure =
          Scenes.exposure(
              stars.stream().map(star -> AwkwardSky.within(star, 0.2, random)).toList(),
              _ -> 1,
              row -> row / 500);
      Decision whole = Association.prepare(exposure, 2, RECIPE).decide(owners.known.getLast());
      owners.check(exposure, whole, "visit " + visit);
      assertThat(owners.seamRows).isBetween(200L, 2000L);
    }
  }

  @Test
  void ownersAgreeWithThePlainRuleAmongOneOffsOfEveryAge() {
    IntStream.range(0, 12).parallel().forEach(SplitTest::age);
  }

  /** Stars among junk that grows denser than a detection's candidates can show. */
  private static void age(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Position centre = AwkwardSky.place(random);
    double spread = 15 << random.nextInt(3);
    List<Position> stars =
        Stream.generate(() -> AwkwardSky.within(centre, spread, random)).limit(60).toList();
    Owners owners = new Owners(random, 13, random.nextInt(2, 9), 1 << random.nextInt(8), 2);
    for (int visit = 1; visit <= 40; visit++) {
      List<Position> positions =
          Stream.concat(
                  stars.stream()
                      .filter(_ -> random.nextInt(4) > 0)
                      .map(star -> AwkwardSky.within(star, 0.3, random)),
                  Stream.generate(() -> AwkwardSky.within(centre, spread, random)).limit(50))
              .toList();
      Exposure exposure = Scenes.exposure(positions, _ -> random.nextInt(5, 14), row -> row / 40);
      owners.check(Scenes.numbered(visit, exposure), "seed %s, visit %s".formatted(seed, visit));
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
    Owners owners =
        new Owners(
            random,
            random.nextInt(random.nextBoolean() ? 0 : 12, 14),
            random.nextInt(1, random.nextBoolean() ? 4 : 40),
            1 << random.nextInt(10),
            radius);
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
      owners.recipe = visit < seed % 7 - 1 ? 3 : 4;
      decisions.add(owners.check(exposure, "seed %s, visit %s".formatted(seed, visit)));
    }
    return decisions;
  }

  /** Each visit is read as of a random earlier one, with the owners' own additions since. */
  private static final class Owners {
    final SplittableRandom random;
    final Split.Tiling tiling;
    final int pieceRows;
    final double radius;
    final List<KnownObjects> known = new ArrayList<>(List.of(KnownObjects.NONE));
    final List<List<KnownObjects>> addedByOwner = new ArrayList<>();
    long seamRows;
    int recipe = RECIPE;

    Owners(SplittableRandom random, int order, int owners, int pieceRows, double radius) {
      this.random = random;
      this.pieceRows = pieceRows;
      this.radius = radius;
      tiling =
          new Split.Tiling(
              order,
              owners,
              id -> Math.floorMod(HashCommon.murmurHash3(Healpix.parent(id, order)), owners));
    }

    Decision check(Exposure exposure, String name) {
      Decision expected = PlainRule.decide(exposure, known.getLast(), radius, recipe);
      check(exposure, expected, name);
      return expected;
    }

    void check(Exposure exposure, Decision expected, String name) {
      Split split = Association.prepare(exposure, radius, recipe).split(tiling, pieceRows);
      List<Share.Measured> shares =
          IntStream.range(0, tiling.owners()).mapToObj(owner -> measure(split, owner)).toList();
      Seam seam = split.seam(all(shares, Share.Measured::answers));
      Fit fit = seam.fit(all(shares, share -> share.measureAgain(seam.trial())));
      List<Share.Settled> settled = shares.stream().map(share -> share.settle(fit)).toList();
      Seam.Outcome outcome = seam.settle(fit, all(settled, Share.Settled::answers));
      Decision decision = outcome.decision();
      assertThat(decision.objectIds()).as(name).isEqualTo(expected.objectIds());
      assertThat(decision.confidences()).as(name).isEqualTo(expected.confidences());
      assertThat(decision.shifts()).as(name).isEqualTo(expected.shifts());
      assertThat(decision.newObjects()).as(name).isEqualTo(expected.newObjects());

      List<KnownObjects> ofSeam = tiling.byOwner(outcome.addedBySeam());
      seamRows = outcome.addedBySeam().size();
      addedByOwner.add(
          IntStream.range(0, tiling.owners())
              .mapToObj(owner -> settled.get(owner).added(exposure.id()).plus(ofSeam.get(owner)))
              .toList());
      KnownObjects added = KnownObjects.addedBy(exposure, expected);
      assertThat(addedByOwner.getLast().stream().map(Owners::columns).toArray())
          .as(name)
          .isEqualTo(tiling.byOwner(added).stream().map(Owners::columns).toArray());
      known.add(known.getLast().plus(added));
    }

    Share.Measured measure(Split split, int owner) {
      int asOf = random.nextInt(known.size());
      Share share = new Share(split.piecesOf(owner), radius, recipe);
      KnownObjects stored = share.area().select(tiling.byOwner(known.get(asOf)).get(owner));
      Cone anywhere = new Cone(new Position(0, 0).vector(), random.nextDouble(180 * 3600));
      return share
          .load(random.nextBoolean() ? share.thinned(stored) : stored, List.of(anywhere))
          .measure(addedByOwner.stream().skip(asOf).map(added -> added.get(owner)).toList());
    }

    static long[][] columns(KnownObjects some) {
      return new long[][] {
        some.ids(), some.counts(), some.eastSums(), some.northSums(), some.lastExposures()
      };
    }

    static <S, T> List<T> all(List<S> shares, Function<S, List<T>> step) {
      return shares.stream().map(step).flatMap(List::stream).toList();
    }
  }
}
