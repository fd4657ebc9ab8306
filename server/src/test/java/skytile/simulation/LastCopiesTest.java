package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import skytile.save.files.FileSettings;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/** No file is deleted, confirmed or counted while too few disks really have it. */
class LastCopiesTest {
  @Test
  void aShortDiskAndAnAbsentNodeLeaveExposuresSafeFromTheLossOfTwoDisksOfFive() {
    try (Drill drill =
        new Drill(5, it -> it.deadAfter.toSeconds() > 10 && it.first.charter().shards() >= 10)) {
      Machine absent = drill.followers.getLast();
      List<Machine> lost =
          drill.map().replicas().get(drill.map().shardsOf(absent.member.id()).getFirst()).stream()
              .map(drill.site.machines::get)
              .filter(it -> !it.equals(absent))
              .toList();
      absent.life.kill();
      drill.save(1);
      drill.leader.exposures.fillUp(2 * drill.site.files.reserveBytes());
      drill.rest(20);
      assertThat(rowsOf(drill.leader, 1)).isNotEmpty();
      assertThat(drill.statusOf(absent).waitingFor()).contains("keep all files");

      for (Machine machine : lost) {
        machine.life.kill();
        machine.eachFolder(SimulatedDisk::wipe);
        drill.site.start(machine);
      }
      drill.site.start(absent);
      drill.rest(40);
      assertThat(drill.status().tiles().healthy()).isEqualTo(drill.map().charter().shards());
    }
  }

  @Test
  void aResendThatNoDiskTakesIsNotConfirmed() {
    try (Drill drill = withoutTheRowsOfExposure1()) {
      drill.site.machines.forEach(it -> it.exposures.failSome(Set.of(SimulatedDisk.Call.SYNC), 1));
      assertThat(drill.send(1)).isInstanceOf(Unavailable.class);
    }
  }

  @Test
  void aResendMayUseTheReserve() {
    try (Drill drill = withoutTheRowsOfExposure1()) {
      drill.site.machines.forEach(it -> it.exposures.fillUp(drill.site.files.reserveBytes() - 1));
      drill.rest(1);
      // The simulation's reserve is smaller than a file. The nodes measure again only later.
      drill.site.machines.forEach(it -> it.exposures.heal());
      assertThat(drill.send(1)).isInstanceOf(Admission.AlreadySaved.class);
      assertThat(drill.site.machines)
          .filteredOn(it -> !rowsOf(it, 1).isEmpty())
          .hasSizeGreaterThan(1);
    }
  }

  @Test
  void aNodeIsReachableOnlyOnceItHasReadOrReplacedTheFilesThatItStartsWith() {
    try (Drill drill = new Drill(3, it -> it.files.slackBytes() >= 1 << 17)) {
      Machine hurt = drill.followers.getLast();
      for (long id = 1; id <= 3; id++) {
        drill.save(id);
        drill.rest(1);
      }
      drill.rest(10);
      String name = rowsOf(hurt, 3).getFirst();
      byte[] whole = hurt.exposures.read(name).orElseThrow();
      FileSettings usual = drill.site.files;
      drill.site.files =
          new FileSettings(0, 0, usual.slackBytes(), usual.reserveBytes(), 0); // no scrub

      drill.restart(hurt, () -> hurt.exposures.write(name, Arrays.copyOf(whole, whole.length / 2)));
      drill.rest(10);
      assertThat(drill.statusOf(hurt).reachable()).isTrue();
      assertThat(hurt.exposures.read(name)).hasValue(whole);
    }
  }

  /** A write takes 75 ms on average, so one at a time these would take 15 s. */
  @Test
  void anEmptiedVoterWritesSeveralSmallFilesAtOnce() {
    try (Drill drill = new Drill(3, it -> it.machines.size() == 3)) {
      drill.followers.getLast().life.kill(); // so that the files stay
      for (long id = 1; id <= 100; id++) {
        drill.save(id);
        drill.publishesWithin(id, 5);
      }
      Machine emptied = drill.followers.getLast();
      drill.site.start(emptied);
      emptied.life.slowUpkeep(100_000 * Timeline.SECOND);
      emptied.life.slowDisk(300 * Timeline.MILLI);
      drill.site.timeline.runUntil(() -> !rowsOf(emptied, 1).isEmpty(), Duration.ofSeconds(30));
      drill.rest(6);
      assertThat(emptied.exposures.list()).hasSizeGreaterThanOrEqualTo(200);
    }
  }

  @Test
  void anEmptiedNodeCopiesHundredsOfEmptyShardsWithinSeconds() {
    try (Drill drill = new Drill(3, 0, 256, it -> it.machines.size() == 3)) {
      drill.save(1);
      drill.leader.exposures.fillUp(3 * drill.site.files.reserveBytes() + 150); // no slack
      drill.rest(30);
      Machine emptied = drill.followers.getLast();
      drill.restart(emptied, () -> emptied.eachFolder(SimulatedDisk::wipe));
      emptied.life.slowDisk(50 * Timeline.MILLI);
      drill.rest(5);
      assertThat(drill.statusOf(emptied).waitingFor()).isEmpty();
    }
  }

  /** It is saved, and is in no tile. */
  private static Drill withoutTheRowsOfExposure1() {
    Drill drill = new Drill(3, it -> it.machines.size() == 3);
    drill.site.machines.forEach(it -> it.life.hangReads());
    drill.save(1);
    for (Machine machine : drill.site.machines) {
      machine.life.kill();
      rowsOf(machine, 1).forEach(machine.exposures::delete);
    }
    drill.site.machines.forEach(drill.site::start);
    drill.rest(10);
    return drill;
  }

  private static List<String> rowsOf(Machine machine, long id) {
    return machine.exposures.list().stream()
        .filter(name -> name.startsWith("rows-" + id + "-"))
        .toList();
  }
}
