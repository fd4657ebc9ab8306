package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.RandomColumns;
import skytile.exposure.Slice;
import skytile.exposure.Visit;
import skytile.store.CorruptData;
import skytile.store.UnreadableData;
import skytile.store.index.Caches;
import skytile.store.index.RunFile;
import skytile.store.layer.Run;
import skytile.store.manifest.Sections;
import skytile.store.read.Layers;
import skytile.store.replica.RunCopy;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.replica.ShardRuns;
import skytile.store.write.MemoryFile;
import skytile.store.write.Tuning;
import skytile.wire.Wire;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/** Copying shards as their runs are stored, through damage, merges and power cuts. */
class RunCopyTest {
  private static final Tuning SMALL = new Tuning(4, 2, 2000, 3, 3000, 3);

  /** Its runs are too large to come with an offer. */
  private static final Tuning LARGE = new Tuning(64, 4, 1 << 20, 64, 100_000, 3);

  private static final List<Integer> SHARDS = List.of(0, 1, 2);

  /** Shards that all hold the same, in merged runs, in sections and in memory. */
  private static final class Giver implements ShardCopy.Source {
    final SimulatedDisk disk = new SimulatedDisk(2);
    final ModelShard model;
    final Store store;
    final List<ShardStore> shards;
    final RunPins pins;

    /** Another replica, which gives the pages. */
    ShardStore other = new SegmentStore(new SimulatedDisk(3)).open(0);

    long nanos;
    long readBytes;
    int pages;

    Giver(long seed, Tuning tuning, int detections) {
      model = new ModelShard(new SplittableRandom(seed), detections / 3);
      if (seed % 2 == 0) {
        model.with(new RandomColumns(seed).declare(3));
      }
      store = new SegmentStore(disk, tuning);
      shards = SHARDS.stream().map(store::open).toList();
      pins = new RunPins(store, () -> nanos);
      for (int visit = 0; visit < 7; visit++) {
        append(visit < 4 ? detections : 20);
        store.flush(visit < 6 ? shards : List.of());
        if (visit == 3) {
          merge();
        }
      }
    }

    void append(int detections) {
      List<Slice> slice = List.of(model.next(detections));
      other.append(slice, model.lineage());
      shards.forEach(shard -> shard.append(slice, model.lineage()));
    }

    void merge() {
      for (ShardStore shard : shards) {
        while (shard.merge()) {}
      }
    }

    Offer offer(long after, long through) {
      Offering offering = new Offering(after, through);
      shards.forEach(pins::pin);
      shards.forEach(offering::add);
      return Wire.decode(Offer.class, Wire.encode(Offer.class, offering.finish()));
    }

    Offer offerAll() {
      return offer(0, model.position());
    }

    @Override
    public CompletableFuture<ShardRuns.RunBytes> read(int node, ShardRuns.ReadRuns wanted) {
      wanted.stretches().forEach(it -> readBytes += it.length());
      return CompletableFuture.supplyAsync(
          () ->
              new ShardRuns.RunBytes(
                  wanted.stretches().stream()
                      .map(it -> pins.read(shards.get(it.shard()), it))
                      .toList()),
          Runnable::run);
    }

    @Override
    public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
      pages++;
      return CompletableFuture.supplyAsync(() -> ShardPages.curves(other, page), Runnable::run);
    }

