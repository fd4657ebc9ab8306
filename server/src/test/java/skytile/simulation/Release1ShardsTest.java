package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Charter;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.Lineage;
import skytile.simulation.Site.Machine;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.verify.Release1Survey;
import skytile.world.BadInput;
import skytile.world.SimulatedDisk;

/** A cluster that starts on what release 1 stored serves it only once it is proved. */
class Release1ShardsTest {
  private final Release1Survey survey = Release1Survey.crowded(1, 6, 60);
  private Site site = founders(3);

  private static Site founders(int nodes) {
    return Site.where(
        it ->
            it.machines.size() == nodes
                && it.first.members().size() == nodes
                && it.first.charter().shards() > 2
                && it.first.charter().matchRadiusArcsec() == 2);
  }

  @AfterEach
  void close() {
    site.close();
  }

  /** Each node's own shards suffice, or with more nodes than replicas its peers' must help. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void shardsAtDifferentPositionsAreProvedAndStamped(int nodes) {
    site.close();
    site = founders(nodes);
    Release1Survey earlier = new Release1Survey(survey.exposures().subList(0, 4));
    upgrade(
        (machine, shards) -> {
          int behind = machine == site.machines.getFirst() ? 1 : 0;
          earlier.write(charter(), shards.subList(0, behind), machine.disk);
          survey.write(charter(), shards.subList(behind, shards.size()), machine.disk);
        });
    rest(120);
    assertServe(site.machines);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9, 27, 81})
  void aMigrationThatThePowerCutsIsRunAgain(int steps) {
    upgrade((machine, shards) -> survey.write(charter(), shards, machine.disk).failAfter(steps));
    rest(10);
    for (Machine machine : site.machines) {
      machine.life.kill();
      machine.disk.powerCut();
      site.start(machine);
    }
    rest(120);
    assertServe(site.machines);
  }

  @Test
  void theLastReplicaIsProvedAndCopied() {
    upgrade(
        (machine, shards) ->
            survey.write(
                charter(), machine == site.machines.getFirst() ? shards : List.of(), machine.disk));
    rest(120);
    assertServe(site.machines);
  }

  @Test
  void theShardsOfATrialWithAnotherRadiusStopEvenAWholeCluster() {
    Charter trial = new Charter(charter().tileOrder(), 1.5, charter().shards(), 3);
    upgrade((machine, shards) -> survey.write(trial, shards, machine.disk));
    List<List<String>> files = site.machines.stream().map(it -> it.disk.list()).toList();

    assertThatThrownBy(() -> site.timeline.runUntil(this::anyServes, Duration.ofSeconds(30)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("than a match radius of 2.0 arcsec gives");
    for (Machine machine : site.machines) {
      assertThat(machine.disk.list()).containsAll(files.get(machine.member.id()));
    }
  }

  /** As a later release that has run the trial leaves them. Their digest is the cluster's own. */
  @Test
  void stampedShardsOfAnotherTileOrderStopTheirNode() {
    int order = charter().tileOrder() == 6 ? 7 : 6;
    Charter trial = new Charter(order, 2, charter().shards(), 3);
    HistoryDigest digest = HistoryDigest.origin(2);
    for (ExposureRecord next : survey.register()) {
      digest = digest.then(next);
    }
    Lineage stamp = Lineage.of(survey.lastId(), digest);
    upgrade(
        (machine, shards) -> {
          SegmentStore store = new SegmentStore(survey.write(trial, shards, machine.disk));
          for (int shard : shards) {
            try (ShardStore open = store.open(shard)) {
              open.append(List.of(), stamp);
              open.flush();
            }
          }
        });

    assertThatThrownBy(() -> rest(30))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("as under another tile order");
  }

  /** With more nodes than replicas, each sound one reads some shards of the wrong one at first. */
  @ParameterizedTest
  @CsvSource({"3, 2", "5, 0", "5, 1", "5, 2"})
  void oneNodeWithAnotherHistoryStopsAndTheOthersServe(int nodes, int wrongNode) {
    site.close();
    site = founders(nodes);
    Release1Survey other = Release1Survey.crowded(1, 6, 60);
    float[] fluxes = other.exposures().get(3).flux();
    for (int row = 0; row < fluxes.length; row++) {
      fluxes[row]++;
    }
    Machine wrong = site.machines.get(wrongNode);
    upgrade(
        (machine, shards) ->
            (machine == wrong ? other : survey).write(charter(), shards, machine.disk));
    SimulatedDisk before = wrong.disk.copy();

    assertThatThrownBy(() -> rest(30))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("exposure 8 has other detections");
    assertThat(wrong.services.shards().reports()).allMatch(it -> it.applied() == 0);
    wrong.life.kill();
    assertThat(wrong.disk.list()).isEqualTo(before.list());
    before
        .list()
        .forEach(it -> assertThat(wrong.disk.read(it).get()).isEqualTo(before.read(it).get()));
    rest(120);
    assertServe(site.machines.stream().filter(it -> it != wrong).toList());
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 3", "3, 4"})
  void twoNodesWithAnotherHistoryStopAndTheOtherThreeServe(int first, int second) {
    site.close();
    site = founders(5);
    Release1Survey other = Release1Survey.crowded(1, 6, 60);
    Arrays.fill(other.exposures().get(3).flux(), 7);
    List<Machine> wrong = List.of(site.machines.get(first), site.machines.get(second));
    upgrade(
        (machine, shards) ->
            (wrong.contains(machine) ? other : survey).write(charter(), shards, machine.disk));

    for (int stopped = 0; stopped < wrong.size(); stopped++) {
      assertThatThrownBy(() -> rest(120))
          .isInstanceOf(BadInput.class)
          .hasMessageContaining("exposure 8 has other detections");
    }
    for (Machine machine : wrong) {
      assertThat(machine.services.shards().reports()).allMatch(it -> it.applied() == 0);
      machine.life.kill();
    }
    rest(120);
    assertServe(site.machines.stream().filter(it -> !wrong.contains(it)).toList());
  }

  /** Starts every machine again, with the survey in its log and these shards on its disk. */
  private void upgrade(BiConsumer<Machine, List<Integer>> writeShards) {
    rest(5);
    site.machines.forEach(it -> it.life.kill());
    site.useLogOfRelease1(survey.register());
    for (Machine machine : site.machines) {
      machine.disk.list().forEach(machine.disk::delete);
      writeShards.accept(
          machine,
          site.first.allShards().stream()
              .filter(shard -> site.first.replicas().get(shard).contains(machine.member.id()))
              .toList());
      site.start(machine);
    }
  }

  private boolean anyServes() {
    return site.machines.stream()
        .flatMap(it -> it.services.shards().reports().stream())
        .anyMatch(it -> it.applied() > 0);
  }

  private void assertServe(List<Machine> machines) {
    for (Machine machine : machines) {
      assertThat(machine.services.shards().reports())
          .isNotEmpty()
          .allMatch(it -> it.current() && it.applied() == survey.lastId());
      assertThat(new SegmentStore(machine.disk).history().shards()).allMatch(Lineage::isStamped);
      assertThat(machine.disk.list()).noneMatch(name -> name.startsWith("migration"));
    }
  }

  private Charter charter() {
    return site.first.charter();
  }

  private void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }
}
