package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.FeatureLevel;
import skytile.publish.feed.FeedNews;
import skytile.save.access.SurveyLevel;
import skytile.save.ledger.Lineage;

/** Whether a mirror allows for nodes of release 4.0, which may take over its Kafka topics. */
class MirrorInUpgradeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Site site =
      new Site(new Timeline(1), map -> EditionSimulation.withOldNode(map, FeatureLevel.EDITIONS));
  private final List<SimulatedMirror> mirrors = new ArrayList<>();

  @AfterEach
  void close() {
    mirrors.forEach(SimulatedMirror::close);
    site.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mirrorsAllowForThemWheneverTheyMayPublishUntilTheUpgradeEnds(boolean isFedByRelease4) {
    SimulatedMirror near = ofCluster();
    SimulatedMirror far = behind(near);
    if (isFedByRelease4) {
      near.path.tamperNews = MirrorInUpgradeTest::asOfRelease4;
    }
    assertWhileTheyLead(true, near, far);
    near.restart();
    far.restart();
    assertWhileTheyLead(true, near, far);

    near.path.tamperNews = news -> news;
    endUpgrade();
    site.timeline.rest(Duration.ofSeconds(5));
    assertWhileTheyLead(false, near, far);
  }

  @Test
  void noMirrorOfAnUpgradedSurveyDoesThoughAllItsExposuresAreEarlier() {
    new Telescope(site, 3).observeUpTo(3, Timeline.SECOND);
    SimulatedMirror cutOff = ofCluster();
    assertWhileTheyLead(true, cutOff);
    cutOff.path.isCut = true;
    endUpgrade();
    site.timeline.rest(Duration.ofSeconds(2));

    SimulatedMirror near = ofCluster();
    SimulatedMirror far = behind(near, cutOff);
    SimulatedMirror behindRelease4 = behind(near);
    behindRelease4.path.tamperNews = MirrorInUpgradeTest::asOfRelease4;
    assertWhileTheyLead(false, near, far, behindRelease4);

    cutOff.restart();
    assertThat(site.timeline.runUntil(() -> allowsForThem(cutOff), PATIENCE)).isFalse();
  }

  @Test
  void aPairKeepsNoOldLevelAliveOnceItsNewsHasNone() {
    SimulatedMirror near = ofCluster();
    SimulatedMirror one = behind(near);
    SimulatedMirror other = behind(one);
    one.upstreams.add(other::asSender);
    one.restart();
    assertWhileTheyLead(true, one, other);

    near.path.tamperNews = news -> withStanding(news, withoutLevel(news));
    endUpgrade();
    site.timeline.rest(PATIENCE);
    assertWhileTheyLead(false, one, other);
  }

  @Test
  void theLevelOfAnotherHistoryCountsForNothing() {
    new Telescope(site, 3).observeUpTo(3, Timeline.SECOND);
    SimulatedMirror near = ofCluster();
    endUpgrade();
    site.timeline.rest(Duration.ofSeconds(5));
    assertWhileTheyLead(false, near);

    var low = Optional.of(new SurveyLevel(FeatureLevel.EDITIONS, 0));
    var ofAStranger = Optional.of(new FeedNews.Standing(Lineage.NONE, Optional.empty(), low));
    near.path.tamperNews = news -> withStanding(news, ofAStranger);
    assertThat(site.timeline.runUntil(() -> allowsForThem(near), PATIENCE)).isFalse();
  }

  private SimulatedMirror ofCluster() {
    mirrors.add(SimulatedMirror.of(site, 1));
    return mirrors.getLast();
  }

  private SimulatedMirror behind(SimulatedMirror... upstreams) {
    SimulatedMirror mirror = new SimulatedMirror(site, "mirror " + mirrors.size(), 1);
    List.of(upstreams).forEach(each -> mirror.upstreams.add(each::asSender));
    mirrors.add(mirror);
    return mirror;
  }

  private void endUpgrade() {
    var _ = site.machines.getFirst().services.ledger().dropMember(EditionSimulation.OLD_NODE.id());
    assertThat(site.timeline.runUntil(this::isUpgraded, PATIENCE)).isTrue();
  }

  private boolean isUpgraded() {
    return site.machines.stream().noneMatch(node -> node.services.ledger().hasEarlierNodes());
  }

  /** A mirror publishes only while it leads itself, as each must in the end. */
  private void assertWhileTheyLead(boolean isExpected, SimulatedMirror... some) {
    List<SimulatedMirror> all = List.of(some);
    boolean isWrong =
        site.timeline.runUntil(
            () -> all.stream().anyMatch(it -> leads(it) && allowsForThem(it) != isExpected),
            PATIENCE);
    assertThat(isWrong).isFalse();
    assertThat(all).allMatch(MirrorInUpgradeTest::leads);
  }

  private static boolean leads(SimulatedMirror mirror) {
    return mirror.mirror().ledger().lastLeader() >= 0;
  }

  private static boolean allowsForThem(SimulatedMirror mirror) {
    return mirror.mirror().ledger().hasEarlierNodes();
  }

  private static FeedNews asOfRelease4(FeedNews news) {
    return withStanding(news, Optional.empty());
  }

  private static Optional<FeedNews.Standing> withoutLevel(FeedNews news) {
    return news.standing()
        .map(it -> new FeedNews.Standing(it.decided(), it.outlookAgeMillis(), Optional.empty()));
  }

  private static FeedNews withStanding(FeedNews news, Optional<FeedNews.Standing> standing) {
    return new FeedNews(
        news.charter(),
        news.addresses(),
        news.word(),
        news.heldMillis(),
        news.last(),
        news.decided(),
        news.waits(),
        news.pointings(),
        news.connections(),
        news.nextRecipe(),
        news.outlook(),
        standing);
  }
}
