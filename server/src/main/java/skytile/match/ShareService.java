package skytile.match;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.association.Calibration;
import skytile.association.Fit;
import skytile.association.KnownObjects;
import skytile.association.Piece;
import skytile.association.Share;
import skytile.cluster.Charter;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.cluster.Timeouts;
import skytile.limit.BulkWork;
import skytile.sky.Cone;
import skytile.store.replica.AnchorService.Patches;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * An owner's side of matching. Every answer is a function of its {@link Turn} and its arguments.
 * What is kept between the calls only saves work: an owner that has lost it refuses.
 */
public final class ShareService {
  /**
   * Brings the owner's pieces. It is answered once the exposures that it overlaps are concluded.
   *
   * @param timesItself no other owner has pieces, so none would show that this one lags
   */
  public record Measure(Mandate mandate, List<Piece> pieces, boolean timesItself)
      implements Request.Saving<List<Piece.Measured>> {}

  /** Asks for the calibration's second pass. */
  public record MeasureAgain(Turn turn, Calibration.Trial trial)
      implements Request.Saving<List<Calibration.Shifted>> {}

  /** Asks for the verdicts, under the true fit or under the turn's one guess at it. */
  public record Settle(Turn turn, Fit fit, boolean isGuess)
      implements Request.Saving<List<Piece.Settled>> {}

  /**
   * Brings what the seam adds to the owner's objects. Every owner gets one.
   *
   * @param hadPieces if not, the exposure adds nothing else
   * @param byGuess which of the owner's verdicts stand
   */
  public record Conclude(Turn turn, boolean hadPieces, boolean byGuess, KnownObjects added)
      implements Request.Saving<Boolean> {}

  /** Says that no more calls will come. */
  public record Abandon(Turn turn) implements Request<Boolean> {}

  /** A share between its calls. It holds its memory until {@code end} completes. */
  private record Open(
      Share.Measured share,
      CompletableFuture<KnownObjects> guessed,
      CompletableFuture<KnownObjects> fitted,
      CompletableFuture<Void> end) {
    CompletableFuture<KnownObjects> added(boolean byGuess) {
      return byGuess ? guessed : fitted;
    }
  }

  /** The exposure to read the shards as of, and what the later ones that matter add. */
  private record Past(
      long asOf, List<Cone> unsettled, CompletableFuture<List<KnownObjects>> added) {}

  private final World world;
  private final int self;
  private final Shards shards;
  private final int memoryMib;
  private final Overlay overlay;
  private final Map<Turn, Open> open = new ConcurrentHashMap<>();

  public ShareService(World world, Peers peers, Shards shards, int memoryMib) {
    this.world = world;
    this.self = peers.self();
    this.shards = shards;
    this.memoryMib = memoryMib;
    overlay = new Overlay(world.loop());
    peers.handleWhileWanted(Measure.class, this::measure);
    peers.handle(
        MeasureAgain.class,
        call -> step(call.turn(), kept -> kept.share().measureAgain(call.trial())));
    peers.handle(Settle.class, call -> step(call.turn(), kept -> settle(call, kept)));
    peers.handle(Conclude.class, this::conclude);
    peers.handle(Abandon.class, call -> close(call.turn()));
  }

  private CompletableFuture<List<Piece.Measured>> measure(Measure call, Requester requester) {
    Turn turn = call.mandate().turn();
    long rows = call.pieces().stream().mapToLong(piece -> piece.rows().size()).sum();
    CompletableFuture<List<Piece.Measured>> answer = new CompletableFuture<>();
    CompletableFuture<Void> work =
        BulkWork.decideInPart(
            rows,
            world.workers(),
            () ->
                requester
                    .awaits(world.loop(), measured(call, rows, requester))
                    .thenCompose(
                        share -> {
                          CompletableFuture<Void> end = keep(turn, share);
                          answer.complete(share.answers());
                          return end;
                        }));
    Futures.listen(work, _ -> {}, answer::completeExceptionally);
    return answer;
  }

