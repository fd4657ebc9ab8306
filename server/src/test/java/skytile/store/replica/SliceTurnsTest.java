package skytile.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Placement;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.HistoryDigest;
import skytile.save.access.SharedCuts;
import skytile.save.access.SliceService.Follow;
import skytile.save.access.SliceService.Followed;
import skytile.save.files.Rotation;
import skytile.save.ledger.Lineage;
import skytile.world.DirectLinks;
import skytile.world.ManualClock;

/** Node 0 is one of five voters among nine nodes, and node 2 answers after a second. */
class SliceTurnsTest {
  private static final int SLOW = 2;
  private static final Follow REQUEST = new Follow(0, Lineage.NONE, List.of(0), true);
  private static final List<Member> MEMBERS =
      IntStream.range(0, 9).mapToObj(id -> new Member(id, "" + id, 7400, "", true)).toList();
  private static final ClusterMap MAP = Placement.found(new Charter(10, 2, 9, 3), MEMBERS);

  private final ManualClock clock = new ManualClock();
  private final DirectLinks links = new DirectLinks();
  private final List<Integer> asked = new ArrayList<>();
  private final Peers own = MEMBERS.stream().map(it -> node(it.id())).toList().getFirst();
  private final SliceSource source =
      new SliceSource(
          own,
          new ReplicaCalls(clock, own, () -> Optional.of(MAP)),
          new Rotation(clock, own, () -> Optional.of(MAP), Rotation.Settings.USUAL),
          _ -> true);

  @Test
  void aSlowNodeDelaysOneExposureByHalfASecondAndThenMissesItsTurns() {
    List<CompletableFuture<Followed>> answers = new ArrayList<>();
    for (int n = 0; n < 90; n++) {
      answers.add(fetch(10L * (n + 1)));
      clock.advance(Duration.ofMillis(100));
      assertThat(answers.subList(0, Math.max(0, n - 3)))
          .allSatisfy(answer -> assertThat(answer).isCompleted());
    }
    assertThat(asked).containsAll(MAP.shardsByNode().keySet()).containsOnlyOnce(SLOW).hasSize(91);
  }

  @Test
  void atASurveysPaceAVoterCutsItsOwn() {
    for (int id = 1; id <= 20; id++) {
      var _ = fetch(id);
      clock.advance(Duration.ofMillis(200));
    }
    assertThat(asked).containsOnly(0).hasSize(20);
  }

  private CompletableFuture<Followed> fetch(long id) {
    ExposureRecord exposure =
        new ExposureRecord(
            id, 61_000, Band.R, 40_000, new ContentHash(0, id), new Footprint(0, 0, 0), 3);
    return source.fetchLarge(REQUEST, new DecidedExposure(exposure, HistoryDigest.origin(2)));
  }

  private Peers node(int id) {
    Peers peers = new Peers(id, MEMBERS, clock, links.of(id));
    peers.handle(Follow.class, _ -> answer(id));
    peers.handle(SharedCuts.GetSlices.class, _ -> answer(id));
    return peers;
  }

  private CompletableFuture<Followed> answer(int id) {
    asked.add(id);
    CompletableFuture<Followed> slices = new CompletableFuture<>();
    clock.schedule(
        Duration.ofMillis(id == SLOW ? 1000 : 10), () -> slices.complete(new Followed.Trimmed()));
    return slices;
  }
}
