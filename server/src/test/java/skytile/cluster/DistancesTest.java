package skytile.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.world.DirectLinks;
import skytile.world.ManualClock;

/** Six nodes are dealt to three zones, and node 0 measures. */
class DistancesTest {
  public record Who() implements Request<Integer> {}

  private static final List<Member> MEMBERS =
      IntStream.range(0, 6)
          .mapToObj(id -> new Member(id, "" + id, 7400, "z" + id % 3, true))
          .toList();

  private final ManualClock clock = new ManualClock();
  private final DirectLinks network = new DirectLinks();
  private final Peers own = new Peers(0, MEMBERS, clock, network.of(0));
  private IntUnaryOperator tripMillis = zone -> List.of(1, 150, 30).get(zone);

  DistancesTest() {
    for (int id : List.of(1, 2, 3, 4, 5)) {
      Peers other = new Peers(id, MEMBERS, clock, network.of(id));
      other.handle(Who.class, _ -> CompletableFuture.completedFuture(id));
      other.handle(
          Peers.Ping.class,
          _ -> {
            CompletableFuture<Boolean> reply = new CompletableFuture<>();
            Duration trip = Duration.ofMillis(tripMillis.applyAsInt(id % 3));
            clock.schedule(trip, () -> reply.complete(true));
            return reply;
          });
    }
    own.distances().start();
  }

  @Test
  void aShardIsAskedOfThisSiteAndElseOfTheNearest() {
    List<List<Integer>> holders = List.of(List.of(1, 2, 3), List.of(4, 1, 5), List.of(1, 3, 0));
    ClusterMap map =
        new ClusterMap(1, new Charter(10, 2, 3, 3), MEMBERS, List.of(0, 1, 2), holders, 0);
    ReplicaCalls replicas = new ReplicaCalls(clock, own, () -> Optional.of(map));
    clock.advance(Duration.ofSeconds(2));

    assertThat(replicas.ask(List.of(0, 1), _ -> new Who())).isCompletedWithValue(List.of(3, 5));
    assertThat(replicas.ranked(map, 2)).containsExactly(3, 0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void racksStayOneSiteOnABusyMachineAndFarSitesKeepTheirOrder(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    tripMillis = zone -> (zone == 1 ? 30 : 1) + (random.nextBoolean() ? random.nextInt(190) : 0);
    clock.advance(Duration.ofSeconds(5));

    for (int second = 0; second < 300; second++) {
      clock.advance(Duration.ofSeconds(1));
      assertThat(own.distances().nearestFirst(List.of(1, 2, 3, 4, 5, 0)))
          .containsExactly(2, 3, 5, 0, 1, 4);
    }
  }

  @Test
  void aLinkThatChangesIsFollowedWithinSeconds() {
    for (int millis : List.of(1, 150, 30, 1)) {
      tripMillis = _ -> millis;
      clock.advance(Duration.ofSeconds(5));
      assertThat(own.distances().to(4)).hasMillis(millis == 1 ? 0 : millis);
    }
  }
}
