package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Exposure;
import skytile.exposure.LightCurves;
import skytile.save.ledger.Admission;
import skytile.save.register.RegisterStore;
import skytile.simulation.Site.Machine;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.wire.Wire;
import skytile.world.SimulatedDisk;

/** Other simulations' runs are so small that they come with their offers. These must be read. */
class RefillTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "the taker restarts",
        "the givers restart",
        "a giver dies",
        "a giver's reads hang",
        "both givers are damaged"
      })
  void anEmptiedNodeGetsTheSameHistoriesThroughAFaultInMidCopy(String fault) {
    try (Drill drill =
        new Drill(3, it -> it.machines.size() == 3 && it.first.charter().shards() == 2)) {
      fillBeyondTheLog(drill);
      List<ByteBuffer> expected = histories(drill, drill.leader);
      Machine taker = drill.followers.getLast();
      List<Machine> givers = List.of(drill.leader, drill.client);
      AtomicBoolean isReading = new AtomicBoolean();
      drill.site.links.onCall =
          (_, request) -> isReading.compareAndSet(false, Links.isNamed(request, "ReadRuns"));
      drill.restart(taker, () -> taker.eachFolder(SimulatedDisk::wipe));
      if (fault.contains("damaged")) {
        givers.forEach(
            it ->
                runsOf(it)
                    .forEach(run -> it.disk.flipBit(run, 800 + 800_000L * givers.indexOf(it))));
      }
      assertThat(drill.site.timeline.runUntil(isReading::get, Duration.ofSeconds(60))).isTrue();
      assertThat(runsOf(taker)).isEmpty();

      switch (fault) {
        case "the taker restarts" -> drill.restart(taker, taker.disk::powerCut);
        case "the givers restart" -> givers.forEach(it -> drill.restart(it, () -> {}));
        case "a giver dies" -> drill.client.life.kill();
        case "a giver's reads hang" -> drill.client.life.hangReads();
        default -> {}
      }
      drill.rest(60);

      assertThat(histories(drill, taker)).isEqualTo(expected);
    }
  }

  @Test
  void aNodeThatWaitedLongForItsRegisterStillCopiesRunsAndNotPages() {
    try (Drill drill =
        new Drill(3, it -> it.machines.size() == 3 && it.first.charter().shards() == 2)) {
      fillBeyondTheLog(drill);
      Machine taker = drill.followers.getLast();
      AtomicBoolean readsRuns = new AtomicBoolean();
      drill.site.links.onCall =
          (_, request) -> readsRuns.compareAndSet(false, Links.isNamed(request, "ReadRuns"));
      drill.restart(
          taker,
          () -> {
            taker.eachFolder(SimulatedDisk::wipe);
            taker.register.failSome(EnumSet.allOf(SimulatedDisk.Call.class), 1);
          });
      drill.rest(60);
      assertThat(readsRuns).isFalse();

      taker.register.heal();
      drill.rest(60);

      assertThat(readsRuns).isTrue();
      assertThat(histories(drill, taker)).isEqualTo(histories(drill, drill.leader));
    }
  }

  @Test
  void aNodeThatIsFarBehindGetsItsRegisterWithoutTheExposureFiles() {
    assertRegisterIsCopiedWithout(RegisterStore.PAGE_ROWS, giver -> giver.exposures);
  }

  @Test
  void theExposureFilesStandInForRegistersThatCannotBeRead() {
    assertRegisterIsCopiedWithout(5, giver -> giver.register);
  }

  private static void assertRegisterIsCopiedWithout(
      int pageRows, Function<Machine, SimulatedDisk> unreadable) {
    int exposures = 300;
    try (Drill drill = new Drill(3, it -> it.machines.size() == 3 && it.pageRows == pageRows)) {
      Machine taker = drill.followers.getLast();
      List<Machine> givers = List.of(drill.leader, drill.client);
      taker.life.kill();
      LongStream.rangeClosed(1, exposures).forEach(drill::save);
      givers.forEach(it -> drill.restart(it, () -> {})); // to empty their caches
      drill.rest(60);
      givers.forEach(it -> unreadable.apply(it).failSome(Set.of(SimulatedDisk.Call.READ), 1));

      drill.site.start(taker);
      drill.rest(90);

      assertThat(drill.site.durableRows(taker)).hasSize(exposures);
    }
  }

  private static void fillBeyondTheLog(Drill drill) {
    for (long id = 1; id <= 2; id++) {
      Exposure next = Telescope.oneMebibyte(id);
      assertThat(drill.ask(node -> node.ledger().save(next, next.id() - 1, false)))
          .isInstanceOf(Admission.Saved.class);
    }
    drill.leader.exposures.fillUp(3 * drill.site.files.reserveBytes() + 150); // no slack
    drill.rest(90);
  }

  private static List<String> runsOf(Machine machine) {
    return machine.disk.list().stream().filter(name -> name.endsWith(".run")).toList();
  }

  private static List<ByteBuffer> histories(Drill drill, Machine machine) {
    Store store = new SegmentStore(machine.disk.peek());
    List<ByteBuffer> all = new ArrayList<>();
    for (int number : drill.site.first.allShards()) {
      try (ShardStore shard = store.open(number)) {
        assertThat(shard.synced()).isEqualTo(2);
        long[] ids = shard.anchors(new long[] {0, Long.MAX_VALUE}, Integer.MAX_VALUE);
        all.add(ByteBuffer.wrap(Wire.encode(LightCurves.class, shard.lightCurves(ids))));
      }
    }
    return all;
  }
}
