package skytile.publish.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.alert.Nights;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.Ids;
import skytile.publish.lookup.OutburstRanking.Candidate;
import skytile.publish.range.Selection;
import skytile.world.Unavailable;

class OutburstSearchTest {
  private static final long STEP_NANOS = 200_000_000;

  /** Ids have gaps, some times are out of order, and some fall just where nights turn. */
  private static final class Survey implements OutburstSearch.Survey {
    final Random random;
    final List<ExposureRecord> saved = new ArrayList<>();
    final List<Candidate> alerts = new ArrayList<>();
    final List<Long> read = new ArrayList<>();
    final OutburstSearch search = new OutburstSearch(this, () -> this.nowNanos, () -> this.now);
    final Set<Long> withdrawn = new HashSet<>();
    long nowNanos;
    Instant now = Instant.EPOCH;
    boolean fails;

    Survey(long seed) {
      random = new Random(seed);
    }

    void add(int count) {
      for (int i = 0; i < count; i++) {
        long id = (saved.isEmpty() ? 0 : saved.getLast().id()) + 1 + random.nextInt(3);
        int night = 61_400 + saved.size() / 25 - (random.nextInt(10) == 0 ? random.nextInt(5) : 0);
        double mjd = Nights.firstMjd(night) + random.nextInt(4) / 4.0;
        saved.add(
            new ExposureRecord(
                id, mjd, Band.R, random.nextInt(90_000), HASH, new Footprint(0, 0, 0), 2));
        for (int source = 0; source < 10; source++) {
          alerts.add(
              new Candidate(
                  random.nextInt(400), Ids.alertId(id, source), mjd, random.nextInt(500) / 500f));
        }
      }
    }

    @Override
    public List<ExposureRecord> exposures(long fromId, double fromMjd, double untilMjd, int limit) {
      return saved.stream()
          .filter(e -> e.id() >= fromId && e.mjd() >= fromMjd && e.mjd() <= untilMjd)
          .limit(limit)
          .toList();
    }

    @Override
    public LongPredicate withdrawn(long asOf) {
      return alertId -> withdrawn.contains(Ids.exposureOf(alertId));
    }

    @Override
    public OutburstSearch.Ranked rank(
        Selection.Bounds bounds, LongPredicate isWithdrawn, BooleanSupplier isLate) {
      if (fails) {
        throw new Unavailable("no replica");
      }
      List<Long> all =
          saved.stream()
              .filter(e -> e.id() >= bounds.from().orElseThrow() && e.id() <= bounds.until())
              .filter(
                  e -> e.mjd() >= bounds.fromMjd().orElseThrow() && e.mjd() <= bounds.untilMjd())
              .map(ExposureRecord::id)
              .toList();
      List<Long> ids = new ArrayList<>();
      do {
        ids.add(all.get(ids.size()));
        nowNanos += STEP_NANOS;
      } while (ids.size() < all.size() && !isLate.getAsBoolean());
      read.addAll(ids);
      return new OutburstSearch.Ranked(
          ids.getLast(),
          alerts.stream()
              .filter(a -> ids.contains(Ids.exposureOf(a.alertId())))
              .filter(a -> !isWithdrawn.test(a.alertId()))
              .toList());
    }

    List<Candidate> truth(ExposureRecord last, int nights) {
      int newest =
          saved.stream()
              .filter(e -> e.id() <= last.id())
              .mapToInt(e -> Nights.of(e.mjd()))
              .max()
              .orElseThrow();
      Set<Long> seen = new HashSet<>();
      return alerts.stream()
          .filter(a -> Ids.exposureOf(a.alertId()) <= last.id())
          .filter(a -> !withdrawn.contains(Ids.exposureOf(a.alertId())))
          .filter(a -> Nights.of(a.mjd()) > newest - nights && Nights.of(a.mjd()) <= newest)
          .sorted(
              Comparator.comparingDouble(Candidate::outburst)
                  .thenComparingLong(Candidate::alertId)
                  .reversed())
          .filter(a -> seen.add(a.objectId()))
          .limit(OutburstRanking.SIZE)
          .toList();
    }
  }

  private static final ContentHash HASH = new ContentHash(0, 0);

  @Test
  void aFinishedSearchIsTheTrueRankingAndReadsNoExposureTwice() {
    for (int seed = 0; seed < 20; seed++) {
      Survey survey = new Survey(seed);
      for (int round = 0; round < 8; round++) {
        survey.add(3 + survey.random.nextInt(round == 5 ? 300 : 60));
        ExposureRecord last = survey.saved.get(survey.saved.size() - 1 - survey.random.nextInt(3));
        int nights = 1 + survey.random.nextInt(8);
        OutburstSearch.Found found;
        do {
          survey.nowNanos += 10 * STEP_NANOS;
          found = survey.search.search(last, nights);
        } while (found.searchedNights() < nights);

        assertThat(found.candidates()).as("seed %s", seed).isEqualTo(survey.truth(last, nights));
      }
      assertThat(survey.read).as("seed %s", seed).doesNotHaveDuplicates();
    }
  }

