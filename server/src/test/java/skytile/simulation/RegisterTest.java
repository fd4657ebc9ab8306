package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.node.Services;
import skytile.save.access.ClusterStatus;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.StoredHistory;
import skytile.simulation.Site.Machine;
import skytile.sky.Position;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.wire.Wire;
import skytile.world.SimulatedDisk;
import skytile.world.SimulatedDisk.Call;

/** Three nodes with pages of five rows, whose log forgets exposures as soon as it may. */
class RegisterTest {
  private static final int EXPOSURES = 23;

  private final Site site =
      Site.where(
          it ->
              it.machines.size() == 3
                  && it.pageRows == 5
                  && it.maxBacklog > EXPOSURES
                  && it.files.slackBytes() < 1 << 13);
  private final Machine node = site.machines.getLast();

  @AfterEach
  void close() {
    site.close();
  }

  private static Exposure exposure(long id) {
    Exposure rows = Exposure.blank(id, 61_000.0 + id, Band.R, 40);
    Arrays.setAll(rows.keys(), row -> row);
    Arrays.setAll(rows.ra(), row -> 10 + row * 0.02 + id % 2 / 3600.0);
    List<Position> corners =
        List.of(new Position(9, -1), new Position(11, -1), new Position(11, 1), new Position(9, 1));
    return rows.with(Coverage.of(List.of(new Coverage.Chip(0, (float) id, corners))));
  }

  private void save(int first, int last) {
    for (long id : LongStream.rangeClosed(first, last).toArray()) {
      Admission answer = ask(it -> it.ledger().save(exposure(id), id - 1, false));
      assertThat(answer).isInstanceOf(Admission.Saved.class);
      rest(1);
    }
    rest(30);
  }

  private List<ExposureRecord> saveAll() {
    FileAudit audit = new FileAudit(site);
    save(1, EXPOSURES);
    assertThat(audit.ledger().register().between(0, Long.MAX_VALUE, 99)).hasSizeLessThan(4);
    return listed();
  }

  private List<ExposureRecord> listed() {
    return ask(it -> it.ledger().exposures(1, 0, 1000));
  }

  private void assertAllHold(List<ExposureRecord> expected) {
    rest(60);
    assertThat(listed()).isEqualTo(expected);
    assertThat(ask(it -> it.ledger().status()).nodes()).allMatch(ClusterStatus.Node::reachable);
    for (Machine machine : site.machines) {
      List<RegisterRow> rows = site.durableRows(machine);
      assertThat(rows).extracting(row -> row.head().exposure()).isEqualTo(expected);
      assertThat(rows)
          .filteredOn(row -> row.head().exposure().recipe() > 1)
          .allMatch(row -> row.coverage().equals(exposure(row.id()).coverage()));
    }
  }

  @Test
  void everyNodeKeepsWhatTheLogHasLetGo() {
    List<ExposureRecord> listed = saveAll();

    assertThat(listed).hasSize(EXPOSURES).allMatch(row -> row.waitSeconds().isPresent());
    assertThat(site.durableRows(node))
        .as("every other exposure is an arcsecond off")
        .anyMatch(row -> row.shifts().length == 3);
    site.machines.forEach(it -> restart(it, SimulatedDisk::powerCut));
    assertAllHold(listed);
  }

  @Test
  void anOldExposureThatIsSentAgainIsKnownByItsContent() {
    saveAll();

    Admission same = ask(it -> it.ledger().save(exposure(2), 1, false));
    Admission other = ask(it -> it.ledger().save(exposure(2).with(Coverage.NONE), 1, false));

    assertThat(same).isInstanceOf(Admission.AlreadySaved.class);
    assertThat(other).asString().contains("already saved, with other content");
  }

  @Test
  void aNodeThatCannotWriteItsRegisterHoldsBackItsManifestsAndTheMark() {
    FileAudit audit = new FileAudit(site);
    save(1, 3);
    node.register.failSome(Set.of(Call.SYNC), 1);
    save(4, 6);

    StoredHistory manifests = new SegmentStore(node.disk).history();
    assertThat(manifests.furthest()).isEqualTo(3);
    assertThat(audit.ledger().custody().deleteWatermark()).isLessThanOrEqualTo(3);
    node.register.heal();
    assertAllHold(listed());
    assertThat(audit.ledger().custody().deleteWatermark()).isGreaterThan(3);
  }

  @Test
  void aLeaderWhoseReadsHangGivesOldExposuresFromAnothersDisk() {
    List<ExposureRecord> listed = saveAll();
    Life leader = site.machines.get(site.log.leader().orElseThrow()).life;
    leader.hangQueries();
    leader.hangReads();

    for (int times = 0; times < 3; times++) {
      long start = site.timeline.now();
      assertThat(listed()).isEqualTo(listed);
      assertThat(site.timeline.now() - start).isLessThan(3 * Timeline.SECOND);
    }
  }

