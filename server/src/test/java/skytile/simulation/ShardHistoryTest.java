package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.save.access.NodeReport;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Lineage;
import skytile.store.shard.OldLayouts;
import skytile.store.shard.SegmentStore;
import skytile.wire.Checksum;
import skytile.world.BadInput;
import skytile.world.KnownBug;
import skytile.world.SimulatedDisk;
import skytile.world.SimulatedDisk.Call;

/** What a node does with shards of another history, of no stated history, or that fail to read. */
class ShardHistoryTest {
  /** Three pages of the audit. */
  private static final int LONG_SURVEY = 2010;

  private Site site = threeNodes();
  private final Site.Machine node = site.machines.getLast();

  private static Site threeNodes() {
    return Site.where(
        it -> it.machines.size() == 3 && it.first.charter().shards() > 2 && it.maxBacklog > 10);
  }

  @BeforeEach
  void saveTwo() {
    save(1, 50);
    save(2, 70);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aShardOfAnotherHistoryStopsItsNodeEvenIfItCouldNotBeReadAtTheStart() {
    SimulatedDisk other = diskOfAnotherHistory();
    node.life.kill();
    node.disk.restore(other);
    node.disk.failSome(Set.of(Call.READ), 1);
    site.start(node);
    rest(5);
    assertThat(node.services.shards().reports()).isNotEmpty().allMatch(it -> it.applied() == 0);

    node.disk.heal();
    assertStopsWith("up to 2, that the log has lost", other);
  }

  /** Were it let in, a lone node would acknowledge an id that its shards have already used. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRegisterSpeaksForManifestsThatCannotBeRead(boolean failsAtFirstToo) {
    Site.Machine other = machineOfAnotherHistory();
    node.life.kill();
    node.disk.restore(other.disk.copy());
    node.register.restore(other.register.copy());
    node.disk.failSome(Set.of(Call.READ), 1);
    if (failsAtFirstToo) {
      node.register.failSome(Set.of(Call.READ), 1);
    }
    site.start(node);
    if (failsAtFirstToo) {
      rest(10);
      assertThat(node.services.ledger().decided().isKnown()).isFalse();
      node.register.heal();
    }

    assertThatThrownBy(() -> rest(5)).hasMessageContaining("up to 2, that the log has lost");
  }

  @Test
  void anUnstampedShardOfAnotherHistoryIsFoundByItsCounts() {
    SimulatedDisk other = unstamp(diskOfAnotherHistory());
    node.life.kill();
    node.disk.restore(other);
    site.start(node);
    assertStopsWith("exposure 2 has 100 detections in the shards, and 70 in the register", other);
  }

  @Test
  void anUnstampedShardOfAnotherHistoryWithTheSameCountsIsFoundToo() {
    SimulatedDisk other = unstamp(machineOfAnotherHistory(70, 1).disk.copy());
    node.life.kill();
    node.disk.restore(other);
    site.start(node);
    assertStopsWith("exposure", other);
  }

  @Test
  void unstampedReplicasThatDisagreeServeNothingUntilOneIsTakenAway() {
    SimulatedDisk other = machineOfAnotherHistory(70, 1).disk.copy();
    site.machines.forEach(it -> it.life.kill());
    node.disk.restore(other);
    site.machines.forEach(it -> unstamp(it.disk));
    site.machines.forEach(site::start);
    rest(30);
    assertThat(site.machines)
        .allMatch(it -> it.services.shards().reports().stream().anyMatch(r -> !r.current()));

    node.life.kill();
    rest(30);
    for (Site.Machine sound : site.machines.subList(0, 2)) {
      assertThat(sound.services.shards().reports()).allMatch(NodeReport.Replica::current);
    }
  }

  /** The others can only copy it, so it must not wait to be compared with them. */
  @Test
  void theLastReplicaOfAnUnstampedShardIsProvedAndCopied() {
    site.close();
    site =
        Site.where(
            it ->
                it.machines.size() == 3
                    && it.files.slackBytes() <= 4096
                    && it.files.inlineBytes() == 0);
    save(1, 1000);
    save(2, 1000);
    rest(120);
    assertThat(site.machines).allMatch(it -> it.exposures.list().size() < 4);
    site.machines.forEach(it -> it.life.kill());
    unstamp(site.machines.getFirst().disk);
    site.machines.stream().skip(1).forEach(it -> it.disk.list().forEach(it.disk::delete));
    site.machines.forEach(site::start);
    rest(60);

    for (Site.Machine machine : site.machines) {
      assertThat(machine.services.shards().reports())
          .isNotEmpty()
          .allMatch(it -> it.current() && it.applied() == 2);
    }
  }

  @Test
  void unstampedShardsOfAnotherHistoryOnEveryNodeAreFound() {
    SimulatedDisk other = unstamp(machineOfAnotherHistory(70, 1).disk.copy());
    site.machines.forEach(it -> it.life.kill());
    site.machines.forEach(it -> it.disk.restore(other));
    site.machines.forEach(site::start);
    assertStopsWith("exposure", other);
  }

  @Test
  void soAreThoseOfALongSurveyThatDiffersAtItsEnd() {
    assertALongSurveyIsFoundToDifferAt(LONG_SURVEY);
  }

  /** Each page that is put together again may read all shards, so this one is not. */
  @Test
  @KnownBug(
      value = "format-1-shard-proved-by-counts",
      fails = "Expecting code to raise a throwable")
  void andThoseOfOneThatDiffersOnlyInItsMiddle() {
    assertALongSurveyIsFoundToDifferAt(1500);
  }

  private void assertALongSurveyIsFoundToDifferAt(int differing) {
    Site own = site;
    site = threeNodes();
    saveTwo();
    saveALongSurvey(differing);
    SimulatedDisk other = unstamp(site.machines.getLast().disk.copy());
    site.close();
    site = own;
    saveALongSurvey(0);
    site.machines.forEach(it -> it.life.kill());
    site.machines.forEach(it -> it.disk.restore(other));
    site.machines.forEach(site::start);
    assertStopsWith("exposure " + differing, other);
  }

  private void saveALongSurvey(int brighter) {
    for (int id = 3; id <= LONG_SURVEY; id++) {
      List<Admission> answers = send(id, 1, id == brighter ? 1 : 0);
      site.timeline.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(20));
    }
    rest(60);
  }

