package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.LinkTrials;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Placement;
import skytile.world.DirectLinks;
import skytile.world.ManualClock;

class BothWaysTest {
  /** Every trial passes, so no socket is touched. */
  @Test
  void aReaderOnANarrowLineDoesNotKeepTheInwardLinkFromBeingTried() {
    ManualClock clock = new ManualClock();
    DirectLinks links = new DirectLinks();
    List<Member> members =
        IntStream.range(0, 3).mapToObj(id -> new Member(id, "" + id, 7400, "", true)).toList();
    List<Peers> nodes =
        members.stream().map(it -> new Peers(it.id(), members, clock, links.of(it.id()))).toList();
    ClusterMap map = Placement.found(new Charter(10, 2, 4, 3), members);
    links.narrow(1, 0.1);
    links.narrow(2, 0.1);
    List<Integer> sentTo = new ArrayList<>();
    nodes
        .get(1)
        .handle(
            LinkTrials.TryLink.class,
            asked -> {
              sentTo.add(asked.to());
              return CompletableFuture.completedFuture(asked.bytes());
            });

    new OwnLink(clock, nodes.getFirst(), () -> Optional.of(map))
        .consider(List.of(new OwnLink.Starved(250_000, null)), Collections.singletonList(null));
    clock.advance(Duration.ofSeconds(1));

    assertThat(sentTo).containsExactly(0);
  }
}
