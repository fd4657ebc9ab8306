package skytile.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.world.DirectLinks;
import skytile.world.ManualClock;

/** Node 0 is slow, and the first choice for all three shards. Node 2 is dead. */
class ReplicasTest {
  public record Read(List<Integer> shards) implements Request<List<Integer>> {}

  private record Asked(List<Integer> shards, Asker asker) {}

  private static final List<Integer> SHARDS = List.of(0, 1, 2);
  private static final List<Member> MEMBERS =
      IntStream.range(0, 4).mapToObj(id -> new Member(id, "" + id, 7400, "", true)).toList();

  private final ManualClock clock = new ManualClock();
  private final DirectLinks network = new DirectLinks();
  private final List<Asked> askedOfTheSlow = new ArrayList<>();

  @Test
  void aSlowLastReplicaIsLeftWithOnlyWhatNoOtherHas() {
    Replicas replicas = replicas(Duration.ZERO, List.of(0, 1), List.of(0, 1), List.of(0, 2));
    CompletableFuture<List<List<Integer>>> replies = replicas.ask(SHARDS, Read::new);
    clock.advance(Duration.ofSeconds(3));
    assertThat(askedOfTheSlow).map(Asked::shards).containsExactly(SHARDS, List.of(2));
    assertThat(askedOfTheSlow).map(it -> it.asker().hasLeft()).containsExactly(true, false);

    clock.advance(Duration.ofSeconds(20));
    assertThat(replies.getNow(List.of())).containsExactlyInAnyOrder(List.of(0, 1), List.of(2));

    var _ = replicas.ask(SHARDS, Read::new);
    clock.advance(Duration.ofSeconds(1));
    assertThat(askedOfTheSlow).map(Asked::shards).containsExactly(SHARDS, List.of(2), List.of(2));
  }

  @Test
  void whereAllAreSlowNoCallIsGivenUp() {
    Replicas replicas =
        replicas(Duration.ofSeconds(20), List.of(0, 1), List.of(0, 1), List.of(0, 3));
    CompletableFuture<List<List<Integer>>> replies = replicas.ask(SHARDS, Read::new);
    clock.advance(Duration.ofSeconds(20));

    assertThat(replies).isCompletedWithValue(List.of(SHARDS));
  }

  private Replicas replicas(
      Duration othersTake, List<Integer> first, List<Integer> second, List<Integer> third) {
    peers(0)
        .handleWhileWanted(
            Read.class,
            (read, asker) -> {
              askedOfTheSlow.add(new Asked(read.shards(), asker));
              return answer(read, Duration.ofSeconds(20));
            });
    peers(1).handle(Read.class, read -> answer(read, othersTake));
    peers(3).handle(Read.class, read -> answer(read, othersTake));
    ClusterMap map =
        new ClusterMap(
            1, new Charter(10, 2, 3, 2), MEMBERS, List.of(0, 1, 2), List.of(first, second, third));
    return new Replicas(clock, peers(4), () -> Optional.of(map));
  }

  private CompletableFuture<List<Integer>> answer(Read read, Duration after) {
    CompletableFuture<List<Integer>> answer = new CompletableFuture<>();
    clock.schedule(after, () -> answer.complete(read.shards()));
    return answer;
  }

  private Peers peers(int id) {
    return new Peers(id, MEMBERS, clock, network.of(id));
  }
}
