package skytile.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skytile.save.access.Lapse;
import skytile.save.access.LedgerClient;
import skytile.save.access.NodeReport;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.world.ManualClock;

class FreshnessTest {
  private final ManualClock clock = new ManualClock();
  private final Freshness freshness = new Freshness(clock, new DiskWrites(null));

  @Test
  void anAnswerAgesWhileItIsMadeThoughTheMirrorIsReadyBeforeAndAfter() {
    learn(1, 1);
    clock.advance(Duration.ofSeconds(14));
    learn(2, 1);
    assertThat(freshness.isReady()).isTrue();
    assertThat(freshness.wasLatelyAll(1)).isTrue();

    clock.advance(Duration.ofSeconds(4));
    learn(2, 2);

    assertThat(freshness.isReady()).isTrue();
    assertThat(freshness.wasLatelyAll(1)).isFalse();
    assertThat(freshness.wasLatelyAll(2)).isTrue();
  }

  @Test
  void aCatalogMayBeOnItsWayForAsLongAsAnExposure() {
    learn(1, 1);
    freshness.lacksCatalogs("it has yet to check its catalogs");
    assertThat(freshness.isReady()).isFalse();
    freshness.lacksCatalogs("");
    freshness.lacksCatalogs("it lacks the catalog hosts");
    assertThat(freshness.isReady()).isTrue();

    clock.advance(LedgerClient.IN_TOUCH.plusSeconds(1));
    learn(1, 1);

    assertThat(freshness.waitingFor()).contains("lacks the catalog hosts");
  }

  @Test
  void aSlowAnswerStaysFreshWhileNothingIsSaved() {
    learn(1, 1);
    clock.advance(Duration.ofSeconds(60));
    learn(1, 1);

    assertThat(freshness.wasLatelyAll(1)).isTrue();
  }

  @Test
  void noExposureCountsAsAllOnceALaterOneHasLongBeenSaved() {
    Random random = new Random(1);
    NavigableMap<Long, Long> savedByNanos = new TreeMap<>();
    long saved = 1;
    int vouched = 0;
    for (int step = 0; step < 2_000; step++) {
      long askedNanos = clock.nanoTime();
      clock.advance(Duration.ofMillis(1 + random.nextInt(9_000)));
      freshness.answered(saved, askedNanos);
      saved += random.nextInt(3);
      savedByNanos.put(clock.nanoTime(), saved);
      clock.advance(Duration.ofMillis(1 + random.nextInt(9_000)));
      var owed = savedByNanos.floorEntry(clock.nanoTime() - LedgerClient.IN_TOUCH.toNanos());
      for (long asOf = saved - 8; asOf <= saved; asOf++) {
        if (owed != null && freshness.wasLatelyAll(asOf)) {
          assertThat(asOf).isGreaterThanOrEqualTo(owed.getValue());
          vouched++;
        }
      }
    }
    assertThat(vouched).isGreaterThan(1_000);
  }

  @Test
  void exposuresThatComeAfterOverAMinuteBehindAreOneLapse() {
    learn(1, 1);
    clock.advance(Duration.ofSeconds(60));
    learn(2, 2);
    assertThat(freshness.lapses()).isEmpty();

    clock.advance(Duration.ofSeconds(80));
    learn(9, 4);
    clock.advance(Duration.ofSeconds(1));
    learn(9, 9);
    learn(10, 10);

    assertThat(freshness.lapses()).containsExactly(new Lapse(2, 9, 81));
  }

  @Test
  void noLapseIsForgottenPastTheirBound() {
    learn(1, 1);
    for (long id = 2; id < 400; id += 2) {
      clock.advance(Duration.ofSeconds(70));
      learn(id, id);
      learn(id + 1, id + 1);
    }

    assertThat(freshness.lapses())
        .hasSize(Lapses.MAX)
        .startsWith(new Lapse(1, 398 - 2 * (Lapses.MAX - 1), 70))
        .endsWith(new Lapse(397, 398, 70));
  }

  private void learn(long saved, long applied) {
    freshness.hear(new QuorumContact(Lineage.unstamped(saved), 0));
    freshness.answered(saved, clock.nanoTime());
    freshness.hasOrdersAsOf(clock.nanoTime());
    freshness.observe(List.of(new NodeReport.Replica(0, applied, applied, true, 0)), true);
  }
}
