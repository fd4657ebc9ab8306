package skytile.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Campaign.Point;

class OutburstTest {
  private static final float[] ODD = {
    Float.NaN, Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY, 0, -1, Float.MIN_VALUE, 3e38f
  };

  // Shared by all cases, as it is by a window's objects: anything left over would show.
  private final Outburst outburst = new Outburst(OutburstFormula.RECIPE_2);

  @Test
  void followsTheDocumentedFormula() {
    int positive = 0;
    for (List<Point> curve : curves()) {
      float score = score(curve);
      assertThat((double) score).isCloseTo(PlainOutburst.of(curve), within(1e-5));
      positive += score > 0 ? 1 : 0;
    }
    assertThat(positive).isGreaterThan(100);
  }

  @Test
  void theUnitOfFluxTheDateAndTheBandsNamesDoNotMatter() {
    for (List<Point> curve : curves()) {
      UnaryOperator<Point> moved =
          p -> new Point(p.day() + 61_000, 5 - p.band(), 64 * p.flux(), 64 * p.fluxErr());
      assertThat(score(curve.stream().map(moved).toList())).isCloseTo(score(curve), within(1e-6f));
    }
  }

  @Test
  void unmeasuredPointsChangeNothing() {
    SplittableRandom random = new SplittableRandom(2);
    for (List<Point> curve : curves()) {
      List<Point> padded = new ArrayList<>();
      for (Point p : curve) {
        padded.add(new Point(p.day(), p.band(), ODD[random.nextInt(3)], p.fluxErr()));
        padded.add(new Point(p.day(), p.band(), 1e6f, ODD[random.nextInt(5)]));
        padded.add(p);
      }
      assertThat(score(padded)).isEqualTo(score(curve));
    }
  }

  @Test
  void extremeNumbersStillGiveAScoreFromZeroToOne() {
    SplittableRandom random = new SplittableRandom(3);
    for (List<Point> curve : curves()) {
      UnaryOperator<Point> odd =
          p ->
              new Point(
                  p.day(),
                  p.band(),
                  random.nextInt(9) == 0 ? ODD[random.nextInt(ODD.length)] : p.flux() * 3e33f,
                  random.nextInt(9) == 0 ? ODD[random.nextInt(ODD.length)] : p.fluxErr());
      assertThat(score(curve.stream().map(odd).toList())).isBetween(0f, 1f);
    }
  }

  @Test
  void anObjectThatWasAsFarFromItsTemplateTwiceLongAgoScoresZero() {
    for (List<Point> curve : curves()) {
      Point now = curve.getLast();
      List<Point> longer = new ArrayList<>(curve);
      longer.addFirst(new Point(-100, now.band(), -now.flux(), now.fluxErr()));
      longer.addFirst(new Point(-200, now.band(), now.flux(), now.fluxErr()));
      assertThat(score(longer)).isZero();
    }
  }

  @Test
  void oneWildPointInThePastOrOneMistypedTimeHidesFewOutbursts() {
    SplittableRandom random = new SplittableRandom(4);
    List<List<Point>> found = curves().stream().filter(curve -> score(curve) > 0.5).toList();
    assertThat(found).hasSizeGreaterThan(50);
    List<UnaryOperator<Point>> faults =
        List.of(
            p -> new Point(p.day(), p.band(), 1e9f, p.fluxErr()),
            p -> new Point(p.day(), p.band(), -1e9f, p.fluxErr()),
            p -> new Point(p.day() + 10_000, p.band(), p.flux(), p.fluxErr()),
            p -> new Point(p.day() - 10_000, p.band(), p.flux(), p.fluxErr()));
    for (UnaryOperator<Point> fault : faults) {
      int kept = 0;
      for (List<Point> curve : found) {
        List<Point> spoilt = new ArrayList<>(curve);
        int at = random.nextInt(curve.size() - 1);
        spoilt.add(at, fault.apply(curve.get(at)));
        assertThat(score(spoilt)).isPositive();
        kept += score(spoilt) > 0.3 ? 1 : 0;
      }
      assertThat(kept).isGreaterThan(found.size() * 8 / 10);
    }
  }

  @Test
  void aCleanRiseAfterHalfAYearOfSteadyFluxIsWorthALook() {
    SplittableRandom random = new SplittableRandom(5);
    List<Point> curve = new ArrayList<>();
    for (int day = 0; day <= 260; day += 4) {
      double mags = 3 * Math.max(0, day - 180) / 80.0;
      curve.add(
          new Point(day, 2, (float) random.nextGaussian(2000 * Math.pow(10, 0.4 * mags), 50), 50));
    }
    assertThat(score(curve)).isGreaterThan(0.15f);
  }

  @Test
  void theWholeHistoryFindsOutburstsThatThirtyDaysOfItCannot() {
    ScoreTally whole = Population.USUAL.tally(7, 500, 5000, Double.POSITIVE_INFINITY);
    ScoreTally month = Population.USUAL.tally(7, 500, 5000, 30);
    assertThat(whole.flagged(0.5)).isLessThan(1e-3);
    assertThat(whole.foundInTime(0.5)).isGreaterThan(0.1);
    assertThat(whole.foundInTime(whole.thresholdFor(1e-3)))
        .isGreaterThan(0.1 + month.foundInTime(month.thresholdFor(1e-3)));
  }

  @Test
  void theOtherScoreRanksRealSourcesAboveArtefacts() {
    assertThat(new SurveyStudy(7, 300, 60).auc()).isGreaterThan(0.93);
  }

  private float score(List<Point> curve) {
    History history = new History();
    curve.subList(0, curve.size() - 1).forEach(point -> ScoreTally.append(history, point));
    Point now = curve.getLast();
    history.sortByTime(now.day());
    return outburst.score(history, now.day(), now.band(), now.flux(), now.fluxErr());
  }

  /** Light curves of every kind, cut off some time after their onset. */
  private static List<List<Point>> curves() {
    SplittableRandom random = new SplittableRandom(1);
    Source[] sources = Source.values();
    return IntStream.range(0, 1500)
        .mapToObj(i -> i % 2 == 0 ? Source.OUTBURST : sources[i % sources.length])
        .map(source -> Campaign.USUAL.observe(source, random))
        .map(c -> c.points().stream().filter(p -> p.day() < c.halfRisenDay()).toList())
        .filter(points -> !points.isEmpty())
        .toList();
  }
}
