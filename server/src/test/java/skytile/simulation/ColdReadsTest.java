package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Peers;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.heads.HeadLog;
import skytile.owner.AlertSource;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;

/** Which replica builds the alerts that a subscriber of node 0 takes. All three hold all shards. */
class ColdReadsTest {
  private static final int VISITS = 50;

  private record Build(int shard, int node) {}

  private final Site site =
      Site.where(
          it ->
              it.machines.size() == 3
                  && it.first.members().size() == 3
                  && it.first.charter().replicas() == 3
                  && it.first.charter().shards() > 2);
  private final List<Build> builds = new ArrayList<>();

  @BeforeEach
  void saveAndFlush() {
    for (int id = 1; id <= VISITS; id++) {
      save(id);
      site.timeline.rest(Duration.ofSeconds(id == 1 ? 30 : 2));
    }
    site.timeline.rest(Duration.ofMinutes(1));
    for (Site.Machine machine : site.machines) {
      Peers peers = machine.services.peers();
      Peers owner = new Peers(peers.self(), List.of(), machine.life, new Unplugged());
      new AlertSource(machine.life.world(), owner, machine.services.shards());
      peers.handle(
          BuildAlerts.class,
          request ->
              owner
                  .call(owner.self(), request)
                  .thenApply(
                      built -> {
                        built.answers().stream()
                            .filter(_ -> request.history())
                            .forEach(it -> builds.add(new Build(it.shard(), peers.self())));
                        return built;
                      }));
    }
  }

  @AfterEach
  void close() {
    site.close();
  }

  private void save(int id) {
    save(id, 0);
  }

  private void save(int id, double dec) {
    Exposure exposure = Exposure.blank(id, 61_000 + id, Band.R, 100);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 3.0);
    Arrays.fill(exposure.dec(), dec);
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), _ -> {});
  }

  private Set<Integer> builders() {
    return builders(VISITS);
  }

  private Set<Integer> builders(long id) {
    Taker taker = new Taker(new ArrayList<>());
    Site.Machine machine = site.machines.getFirst();
    Selection all =
        new Selection(Selection.Bounds.between(id, id), StreamPart.WHOLE, Optional.empty(), true);
    site.ask(
        machine,
        node -> node.streams().open(all),
        it -> it.deliverTo(taker, machine.life),
        taker::failed);
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(taker.alertIds()).hasSize(100).doesNotHaveDuplicates();
    return new TreeSet<>(builds.stream().map(Build::node).toList());
  }

  @Test
  void aCachedFieldIsReadWhereItIsWanted() {
    assertThat(builders()).containsExactly(0);
  }

  @Test
  void shortHistoriesCrossNoLinkToANodeThatHasThem() {
    for (int visit = 1; visit <= 3; visit++) {
      save(VISITS + visit, 10);
      site.timeline.rest(Duration.ofSeconds(30));
    }
    assertThat(builders(VISITS + 3)).containsExactly(0);
  }

  /** Were each node to read its own replica, the disks would read a cold field three times. */
  @Test
  void shortHistoriesThatAreColdAreStillReadOnlyByTheFirstReplica() {
    for (int visit = 1; visit <= 3; visit++) {
      save(VISITS + visit, 10);
      site.timeline.rest(Duration.ofMinutes(2));
    }
    site.machines.forEach(it -> it.disk.keepCold());
    assertThat(builders(VISITS + 3)).containsExactly(0, 1, 2);
    assertThat(builds).allMatch(it -> site.first.firstReplica(it.shard()) == it.node());
  }

  @Test
  void aColdFieldIsReadByEachShardsFirstReplica() {
    site.machines.forEach(it -> it.disk.keepCold());
    assertThat(builders()).containsExactly(0, 1, 2);
    assertThat(builds).allMatch(it -> site.first.firstReplica(it.shard()) == it.node());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, VISITS - 5})
  void aLateStreamsLightHistoriesCrossNoLinkThoughTheyAreCold(int id) {
    site.machines.forEach(it -> it.disk.keepCold());
    assertThat(builders(id)).containsExactly(0);
  }

  @Test
  void anotherReplicaStandsInForAFirstThatIsDead() {
    site.machines.forEach(it -> it.disk.keepCold());
    site.machines.getLast().life.kill();
    site.timeline.rest(Duration.ofSeconds(10));
    assertThat(builders()).containsExactly(0, 1);
  }

  @Test
  void standInsMakeADeadOwnersHeadsUnaskedAndInThePagesOfTheirOwn() {
    site.machines.getLast().life.kill();
    site.timeline.rest(Duration.ofSeconds(10));
    save(VISITS + 1);
    site.timeline.rest(Duration.ofSeconds(20));

    List<HeadLog.Entry> sets =
        site.machines.subList(0, 2).stream()
            .flatMap(it -> it.services.heads().find(VISITS + 1, VISITS + 1).stream())
            .toList();
    assertThat(sets).hasSize(2);
    assertThat(site.first.allShards())
        .allMatch(shard -> sets.get(0).set().has(shard) != sets.get(1).set().has(shard));
  }
}
