package skytile.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.ClusterClock;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.save.access.Heartbeat;
import skytile.save.access.NodeReport;
import skytile.save.ledger.Watermarks;

class HeartbeatTest {
  private static final List<Member> MEMBERS =
      IntStream.range(0, 3).mapToObj(id -> new Member(id, "" + id, 7400, "", true)).toList();

  private final Timeline timeline = new Timeline(1);
  private final Links links = new Links(timeline, MEMBERS.size());
  private final Life life = new Life(timeline);
  private final ClusterClock clock = new ClusterClock(life, 1);

  /** Node N leads in term N, and has then saved N exposures. */
  private int leader = 1;

  @Test
  void aNodeThatKeepsTellingTheOldLeaderItsNewsStillFindsTheNewOne() {
    List<Peers> nodes = MEMBERS.stream().map(member -> node(member.id())).toList();
    Heartbeat heartbeat =
        new Heartbeat(
            life,
            nodes.getFirst(),
            new ModelLog(timeline, links, List.of()).of(0, life),
            clock,
            "2.0.0",
            3,
            /* isInLeadZone= */ false,
            4096);
    heartbeat.start(
        List::of,
        _ -> NodeReport.Files.WELL,
        () -> false,
        () -> Duration.ZERO,
        () -> Duration.ZERO);
    life.every(Duration.ofMillis(100), heartbeat::reportSoon);
    timeline.rest(Duration.ofSeconds(1));
    assertThat(heartbeat.watermarks().lastSaved()).isEqualTo(1);

    assertThat(heartbeat.isDiskNeeded()).isFalse();

    leader = -1;
    timeline.rest(Duration.ofSeconds(10));
    assertThat(heartbeat.isDiskNeeded()).as("a slow vote must not wait behind upkeep").isTrue();
    leader = 2;
    timeline.rest(Duration.ofSeconds(1));
    assertThat(heartbeat.watermarks().lastSaved()).isEqualTo(2);
    timeline.rest(Duration.ofSeconds(2));
    assertThat(heartbeat.isDiskNeeded()).isFalse();
  }

  private Peers node(int id) {
    Peers peers = new Peers(id, MEMBERS, life, links.of(id, life));
    peers.handle(
        NodeReport.class,
        _ ->
            completedFuture(
                new NodeReport.Bulletin(
                    leader == id ? id : 0,
                    Optional.empty(),
                    new Watermarks(id, 0, 0, 0),
                    0,
                    0,
                    0,
                    NodeReport.Timeliness.NONE,
                    List.of(),
                    clock.now(),
                    0,
                    List.of(),
                    0)));
    return peers;
  }
}
