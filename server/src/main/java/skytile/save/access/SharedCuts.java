package skytile.save.access;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.Slice;
import skytile.save.access.HeldExposures.Held;
import skytile.save.access.SliceService.Followed;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Payloads;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Lets any node cut an exposure, with or without a log. The request names it by its digest, a voter
 * says which files that has, and the files' names are their hashes. So no node can give the slices
 * of another history. The control thread owns this.
 */
public final class SharedCuts {
  /** Asks for these shards' slices of one decided exposure. */
  public record GetSlices(Lineage exposure, int bulk, List<Integer> shards)
      implements Request.Saving<Followed> {}

  /** Asks a voter where a decided exposure's bytes lie. */
  public record GetHeld(Lineage exposure) implements Request<HeldExposure> {}

  private final World world;
  private final ReplicaCalls voters;
  private final Payloads payloads;
  private final SliceService slices;
  private final Supplier<Optional<ClusterMap>> map;

  public SharedCuts(
      World world,
      Peers peers,
      ReplicaCalls voters,
      Payloads payloads,
      SliceService slices,
      Supplier<Optional<ClusterMap>> map) {
    this.world = world;
    this.voters = voters;
    this.payloads = payloads;
    this.slices = slices;
    this.map = map;
    peers.handleOnLoop(GetSlices.class, this::answer);
  }

  private CompletableFuture<Followed> answer(GetSlices ask) {
    Charter charter =
        map.get().orElseThrow(() -> new Unavailable("this node has no map yet")).charter();
    Held held =
        new Held(ask.exposure(), ask.bulk(), charter.shards(), () -> cut(charter, ask.exposure()));
    return slices.slices(List.of(held), ask.shards());
  }

  private CompletableFuture<List<Optional<Slice>>> cut(Charter charter, Lineage exposure) {
    return voters
        .askVoter(
            new ReplicaCalls.Patience(Timeouts.SILENT, Timeouts.ANSWER), new GetHeld(exposure))
        .thenCompose(
            held ->
                payloads
                    .exposure(held)
                    .thenCombineAsync(
                        payloads.decision(held),
                        (rows, decision) -> Slicer.cut(charter, rows, decision),
                        world.workers()));
  }
}