    @Override
    public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
      return CompletableFuture.supplyAsync(() -> ShardPages.visits(other, page), Runnable::run);
    }
  }

  private final SimulatedDisk disk = new SimulatedDisk(1);

  /** Copies into the shards that do not have the offer yet. */
  private static void take(Giver giver, Offer offer, Store store) {
    Map<Integer, ShardStore> open = new TreeMap<>();
    try {
      SHARDS.forEach(shard -> open.put(shard, store.open(shard)));
      Offer rest =
          new Offer(
              offer.after(),
              offer.through(),
              offer.lots().stream()
                  .filter(it -> open.get(it.shard()).applied() < offer.through())
                  .toList());
      try (Consignment into = store.receive(rest, ModelShard.at(offer.through()), open)) {
        RunCopy.run(giver, Runnable::run, new ShardRuns.Offered(0, rest), into).join();
        assertThat(into.commit()).hasSameSizeAs(rest.lots());
      }
    } finally {
      open.values().forEach(ShardStore::close);
    }
  }

  private static void checkAll(Giver giver, SimulatedDisk disk) {
    assertThat(disk.openFiles()).isZero();
    disk.powerCut();
    Store store = new SegmentStore(disk);
    for (int number : SHARDS) {
      try (ShardStore shard = store.open(number)) {
        assertThat(shard.syncedLineage()).isEqualTo(giver.model.lineage());
        giver.model.checkAll(shard);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aCopyInTwoPartsHoldsAllWhereverItIsCutAndMergesAsAnyShard(long seed) {
    Giver giver = new Giver(seed, SMALL, 120);
    for (Visit cut : giver.other.visits(1, giver.model.position() - 1, Integer.MAX_VALUE)) {
      SimulatedDisk fresh = new SimulatedDisk(seed);
      take(giver, giver.offer(0, cut.exposureId()), new SegmentStore(fresh, SMALL));
      take(
          giver,
          giver.offer(cut.exposureId(), giver.model.position()),
          new SegmentStore(fresh, SMALL));
      try (ShardStore shard = new SegmentStore(fresh, SMALL).open(1)) {
        while (shard.merge()) {}
      }
      checkAll(giver, fresh);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void soundRunsNeedNoPageAndAFlippedBitInAnyByteOfOneFailsItsCheck(long seed) {
    Giver giver = new Giver(seed, SMALL, 30);
    Offer offer = giver.offerAll();
    take(giver, offer, new SegmentStore(disk));
    assertThat(giver.pages).isZero();
    Caches caches = new Caches();
    for (Offer.OfferedRun run : offer.lots().getFirst().runs()) {
      assertThat(run.bytes()).isNotEmpty();
      for (int at = 0; at < run.bytes().length; at++) {
        byte[] bytes = run.bytes().clone();
        bytes[at] ^= (byte) (1 << (at % 8));
        MemoryFile memory = new MemoryFile(0);
        memory.writeBytes(bytes);
        RunFile file =
            new RunFile("", () -> Optional.of(memory.open()), new AtomicBoolean(), caches);
        assertThatThrownBy(() -> RunCheck.require(file, run.label()))
            .isInstanceOf(CorruptData.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aRunThatIsDamagedOrUnreadableComesFromAnotherReplicaOrNotAtAll(long seed) {
    Giver giver = new Giver(seed, LARGE, 1500);
    String run =
        giver.disk.list().stream().filter(it -> it.endsWith(".run")).findFirst().orElseThrow();
    if (seed <= 2) {
      giver.disk.flipBit(run, 8 * 12);
    } else {
      giver.disk.spoil(run);
    }
    Offer offer = giver.offerAll();
    take(giver, offer, new SegmentStore(disk, LARGE));
    assertThat(giver.pages).isPositive();
    checkAll(giver, disk);

    giver.other = giver.shards.getFirst();
    Store store = new SegmentStore(new SimulatedDisk(seed), LARGE);
    assertThatThrownBy(() -> take(giver, offer, store))
        .cause()
        .isInstanceOfAny(CorruptData.class, UnreadableData.class);
    assertThat(SHARDS).allMatch(shard -> store.open(shard).applied() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskThatFailsAtAnyStepLeavesEachShardOldOrNew(boolean losesPower) {
    Giver giver = new Giver(2, SMALL, 30);
    long first = giver.other.visits(1, Long.MAX_VALUE, 1).getFirst().exposureId();
    for (long after : List.of(0L, first)) {
      disk.wipe();
      take(giver, giver.offer(0, after), new SegmentStore(disk, SMALL));
      Offer offer = giver.offer(after, giver.model.position());
      for (int step = 0, failures = 0; failures == step; step++) {
        SimulatedDisk failing = disk.copy();
        Store store = new SegmentStore(failing, SMALL);
        failing.failAfter(step);
        try {
          take(giver, offer, store);
          assertThat(step).isGreaterThan(5);
        } catch (UncheckedIOException | CompletionException _) {
          failures++;
        }
        failing.heal();
        assertThat(failing.openFiles()).isZero();
        if (losesPower) {
          failing.powerCut();
          store = new SegmentStore(failing, SMALL);
        }
        for (int number : SHARDS) {
          try (ShardStore shard = store.open(number)) {
            assertThat(shard.applied()).isIn(after, offer.through());
            shard.scrub(1 << 24);
          }
        }
        take(giver, offer, store);
        checkAll(giver, failing);
      }
    }
  }

  /** No try is long enough for all runs, and the survey goes on between the tries. */
  @Test
  void aCopyThatIsCutShortAgainAndAgainGetsThroughAndLeavesNothingOver() {
    Giver giver = new Giver(1, LARGE, 3000);
    int tries = 0;
    for (boolean isDone = false; !isDone; tries++) {
      assertThat(tries).isLessThan(40);
      giver.append(1);
      disk.failAfter(50);
      try {
        take(giver, giver.offerAll(), new SegmentStore(disk, LARGE));
        isDone = true;
      } catch (UncheckedIOException | CompletionException _) {
        // The power fails here.
      }
      disk.heal();
      disk.powerCut();
    }
    assertThat(tries).isGreaterThan(2);
    checkAll(giver, disk);
    Store store = new SegmentStore(disk);
    List<ShardStore> open = SHARDS.stream().map(store::open).toList();
    store.flush(open); // the last try may have failed to tidy up
    long inFiles =
        disk.list().stream()
            .filter(name -> name.matches(".*runs?"))
            .mapToLong(name -> disk.read(name).orElseThrow().length)
            .sum();
    long stored = open.stream().mapToLong(ShardStore::diskBytes).sum();
    assertThat(giver.readBytes).isPositive();
    assertThat(inFiles).as("%s", disk.list()).isEqualTo(stored);
    assertThat(disk.writtenBytes()).isLessThan(stored * 3 / 2);
  }

  @Test
  void aScrubReachesEachOfAShardsSectionsInOneFile() {
    Giver giver = new Giver(1, Tuning.DEFAULT, 30);
    take(giver, giver.offerAll(), new SegmentStore(disk));
    try (SegmentShard shard = (SegmentShard) new SegmentStore(disk).open(0);
        Layers layers = shard.snapshot()) {
      assertThat(layers.runs()).hasSize(4).allMatch(run -> run.label().isSection());
      for (Run run : layers.runs()) {
        SimulatedDisk damaged = disk.copy();
        damaged.flipBit(Sections.fileName(run.number()), 8 * (run.label().offset() + 12));
        assertThatThrownBy(() -> new SegmentStore(damaged).open(0).scrub(1 << 24))
            .isInstanceOf(CorruptData.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"idle", "read without end", "low disk"})
  void runsThatAreMergedAwayStayReadableUntilTheirPinGoes(String cause) {
    Giver giver = new Giver(1, LARGE, 1500);
    Offer offer = giver.offerAll();
    giver.append(6000);
    giver.store.flush(giver.shards);
    giver.merge();
    giver.pins.expire();
    take(giver, offer, new SegmentStore(disk));
    assertThat(giver.pages).isZero();

    switch (cause) {
      case "idle" -> giver.nanos += RunPins.IDLE.toNanos() + 1;
      case "low disk" -> giver.disk.fillUp(1 << 20);
      default -> {
        giver.nanos += RunPins.LONGEST.toNanos() + 1;
        giver.shards.forEach(giver.pins::pin);
      }
    }
    giver.pins.expire();
    assertThatThrownBy(() -> take(giver, offer, new SegmentStore(new SimulatedDisk(4))))
        .hasCauseInstanceOf(Unavailable.class);
    giver.shards.forEach(ShardStore::close);
    giver.nanos += RunPins.IDLE.toNanos() + 1;
    giver.pins.expire();
    assertThat(giver.disk.openFiles()).isZero();
  }
}
