package skytile.match;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.match.Coordinator.Coordinate;
import skytile.match.Coordinator.Outcome;
import skytile.match.Coordinator.OwnerLapsed;
import skytile.match.Mandate.Earlier;
import skytile.save.files.FileName;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Payload;
import skytile.sky.Vector;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * The leader's side of matching at the owners: it gives each exposure to a {@link Coordinator}, and
 * reads none of its rows. The control thread owns this.
 */
public final class OwnerMatching {
  /**
   * An exposure to match.
   *
   * @param hash of its rows
   */
  public record Job(
      long id, String hash, Payload rows, int detections, Footprint footprint, int recipe) {
    public static Job of(HeldExposure held) {
      ExposureRecord saved = held.exposure();
      return new Job(
          saved.id(),
          saved.hash().toString(),
          held.detections(),
          saved.detections(),
          saved.footprint(),
          saved.recipe());
    }

    /** Until it is decoded, it may lie anywhere. */
    public static Job unsaved(FileName name, byte[] file, int detections, int recipe) {
      return new Job(
          name.exposureId(),
          name.toString(),
          new Payload.Inline(file),
          detections,
          new Footprint(0, 0, 180),
          recipe);
    }
  }

  /**
   * Two exposures share an object only if it is within reach of both, which is 15 arcsec at most.
   */
  private static final double MARGIN_ARCSEC = 60;

  private final Scheduler loop;
  private final Peers peers;
  private final Supplier<ClusterMap> map;
  private final OwnerChoice choice;
  private final OwnerPings pings;

  /** The decision that all later ones wait for, or else the last. */
  private CompletableFuture<Matched> foremost = new CompletableFuture<>();

  private int sharedOut;

  public OwnerMatching(
      Scheduler loop, Peers peers, ReplicaCalls replicas, Supplier<ClusterMap> map) {
    this.map = map;
    this.loop = loop;
    this.peers = peers;
    choice = new OwnerChoice(loop, peers.health(), replicas);
    pings = new OwnerPings(loop, peers, lapse -> end(foremost, lapse));
  }

  /** Those that could match now, if every shard has one. */
  public Optional<Owners> owners(int pieceRows) {
    return choice.of(map.get(), pieceRows);
  }

  /** A chain with no exposure yet. */
  public Chain start(Lineage committed, int cuts, Owners owners) {
    return new Chain(
        owners,
        Turn.root(committed, cuts, owners),
        List.of(),
        CompletableFuture.completedFuture(null));
  }

  /**
   * A chain's next exposure. Cancelling the decision stops its work, and that of all later ones.
   */
  public record Link(Chain chain, CompletableFuture<Matched> decision) {}

  /**
   * Consecutive exposures that the same owners match. Those that do not overlap go side by side.
   */
  public final class Chain {
    private final Owners owners;
    private final Turn last;
    private final List<Begun> recent;
    private final CompletableFuture<?> allMatched;

    private Chain(Owners owners, Turn last, List<Begun> recent, CompletableFuture<?> allMatched) {
      this.owners = owners;
      this.last = last;
      this.recent = recent;
      this.allMatched = allMatched;
    }

    public Owners owners() {
      return owners;
    }

    /** Whether the owners may soon forget what an exposure that is not yet committed adds. */
    public boolean isStale(long committed) {
      return recent.stream()
          .filter(one -> one.id() > committed)
          .anyMatch(one -> loop.hasPassed(Overlay.KEPT.dividedBy(2), one.nanos()));
    }

    /**
     * Starts the next exposure.
     *
     * @param committed the chain's start, or one of its exposures
     */
    public Link then(Job job, Lineage committed) {
      Lineage base = baseFor(committed);
      List<Begun> since = recent.stream().filter(one -> one.id() > base.exposureId()).toList();
      Mandate mandate =
          new Mandate(
              last.then(job.id(), job.hash(), job.recipe()),
              owners,
              base,
              last.exposureId(),
              since.stream()
                  .map(Begun::exposure)
                  .filter(one -> overlap(one.footprint(), job.footprint()))
                  .toList(),
              job.recipe());
      CompletableFuture<Matched> decision = send(mandate, job, allMatched);
      Begun own =
          new Begun(new Earlier(mandate.turn(), job.footprint()), committed, loop.nanoTime());
      return new Link(
          new Chain(
              owners,
              mandate.turn(),
              Stream.concat(since.stream(), Stream.of(own)).toList(),
              decision),
          decision);
    }

