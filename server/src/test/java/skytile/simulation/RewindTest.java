package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.simulation.Timeline.SECOND;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Visit;
import skytile.mirror.Rewind;
import skytile.node.RealWorld;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.save.register.RegisterStore;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.SimulatedDisk;

class RewindTest {
  private static final int EXPOSURES = 13;
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** A cluster and its mirror, which holds all of the survey in its shards. */
  private record Survey(Site site, SimulatedMirror mirror, List<Long> ids) {
    /** Surveys with the same size of page share their exposures, up to the one that is changed. */
    static Survey of(boolean fillsPages, int changed) {
      Site site =
          Site.where(
              it ->
                  it.machines.size() == 1
                      && (fillsPages ? it.pageRows < 6 : it.pageRows > EXPOSURES));
      SimulatedMirror mirror = SimulatedMirror.of(site, 1);
      Telescope telescope = new Telescope(site, EXPOSURES);
      List<Long> ids = telescope.exposures.stream().map(Exposure::id).toList();
      if (changed >= 0) {
        long id = ids.get(changed);
        telescope.exposures.set(changed, Exposure.blank(id, 61_000.1 + 0.4 * id, Band.R, 0));
      }
      telescope.observeUpTo(EXPOSURES, SECOND);
      site.timeline.rest(PATIENCE);
      return new Survey(site, mirror, ids);
    }

    LongFunction<Optional<HistoryDigest>> digests() {
      RegisterStore register = new RegisterStore(mirror.registerDisk().copy(), site.pageRows);
      register.load();
      HistoryDigest origin = HistoryDigest.origin(site.first.charter().matchRadiusArcsec());
      return id ->
          id > ids.getLast()
              ? Optional.empty()
              : register.exposures(RowQuery.latest(id, 1)).stream()
                  .map(row -> row.digest())
                  .findAny()
                  .or(() -> Optional.of(origin));
    }

    List<Visit> visits() {
      Store store = new SegmentStore(mirror.shardsDisk().copy());
      List<Visit> visits = new ArrayList<>();
      for (int shard = 0; shard < site.first.charter().shards(); shard++) {
        try (ShardStore open = store.open(shard)) {
          visits.addAll(open.visits(0, ids.getLast(), 1 << 20));
        }
      }
      return visits;
    }

    void rewind(LongFunction<Optional<HistoryDigest>> theirs) {
      mirror.kill();
      List<Throwable> bugs = new CopyOnWriteArrayList<>();
      try (RealWorld threads = new RealWorld("", bugs::add)) {
        Rewind.run(
            threads.world(),
            mirror.storageWith(mirror.shardsDisk()),
            theirs,
            mirror.shardsDisk()::wipe);
      }
      assertThat(bugs).isEmpty();
    }

    void assertFollowsTo(List<Visit> expected) {
      mirror.restart();
      site.timeline.rest(PATIENCE);
      assertThat(mirror.isReady()).as(mirror.waitingFor()).isTrue();
      assertThat(visits()).usingRecursiveComparison().isEqualTo(expected);
    }

    long shardsThrough() {
      return new SegmentStore(mirror.shardsDisk()).history().furthest();
    }
  }