  private CompletableFuture<Share.Measured> measured(Measure call, long rows, Requester requester) {
    Mandate mandate = call.mandate();
    Charter charter = mandate.owners().charter();
    Share share = new Share(call.pieces(), charter.matchRadiusArcsec(), mandate.recipe());
    Map<Integer, Patches> own = NearbyObjects.byShard(charter, share.area());
    own.keySet().removeIf(shard -> mandate.owners().ofShard().get(shard) != self);
    Past past = pastOf(mandate);
    NearbyObjects.Tiles tiles =
        (patches, limit) ->
            Futures.all(
                patches.values().stream()
                    .map(
                        one ->
                            shards.read(
                                one.shard(),
                                past.asOf(),
                                requester,
                                world.readers(),
                                store -> store.objects(one.area(), past.asOf(), limit)))
                    .toList());
    CompletableFuture<Share.Loaded> loaded =
        new NearbyObjects(
                charter,
                share::thinned,
                world.workers(),
                tiles,
                NearbyObjects.Room.at(memoryMib, rows))
            .read(own)
            .thenApplyAsync(
                stored -> {
                  if (!shards.register().continues(mandate.committed())) {
                    throw new Unavailable("node " + self + " holds another history");
                  }
                  return share.load(stored, past.unsettled());
                },
                world.readers());
    if (call.timesItself()) {
      Duration limit = Timeouts.SILENT.plus(Barrier.graceFor(rows));
      var _ = Futures.within(world.loop(), limit, loaded, () -> "it is slow to read its shards");
    }
    // Or an entry that is never concluded would keep the objects in memory.
    return loaded.thenCombineAsync(
        requester.awaits(world.loop(), past.added()), Share.Loaded::measure, world.workers());
  }

  /**
   * Reads as late as the shards allow, since going back within a run costs its histories. It is one
   * step, so that no other call drops an entry that this one is about to need.
   */
  private synchronized Past pastOf(Mandate mandate) {
    List<Integer> ownerOfShard = mandate.owners().ofShard();
    long applied =
        IntStream.range(0, ownerOfShard.size())
            .filter(shard -> ownerOfShard.get(shard) == self)
            .mapToLong(shards::applied)
            .min()
            .orElse(0);
    // A call with other owners may have dropped more. That is committed, so the read waits for it.
    long dropped = overlay.dropThrough(applied);
    long asOf = Math.clamp(dropped, mandate.committed().exposureId(), mandate.after());
    List<Mandate.Earlier> since =
        mandate.overlapping().stream().filter(one -> one.turn().exposureId() > asOf).toList();
    return new Past(
        asOf,
        since.stream().map(one -> one.footprint().cone()).toList(),
        Futures.all(
            since.stream()
                .map(one -> overlay.of(one.turn()))
                .flatMap(added -> Stream.of(added.byOwner(), added.bySeam()))
                .toList()));
  }

  private CompletableFuture<Void> keep(Turn turn, Share.Measured share) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    if (open.putIfAbsent(
            turn, new Open(share, new CompletableFuture<>(), new CompletableFuture<>(), end))
        != null) {
      return completedFuture(null); // the call came twice
    }
    Futures.whenDone(end, () -> open.remove(turn));
    Futures.unlessDone(world.loop(), Timeouts.SLOW, end, () -> end.complete(null));
    return end;
  }

  private Open kept(Turn turn) {
    Open found = open.get(turn);
    if (found == null) {
      throw new Unavailable(
          "node %s has not measured exposure %s".formatted(self, turn.exposureId()));
    }
    return found;
  }

  private <T> CompletableFuture<T> step(Turn turn, Function<Open, T> work) {
    return CompletableFuture.supplyAsync(() -> work.apply(kept(turn)), world.workers());
  }

  /** What it adds is worked out while the coordinator decides the seam. */
  private List<Piece.Settled> settle(Settle call, Open kept) {
    Share.Settled settled = kept.share().settle(call.fit());
    var _ =
        kept.added(call.isGuess())
            .completeAsync(() -> settled.added(call.turn().exposureId()), world.workers());
    return settled.answers();
  }

  private CompletableFuture<Boolean> conclude(Conclude call) {
    Overlay.Added added = overlay.of(call.turn());
    var own =
        call.hadPieces()
            ? kept(call.turn()).added(call.byGuess())
            : completedFuture(KnownObjects.NONE);
    Futures.listen(own, added.byOwner()::complete, added.byOwner()::completeExceptionally);
    // A coordinator of 4.1 names no exposure, and one of recipe 4 may come to read this.
    added.bySeam().complete(call.added().seenIn(call.turn().exposureId()));
    return close(call.turn());
  }

  private CompletableFuture<Boolean> close(Turn turn) {
    Optional.ofNullable(open.get(turn)).ifPresent(share -> share.end().complete(null));
    return completedFuture(true);
  }
}
