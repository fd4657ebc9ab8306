package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.FileHead;
import skytile.publish.feed.SliceRange;
import skytile.save.access.LedgerClient;
import skytile.save.files.FileSettings;
import skytile.sky.Pointing;
import skytile.store.replica.ShardRuns;
import skytile.survey.ForVerifier;
import skytile.verify.Verifier;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.SimulatedDisk;

/**
 * A cluster, a mirror of it and a mirror of that mirror, all under faults. {@code
 * -Dsimulation.from=SEED -Dsimulation.mirrorSeeds=COUNT} runs other seeds.
 */
class MirrorSimulationTest {
  private static final int EXPOSURES = 40;
  private static final Duration PROMISE = Duration.ofSeconds(60);

  @Test
  void mirrorsGiveTheClustersBytesAndMendThemselves() {
    long from = Long.getLong("simulation.from", 0);
    int seeds = Integer.getInteger("simulation.mirrorSeeds", 200);
    List<Boolean> copied =
        LongStream.range(from, from + seeds)
            .parallel()
            .mapToObj(MirrorSimulationTest::run)
            .toList();

    assertThat(Collections.frequency(copied, true))
        .as("seeds that copied pages")
        .isGreaterThanOrEqualTo(seeds / 10);
  }

  @Test
  void aSeedRepeatsExactly() {
    Timeline once = new Timeline(3);
    Timeline again = new Timeline(3);
    List.of(once, again).forEach(timeline -> NodeLogs.heard(timeline, () -> play(timeline)));

    assertThat(again.trace()).isEqualTo(once.trace());
  }

  @Test
  void twoMirrorsThatFollowEachOtherDoNotKeepEachOtherReady() {
    Site site = Site.where(each -> each.machines.size() == 1);
    List<SimulatedMirror> pair = chain(site);
    pair.getFirst().upstreams.add(pair.getLast()::asSender);
    new Telescope(site, 2).observeUpTo(2, SECOND);
    site.timeline.rest(Duration.ofSeconds(10));
    assertThat(pair).allMatch(SimulatedMirror::isReady);

    site.machines.getFirst().life.kill();
    site.timeline.rest(LedgerClient.IN_TOUCH.plusSeconds(1));
    for (int second = 0; second < 60; second++, site.timeline.rest(Duration.ofSeconds(1))) {
      assertThat(pair).noneMatch(SimulatedMirror::isReady);
    }
    assertThat(pair.getLast().mirror().ledger().lastStatus().nodes().getFirst().waitingFor())
        .contains("lost touch");

    site.start(site.machines.getFirst());
    assertThat(
            site.timeline.runUntil(() -> pair.stream().allMatch(SimulatedMirror::isReady), PROMISE))
        .isTrue();
    pair.forEach(SimulatedMirror::close);
    site.close();
  }

  /** Only a decided exposure's record names its decision. Readers join at every phase of a poll. */
  @Test
  void rowsSetOutBeforeTheirExposureIsDecided() {
    Site site = Site.where(each -> each.machines.size() == 1);
    List<ExposureRecord> announced = new ArrayList<>();
    for (int i = 0; i < 4; i++, site.timeline.rest(Duration.ofMillis(1300))) {
      SimulatedMirror.of(site, 1).path.tamperFile =
          (_, range, copy) -> {
            if (range.kind() == SliceRange.Kind.ROWS) {
              announced.add(copy.head().exposure());
            }
            return copy;
          };
    }
    Telescope telescope = new Telescope(site, 10);
    for (int count = 1; count <= 10; count++) {
      site.timeline.rest(Duration.ofMillis(2770));
      telescope.observeUpTo(count, Timeline.MILLI);
    }
    site.timeline.rest(Duration.ofSeconds(3));

    assertThat(announced).hasSize(40).allMatch(exposure -> exposure.decision().isEmpty());
  }

