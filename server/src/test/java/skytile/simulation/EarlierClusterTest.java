package skytile.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Charter;
import skytile.cluster.ClusterClock;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Protocol;
import skytile.exposure.ExposureRecord;
import skytile.publish.feed.FeedNews;
import skytile.save.access.NodeReport;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Watermarks;
import skytile.wire.Wire;
import skytile.world.Unavailable;

/** A cluster whose map is from before release 4.1. */
class EarlierClusterTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, FeatureLevel.EDITIONS})
  void itRisesAndServesThoughAMemberNeverComesBack(int level) {
    for (int seed = 1; seed <= 5; seed++) {
      Site site = new Site(new Timeline(seed), map -> EditionSimulation.withOldNode(map, level));
      site.insist(node -> node.ledger().save(Drill.small(1), 0, false), _ -> {});
      site.timeline.rest(A_WHILE);

      List<ExposureRecord> rows = new ArrayList<>();
      site.insist(node -> node.ledger().latestPublished(1), rows::addAll);
      site.timeline.rest(A_WHILE);
      assertThat(rows).map(ExposureRecord::recipe).containsExactly(3);
      assertThat(site.any().services.ledger().map().map(ClusterMap::featureLevel))
          .contains(FeatureLevel.OLDEST_SERVED);
      site.close();
    }
  }

  @Test
  void aNodeServesNothingUnderAnEarlierLeaderAndTellsItWhy() {
    Site site =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(
                seed ->
                    new Site(
                        new Timeline(seed), map -> map.withFeatureLevel(FeatureLevel.EDITIONS)))
            .filter(it -> it.machines.size() == 3)
            .findFirst()
            .orElseThrow();
    List<String> told = new ArrayList<>();
    byte[] map = Wire.encode(ClusterMap.class, site.first);
    for (Site.Machine machine : site.machines) {
      machine
          .services
          .peers()
          .handle(
              NodeReport.class,
              report -> {
                told.add(report.logWaitingFor());
                return completedFuture(
                    new NodeReport.Bulletin(
                        machine.member.id() == 0 ? 1 : 0,
                        Optional.of(map),
                        Watermarks.NONE,
                        0,
                        0,
                        0,
                        NodeReport.Timeliness.NONE,
                        List.of(),
                        new ClusterClock(machine.life, 1).now(),
                        0,
                        List.of(),
                        0));
              });
    }
    List<Object> answers = new ArrayList<>();
    site.timeline.rest(A_WHILE);
    site.ask(
        site.any(),
        node -> node.ledger().save(Drill.small(1), 0, false),
        answers::add,
        answers::add);
    site.timeline.rest(Duration.ofMinutes(1));

    assertThat(answers)
        .singleElement()
        .isInstanceOf(Unavailable.class)
        .asString()
        .contains(Protocol.REMEDY);
    assertThat(told).last().asString().contains(Protocol.REMEDY);
    assertThat(site.machines).allMatch(it -> it.services.ledger().map().isEmpty());
    site.close();
  }

  @Test
  void aMirrorRefusesAnUpstreamThatIsEarlierOrHasAnEarlierMember() {
    assertThatThrownBy(news(Optional.empty())::requireServedRelease)
        .hasMessageContaining("Upgrade");
    assertThatThrownBy(newsAt(FeatureLevel.EDITIONS)::requireServedRelease)
        .hasMessageContaining("Upgrade");
    FeedNews served = newsAt(FeatureLevel.RECOVERY);
    assertThat(served.requireServedRelease()).isSameAs(served);
  }

  private static FeedNews newsAt(int level) {
    return news(
        Optional.of(
            new FeedNews.Standing(
                Lineage.NONE, Optional.empty(), Optional.of(new FeedNews.SurveyLevel(level)))));
  }

  private static FeedNews news(Optional<FeedNews.Standing> standing) {
    return new FeedNews(
        new Charter(10, 2, 1, 1),
        List.of(),
        Optional.empty(),
        0,
        0,
        List.of(),
        new FeedNews.Waits(List.of(), 0),
        List.of(),
        1,
        3,
        Optional.empty(),
        standing);
  }
}
