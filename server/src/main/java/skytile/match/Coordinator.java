package skytile.match;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import skytile.association.Association;
import skytile.association.Fit;
import skytile.association.KnownObjects;
import skytile.association.Seam;
import skytile.association.Split;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.exposure.Exposure;
import skytile.limit.BulkWork;
import skytile.match.ShareService.Conclude;
import skytile.match.ShareService.Measure;
import skytile.match.ShareService.MeasureAgain;
import skytile.match.ShareService.Settle;
import skytile.save.ledger.Payload;
import skytile.save.ledger.Payloads;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Leads one exposure through its owners: it splits the rows, fits the calibration, decides the seam
 * and packs the decision. Any node can, so the nodes take turns.
 */
public final class Coordinator {
  /** Asks for an exposure's decision. */
  public record Coordinate(Mandate mandate, Payload rows, int detections)
      implements Request.Saving<Outcome> {}

  /** The decision, or whom to do without next time. */
  public sealed interface Outcome permits Matched, OwnerLapsed {}

  /** An owner refused or lagged. */
  public record OwnerLapsed(int node, String why) implements Outcome {}

  private final World world;
  private final Peers peers;
  private final Mandate mandate;
  private final Requester requester;
  private final Exposure exposure;
  private final List<Integer> owners;
  private final Split.Tiling tiling;
  private final Split split;
  private final List<Integer> withPieces;
  private final Barrier barrier;

  private Coordinator(
      World world, Peers peers, Mandate mandate, Requester requester, Exposure exposure) {
    this.world = world;
    this.peers = peers;
    this.mandate = mandate;
    this.requester = requester;
    this.exposure = exposure;
    owners = mandate.owners().nodes();
    tiling = mandate.owners().tiling();
    split =
        Association.prepare(
                exposure, mandate.owners().charter().matchRadiusArcsec(), mandate.recipe())
            .split(tiling, mandate.owners().pieceRows());
    withPieces = owners.stream().filter(node -> rowsOf(node) > 0).toList();
    barrier = new Barrier(world.loop(), owners.stream().mapToInt(this::rowsOf).max().orElse(0));
  }

  public static void serve(World world, Peers peers, Payloads payloads) {
    peers.handleWhileWanted(
        Coordinate.class,
        (call, requester) ->
            BulkWork.decideInPart(
                call.detections(),
                Runnable::run,
                () -> {
                  Mandate mandate = call.mandate();
                  var ready =
                      payloads
                          .exposure(mandate.turn().exposureId(), call.detections(), call.rows())
                          .thenApplyAsync(
                              rows -> new Coordinator(world, peers, mandate, requester, rows),
                              world.workers());
                  return inTime(world, mandate, call.detections(), ready)
                      .thenCompose(Coordinator::run);
                }));
  }

  /**
   * The leader cannot tell a slow coordinator from a cold field, so each times its own steps, if
   * there is another to turn to.
   */
  private static <T> CompletableFuture<T> inTime(
      World world, Mandate mandate, int rows, CompletableFuture<T> step) {
    return mandate.owners().nodes().size() == 1
        ? step
        : Futures.within(
            world.loop(),
            Barrier.graceFor(rows).multipliedBy(2),
            step,
            () -> "it is slow to coordinate");
  }

  private int rowsOf(int node) {
    return split.rowsOf(owners.indexOf(node));
  }

  private CompletableFuture<Outcome> run() {
    boolean isAlone = withPieces.size() == 1 && mandate.owners().charter().replicas() > 1;
    return askPieces(
            node -> new Measure(mandate, split.piecesOf(owners.indexOf(node)), isAlone),
            split::seam)
        .thenCompose(this::calibrate)
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof Barrier.Lapsed lapse
                    ? CompletableFuture.completedFuture(
                        new OwnerLapsed(lapse.node, String.valueOf(lapse.getMessage())))
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Most exposures need no shift. So the owners settle under that guess while they measure again,
   * which saves a round trip, and settle once more if it was wrong.
   */
  private CompletableFuture<Outcome> calibrate(Seam seam) {
    var fitted = askPieces(_ -> new MeasureAgain(mandate.turn(), seam.trial()), seam::fit);
    Optional<Fit> guess = seam.guess();
    var early = guess.map(likely -> settle(seam, likely, true));
    return fitted.thenCompose(
        fit -> {
          boolean byGuess = guess.filter(fit::isSameAs).isPresent();
          return (byGuess ? early.orElseThrow() : settle(seam, fit, false))
              .thenCompose(outcome -> conclude(outcome, byGuess));
        });
  }

  private CompletableFuture<Seam.Outcome> settle(Seam seam, Fit fit, boolean isGuess) {
    return askPieces(
        _ -> new Settle(mandate.turn(), fit, isGuess), settled -> seam.settle(fit, settled));
  }

  /** The next exposure waits only for these calls, so they leave before the decision is packed. */
  private CompletableFuture<Outcome> conclude(Seam.Outcome outcome, boolean byGuess) {
    List<KnownObjects> added = tiling.byOwner(outcome.addedBySeam());
    return ask(
            owners,
            node ->
                new Conclude(
                    mandate.turn(), rowsOf(node) > 0, byGuess, added.get(owners.indexOf(node))))
        .thenCombine(step(() -> Matched.of(exposure, outcome.decision())), (_, matched) -> matched);
  }

  /** Gives the next step an answer for each piece, in the order of the split. */
  private <A, T> CompletableFuture<T> askPieces(
      IntFunction<Request<List<A>>> request, Function<List<A>, T> next) {
    return ask(withPieces, request)
        .thenCompose(
            answers -> step(() -> next.apply(answers.stream().flatMap(List::stream).toList())));
  }

  private <T> CompletableFuture<T> step(Supplier<T> work) {
    return inTime(
        world, mandate, exposure.size(), CompletableFuture.supplyAsync(work, world.workers()));
  }

  private <R> CompletableFuture<List<R>> ask(List<Integer> nodes, IntFunction<Request<R>> request) {
    return requester.awaits(
        world.loop(), barrier.ask(nodes, node -> peers.call(node, request.apply(node))));
  }
}
