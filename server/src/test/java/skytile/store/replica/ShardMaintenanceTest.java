package skytile.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.node.RealWorld;
import skytile.save.ledger.Lineage;
import skytile.save.register.Registers;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Await;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;
import skytile.world.World;

class ShardMaintenanceTest {
  /** Large shards, and all beside a list that cannot be read, are flushed into their own runs. */
  @Test
  void aShardThatCannotBeFlushedKeepsNoOtherFromIt() throws InterruptedException {
    SimulatedDisk full = new SimulatedDisk(1);
    ShardStore failing = new SegmentStore(full).open(0);
    ShardStore sound = new SegmentStore(new SimulatedDisk(2)).open(1);
    failing.append(List.of(), Lineage.unstamped(1));
    full.fillUp(0);
    Store oneByOne =
        Watched.fake(
            Store.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("flush")) {
                return null;
              }
              ((ShardStore) ((List<?>) arguments[0]).getFirst()).flush();
              return 1;
            });
    List<Throwable> bugs = new CopyOnWriteArrayList<>();
    try (RealWorld threads = new RealWorld("", bugs::add)) {
      World world = threads.world();
      Shards shards = new Shards(world.loop(), Registers.empty(world.loop()));
      serve(shards.add(0), failing);
      serve(shards.add(1), sound);
      TileSettings settings = new TileSettings(1 << 20, Duration.ZERO, 1 << 20);
      world
          .loop()
          .execute(
              new ShardMaintenance(world, oneByOne, shards, settings, () -> 0, () -> false)::start);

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
  void aShardThatCannotBeMergedKeepsNoOtherFromItAndAFailedFlushIsTriedAgain() {
    Watched upkeep = new Watched(Duration.ZERO);
    upkeep.add(
        1,
        (_, method, _) -> {
          if (method.getName().equals("merge")) {
            throw new UncheckedIOException(new IOException("No space left on device"));
          }
          return method.getReturnType() == boolean.class
              ? true
              : method.getName().equals("damage") ? Optional.empty() : (Object) 0L;
        });
    upkeep.hasMoreToMerge = true;
    upkeep.unflushedBytes = 1;
    upkeep.failsToFlush = true;

    for (int round = 0; round < 3; round++) {
      assertThat(upkeep.callsIn(Duration.ofSeconds(5))).contains("merge", "flush");
    }
  }

  @Test
  void theDiskIsLeftToTheLogUntilAnElectionIsOver() throws InterruptedException {
    Store all = new SegmentStore(new SimulatedDisk(1));
    ShardStore store = all.open(0);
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
          .execute(
              new ShardMaintenance(world, all, shards, settings, () -> 0, isElection::get)::start);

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
  void mergesAreToldOfIdleTimeOnceAFlushPeriodHasBroughtNoExposure() {
    Watched upkeep = new Watched(Duration.ZERO, Duration.ofSeconds(60));
    for (long id = 1; id <= 4; id++) {
      upkeep.maintenance.onDecided(id);
      assertThat(upkeep.callsIn(Duration.ofSeconds(59))).doesNotContain("IDLE merge");
    }

    assertThat(upkeep.callsIn(Duration.ofSeconds(2))).contains("IDLE merge");

    upkeep.hasMoreToMerge = true;
    upkeep.maintenance.onDecided(5);
    upkeep.maintenance.onDecided(6);
    assertThat(upkeep.callsIn(Duration.ofMillis(1900))).doesNotContain("IDLE merge", "LIVE merge");
    assertThat(upkeep.callsIn(Duration.ofSeconds(2))).contains("LIVE merge");
  }

  @Test
  void anUnreadReplicasMergesArePutOffOnlyWhileTheNodeServesPartsOfShortHistories() {
    Watched upkeep = new Watched(Duration.ZERO, Duration.ofSeconds(60));
    upkeep.hasMoreToMerge = true;
    assertThat(upkeep.callsIn(Duration.ofSeconds(2)))
        .contains("LIVE merge")
        .doesNotContain("UNREAD merge");

    upkeep.shards.noteShortPart();
    assertThat(upkeep.callsIn(Duration.ofSeconds(2))).contains("UNREAD merge");
    upkeep.isMuchRead = true;
    assertThat(upkeep.callsIn(Duration.ofSeconds(2))).doesNotContain("UNREAD merge");

    upkeep.isMuchRead = false;
    upkeep.hasMoreToMerge = false;
    assertThat(upkeep.callsIn(Duration.ofSeconds(5))).doesNotContain("LIVE merge");
    assertThat(upkeep.callsIn(Duration.ofSeconds(2))).contains("LIVE merge");
  }

  @Test
  void aBacklogLastsWhileItsPartsAreRead() {
    Watched upkeep = new Watched(Duration.ZERO, Duration.ofSeconds(60));
    upkeep.hasMoreToMerge = true;
    upkeep.maintenance.onDecided(1);
    upkeep.maintenance.onDecided(2);
    upkeep.shards.noteShortPart();

    assertThat(upkeep.callsIn(Duration.ofSeconds(9))).contains("UNREAD merge");
    upkeep.isMuchRead = true;
    assertThat(upkeep.callsIn(Duration.ofMillis(700)))
        .contains("BACKLOG merge")
        .doesNotContain("LIVE merge");
    assertThat(upkeep.callsIn(Duration.ofSeconds(2))).contains("LIVE merge");
  }

  @ParameterizedTest
  @CsvSource({"250, 256", "10, 16", "2, 0"})
  void aFlushTakesStepsThatItsDiskCanSyncInTwoSeconds(int mibASecond, int secondMib) {
    Watched upkeep = new Watched(Duration.ZERO);
    upkeep.unflushedBytes = 1;
    upkeep.callsIn(Duration.ofSeconds(1));
    LongUnaryOperator pace = upkeep.paceFromNow();

    long first = pace.applyAsLong(0);
    upkeep.clock.advance(Duration.ofSeconds(first).dividedBy((long) mibASecond << 20));

    assertThat(first).isEqualTo(4 << 20);
    assertThat(pace.applyAsLong(first) >> 20).isEqualTo(secondMib);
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
    boolean isMuchRead;

    boolean failsToFlush;
    private final Shards shards = new Shards(clock, Registers.empty(clock));
    private Optional<LongUnaryOperator> pace = Optional.empty();

    Watched(Duration scrubTakes) {
      this(scrubTakes, Duration.ZERO);
    }

    Watched(Duration scrubTakes, Duration flushPeriod) {
      InvocationHandler store =
          (_, method, arguments) -> {
            calls.add(method.getName());
            if (method.getName().equals("merge")) {
              calls.add(arguments[0] + " merge");
            }
            if (method.getName().equals("damage")) {
              return Optional.empty();
            }
            if (method.getName().equals("scrub")) {
              clock.advance(scrubTakes);
            }
            if (method.getName().equals("unflushedBytes")) {
              return unflushedBytes;
            }
            if (method.getName().equals("isMuchRead")) {
              return isMuchRead;
            }
            if (method.getName().equals("isFlushed")) {
              return unflushedBytes == 0;
            }
            return method.getReturnType() == boolean.class
                ? !method.getName().equals("merge") || hasMoreToMerge
                : (Object) 0L;
          };
      add(0, store);
      InvocationHandler all =
          (_, method, arguments) -> {
            if (method.getName().equals("scrub")) {
              return null;
            }
            calls.add(method.getName());
            pace = Optional.of((LongUnaryOperator) arguments[2]);
            if (failsToFlush) {
              throw new UncheckedIOException(new IOException("No space left on device"));
            }
            return ((List<?>) arguments[0]).size();
          };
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
              clock::execute,
              new SplittableRandom(1));
      TileSettings settings = new TileSettings(1 << 20, flushPeriod, 1 << 20);
      maintenance =
          new ShardMaintenance(
              world, fake(Store.class, all), shards, settings, () -> 0, () -> isElection);
      maintenance.start();
    }

    void add(int shard, InvocationHandler store) {
      serve(shards.add(shard), fake(ShardStore.class, store));
    }

    private static <T> T fake(Class<T> type, InvocationHandler calls) {
      return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
    }

    /** That of a flush which begins at this moment. */
    LongUnaryOperator paceFromNow() {
      pace = Optional.empty();
      while (pace.isEmpty()) {
        clock.advance(Duration.ofMillis(50));
        Optional.ofNullable(chores.poll()).ifPresent(Runnable::run);
      }
      return pace.get();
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
    Await.until("the flush", Duration.ofSeconds(30), () -> store.synced() >= id);
    assertThat(store.synced()).isEqualTo(id);
  }
}
