package skytile.match;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.PackedObjects;
import skytile.association.SearchArea;
import skytile.cluster.Peers;
import skytile.cluster.Requester;
import skytile.cluster.Timeouts;
import skytile.exposure.Exposure;
import skytile.limit.BulkWork;
import skytile.match.Additions.GetAdditions;
import skytile.save.files.FileName;
import skytile.save.files.Home;
import skytile.save.files.QuorumWrites;
import skytile.save.ledger.Payloads;
import skytile.save.ledger.Stored;
import skytile.sky.Ranges;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Matches whole batches. Every node can, and the leader shares them out.
 *
 * <p>A batch's objects are those of the tiles as of a committed exposure, plus the {@link
 * Additions} of the batches since. Reading the rows and the tiles waits for no other batch. So
 * between two batches that overlap there is at most the rule itself, and one message.
 *
 * <p>In a row of fields, what a batch adds at one edge hardly depends on what it gets at the other.
 * So it gives the next batch a guess, and then there is only the message that bears that out.
 *
 * <p>It is safe because the answer is a function of the request: a replica answers as of the named
 * exposure or refuses, and a key names one try of one batch, whose decisions the leader logs first
 * or else drops together with these. Any thread may use it.
 */
public final class Matcher {
  /** It outlasts a pause to collect garbage. */
  private static final Duration GRACE = Timeouts.HEARTBEAT.multipliedBy(2);

  /** Several times what a row takes. */
  private static final Duration GRACE_A_ROW = Duration.ofNanos(4000);

  /** Batches are near each other if they reach into one cell of this order, 3.4 arcmin wide. */
  private static final int NEARNESS_ORDER = 10;

  private final World world;
  private final Peers peers;
  private final Payloads payloads;
  private final Proposals proposals;
  private final QuorumWrites writes;
  private final Additions additions;

  public Matcher(
      World world, Peers peers, Payloads payloads, Proposals proposals, QuorumWrites writes) {
    this.writes = writes;
    this.world = world;
    this.peers = peers;
    this.payloads = payloads;
    this.proposals = proposals;
    additions = new Additions(world, peers);
    peers.handleWhileWanted(
        MatchBatch.class,
        (batch, requester) -> new Run(batch, requester, true, Optional.empty()).start());
  }

  /** How long a node may take over so many rows before another is asked too. */
  static Duration graceFor(long rows) {
    return GRACE.plus(GRACE_A_ROW.multipliedBy(rows));
  }

  /**
   * How long one step may take before its node is given up, which wastes more than asking twice.
   */
  public static Duration stepLimit(long rows) {
    return graceFor(rows).multipliedBy(3).dividedBy(2);
  }

  /**
   * Matches a batch for this node itself, however long that takes. Cancelling it stops the work.
   *
   * @param field objects as of the batch's committed exposure, which may spare it the tiles
   */
  public CompletableFuture<MatchOutcome> match(MatchBatch batch, Optional<ReadyField> field) {
    CompletableFuture<MatchOutcome> result = new CompletableFuture<>();
    Futures.listen(
        new Run(batch, result::isDone, false, field).start(),
        result::complete,
        result::completeExceptionally);
    return result;
  }

  /** One batch on its way. */
  private final class Run {
    private final MatchBatch batch;
    private final Requester requester;
    private final boolean isTimed;
    private final Optional<ReadyField> field;
    private final Additions.Entry entry;
    private final CompletableFuture<MatchOutcome> answer = new CompletableFuture<>();
    private final Queue<CompletableFuture<Void>> steps = new ConcurrentLinkedQueue<>();

    Run(MatchBatch batch, Requester requester, boolean isTimed, Optional<ReadyField> field) {
      this.batch = batch;
      this.requester = requester;
      this.isTimed = isTimed;
      this.field = field;
      entry = additions.begin(batch.key(), answer);
    }

    CompletableFuture<MatchOutcome> start() {
      var rows =
          batch.exposures().stream()
              .map(one -> payloads.exposure(one.id(), one.detections(), one.payload()))
              .toList();
      var read = Futures.all(rows);
      mustEndInTime(read);
      Futures.listen(read.thenCompose(this::inTurnForMemory), _ -> {}, this::fail);
      return answer;
    }

    private void fail(Throwable why) {
      entry.fail(why);
      answer.completeExceptionally(why);
    }

    private CompletableFuture<Void> inTurnForMemory(List<Exposure> exposures) {
      return BulkWork.decide(
          exposures.stream().mapToLong(Exposure::size).sum(),
          this::work,
          () -> {
            var ruled =
                requester.awaits(world.loop(), rule(prepare(exposures))).thenAccept(this::finish);
            Futures.listen(ruled, _ -> {}, this::fail);
            return ruled.exceptionallyCompose(_ -> stepsEnded());
          });
    }

    /** A step cannot be stopped, and holds its memory though the batch has been given up. */
    private CompletableFuture<Void> stepsEnded() {
      CompletableFuture<Void> step = steps.poll();
      return step == null ? completedFuture(null) : step.thenCompose(_ -> stepsEnded());
    }

