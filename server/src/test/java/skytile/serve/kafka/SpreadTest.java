package skytile.serve.kafka;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.world.KnownBug;

class SpreadTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 9})
  void nodesGetEqualSharesAndMembersSpanThemUnderRangeAndRoundRobin(int nodes) {
    for (int count : List.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 12, 15, 16, 20, 24, 32, 48, 64, 128, 256)) {
      List<Integer> places = placesOf(count, nodes);
      String shape = "%s on %s nodes".formatted(places, nodes);
      assertThat(places).allMatch(it -> it >= 0 && it < nodes);
      assertThat(places.stream().collect(groupingBy(it -> it, counting())).values())
          .as(shape)
          .hasSize(Math.min(count, nodes))
          .allMatch(it -> it == count / nodes || it == Math.ceilDiv(count, nodes));
      for (int partition = 1; partition < count; partition++) {
        assertThat(places.get(partition)).as(shape).isNotEqualTo(places.get(partition - 1));
      }
      for (int members = 2; members <= count / 2; members++) {
        if (members <= 4 || count % members == 0) {
          assertThat(fewestNodesOfAMember(places, members))
              .as("%s members of %s", members, shape)
              .isGreaterThan(1);
        }
      }
    }
  }

  /** Beside neighbours, Kafka's uniform assignor gives these pairs as four members join. */
  @Test
  void membersOfTheNewProtocolSpanThreeNodesWithEightPartitions() {
    List<Integer> places = placesOf(8, 3);
    assertThat(places.get(2)).isNotIn(places.get(6), places.get(7));
    assertThat(places.get(7)).isNotIn(places.get(3), places.get(4));
  }

  /** Nodes that disagreed, as in a rolling upgrade, would send a consumer back and forth. */
  @Test
  void everyReleaseGetsTheSameOutcome() {
    assertThat(placesOf(8, 3)).containsExactly(1, 0, 2, 0, 2, 1, 0, 1);
    assertThat(placesOf(12, 5)).containsExactly(4, 0, 3, 2, 1, 2, 1, 4, 0, 3, 0, 1);
  }

  /** A sticky assignor takes any one of a member's three when a fourth member joins. */
  @Test
  @KnownBug(value = "round-robin-member-waits-for-a-frozen-node", fails = "what a member keeps")
  void aMemberSpansNodesWithWhateverAStickyAssignorLeavesIt() {
    List<Integer> places = placesOf(8, 3);
    assertThat(List.of(places.get(0), places.get(3), places.get(6)))
        .as("what a member keeps")
        .doesNotHaveDuplicates();
  }

  private static long fewestNodesOfAMember(List<Integer> places, int members) {
    return IntStream.range(0, members)
        .mapToLong(
            first ->
                IntStream.iterate(first, it -> it < places.size(), it -> it + members)
                    .map(places::get)
                    .distinct()
                    .count())
        .min()
        .orElseThrow();
  }

  private static List<Integer> placesOf(int count, int nodes) {
    return IntStream.range(0, count).mapToObj(it -> Spread.placeOf(it, count, nodes)).toList();
  }
}