  /** Each node's own shards suffice, or with more nodes than replicas its peers' must help. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void unstampedShardsAtDifferentPositionsOnAllNodesAreProvedAndStamped(int nodes) {
    site.close();
    site =
        Site.where(
            it ->
                it.machines.size() == nodes
                    && it.first.members().size() == nodes
                    && it.first.charter().shards() > 2);
    saveTwo();
    List<SimulatedDisk> earlier = site.machines.stream().map(it -> it.disk.copy()).toList();
    // One node cannot flush, so the log keeps the third exposure for the shard that is put back.
    site.machines.getFirst().disk.fillUp(0);
    save(3, 20);
    for (Site.Machine machine : site.machines) {
      machine.disk.heal();
      machine.life.kill();
      SimulatedDisk before = earlier.get(machine.member.id());
      OldLayouts.withoutFlushFiles(before);
      OldLayouts.withoutFlushFiles(machine.disk);
      before.list().stream()
          .filter(name -> name.startsWith("shard-0000"))
          .forEach(name -> machine.disk.write(name, before.read(name).orElseThrow()));
      unstamp(machine.disk);
      site.start(machine);
    }
    rest(30);

    for (Site.Machine machine : site.machines) {
      assertThat(machine.services.shards().reports()).allMatch(NodeReport.Replica::current);
      assertThat(new SegmentStore(machine.disk).history().shards())
          .allMatch(Lineage::isStamped)
          .allMatch(lineage -> lineage.exposureId() == 3);
    }
  }

  @Test
  void passingErrorsOnAllNodesHaveNoShardCopied() {
    rest(90);
    List<List<String>> files = site.machines.stream().map(it -> it.disk.list()).toList();
    site.machines.forEach(it -> it.disk.failSome(Set.of(Call.READ), 1));
    rest(5);
    site.machines.forEach(it -> it.disk.failSome(Set.of(Call.OPEN, Call.SYNC), 1));
    rest(5);
    site.machines.forEach(it -> it.disk.heal());
    rest(90);

    assertThat(site.machines.stream().map(it -> it.disk.list())).isEqualTo(files);
    save(3, 20);
    assertThat(node.services.shards().reports()).allMatch(it -> it.current() && it.synced() == 3);
  }

  @Test
  void aFlippedBitIsMendedByReplacingOnlyItsRun() {
    save(3, 1000);
    rest(90);
    save(4, 40);
    rest(90);
    List<String> before = node.disk.list().stream().filter(it -> it.startsWith("shard-")).toList();
    String run = before.getFirst();
    assertThat(before.get(1)).endsWith(".run");
    node.disk.flipBit(run, 8 * 12);
    rest(90);
    assertThat(before).filteredOn(name -> !node.disk.list().contains(name)).containsExactly(run);
    assertThat(node.services.shards().reports()).allMatch(it -> it.current() && it.synced() == 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadSectorMendsItself(boolean restarts) {
    rest(90);
    String run = node.disk.list().stream().filter(it -> it.endsWith(".run")).findFirst().get();
    node.disk.spoil(run);
    if (restarts) {
      node.life.kill();
      site.start(node);
    }
    rest(20);
    assertThat(node.disk.list()).contains(run);
    rest(40);
    assertThat(node.disk.list()).doesNotContain(run);
    assertThat(node.services.shards().reports()).allMatch(it -> it.current() && it.synced() == 2);
  }

  @Test
  void aShardThatTurnsOutToBeInANewerFormatIsNotReplaced() {
    node.life.kill();
    rewrite(node.disk, "shard-0000.manifest", bytes -> ByteBuffer.wrap(bytes).putInt(0, 9).array());
    byte[] newer = node.disk.read("shard-0000.manifest").orElseThrow();
    node.disk.failSome(Set.of(Call.READ), 1);
    site.start(node);
    node.disk.heal();
    rest(90);
    assertThat(node.disk.read("shard-0000.manifest").orElseThrow()).isEqualTo(newer);
  }

  private void assertStopsWith(String message, SimulatedDisk unchanged) {
    assertThatThrownBy(
            () ->
                site.timeline.runUntil(
                    () ->
                        node.services.shards().reports().stream().anyMatch(it -> it.applied() > 0),
                    Duration.ofSeconds(30)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(message);
    assertThat(node.disk.list()).isEqualTo(unchanged.list());
    for (String name : unchanged.list()) {
      assertThat(node.disk.read(name).orElseThrow()).isEqualTo(unchanged.read(name).orElseThrow());
    }
  }

  private SimulatedDisk diskOfAnotherHistory() {
    return machineOfAnotherHistory().disk.copy();
  }

  /** The same node in a like cluster, whose second exposure had 100 rows. */
  private Site.Machine machineOfAnotherHistory() {
    return machineOfAnotherHistory(100, 0);
  }