  @Test
  void aLeaderWithoutARegisterConfirmsOldShardsAndCopiesIt() {
    save(1, 7);
    SimulatedDisk oldShards = node.disk.copy();
    save(8, EXPOSURES);
    List<ExposureRecord> listed = listed();
    site.machines.forEach(it -> it.life.kill());
    node.disk.restore(oldShards);
    site.machines.subList(0, 2).forEach(it -> it.register.wipe());
    site.machines.subList(0, 2).forEach(site::start);
    rest(5);
    assertThat(site.machines.getFirst().services.shards().reports())
        .as("no shard is served without its register")
        .allMatch(replica -> replica.applied() == 0);

    site.start(node);

    assertAllHold(listed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rot", "loss", "bad sector", "rot in the tail", "bad sector in the tail"})
  void damageIsMendedByCopyingOnePage(String damage) {
    List<ExposureRecord> listed = saveAll();
    String file = damage.endsWith("tail") ? "tail" : node.register.list().get(1);
    long written = node.register.writtenBytes();
    long used = node.register.usedBytes();

    restart(
        node,
        disk -> {
          switch (damage.substring(0, 3)) {
            case "rot" -> disk.flipBit(file, 8 * 300);
            case "los" -> disk.delete(file);
            default -> disk.spoil(file);
          }
        });
    rest(2);
    assertThat(listed()).isEqualTo(listed);

    assertAllHold(listed);
    assertThat(node.register.writtenBytes() - written).isLessThan(used / 2);
  }

  @Test
  void readsThatFailOnAllNodesForMinutesLoseNothing() {
    List<ExposureRecord> listed = saveAll();
    List<String> files = node.register.list();
    site.machines.forEach(it -> restart(it, disk -> disk.failSome(Set.of(Call.READ), 1)));
    rest(120);
    site.machines.forEach(it -> it.register.heal());

    assertAllHold(listed);
    assertThat(node.register.list()).isEqualTo(files);
  }

  @Test
  void tailsAreReadAgainThoughNoHistoryCanBeConfirmedWithoutThem() {
    FileAudit audit = new FileAudit(site);
    save(1, 9);
    List<ExposureRecord> listed = listed();
    assertThat(audit.ledger().register().between(0, 6, 99)).as("the tail's first row").isEmpty();
    site.machines.forEach(it -> it.eachFolder(disk -> disk.failSome(Set.of(Call.READ), 1)));
    site.machines.forEach(it -> restart(it, _ -> {}));
    rest(120);
    site.machines.forEach(it -> it.eachFolder(SimulatedDisk::heal));

    assertAllHold(listed);
  }

  /** The snapshot is all that format 1 has of these exposures, which have no detections. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34})
  void aSnapshotOfFormat1MovesToTheDisksThoughThePowerFailsAtAnyStep(int steps) {
    rest(5);
    List<ExposureRecord> old =
        IntStream.rangeClosed(1, EXPOSURES)
            .mapToObj(id -> ExposureRecord.of(Exposure.blank(id, 61_000, Band.G, 0), 1))
            .toList();
    site.machines.forEach(it -> it.life.kill());
    site.useLogOfRelease1(old);
    site.machines.forEach(it -> flushEmptyShards(it));
    site.machines.forEach(it -> restart(it, disk -> disk.failAfter(steps)));
    rest(10);
    assertThat(listed()).isEqualTo(old);

    site.machines.forEach(it -> restart(it, SimulatedDisk::powerCut));

    assertAllHold(old);
    save(EXPOSURES + 1, EXPOSURES + 9);
    Ledger.Snapshot later =
        (Ledger.Snapshot) Wire.decode(Ledger.Snapshot.class, site.log.snapshot(0), 1);
    assertThat(later.register()).allMatch(row -> row.id() > EXPOSURES);
  }

  private void flushEmptyShards(Machine machine) {
    for (int shard : site.first.allShards()) {
      try (ShardStore store = new SegmentStore(machine.disk).open(shard)) {
        store.append(List.of(), Lineage.unstamped(EXPOSURES));
        store.flush();
      }
    }
  }

  private void restart(Machine machine, Consumer<SimulatedDisk> toItsRegister) {
    machine.life.kill();
    toItsRegister.accept(machine.register);
    site.start(machine);
  }

  private <T> T ask(Function<Services, CompletableFuture<T>> request) {
    List<T> answers = new ArrayList<>();
    site.insist(request, answers::add);
    assertThat(site.timeline.runUntil(() -> !answers.isEmpty(), Duration.ofMinutes(1))).isTrue();
    return answers.getFirst();
  }

  private void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }
}
