package skytile.store.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.save.access.SliceService.Follow;
import skytile.save.access.SliceService.Followed;
import skytile.save.files.Rotation;
import skytile.save.ledger.Lineage;
import skytile.world.DirectLinks;
import skytile.world.Futures;
import skytile.world.ManualClock;

/** Node 0 is a voter whose log is behind that of node 1. */
class SliceSourceTest {
  private static final Follow REQUEST = new Follow(0, Lineage.NONE, List.of(0), false);
  private static final Followed SLICES =
      new Followed.Slices(Lineage.unstamped(1), List.of(List.of()));
  private static final List<Member> MEMBERS =
      List.of(new Member(0, "0", 7400, "", true), new Member(1, "1", 7400, "", true));
  private static final ClusterMap MAP =
      new ClusterMap(
          1, new Charter(10, 2, 1, 2), MEMBERS, List.of(0, 1), List.of(List.of(0, 1)), 0);

  private final ManualClock clock = new ManualClock();
  private final DirectLinks links = new DirectLinks();
  private final Peers own = peers(0);
  private boolean ownLogIsLed = true;
  private boolean ownLogHasIt;

  private int transfers;
  private final ReplicaCalls replicas = new ReplicaCalls(clock, own, () -> Optional.of(MAP));
  private final SliceSource source =
      new SliceSource(
          own,
          replicas,
          new Rotation(clock, own, () -> Optional.of(MAP), Rotation.Settings.USUAL),
          _ -> ownLogIsLed);

  @BeforeEach
  void serve() {
    own.handle(
        Follow.class, _ -> ownLogHasIt ? completedFuture(SLICES) : Futures.unavailable("behind"));
    peers(1)
        .handle(
            Follow.class,
            _ -> {
              transfers++;
              CompletableFuture<Followed> slices = new CompletableFuture<>();
              clock.schedule(Duration.ofSeconds(10), () -> slices.complete(SLICES));
              return slices;
            });
  }

  @Test
  void aVoterWhoseLogIsLedLeavesItsLinkToTheFiles() {
    for (int tries = 0; tries < 21; tries++) {
      assertThat(fetchFor(3)).isCompletedExceptionally();
    }
    ownLogHasIt = true;

    assertThat(fetchFor(0)).isCompletedWithValue(SLICES);
    assertThat(transfers).isZero();
  }

  @Test
  void aNarrowLinkIsWaitedForOnceTheLogHasStopped() {
    assertThat(fetchFor(3)).isCompletedExceptionally();
    ownLogIsLed = false;
    assertThat(fetchFor(11)).isCompletedWithValue(SLICES);
  }

  private CompletableFuture<Followed> fetchFor(int seconds) {
    CompletableFuture<Followed> followed = source.fetch(REQUEST);
    clock.advance(Duration.ofSeconds(seconds));
    return followed;
  }

  private Peers peers(int id) {
    return new Peers(id, MEMBERS, clock, links.of(id));
  }
}