    /**
     * What was committed when the oldest exposure under way was begun. So an owner's appends may
     * trail the log by the pipeline's length before they hold it up, and its overlay is bounded.
     */
    private Lineage baseFor(Lineage committed) {
      return recent.stream()
          .filter(one -> one.id() > committed.exposureId())
          .map(Begun::committedThen)
          .findFirst()
          .orElse(committed);
    }
  }

  private record Begun(Earlier exposure, Lineage committedThen, long nanos) {
    long id() {
      return exposure.turn().exposureId();
    }
  }

  private static boolean overlap(Footprint a, Footprint b) {
    return Vector.of(a.ra(), a.dec()).separationArcsec(Vector.of(b.ra(), b.dec()))
        <= (a.radiusDeg() + b.radiusDeg()) * 3600 + MARGIN_ARCSEC;
  }

  /** An exposure that is alone stays here, where its rows are. A backlog is shared out. */
  private CompletableFuture<Matched> send(Mandate mandate, Job job, CompletableFuture<?> before) {
    List<Integer> coordinators = coordinators(mandate.owners());
    int node =
        before.isDone() || job.rows() instanceof Payload.InLog
            ? peers.self()
            : coordinators.get(Math.floorMod(sharedOut++, coordinators.size()));
    CompletableFuture<Outcome> call =
        peers.call(node, new Coordinate(mandate, job.rows(), job.detections()));
    CompletableFuture<Matched> decision = new CompletableFuture<>();
    // Only now is a delay or a failure this exposure's own, and not an earlier one's.
    Futures.listen(
        loop,
        before,
        _ -> {
          Duration patience =
              Timeouts.SLOW.plus(Barrier.graceFor(job.detections()).multipliedBy(2));
          foremost = decision;
          pingWhileOpen(decision, mandate.owners(), OwnerPings.LAG);
          Futures.listen(
              loop,
              Futures.within(loop, patience, call, () -> "its decision has not come"),
              outcome -> end(decision, outcome),
              failure ->
                  end(decision, new OwnerLapsed(node, String.valueOf(failure.getMessage()))));
        },
        decision::completeExceptionally);
    Futures.listen(
        decision,
        _ -> {},
        _ -> {
          call.cancel(false);
          mandate.owners().nodes().forEach(owner -> abandon(owner, mandate.turn()));
        });
    return decision;
  }

  /**
   * Voters already store and slice every row, so they are spared where most owners have no vote.
   */
  private List<Integer> coordinators(Owners owners) {
    List<Integer> all = owners.nodes();
    List<Integer> voters = map.get().voters();
    List<Integer> others = all.stream().filter(node -> !voters.contains(node)).toList();
    return 2 * others.size() > all.size() ? others : all;
  }

  private void end(CompletableFuture<Matched> decision, Outcome outcome) {
    switch (outcome) {
      case Matched matched -> decision.complete(matched);
      case OwnerLapsed(int node, String why) -> {
        if (!decision.isDone()) {
          choice.rest(node);
          decision.completeExceptionally(
              new Unavailable("matching goes on without node " + node + " for a while: " + why));
        }
      }
    }
  }

  /**
   * The first pings must come as soon as a lag could count. An owner that stops after each decision
   * is then found early in its pause, however short that is.
   */
  private void pingWhileOpen(CompletableFuture<Matched> decision, Owners owners, Duration after) {
    Futures.unlessDone(
        loop,
        after,
        decision,
        () -> {
          pings.pingAll(owners.nodes(), lapse -> end(decision, lapse));
          pingWhileOpen(decision, owners, Timeouts.HEARTBEAT);
        });
  }

  private void abandon(int owner, Turn turn) {
    var _ = peers.call(owner, new ShareService.Abandon(turn), Timeouts.ANSWER);
  }
}