  @Test
  void anUpstreamThatIsCatchingUpAtAnyPaceCostsNothing() {
    Survey survey = Survey.of(true, -1);
    LongFunction<Optional<HistoryDigest>> same = survey.digests();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 40; round++) {
      AtomicLong reached = new AtomicLong(random.nextLong(survey.ids().getLast()));
      survey.rewind(
          id -> id > reached.getAndAdd(random.nextInt(3)) ? Optional.empty() : same.apply(id));

      assertThat(survey.shardsThrough()).isEqualTo(survey.ids().getLast());
    }
  }

  @Test
  void aDamagedShardIsFetchedAgainAfterARewind() {
    Survey lost = Survey.of(true, -1);
    Survey restored = Survey.of(true, EXPOSURES - 2);
    var theirs = restored.digests();
    List<Visit> expected = restored.visits();
    restored.mirror().takeFolderOf(lost.mirror());
    SimulatedDisk shards = restored.mirror().shardsDisk();
    for (String name : shards.list()) {
      if (name.contains(".run")) {
        int bytes = shards.read(name).orElseThrow().length;
        IntStream.range(0, bytes / 50).forEach(at -> shards.flipBit(name, 400L * at));
      }
    }

    restored.rewind(theirs);

    restored.assertFollowsTo(expected);
  }

  /** A plain start fills the register with the other history before the shards show it up. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aMirrorWithoutItsTailIsRewoundToItsLastPage(boolean fillsPages, boolean startsFirst) {
    Survey lost = Survey.of(fillsPages, -1);
    Survey restored = Survey.of(fillsPages, EXPOSURES - 1);
    var theirs = restored.digests();
    List<Visit> expected = restored.visits();
    SimulatedMirror mirror = restored.mirror();
    mirror.takeFolderOf(lost.mirror());
    mirror.registerDisk().delete("tail");
    long lastPage = RegisterStore.open(mirror.registerDisk()).end().exposureId();
    assertThat(lastPage).isLessThan(lost.ids().getLast());
    assertThat(lastPage > 0).isEqualTo(fillsPages);
    if (startsFirst) {
      mirror.restart();
      assertThatThrownBy(() -> restored.site().timeline.rest(PATIENCE))
          .isInstanceOf(BadInput.class)
          .hasMessageContaining("--rewind");
    }

    restored.rewind(theirs);

    assertThat(restored.shardsThrough()).isEqualTo(lastPage);
    restored.assertFollowsTo(expected);
  }

  /** Its shards have never been flushed, so only its files know what the tail held. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMirrorWithoutItsTailStopsAtAHistoryThatItsFilesContradict(boolean startsFirst) {
    Survey restored = Survey.of(false, EXPOSURES - 1);
    var theirs = restored.digests();
    List<Visit> expected = restored.visits();
    SimulatedMirror mirror = restored.mirror();
    mirror.takeFolderOf(unflushedWithoutTail());
    if (startsFirst) {
      for (int start = 0; start < 2; start++) {
        mirror.restart();
        assertThatThrownBy(() -> restored.site().timeline.rest(PATIENCE))
            .isInstanceOf(BadInput.class)
            .hasMessageContaining("by exposure " + restored.ids().getLast());
      }
    }

    restored.rewind(theirs);

    restored.assertFollowsTo(expected);
    assertThat(mirror.registerDisk().list()).doesNotContain("before-lost-tail");
  }

  @Test
  void aMirrorWithoutItsTailFollowsTheHistoryOfItsFiles() {
    Survey same = Survey.of(false, -1);
    List<Visit> expected = same.visits();
    same.mirror().takeFolderOf(unflushedWithoutTail());

    same.assertFollowsTo(expected);
    assertThat(same.mirror().registerDisk().list()).doesNotContain("before-lost-tail");
  }

  private static SimulatedMirror unflushedWithoutTail() {
    Site site = Site.where(it -> it.machines.size() == 1 && it.pageRows > EXPOSURES);
    SimulatedMirror mirror = SimulatedMirror.of(site, 1);
    Telescope telescope = new Telescope(site, EXPOSURES);
    site.timeline.rest(PATIENCE);
    mirror.shardsDisk().fillUp(0);
    telescope.observeUpTo(EXPOSURES, SECOND);
    site.timeline.rest(PATIENCE);
    mirror.kill();
    mirror.healDisks();
    assertThat(new SegmentStore(mirror.shardsDisk()).history().furthest()).isZero();
    mirror.registerDisk().delete("tail");
    return mirror;
  }

  @ParameterizedTest
  @CsvSource({"1,false", "6,false", "6,true", "11,false", "12,true"})
  void aMirrorWithDamagedOrMissingPagesIsRewound(int changed, boolean areMissing) {
    Survey restored = Survey.of(true, changed);
    var theirs = restored.digests();
    List<Visit> expected = restored.visits();
    restored.mirror().takeFolderOf(Survey.of(true, -1).mirror());
    SimulatedDisk register = restored.mirror().registerDisk();
    for (String name : register.list()) {
      if (name.endsWith(".page") && areMissing) {
        register.delete(name);
      } else if (name.endsWith(".page")) {
        register.write(name, new byte[100]);
      }
    }

    restored.rewind(theirs);

    assertThat(restored.shardsThrough()).isLessThan(restored.ids().get(changed));
    restored.assertFollowsTo(expected);
  }

  @Test
  void aRewindThatCannotReadTheListOfShardsFailsAndCanBeRunAgain() {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror mirror = SimulatedMirror.of(site, 1);
    Telescope telescope = new Telescope(site, 2);
    Lineage common = observe(site, telescope, mirror, 1);
    Lineage end = observe(site, telescope, mirror, 2);
    mirror.close();
    site.close();
    SimulatedDisk shards = new SimulatedDisk(1);
    Store store = new SegmentStore(shards);
    try (ShardStore onlyInTheList = store.open(0)) {
      onlyInTheList.append(List.of(), end);
      store.flush(List.of(onlyInTheList));
    }
    LongFunction<Optional<HistoryDigest>> theirs =
        id -> id <= common.exposureId() ? common.digest() : Optional.of(new HistoryDigest(1, 1));

    List<Throwable> bugs = new CopyOnWriteArrayList<>();
    try (RealWorld threads = new RealWorld("", bugs::add)) {
      shards.failSome(Set.of(SimulatedDisk.Call.READ), 1);
      assertThatThrownBy(
              () -> Rewind.run(threads.world(), mirror.storageWith(shards), theirs, shards::wipe))
          .isInstanceOf(UncheckedIOException.class);
      shards.heal();
      Rewind.run(threads.world(), mirror.storageWith(shards), theirs, shards::wipe);
    }

    assertThat(new SegmentStore(shards).history().shards()).containsExactly(common);
    assertThat(bugs).isEmpty();
  }

  private static Lineage observe(
      Site site, Telescope telescope, SimulatedMirror mirror, int count) {
    telescope.observeUpTo(count, SECOND);
    site.timeline.rest(Duration.ofSeconds(30));
    return mirror.mirror().ledger().decided().lineage();
  }
}
