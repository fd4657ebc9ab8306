package skytile.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.node.RealWorld;
import skytile.save.ledger.Lineage;
import skytile.save.register.Registers;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;
import skytile.world.World;

class ShardMaintenanceTest {
  @Test
  void aShardThatCannotBeFlushedKeepsNoOtherFromIt() throws InterruptedException {
    SimulatedDisk full = new SimulatedDisk(1);
    ShardStore failing = new SegmentStore(full).open(0);
    ShardStore sound = new SegmentStore(new SimulatedDisk(2)).open(1);
    failing.append(List.of(), Lineage.unstamped(1));
    full.fillUp(0);
    List<Throwable> bugs = new CopyOnWriteArrayList<>();
    try (RealWorld threads = new RealWorld("", bugs::add)) {
      World world = threads.world();
      Shards shards = new Shards(world.loop(), Registers.empty(world.loop()));
      serve(shards.add(0), failing);
      serve(shards.add(1), sound);
      TileSettings settings = new TileSettings(1 << 20, Duration.ZERO, 1 << 20);
      world
          .loop()
          .execute(new ShardMaintenance(world, shards, settings, () -> 0, () -> false)::start);

      for (long id = 1; id <= 2; id++) {
        sound.append(List.of(), Lineage.unstamped(id));
        awaitSynced(sound, id);
      }
      assertThat(failing.synced()).isZero();
      full.heal();
      awaitSynced(failing, 1);
    }
    assertThat(bugs).isEmpty();
  }

  @Test
  void theDiskIsLeftToTheLogUntilAnElectionIsOver() throws InterruptedException {
    ShardStore store = new SegmentStore(new SimulatedDisk(1)).open(0);
    store.append(List.of(), Lineage.unstamped(1));
    AtomicBoolean isElection = new AtomicBoolean(true);
    List<Throwable> bugs = new CopyOnWriteArrayList<>();
    try (RealWorld threads = new RealWorld("", bugs::add)) {
      World world = threads.world();
      Shards shards = new Shards(world.loop(), Registers.empty(world.loop()));
      serve(shards.add(0), store);
      TileSettings settings = new TileSettings(1 << 20, Duration.ZERO, 1 << 20);
      world
          .loop()
          .execute(new ShardMaintenance(world, shards, settings, () -> 0, isElection::get)::start);

      Thread.sleep(1000);
      assertThat(store.synced()).isZero();
      isElection.set(false);
      awaitSynced(store, 1);
    }
    assertThat(bugs).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 479", "1, 12", "20, 2"})
  void aScrubLeavesMostOfASlowDisksTimeToOthers(int secondsEach, int inTwoMinutes) {
    Watched upkeep = new Watched(Duration.ofSeconds(secondsEach));
    assertThat(upkeep.callsIn(Duration.ofMinutes(2)))
        .filteredOn("scrub"::equals)
        .hasSize(inTwoMinutes);
  }

  @Test
  void mergesRestUntilAMinuteAfterAnElection() {
    Watched upkeep = new Watched(Duration.ZERO);
    upkeep.hasMoreToMerge = true;
    assertThat(upkeep.callsIn(Duration.ofSeconds(1))).contains("merge");

    upkeep.isElection = true;
    upkeep.callsIn(Duration.ofSeconds(1));
    upkeep.isElection = false;
    assertThat(upkeep.callsIn(Duration.ofSeconds(59))).contains("scrub").doesNotContain("merge");
    assertThat(upkeep.callsIn(Duration.ofSeconds(2))).contains("merge");
  }

  @Test
  void choresRestForALiveExposureButNotForABacklogOrWhenFlushesAreBehind() {
    Watched upkeep = new Watched(Duration.ZERO);
    upkeep.hasMoreToMerge = true;
    upkeep.unflushedBytes = 1;
    upkeep.callsIn(Duration.ofSeconds(30));
    upkeep.maintenance.onDecided(1);
    upkeep.callsIn(Duration.ofMillis(200)); // what had begun
    assertThat(upkeep.callsIn(Duration.ofMillis(1700))).doesNotContain("merge", "scrub", "flush");
    for (long id = 2; id < 8; id++) {
      upkeep.callsIn(Duration.ofMillis(500));
      upkeep.maintenance.onDecided(id);
    }
    assertThat(upkeep.callsIn(Duration.ofMillis(400))).contains("merge", "scrub");

    upkeep.callsIn(Duration.ofSeconds(30));
    upkeep.unflushedBytes = 2 << 20;
    upkeep.maintenance.onDecided(8);
    upkeep.callsIn(Duration.ofMillis(200));
    assertThat(upkeep.callsIn(Duration.ofSeconds(1))).contains("flush");
  }

  /** The upkeep of one store that only notes its calls, on a clock of its own. */
  private static final class Watched {
    private final ManualClock clock = new ManualClock();
    private final Queue<Runnable> chores = new ArrayDeque<>();
    private final List<String> calls = new ArrayList<>();
    final ShardMaintenance maintenance;
    long unflushedBytes;
    boolean isElection;
    boolean hasMoreToMerge;

    Watched(Duration scrubTakes) {
      InvocationHandler store =
          (_, method, _) -> {
            calls.add(method.getName());
            if (method.getName().equals("scrub")) {
              clock.advance(scrubTakes);
            }
            if (method.getName().equals("unflushedBytes")) {
              return unflushedBytes;
            }
            if (method.getName().equals("isFlushed")) {
              return unflushedBytes == 0;
            }
            return method.getReturnType() == boolean.class
                ? !method.getName().equals("merge") || hasMoreToMerge
                : (Object) 0L;
          };
      Shards shards = new Shards(clock, Registers.empty(clock));
      serve(
          shards.add(0),
          (ShardStore)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {ShardStore.class}, store));
      World world =
          new World(
              clock,
              clock,
              clock,
              clock,
              chores::add,
              clock::execute,
              clock::execute,
              clock::execute,
              new SplittableRandom(1));
      TileSettings settings = new TileSettings(1 << 20, Duration.ZERO, 1 << 20);
      maintenance = new ShardMaintenance(world, shards, settings, () -> 0, () -> isElection);
      maintenance.start();
    }

    List<String> callsIn(Duration time) {
      calls.clear();
      for (long start = clock.nanoTime(); !clock.hasPassed(time, start); ) {
        Optional.ofNullable(chores.poll()).ifPresent(Runnable::run);
        clock.advance(Duration.ofMillis(50));
      }
      return List.copyOf(calls);
    }
  }

  private static void serve(Replica replica, ShardStore store) {
    replica.opened(store);
    replica.proved();
  }

  private static void awaitSynced(ShardStore store, long id) throws InterruptedException {
    for (int waited = 0; store.synced() < id && waited < 3000; waited++) {
      Thread.sleep(10);
    }
    assertThat(store.synced()).isEqualTo(id);
  }
}
