package skytile.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Placement;

class HazardsTest {
  @Test
  void aZoneWithMostVotesIsNamedWhileAShardMovesWithinIt() {
    List<Member> members =
        IntStream.range(0, 5)
            .mapToObj(id -> new Member(id, "host" + id, 7400, "abccc".substring(id, id + 1), true))
            .toList();
    ClusterMap map =
        Placement.found(new Charter(10, 2, 1, 3), members)
            .withPlacement(List.of(0, 1, 2, 3, 4), List.of(List.of(0, 1, 2, 3)));

    assertThat(Hazards.zoneWithTooManyVotes(map).orElse(""))
        .contains("Zone c has 3 of the 5 votes", "could lose exposures");
  }
}