  @Test
  void anOldExposureThatIsSavedLateLeavesTheLastNightsAsTheyWere() {
    Survey survey = new Survey(1);
    survey.add(10);
    ExposureRecord last = survey.saved.getLast();
    List<Candidate> before = survey.search.search(last, 7).candidates();
    assertThat(before).isNotEmpty();

    var old =
        new ExposureRecord(
            last.id() + 1, last.mjd() - 40, Band.R, 0, HASH, new Footprint(0, 0, 0), 2);
    survey.saved.add(old);

    assertThat(survey.search.search(old, 7).candidates())
        .as("after an old exposure")
        .isEqualTo(before);
  }

  /** Nights count from 61,400, and are in the order of saving. A w marks a withdrawal. */
  @ParameterizedTest
  @CsvSource({
    "0 1 2 -400 -399,        -900, 2",
    "0 -40,                  -900, 0",
    "0 1 2 -40,              2,    2",
    "0 1 366 2,              -900, 2",
    "0 1 366 2 3000 -40,     900,  2",
    "0 1 200,                -900, 200",
    "0 1 200 201 1,          -900, 201",
    "0 1 11 2,               2,    2",
    "0 1 366 367 3,          4,    3",
    "0 1 11 2 1,             2,    2",
    "0 1 32 2 3,             9,    3",
    "0 1 32 1,               9,    1",
    "0 1 32 2 3 9 5,         10,   9",
    "0 1 32 33 4 5,          12,   5",
    "32 2 3,                 9,    3",
    "0 8 16 24 32 10,        14,   32",
    "30 31 32 -8,            14,   32",
    "0 1 32w 2,              -900, 2",
    "0 1 32w 32w 33w 2 -9,   900,  2",
    "0 1 2w 2 2w -9,         900,  2"
  })
  void theNightsEndWithTheLatestThatIsNoMistake(String nights, int tonight, int expected) {
    Survey survey = new Survey(1);
    survey.now = Instant.parse("2026-12-26T23:00:00Z").plusSeconds(86_400L * tonight);
    assertThat(Nights.at(survey.now)).isEqualTo(61_400 + tonight);
    // The last is saved, but not yet published.
    for (String night : (nights + " " + (expected + 1)).split(" ", -1)) {
      double mjd = Nights.firstMjd(61_400 + Integer.parseInt(night.replace("w", "")));
      if (night.endsWith("w")) {
        survey.withdrawn.add(survey.saved.size() + 1L);
      }
      survey.saved.add(
          new ExposureRecord(
              survey.saved.size() + 1, mjd, Band.R, 0, HASH, new Footprint(0, 0, 0), 2));
    }
    assertThat(survey.search.search(survey.saved.get(survey.saved.size() - 2), 7).lastNight())
        .isEqualTo(61_400 + expected);
  }

  @Test
  void aWithdrawnAlertGivesItsPlaceToTheNextBest() {
    Survey survey = new Survey(3);
    survey.add(150);
    ExposureRecord last = survey.saved.getLast();
    for (int round = 0; round < 20; round++) {
      OutburstSearch.Found found;
      do {
        found = survey.search.search(last, 4);
        survey.nowNanos += 10 * STEP_NANOS;
        assertThat(found.candidates()).noneMatch(it -> survey.withdrawn(0).test(it.alertId()));
      } while (found.searchedNights() < 4);
      assertThat(found.candidates()).isEqualTo(survey.truth(last, 4));
      survey.withdrawn.add(Ids.exposureOf(found.candidates().getFirst().alertId()));
    }
  }

  @Test
  void aNewExposureReopensOnlyItsOwnNight() {
    Survey survey = new Survey(2);
    survey.add(260);
    ExposureRecord last = survey.saved.getLast();
    while (survey.search.search(last, 180).searchedNights() < 180) {
      survey.nowNanos += 10 * STEP_NANOS;
    }
    int read = survey.read.size();
    ExposureRecord next =
        new ExposureRecord(last.id() + 5, last.mjd(), Band.R, 0, HASH, last.footprint(), 2);
    survey.saved.add(next);
    assertThat(survey.search.search(next, 180).searchedNights()).isEqualTo(180);
    assertThat(survey.read.subList(read, survey.read.size())).containsExactly(next.id());
  }

  @Test
  void itAnswersAfterATurnAndGoesOnAfterAFailure() {
    Survey survey = new Survey(1);
    survey.add(200);
    ExposureRecord last = survey.saved.getLast();
    assertThat(survey.search.search(last, 7).searchedNights()).isLessThan(7);
    int read = survey.read.size();
    assertThat(survey.nowNanos).isEqualTo(5_000_000_000L);

    survey.fails = true;
    assertThatThrownBy(() -> survey.search.search(last, 7)).isInstanceOf(Unavailable.class);
    survey.fails = false;
    survey.nowNanos += STEP_NANOS;
    survey.search.search(last, 7);
    assertThat(survey.read).hasSizeGreaterThan(read).doesNotHaveDuplicates();
  }
}
