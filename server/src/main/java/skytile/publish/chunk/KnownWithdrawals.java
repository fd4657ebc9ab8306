package skytile.publish.chunk;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.exposure.Rider;
import skytile.exposure.Withdrawals;
import skytile.save.register.RegisterKeeper;

/**
 * A serving node's copy of the withdrawals. Its own register may be behind or damaged, so each
 * look-up checks the copy with a voter, which sends the list only if its own differs. Any thread
 * may call.
 */
public final class KnownWithdrawals {
  /** Asks for the riders up to an exposure, unless they have this mark. */
  public record ReadRiders(long exposureId, long unlessMark)
      implements Request.Query<Optional<MarkedRiders>> {}

  /** Riders, and a hash of them, which is 0 for none. */
  public record MarkedRiders(List<Rider.Carried> riders, long mark) {
    static MarkedRiders of(List<Rider.Carried> riders) {
      return new MarkedRiders(
          riders,
          riders.stream()
              .flatMapToLong(
                  it -> (it.exposureId() + it.rider().label() + ".").chars().asLongStream())
              .reduce(0, (hash, next) -> HashCommon.murmurHash3(hash + next)));
    }
  }

  private record Copy(long mark, Withdrawals withdrawals) {}

  private final ReplicaCalls voters;
  private volatile Copy copy = new Copy(0, Withdrawals.NONE);

  public KnownWithdrawals(ReplicaCalls voters) {

    this.voters = voters;
  }

  public static void serve(Peers peers, RegisterKeeper register) {
    // One register's list only grows, so its length names it.
    var last = new AtomicReference<>(MarkedRiders.of(List.of()));
    peers.handleWhileWanted(
        ReadRiders.class,
        (asked, _) ->
            register
                .riders(asked.exposureId())
                .thenApply(
                    all ->
                        last.updateAndGet(
                            it -> it.riders().size() == all.size() ? it : MarkedRiders.of(all)))
                .thenApply(own -> Optional.of(own).filter(it -> it.mark() != asked.unlessMark())));
  }

  /** Those that hold for a decided exposure. */
  public CompletableFuture<Withdrawals> asOf(long exposureId, ReplicaCalls.Patience patience) {
    Copy known = copy;
    return voters
        .askVoter(patience, new ReadRiders(exposureId, known.mark()))
        .thenApply(other -> other.map(this::keep).orElse(known).withdrawals());
  }

  private Copy keep(MarkedRiders theirs) {
    Copy next = new Copy(theirs.mark(), Withdrawals.of(theirs.riders()));
    copy = next;
    return next;
  }
}
