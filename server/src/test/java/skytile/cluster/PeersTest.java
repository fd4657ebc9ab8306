package skytile.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skytile.world.Futures;
import skytile.world.Invariants;
import skytile.world.Scheduler;

class PeersTest {
  public record Probe() implements Request<Boolean> {}

  private final List<Throwable> stops = new ArrayList<>();
  private final Scheduler loop =
      new Scheduler() {
        @Override
        public long nanoTime() {
          return 0;
        }

        @Override
        public long currentTimeMillis() {
          return 0;
        }

        @Override
        public void schedule(Duration delay, Runnable task) {}

        @Override
        public void execute(Runnable task) {
          try {
            task.run();
          } catch (RuntimeException bug) {
            stops.add(bug);
          }
        }
      };
  private final Peers peers = new Peers(0, List.of(), loop, new NoNetwork());

  @Test
  void anInvariantThatBreaksInTheControlThreadsStateStopsTheNode() {
    peers.handleOnLoop(Probe.class, _ -> broken());
    assertThat(peers.call(0, new Probe())).isCompletedExceptionally();
    assertThat(stops).singleElement().isInstanceOf(Invariants.Broken.class);
  }

  @Test
  void oneThatBreaksInAReadFailsOnlyItsRequest() {
    peers.handleWhileWanted(Probe.class, (_, _) -> broken());
    assertThat(peers.call(0, new Probe())).isCompletedExceptionally();
    assertThat(stops).isEmpty();
  }

  @Test
  void aPassingFaultStopsNothing() {
    peers.handleOnLoop(Probe.class, _ -> Futures.unavailable("the disk failed a read"));
    assertThat(peers.call(0, new Probe())).isCompletedExceptionally();
    assertThat(stops).isEmpty();
  }

  @Test
  void aRequesterThatIsKeptHoldsNoReply() {
    List<Requester> kept = new ArrayList<>();
    peers.handleWhileWanted(
        Probe.class, (_, asker) -> CompletableFuture.completedFuture(kept.add(asker)));
    WeakReference<Object> reply = new WeakReference<>(peers.call(0, new Probe()));
    System.gc();
    assertThat(reply.get()).isNull();
    assertThat(kept).singleElement().matches(Requester::hasLeft);
  }

  private static CompletableFuture<Boolean> broken() {
    Invariants.check(false, "a probe is never sent");
    return CompletableFuture.completedFuture(true);
  }
}