  @Test
  void aFullDiskIsNamedAsTheCauseUntilItTakesWritesAgain() {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    Telescope telescope = new Telescope(site, 5);
    telescope.observeUpTo(1, SECOND);
    site.timeline.rest(Duration.ofSeconds(10));
    mirror.fillDisks();
    telescope.observeUpTo(5, SECOND);
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(mirror.mirror().ledger().lastStatus().nodes().getFirst().waitingFor())
        .contains("waits for its disk");

    mirror.healDisks();
    assertThat(site.timeline.runUntil(mirror::isReady, PROMISE)).isTrue();
    site.machines.getFirst().life.kill();
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(mirror.mirror().ledger().lastStatus().nodes().getFirst().waitingFor())
        .contains("lost touch");
  }

  @Test
  void whatItHasServedOutlivesAKillThoughOnlyItsRegisterCannotBeWritten() {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    Telescope telescope = new Telescope(site, 5);
    telescope.observeUpTo(1, SECOND);
    site.timeline.rest(Duration.ofSeconds(10));
    mirror.fillRegisterDisk();
    telescope.observeUpTo(5, SECOND);
    site.timeline.rest(Duration.ofSeconds(30));
    LedgerClient before = mirror.mirror().ledger();
    long served = before.lastWatermarks().lastPublished();
    String waitingFor = before.lastStatus().nodes().getFirst().waitingFor();

    site.machines.getFirst().life.kill();
    mirror.restart();
    mirror.healDisks();
    site.timeline.rest(Duration.ofSeconds(10));
    assertThat(mirror.mirror().ledger().lastWatermarks().lastDecided())
        .isPositive()
        .isGreaterThanOrEqualTo(served);
    assertThat(waitingFor).contains("waits for its disk");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tail", "charter"})
  void aBadSectorInASmallFileIsMendedFromTheUpstream(String file) {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    Telescope telescope = new Telescope(site, 10);
    telescope.observeUpTo(9, SECOND);
    site.timeline.rest(Duration.ofSeconds(40));
    mirror.spoil(file);
    assertThat(mirror.isRunning()).isTrue();
    telescope.observeUpTo(10, SECOND);
    site.timeline.rest(Duration.ofSeconds(20));
    assertThat(mirror.isReady()).isTrue();

    site.machines.getFirst().life.kill();
    mirror.restart();
    site.timeline.rest(Duration.ofSeconds(5));
    assertThat(mirror.mirror().ledger().lastWatermarks().lastPublished())
        .as("what it holds without an upstream")
        .isEqualTo(telescope.lastAcknowledged());
  }

  @ParameterizedTest
  @ValueSource(strings = {"tile order", "radius", "shards"})
  void aLostCharterIsNotReplacedByOneThatTheDataDoesNotFit(String other) {
    Site site = Site.where(each -> each.machines.size() == 1 && each.first.charter().shards() > 4);
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    new Telescope(site, 10).observeUpTo(10, SECOND);
    site.timeline.rest(Duration.ofSeconds(40));
    Charter own = site.first.charter();
    Charter theirs =
        new Charter(
            own.tileOrder() - (other.equals("tile order") ? 1 : 0),
            own.matchRadiusArcsec() / (other.equals("radius") ? 2 : 1),
            own.shards() + (other.equals("shards") ? 1 : 0),
            1);
    mirror.path.tamperNews = news -> changed(news, theirs, news.decided());

    mirror.spoil("charter");

    assertThatThrownBy(() -> site.timeline.rest(PROMISE))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("does not fit its upstream's");
    mirror.path.tamperNews = news -> news;
    mirror.restart();
    assertThat(site.timeline.runUntil(mirror::isReady, PROMISE)).isTrue();
  }

  @Test
  void aLostCharterIsNotTakenOnTrustWhileTheShardsCannotBeRead() {
    Site site = Site.where(each -> each.machines.size() == 1 && each.first.charter().shards() > 4);
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    new Telescope(site, 10).observeUpTo(10, SECOND);
    site.timeline.rest(Duration.ofSeconds(40));
    Charter own = site.first.charter();
    Charter theirs = new Charter(own.tileOrder() - 1, own.matchRadiusArcsec(), own.shards(), 1);
    mirror.path.tamperNews = news -> changed(news, theirs, news.decided());
    mirror.registerDisk().delete("charter");
    mirror.shardsDisk().failSome(Set.of(SimulatedDisk.Call.READ), 1);
    mirror.restart();
    site.timeline.rest(Duration.ofSeconds(5));
    assertThat(mirror.registerDisk().list()).doesNotContain("charter");

    mirror.healDisks();
    assertThatThrownBy(() -> site.timeline.rest(PROMISE))
        .hasMessageContaining("does not fit its upstream's");
  }

  @ParameterizedTest
  @ValueSource(strings = {".rows", ".decision"})
  void aFileWithAnothersBytesIsDoneWithout(String kind) {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    site.timeline.rest(Duration.ofSeconds(5));
    mirror.shardsDisk().fillUp(0);
    Telescope telescope = new Telescope(site, 4);
    telescope.observeUpTo(4, SECOND);
    site.timeline.rest(Duration.ofSeconds(15));
    SimulatedDisk disk = mirror.exposuresDisk();
    List<String> files = disk.list().stream().filter(name -> name.endsWith(kind)).toList();
    disk.write(files.get(2), disk.read(files.get(1)).orElseThrow());
    mirror.kill();
    mirror.healDisks();
    mirror.restart();

    assertThat(site.timeline.runUntil(mirror::isReady, PROMISE)).as(mirror.waitingFor()).isTrue();
  }

  /** Across an ocean each round trip counts, and an upstream mirror may lack the present. */
  @ParameterizedTest
  @ValueSource(ints = {4, 9})
  void aShortGapIsAskedForAloneAndForAllShardsAtOnce(int exposures) {
    Site site = Site.where(each -> each.machines.size() == 1 && each.first.charter().shards() > 4);
    Telescope telescope = new Telescope(site, 9);
    SimulatedMirror mirror = killedWithoutTheThird(site, telescope, exposures);
    long lacking = telescope.exposures.get(2).id();
    List<ShardRuns.OfferRuns> asked = new ArrayList<>();
    mirror.path.heldOffers = Optional.of(asked);
    mirror.restart();
    site.timeline.rest(Duration.ofSeconds(10));

    assertThat(asked)
        .allMatch(it -> it.asOf() == lacking)
        .flatMap(ShardRuns.OfferRuns::shards)
        .hasSize(site.first.charter().shards());
    mirror.path.heldOffers = Optional.empty();
    mirror.restart();
    assertThat(site.timeline.runUntil(mirror::isReady, PROMISE)).isTrue();
  }

  /** Files come more slowly than the telescope's, and pages take seconds, as on busy cores. */
  @ParameterizedTest
  @CsvSource({"0, 200, 10000", "65536, 500, 10000", "65536, 0, 7"})
  void aMirrorThatIsSlowerThanTheFeedServesAgain(long slackBytes, long pieceMillis, int goneEvery) {
    Site site =
        Site.where(
            each ->
                each.machines.size() == 1
                    && each.first.charter().shards() > 2
                    && each.maxBacklog > 100
                    && each.tiles.flushPeriod().toMillis() < 1500);
    site.files = new FileSettings(0, site.files.groupedBytes(), slackBytes, 200, 1 << 20);
    site.machines.getFirst().life.kill();
    site.start(site.machines.getFirst());
    SimulatedMirror mirror = SimulatedMirror.of(site, 1);
    Telescope telescope = new Telescope(site, 600);
    telescope.observeUpTo(600, 400 * Timeline.MILLI);
    site.timeline.rest(Duration.ofSeconds(10));
    mirror.kill();
    site.timeline.rest(PROMISE);
    mirror.path.isGone = id -> id % goneEvery == 0;
    mirror.path.pieceNanos = pieceMillis * Timeline.MILLI;
    mirror.path.pageNanos = 8 * SECOND / site.first.charter().shards();
    mirror.restart();
    checkReadiness(site.timeline, telescope, List.of(mirror), new ArrayDeque<>());

    assertThat(site.timeline.runUntil(mirror::isReady, PROMISE)).as(mirror::waitingFor).isTrue();
    long due = telescope.lastAcknowledged();
    site.timeline.rest(PROMISE);
    assertThat(mirror.mirror().ledger().lastWatermarks().lastPublished()).isGreaterThan(due);
  }

  @Test
  void noShardIsCopiedAgainWhileOthersAwaitTheirFirstCopy() {
    Site site =
        Site.where(
            each ->
                each.machines.size() == 1
                    && each.first.charter().shards() > 6
                    && each.maxBacklog > 100);
    SimulatedMirror mirror = SimulatedMirror.of(site, 1);
    new Telescope(site, 60).observeUpTo(60, SECOND);
    site.timeline.rest(Duration.ofSeconds(10));
    List<Integer> copied = new ArrayList<>();
    mirror.path.isGone = _ -> true;
    mirror.path.pageNanos = 500 * Timeline.MILLI;
    mirror.path.offering =
        wanted -> {
          List<Integer> few = wanted.shards().stream().limit(2).toList();
          copied.addAll(few);
          return new ShardRuns.OfferRuns(few, wanted.after(), wanted.asOf());
        };
    int shards = site.first.charter().shards();

    assertThat(site.timeline.runUntil(() -> copied.size() >= 2 * shards, Duration.ofMinutes(3)))
        .isTrue();

    assertThat(copied.subList(0, shards)).doesNotHaveDuplicates();
    assertThat(copied.subList(shards, 2 * shards)).doesNotHaveDuplicates();
  }

  /** A mirror that restarts again and again, or is far away, can have many gaps at once. */
  @Test
  void gapsThatHavePiledUpAreFilledTogether() {
    Site site = Site.where(each -> each.machines.size() == 1 && each.first.charter().shards() > 4);
    Telescope telescope = new Telescope(site, 40);
    SimulatedMirror mirror = killedWithoutTheThird(site, telescope, 40);
    for (int lost = 8; lost < 40; lost += 6) {
      loseFiles(mirror, telescope.exposures.get(lost));
    }
    mirror.path.pageNanos = 10 * SECOND / site.first.charter().shards();
    int before = mirror.path.shardsAsked;
    mirror.restart();

    assertThat(site.timeline.runUntil(mirror::isReady, PROMISE)).as(mirror::waitingFor).isTrue();
    assertThat(mirror.path.shardsAsked - before).isEqualTo(2 * site.first.charter().shards());
  }

  /** With 256 shards those requests take seconds, which a chain under stacked faults lacks. */
  @Test
  void aGapOfAFewDetectionsDoesNotCostARequestForEachShard() {
    Site site = Site.where(each -> each.machines.size() == 1 && each.first.charter().shards() > 4);
    SimulatedMirror mirror = killedWithoutTheThird(site, new Telescope(site, 9), 9);
    int before = mirror.pagesCopied();
    mirror.restart();
    site.timeline.runUntil(mirror::isReady, PROMISE);

    assertThat(mirror.pagesCopied() - before).isLessThan(site.first.charter().shards());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpstreamWhoseOffersNeverComeFillsAGapByPages(boolean isOld) {
    Site site = Site.where(each -> each.machines.size() == 1 && each.first.charter().shards() > 4);
    SimulatedMirror mirror = killedWithoutTheThird(site, new Telescope(site, 9), 9);
    mirror.path.hasOnlyPages = isOld;
    mirror.path.losesOffers = !isOld;
    int before = mirror.pagesCopied();
    mirror.restart();

    assertThat(site.timeline.runUntil(mirror::isReady, PROMISE)).as(mirror::waitingFor).isTrue();
    assertThat(mirror.pagesCopied() - before).isEqualTo(site.first.charter().shards());
  }

  /** Its shards have two exposures, and its files all later ones but the third. */
  private static SimulatedMirror killedWithoutTheThird(
      Site site, Telescope telescope, int exposures) {
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    telescope.observeUpTo(2, SECOND);
    site.timeline.rest(Duration.ofSeconds(40));
    SimulatedDisk earlier = mirror.shardsDisk().copy();
    mirror.shardsDisk().fillUp(0);
    telescope.observeUpTo(exposures, SECOND);
    site.timeline.rest(Duration.ofSeconds(Math.max(30, 2L * exposures)));
    mirror.kill();
    mirror.healDisks();
    mirror.shardsDisk().restore(earlier);
    loseFiles(mirror, telescope.exposures.get(2));
    return mirror;
  }

  private static void loseFiles(SimulatedMirror mirror, Exposure exposure) {
    mirror.exposuresDisk().list().stream()
        .filter(name -> name.matches("0*" + exposure.id() + "-.*"))
        .forEach(mirror.exposuresDisk()::delete);
  }

  @Test
  void aCopyOntoAFullDiskNamesItAndRests() {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror first = SimulatedMirror.of(site, 2);
    new Telescope(site, 5).observeUpTo(5, SECOND);
    site.timeline.rest(Duration.ofSeconds(30));
    first.exposuresDisk().wipe();
    first.restart();
    SimulatedMirror second = new SimulatedMirror(site, "second", 2);
    second.upstreams.add(first::asSender);
    second.shardsDisk().fillUp(0);
    site.timeline.rest(Duration.ofSeconds(60));
    int pages = second.pagesCopied();
    for (int seconds = 0; seconds < 60; seconds++, site.timeline.rest(Duration.ofSeconds(1))) {
      assertThat(second.waitingFor()).contains("waits for its disk");
    }
    assertThat(second.pagesCopied() - pages).isLessThan(20);

    second.healDisks();
    assertThat(site.timeline.runUntil(second::isReady, PROMISE)).isTrue();
    first.kill();
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(second.waitingFor()).contains("lost touch");
  }

  @Test
  void aPointingPassesDownAChainOnce() {
    Site site = Site.where(each -> each.machines.size() == 3);
    List<Pointing> heard = new ArrayList<>();
    List<SimulatedMirror> pair = chain(site);
    pair.getFirst().upstreams.add(pair.getLast()::asSender);
    SimulatedMirror third = new SimulatedMirror(site, "third", 1);
    third.upstreams.add(pair.getLast()::asSender);
    third.path.tamperNews =
        news -> {
          heard.addAll(news.pointings());
          return news;
        };
    List<Pointing> announced = new ArrayList<>();
    for (SimulatedMirror mirror : List.of(pair.getFirst(), pair.getLast(), third)) {
      var _ = mirror.mirror().follower().pointings().listen(announced::add);
    }
    site.timeline.rest(Duration.ofSeconds(20));

    site.machines.getLast().services.pointings().announce(new Pointing(10, 20, 1.75));
    site.timeline.rest(Duration.ofSeconds(8));

    // Each poll repeats it for a few seconds.
    assertThat(heard).containsOnly(new Pointing(10, 20, 1.75)).hasSizeLessThanOrEqualTo(3);
    heard.clear();
    site.timeline.rest(PROMISE);
    assertThat(heard).isEmpty();
    assertThat(announced).as("once by each mirror").hasSize(3);
  }

  @Test
  void rowsThatFailTheirHashAreNeverTaken() {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror mirror = SimulatedMirror.of(site, 1);
    mirror.path.tamperFile =
        (_, range, copy) -> {
          ExposureRecord exposure = copy.head().exposure();
          if (range.kind() == SliceRange.Kind.ROWS && exposure.detections() > 0) {
            Exposure rows = ExposureFile.decodeRows(copy.bytes());
            rows.flags()[0] ^= 1;
            byte[] file = ExposureFile.encode(rows);
            return new FeedPath.Copy(FileHead.of(exposure, file), file);
          }
          return copy;
        };
    Telescope telescope = new Telescope(site, 5);
    telescope.observeUpTo(5, SECOND);
    site.timeline.rest(Duration.ofSeconds(30));
    long firstWithRows =
        telescope.exposures.stream().filter(it -> it.size() > 0).findFirst().orElseThrow().id();
    assertThat(mirror.mirror().ledger().lastWatermarks().lastDecided()).isLessThan(firstWithRows);
    assertThat(mirror.isReady()).isFalse();

    mirror.path.tamperFile = (_, _, copy) -> copy;
    assertThat(site.timeline.runUntil(mirror::isReady, PROMISE)).isTrue();
    assertThat(mirror.mirror().ledger().lastWatermarks().lastDecided())
        .isEqualTo(telescope.lastAcknowledged());
  }

  @Test
  void anUnknownRecipeStopsTheMirrorBeforeItTakesTheExposure() {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    mirror.path.tamperNews =
        news ->
            changed(
                news,
                news.charter(),
                news.decided().stream().map(MirrorSimulationTest::withNextRecipe).toList());
    new Telescope(site, 1).observeUpTo(1, SECOND);

    assertThatThrownBy(() -> site.timeline.rest(PROMISE))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("recipe " + (Recipe.NEWEST + 1), "Upgrade this mirror");
    assertThat(mirror.mirror().ledger().lastWatermarks().lastDecided()).isZero();
  }

  private static FeedNews changed(FeedNews news, Charter charter, List<DecidedExposure> decided) {
    return new FeedNews(
        charter,
        news.addresses(),
        news.word(),
        news.heldMillis(),
        news.last(),
        decided,
        news.waits(),
        news.pointings(),
        news.connections(),
        news.nextRecipe(),
        news.outlook(),
        news.standing());
  }

  private static DecidedExposure withNextRecipe(DecidedExposure decided) {
    ExposureRecord row = decided.exposure();
    return new DecidedExposure(
        row.under(Recipe.NEWEST + 1, row.premises().orElseThrow()), decided.digest());
  }

  private static List<SimulatedMirror> chain(Site site) {
    SimulatedMirror first = SimulatedMirror.of(site, site.timeline.random.nextInt(1, 10));
    SimulatedMirror second =
        new SimulatedMirror(site, "mirror's mirror", site.timeline.random.nextInt(1, 10));
    second.upstreams.add(first::asSender);
    return List.of(first, second);
  }

  private static boolean run(long seed) {
    Timeline timeline = new Timeline(seed);
    try {
      return NodeLogs.heard(timeline, () -> play(timeline));
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed " + seed + " failed: " + e.getMessage() + "\n" + timeline.story(), e);
    }
  }

  /** The newest may still be on their way. */
  private static void assertHasTheClustersWaits(Site site, SimulatedMirror mirror) {
    List<List<OptionalDouble>> both = new ArrayList<>();
    for (int tries = 0; tries < 20; tries++) {
      both.clear();
      Consumer<List<ExposureRecord>> add =
          rows -> both.add(rows.stream().map(ExposureRecord::waitSeconds).toList());
      site.insist(node -> node.ledger().exposures(1, 0, EXPOSURES), add);
      site.timeline.runUntil(() -> both.size() == 1, PROMISE);
      Futures.listen(mirror.mirror().ledger().exposures(1, 0, EXPOSURES), add, _ -> {});
      if (site.timeline.runUntil(() -> both.size() == 2, PROMISE)
          && both.getFirst().equals(both.getLast())) {
        return;
      }
      site.timeline.rest(Duration.ofMillis(500));
    }
    throw new AssertionError("the cluster's waits and a mirror's differ: " + both);
  }

  /** Every second, each mirror that says it is ready must hold what was acknowledged 15 s ago. */
  private static void checkReadiness(
      Timeline timeline, Telescope telescope, List<SimulatedMirror> mirrors, Queue<Long> earlier) {
    earlier.add(telescope.lastAcknowledged());
    if (earlier.size() > LedgerClient.IN_TOUCH.toSeconds()) {
      long due = earlier.remove();
      for (SimulatedMirror mirror : mirrors) {
        if (mirror.isRunning() && mirror.isReady()) {
          assertThat(mirror.mirror().ledger().lastWatermarks().lastPublished())
              .as("what a ready mirror holds")
              .isGreaterThanOrEqualTo(due);
        }
      }
    }
    timeline.after(SECOND, () -> checkReadiness(timeline, telescope, mirrors, earlier));
  }

  /** Says whether a mirror had to copy pages. */
  private static boolean play(Timeline timeline) {
    Site site = new Site(timeline);
    Telescope telescope = new Telescope(site, EXPOSURES);
    long lastId = telescope.exposures.getLast().id();
    Verifier verifier = new Verifier(site.first.charter().matchRadiusArcsec());
    telescope.exposures.forEach(
        exposure -> verifier.saved(ForVerifier.sent(exposure), Recipe.NEWEST));
    Map<Long, byte[]> firstBytes = new HashMap<>();
    List<SimulatedMirror> mirrors = chain(site);
    List<Listener> listeners = new ArrayList<>();
    listeners.add(
        new Listener(site, verifier.subscriber("cluster", false), firstBytes, Optional.empty()));
    Enquirer enquirer = new Enquirer(site, mirrors.getLast()::asServer);
    Runnable listen =
        () ->
            mirrors.forEach(
                mirror ->
                    listeners.add(
                        new Listener(
                            site,
                            mirror::asServer,
                            verifier.subscriber("listener " + listeners.size(), false),
                            firstBytes,
                            Optional.empty())));
    BiConsumer<String, BooleanSupplier> demand =
        (what, condition) -> {
          boolean met = timeline.runUntil(condition, PROMISE);
          assertThat(verifier.findings().broken())
              .as(() -> verifier.findings().toString())
              .isEmpty();
          assertThat(met).as(what + " within a minute").isTrue();
        };
    BooleanSupplier allHaveEverything =
        () -> listeners.stream().allMatch(each -> each.completeThrough() == lastId);

    listen.run();
    checkReadiness(timeline, telescope, mirrors, new ArrayDeque<>());
    Faults faults = new Faults(site, new FileAudit(site));
    mirrors.forEach(SimulatedMirror::strikeAtRandom);
    telescope.observeUpTo(EXPOSURES, SECOND);
    timeline.rest(Duration.ofSeconds(EXPOSURES));
    faults.heal();
    mirrors.forEach(SimulatedMirror::heal);
    demand.accept("every exposure is saved", telescope::allAcknowledged);
    demand.accept("the mirrors publish every exposure", allHaveEverything);
    listen.run();
    demand.accept("a replay from a mirror gives everything", allHaveEverything);
    demand.accept(
        "the mirrors are ready", () -> mirrors.stream().allMatch(SimulatedMirror::isReady));
    demand.accept("a mirror answers a query", () -> enquirer.hasAnswerAsOf(lastId));
    enquirer.check(firstBytes.values());
    mirrors.forEach(mirror -> assertHasTheClustersWaits(site, mirror));
    listeners.forEach(listener -> verifier.expectAll(List.of(listener.checked), 1, lastId));
    assertThat(verifier.findings().broken()).as(() -> verifier.findings().toString()).isEmpty();
    mirrors.forEach(SimulatedMirror::close);
    site.close();
    return mirrors.stream().anyMatch(SimulatedMirror::hasCopiedPages);
  }
}
