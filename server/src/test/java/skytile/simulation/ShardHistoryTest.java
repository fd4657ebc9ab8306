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
import skytile.save.ledger.Admission;
import skytile.store.shard.OldLayouts;
import skytile.wire.Checksum;
import skytile.world.BadInput;
import skytile.world.SimulatedDisk;
import skytile.world.SimulatedDisk.Call;

/** What a node does with shards of another history, of no stated history, or that fail to read. */
class ShardHistoryTest {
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

  /** Only release 1 left a shard without a digest, and it decided none of these exposures. */
  @Test
  void anUnstampedShardStopsItsNode() {
    node.life.kill();
    OldLayouts.unstamp(node.disk);
    SimulatedDisk before = node.disk.copy();
    site.start(node);
    assertStopsWith("was not decided by release 1", before);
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
    Site own = site;
    site = threeNodes();
    save(1, 50);
    save(2, 100);
    Site.Machine machine = site.machines.getLast();
    site.close();
    site = own;
    return machine;
  }

  private static void rewrite(SimulatedDisk disk, String manifest, UnaryOperator<byte[]> change) {
    byte[] bytes = change.apply(disk.read(manifest).orElseThrow());
    int end = bytes.length - Integer.BYTES;
    disk.write(manifest, ByteBuffer.wrap(bytes).putInt(end, Checksum.of(bytes, 0, end)).array());
  }

  /** Saves rows along the equator, and waits until every replica has flushed them. */
  private void save(long id, int rows) {
    List<Admission> answers = send(id, rows);
    rest(20);
    assertThat(answers)
        .anyMatch(it -> it instanceof Admission.Saved || it instanceof Admission.AlreadySaved);
  }

  private List<Admission> send(long id, int rows) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, rows);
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