    private List<Association> prepare(List<Exposure> exposures) {
      double radius = batch.charter().matchRadiusArcsec();
      return IntStream.range(0, exposures.size())
          .mapToObj(
              at ->
                  Association.prepare(
                      exposures.get(at), radius, batch.exposures().get(at).recipe()))
          .toList();
    }

    private CompletableFuture<Ruling> rule(List<Association> prepared) {
      Association first = prepared.getFirst();
      if (prepared.size() == 1
          && batch.earlier().isEmpty()
          && field.filter(ready -> ready.serves(first)).isPresent()) {
        entry.reach.complete(SearchArea.of(Ranges.wholeSky()));
        Ruling ruling = new Ruling();
        ruling.add(first, first.judge(field.orElseThrow().objects()));
        return completedFuture(ruling);
      }
      ExposureBatch all = new ExposureBatch(batch.charter(), prepared);
      SearchArea reach = all.area().coarsened(NEARNESS_ORDER);
      entry.reach.complete(reach);
      CompletableFuture<KnownObjects> known =
          proposals.read(all, batch.committed(), this::work, requester);
      if (batch.earlier().isEmpty()) {
        return known.thenApplyAsync(all::judge, this::work);
      }
      // The oldest come first, so they are added in while the last is awaited.
      for (MatchBatch.Earlier one : batch.earlier().subList(0, batch.earlier().size() - 1)) {
        known =
            known.thenCombineAsync(
                additionsOf(one, reach, false),
                (sum, added) -> all.plus(sum, added.unpacked()),
                this::work);
      }
      Speculation<PackedObjects> last = lastAdditions(reach);
      return known.thenCompose(sum -> judgeAfter(last, all, sum));
    }

    /**
     * A second attempt needs the objects as they were before the first, and begins while the first
     * one's verdicts are held. Where there is no room for that, each step lets go of the last
     * one's.
     */
    private CompletableFuture<Ruling> judgeAfter(
        Speculation<PackedObjects> last, ExposureBatch all, KnownObjects sum) {
      Function<PackedObjects, KnownObjects> plus = added -> all.plus(sum, added.unpacked());
      return proposals.roomFor(all).allowsTwoAttempts(sum.size())
          ? last.apply(
              plus.andThen(all::judge),
              entry.guessWanted,
              (Ruling early) -> entry.guess.complete(early.added()),
              this::work)
          : last.truth().thenApplyAsync(plus, this::work).thenApplyAsync(all::judge, this::work);
    }

    private Speculation<PackedObjects> lastAdditions(SearchArea reach) {
      MatchBatch.Earlier last = batch.earlier().getLast();
      CompletableFuture<PackedObjects> truth = additionsOf(last, reach, false);
      return new Speculation<>(
          PackedObjects.of(KnownObjects.NONE),
          last.canGuess() ? additionsOf(last, reach, true) : truth,
          truth,
          PackedObjects::isSameAs);
    }

    private CompletableFuture<PackedObjects> additionsOf(
        MatchBatch.Earlier one, SearchArea reach, boolean orGuess) {
      var call = peers.call(one.node(), new GetAdditions(one.key(), reach, orGuess));
      Futures.whenDone(answer, () -> call.cancel(false));
      return call.whenComplete(
          (_, failure) -> {
            if (failure != null) {
              Throwable cause = Futures.cause(failure);
              String why =
                  cause instanceof CancellationException
                      ? "the matching of earlier exposures was called off"
                      : String.valueOf(cause.getMessage());
              entry.fail(new Unavailable(why));
              answer.complete(new MatchOutcome.HeldUp(one.node(), why));
            }
          });
    }

    private void finish(Ruling ruling) {
      if (entry.wanted.isDone()) {
        entry.added.complete(ruling.added());
      }
      MatchedBatch made = ruling.packed();
      batch.home().ifPresentOrElse(home -> store(made, home), () -> answer.complete(made));
      if (!entry.added.isDone()) {
        Supplier<KnownObjects> added = ruling.addedLater();
        Futures.listen(
            entry.wanted.thenApplyAsync(_ -> added.get(), this::work),
            entry.added::complete,
            entry::fail);
      }
    }

    /** If that fails, the leader gets the bytes, and gives them to the voters. */
    private void store(MatchedBatch made, Home home) {
      byte[] file = made.file();
      FileName name = FileName.of(FileName.Kind.DECISIONS, batch.exposures().getLast().id(), file);
      Futures.listen(
          Futures.on(world.loop(), () -> writes.writeAtHome(name, file, home)),
          synced -> answer.complete(made.storedAs(Stored.inFile(name, file.length, synced))),
          _ -> answer.complete(made));
    }

    private void work(Runnable step) {
      CompletableFuture<Void> done = CompletableFuture.runAsync(step, world.workers());
      steps.add(done);
      mustEndInTime(done);
    }

    /**
     * The leader cannot tell a slow matcher from a cold field, so a matcher that another could
     * replace times its own steps.
     */
    private void mustEndInTime(CompletableFuture<?> step) {
      if (isTimed) {
        Duration limit = stepLimit(batch.detections());
        Futures.unlessDone(world.loop(), limit, step, () -> fail(new Unavailable("it is slow")));
      }
    }
  }
}