  private Site.Machine machineOfAnotherHistory(int rows, float flux) {
    Site own = site;
    site = threeNodes();
    save(1, 50);
    save(2, rows, flux);
    Site.Machine machine = site.machines.getLast();
    site.close();
    site = own;
    return machine;
  }

  /** Takes the digests out of the manifests, since format 1 had none. */
  private static SimulatedDisk unstamp(SimulatedDisk disk) {
    OldLayouts.unstamp(disk);
    return disk;
  }

  private static void rewrite(SimulatedDisk disk, String manifest, UnaryOperator<byte[]> change) {
    byte[] bytes = change.apply(disk.read(manifest).orElseThrow());
    int end = bytes.length - Integer.BYTES;
    disk.write(manifest, ByteBuffer.wrap(bytes).putInt(end, Checksum.of(bytes, 0, end)).array());
  }

  /** Saves rows along the equator, and waits until every replica has flushed them. */
  private void save(long id, int rows) {
    save(id, rows, 0);
  }

  private void save(long id, int rows, float flux) {
    List<Admission> answers = send(id, rows, flux);
    rest(20);
    assertThat(answers)
        .anyMatch(it -> it instanceof Admission.Saved || it instanceof Admission.AlreadySaved);
  }

  private List<Admission> send(long id, int rows, float flux) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, rows);
    Arrays.fill(exposure.flux(), flux);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 3.0 % 359.9);
    List<Admission> answers = new ArrayList<>();
    site.insist(services -> services.ledger().save(exposure, id - 1, false), answers::add);
    return answers;
  }

  private void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }
}
