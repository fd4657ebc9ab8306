package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.save.ledger.Lineage;
import skytile.store.Region;
import skytile.store.layer.Run;
import skytile.store.replica.RunCopy;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.replica.ShardRuns;
import skytile.world.Futures;

class GatheredOffersTest {
  private static final int NONE = -1;
  private static final byte[] FULL = new byte[Offer.MESSAGE_BYTES];

  /** Each shard fills an offer, and comes from the node of its number. */
  private record Source(int withLargeRun, int failing) implements ShardCopy.Source {
    @Override
    public CompletableFuture<Optional<ShardRuns.Offered>> offer(ShardRuns.OfferRuns wanted) {
      int shard = wanted.shards().getFirst();
      List<Offer.OfferedRun> runs =
          shard == withLargeRun ? List.of(run(new byte[0]), run(FULL)) : List.of(run(FULL));
      var offer = new Offer(0, 1, List.of(new Offer.Lot(shard, Lineage.NONE, runs, List.of())));
      return shard == failing
          ? Futures.unavailable("down")
          : CompletableFuture.completedFuture(Optional.of(new ShardRuns.Offered(shard, offer)));
    }

    private static Offer.OfferedRun run(byte[] enclosed) {
      return new Offer.OfferedRun(
          new Run.Label(1, 2, FULL.length, 0, 0, Region.ofExposures(0, 1)), enclosed);
    }

    @Override
    public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
      throw new AssertionError();
    }

    @Override
    public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
      throw new AssertionError();
    }

    ShardRuns.Offered askFor(int shards) {
      var wanted = new ShardRuns.OfferRuns(IntStream.range(0, shards).boxed().toList(), 0, 1);
      return RunCopy.ask(this, wanted).join().orElseThrow();
    }
  }

  @Test
  void fullOffersShareACommitAsFarAsMemoryAllows() {
    assertThat(new Source(NONE, NONE).askFor(3).offer().shards()).containsExactly(0, 1, 2);
    assertThat(new Source(NONE, NONE).askFor(4096).offer().bytesIfAllEnclosed())
        .isBetween(3L * FULL.length, Runtime.getRuntime().maxMemory() / 100);
  }

  @Test
  void allRunsThatAreLeftToReadAreOnTheNodeThatIsNamed() {
    ShardRuns.Offered offered = new Source(1, NONE).askFor(3);
    assertThat(offered.offer().shards()).containsExactly(0, 1);
    assertThat(offered.node()).isOne();
  }

  @Test
  void aFailureKeepsWhatHasCome() {
    assertThat(new Source(NONE, 2).askFor(4).offer().shards()).containsExactly(0, 1);
  }
}
