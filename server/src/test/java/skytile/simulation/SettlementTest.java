package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.simulation.Timeline.SECOND;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.LightCurves;
import skytile.exposure.Rider;
import skytile.exposure.Visit;
import skytile.mirror.Mirror;
import skytile.mirror.Settlement;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterStore;
import skytile.store.Region;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.wire.Wire;
import skytile.world.SimulatedDisk;

/**
 * Settles mirrors whose shards are at any positions and whose files have a gap, through power cuts.
 */
class SettlementTest {
  private static final int EXPOSURES = 12;
  private static final int WITH_RIDER = 8;

  private static Site site;
  private static SimulatedMirror whole;
  private static List<Long> ids;
  private static List<Rider> riders;
  private static int shards;

  @BeforeAll
  static void observe() {
    site =
        Site.where(
            it ->
                it.machines.size() == 1
                    && it.pageRows < 6
                    && it.first.charter().shards() > 2
                    && it.first.charter().shards() < 9);
    shards = site.first.charter().shards();
    whole = SimulatedMirror.of(site, 1);
    Telescope telescope = new Telescope(site, EXPOSURES);
    ids = telescope.exposures.stream().map(Exposure::id).toList();
    riders =
        telescope.exposures.stream()
            .limit(2)
            .<Rider>map(it -> Rider.Withdrawal.of(ExposureRecord.of(it, 3), List.of(), "clouds"))
            .toList();
    site.timeline.rest(Duration.ofSeconds(30));
    whole.shardsDisk().fillUp(0); // so that it keeps every file
    for (int count : List.of(WITH_RIDER, EXPOSURES)) {
      telescope.observeUpTo(count, SECOND);
      site.timeline.rest(Duration.ofSeconds(30));
      site.insist(node -> node.ledger().add(riders.get(count / EXPOSURES)), _ -> {});
      site.timeline.rest(Duration.ofSeconds(30));
    }
    whole.kill();
    whole.healDisks();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("simulation.settleSeeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allShardsEndJustBeforeTheFirstGapThatOneHasYetToPass(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedDisk disk = new SimulatedDisk(seed);
    SimulatedDisk files = whole.exposuresDisk().peek();
    for (int gap = random.nextInt(1, 5); gap < EXPOSURES; gap += random.nextInt(1, 5)) {
      settle(without(gap, files, random), disk); // each leaves a level
    }
    settle(files, disk);
    SimulatedDisk complete = disk.peek();
    int last = random.nextInt(EXPOSURES - 2);
    int gap = random.nextInt(last + 1, EXPOSURES);
    copyAsOf(last, random.nextInt(shards), disk);
    SimulatedDisk left = without(gap, files, random);

    Optional<Settlement.Outcome> outcome = Optional.empty();
    for (int changes = 0; outcome.isEmpty(); changes++) {
      assertThat(changes).isLessThan(1000);
      disk.failAfter(changes);
      try {
        outcome = Optional.of(settle(left, disk));
      } catch (UncheckedIOException | CompletionException e) {
        assertThat(e).hasRootCauseMessage("Input/output error");
      }
      disk.powerCut();
    }

    long expected = ids.get(gap - 1);
    assertThat(outcome.get().position().exposureId()).isEqualTo(expected);

    assertThat(outcome.get().outlook().waiting())
        .isEqualTo(riders.subList(gap > WITH_RIDER ? 1 : 0, 2));
    assertThat(new SegmentStore(disk).history().shards()).containsExactly(outcome.get().position());
    assertThat(content(disk, ids.getLast())).isEqualTo(content(complete, expected));
    settle(files, disk);
    assertThat(content(disk, ids.getLast())).isEqualTo(content(complete, ids.getLast()));
  }

  @Test
  void aFailedReadGivesNothingUp() {
    SimulatedDisk files = whole.exposuresDisk().peek();
    files.spoil(files.list().getLast());
    assertThatThrownBy(() -> settle(files, new SimulatedDisk(0))).hasMessageContaining("Try again");
  }

  private static Settlement.Outcome settle(SimulatedDisk files, SimulatedDisk disk) {
    SimulatedDisk notes = whole.registerDisk().peek();
    return new Settlement(
            new Mirror.Storage(
                notes, new RegisterStore(notes, site.pageRows), files, new SegmentStore(disk)))
        .run(() -> {});
  }

  /** One of that exposure's files is lost or damaged. */
  private static SimulatedDisk without(int exposure, SimulatedDisk files, SplittableRandom random) {
    SimulatedDisk left = files.peek();
    String name = left.list().get(2 * exposure + random.nextInt(2));
    if (random.nextBoolean()) {
      left.delete(name);
    } else {
      left.flipBit(name, random.nextInt(8 * left.read(name).orElseThrow().length));
    }
    return left;
  }

  private static void copyAsOf(int exposure, int shard, SimulatedDisk disk) {
    SimulatedDisk earlier = new SimulatedDisk(0);
    Lineage position =
        settle(without(exposure + 1, whole.exposuresDisk(), new SplittableRandom(0)), earlier)
            .position();
    try (ShardStore from = new SegmentStore(earlier).open(shard);
        Store.Replacement into = new SegmentStore(disk).replace(shard)) {
      into.addLightCurves(from.lightCurves(from.anchors(new long[] {0, Region.VISITS}, 1 << 20)));
      from.visits(0, position.exposureId(), 1 << 20).forEach(into::addVisit);
      into.commit(position).close();
    }
  }

  private static List<ByteBuffer> content(SimulatedDisk disk, long through) {
    List<ByteBuffer> all = new ArrayList<>();
    Store store = new SegmentStore(disk.peek());
    for (int shard = 0; shard < shards; shard++) {
      try (ShardStore open = store.open(shard)) {
        long[] objects = open.anchors(new long[] {0, Region.VISITS}, through, 1 << 20);
        all.add(
            ByteBuffer.wrap(Wire.encode(LightCurves.class, open.lightCurves(objects, through))));
        open.visits(0, through, 1 << 20)
            .forEach(it -> all.add(ByteBuffer.wrap(Wire.encode(Visit.class, it))));
      }
    }
    return all;
  }
}
