package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skytile.cluster.Request;
import skytile.simulation.Site.Machine;
import skytile.world.Network.Lane;

/** A node sends its subscribers away if it alone cannot reach a shard, and only then. */
class ShardReachTest {
  enum Cut {
    DROPS_CALLS,
    REFUSES_CALLS,
    LOSES_LARGE_REPLIES
  }

  /** Stands for a live stream's call. */
  public record Deliver() implements Request<Boolean> {
    @Override
    public Lane lane() {
      return Lane.DELIVERY;
    }
  }

  private final Drill drill =
      new Drill(
          6,
          0,
          24,
          it -> it.deadAfter.toMinutes() > 1 && it.first.members().getFirst().zone().isEmpty());
  private final Links links = drill.site.links;
  private final List<Integer> replicas =
      drill.replicasWithFewestVotes(Set.of(drill.leader.member.id()));
  private final List<Machine> others =
      drill.followers.stream().filter(it -> !replicas.contains(it.member.id())).toList();

  @AfterEach
  void close() {
    drill.close();
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatIsCutFromAShardIsUnfitUntilTheCutEnds(Cut cut) {
    Machine lonely = others.getFirst();
    Links.Rule isCut =
        (from, to, request) ->
            from == lonely.member.id()
                    && replicas.contains(to)
                    && (cut != Cut.LOSES_LARGE_REPLIES || Links.isNamed(request, "Deliver"))
                ? switch (cut) {
                  case DROPS_CALLS -> 3600 * SECOND;
                  case REFUSES_CALLS -> 1;
                  case LOSES_LARGE_REPLIES -> 4 * SECOND;
                }
                : 0;
    links.breaksAfterNanos = isCut;
    askTheShard(lonely);

    drill.rest(cut == Cut.LOSES_LARGE_REPLIES ? 11 : 3);
    assertThat(others).filteredOn(ShardReachTest::sendsAway).containsExactly(lonely);
    drill.rest(10);
    assertThatThrownBy(() -> lonely.services.ledger().requireFitToStream(Long.MAX_VALUE))
        .hasMessageContaining("cannot reach");
    drill.rest(20);
    assertThat(sendsAway(lonely))
        .as("with no call left but pings")
        .isEqualTo(cut != Cut.LOSES_LARGE_REPLIES);

    links.breaksAfterNanos = (_, _, _) -> 0;
    drill.rest(6);
    assertThat(sendsAway(lonely)).isFalse();
  }

  @Test
  void noNodeIsUnfitForAShardThatIsDead() {
    replicas.forEach(node -> drill.site.machines.get(node).life.kill());
    drill.rest(3);
    assertAllStayFit();
  }

  @Test
  void noNodeIsUnfitForAShardThatIsBusy() {
    links.heldNanos = (_, _, request) -> Links.isNamed(request, "Deliver") ? 25 * SECOND : 0;
    assertAllStayFit();
  }

  private void assertAllStayFit() {
    others.forEach(this::askTheShard);
    assertThat(
            drill.site.timeline.runUntil(
                () -> others.stream().anyMatch(ShardReachTest::sendsAway), Duration.ofSeconds(40)))
        .isFalse();
  }

  private void askTheShard(Machine asker) {
    for (int node : replicas) {
      drill
          .site
          .machines
          .get(node)
          .services
          .peers()
          .handle(Deliver.class, _ -> CompletableFuture.completedFuture(true));
    }
    int shard = drill.site.first.replicas().indexOf(replicas);
    drill.site.ask(
        asker, node -> node.replicas().ask(List.of(shard), _ -> new Deliver()), _ -> {}, _ -> {});
  }

  private static boolean sendsAway(Machine machine) {
    return catchThrowable(machine.services.ledger()::requireAsFitAsAny) != null;
  }
}
