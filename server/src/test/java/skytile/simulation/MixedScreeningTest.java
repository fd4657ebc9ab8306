package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.cluster.ByShard;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Screen;
import skytile.filter.Where;
import skytile.owner.ListScope;
import skytile.owner.Screener;
import skytile.simulation.Site.Machine;

/**
 * Upgraded replicas are asked to screen, during an upgrade from 4.0 and at its end. Each condition
 * passes the first alert as 4.0 reads it, and the second as later releases do.
 */
class MixedScreeningTest {
  private static final String LOGARITHM = "coalesce(log10(flux), 1) * (ra - 100) > 0 AND flux = 0";
  private static final String MAG =
      "flux = 0 AND (mag > 30 AND ra < 100 OR mag IS NULL AND ra > 100)";
  private static final String WALKED = "(" + LOGARITHM + ") AND nNights >= 0";

  private final Site site =
      LongStream.iterate(1, seed -> seed + 1)
          .mapToObj(
              seed ->
                  new Site(
                      new Timeline(seed),
                      map -> EditionSimulation.withOldNode(map, FeatureLevel.EDITIONS)))
          .filter(it -> it.machines.size() == 3 && it.first.charter().replicas() == 3)
          .findFirst()
          .orElseThrow();

  @BeforeEach
  void publish() {
    Exposure exposure = Drill.allSky(1, 3);
    exposure.flux()[2] = 500;
    site.insist(node -> node.ledger().save(exposure, 0, false), _ -> {});
    site.timeline.rest(Duration.ofSeconds(30));
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGARITHM, MAG, WALKED})
  void aNodeOfRelease4GetsWhatItsOwnReplicaWouldList(String condition) {
    for (Machine replica : site.machines) {
      assertThat(listed(replica, condition)).containsExactly(Ids.alertId(1, 0));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGARITHM, MAG, WALKED})
  void theFirstUpgradedAskerGetsItsReadingFromAReplicaThatHasNotHeardOfTheLevel(String condition) {
    site.insist(node -> node.ledger().dropMember(EditionSimulation.OLD_NODE.id()), _ -> {});
    site.timeline.runUntil(
        () -> site.machines.stream().anyMatch(MixedScreeningTest::hasHeard), Duration.ofMinutes(1));
    assertThat(site.machines).anyMatch(MixedScreeningTest::hasHeard);
    Machine late = site.machines.stream().filter(it -> !hasHeard(it)).findFirst().orElseThrow();

    assertThat(listed(late, condition)).containsExactly(Ids.alertId(1, 1));
  }

  private static boolean hasHeard(Machine machine) {
    return machine.services.ledger().map().orElseThrow().has(FeatureLevel.RECOVERY);
  }

  private List<Long> listed(Machine replica, String condition) {
    var request =
        new Screener.ScreenAlerts(
            site.first.allShards(),
            new long[] {1, 2},
            Recipe.NEWEST,
            List.of(),
            ListScope.ALL,
            Screen.of(Where.parse(condition)).orElseThrow(),
            0);
    Peers peers = replica.services.peers();
    CompletableFuture<ByShard<Screener.Screened>> reply = peers.call(peers.self(), request);
    assertThat(site.timeline.runUntil(reply::isDone, Duration.ofMinutes(1))).isTrue();
    assertThat(reply.join().refused()).isEmpty();
    return reply.join().answers().stream()
        .flatMap(it -> Arrays.stream(it.alerts().orElseThrow().alertIds()).boxed())
        .toList();
  }
}
