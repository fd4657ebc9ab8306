package skytile.decide;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Timeouts;
import skytile.decide.Venues.AtOwners;
import skytile.decide.Venues.Venue;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.limit.MemoryShare;
import skytile.match.NearbyObjects;
import skytile.match.OwnerMatching.Chain;
import skytile.match.OwnerMatching.Job;
import skytile.match.OwnerMatching.Link;
import skytile.save.files.FileName;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Payload;
import skytile.save.ledger.PayloadWrites;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Has each detection given its object. It runs beside the leader, as a pipeline of {@link Batch}es:
 * each is matched, a majority of the voters stores its decisions, and the log records them. Only
 * the matching waits for the batch before. Rows that are still being saved are matched too, and
 * count if the ledger then saves those very rows next, under the recipe that they were matched by.
 *
 * <p>An entry names the digest of the history that it was worked out on, and is void after any
 * other. So entries may be appended before their predecessors commit, and a change of leader cannot
 * found an object twice. Whatever fails or turns out void takes all later batches with it. The
 * control thread owns this.
 */
public final class Resolver {
  /** Rows that are being saved. */
  private record Offer(FileName name, byte[] bytes) {
    /** A guess, until the file is decoded: a row takes about 18 bytes of it. */
    long bulk() {
      return bytes.length / 16;
    }
  }

  /** Why this node cannot decide what follows that exposure. */
  private record Shortage(long after, int cuts, String why) {}

  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final int MAX_EXPOSURES = 256;
  private static final int MAX_DETECTIONS = 100_000;

  /**
   * One is ruled on while the next ones are read and prepared. Later exposures gather meanwhile.
   */
  private static final int MAX_MATCHING_HERE = 3;

  /** At the owners a batch is one exposure, and more steps overlap. */
  private static final int MAX_MATCHING_AT_OWNERS = 12;

  /** Of all batches together, unless there is only one. A row takes 80 bytes until its commit. */
  private static final int MAX_BULK = MemoryShare.maxDetections(MemoryShare.PROCESS_MIB);

  private static final Duration PAUSE_AFTER_FAILURE = Timeouts.RETRY.multipliedBy(2);

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final Venues venues;
  private final Proposals proposals;
  private final PayloadWrites writes;

  /** Consecutive, from the last decided exposure on. Those that are saved come first. */
  private final List<Batch> pipeline = new ArrayList<>();

  private final NavigableMap<Long, Offer> offers = new TreeMap<>();

  // The pipeline was begun under these.
  private long term;
  private int cuts;

  /** After a failure nothing is begun, until the pipeline has drained and the tiles answer. */
  private boolean isPaused;

  private long turnNanos;
  private Optional<Shortage> shortage = Optional.empty();
  private volatile double lastSeconds = Double.NaN;

  public Resolver(
      World world,
      LedgerStateMachine stateMachine,
      Venues venues,
      Proposals proposals,
      PayloadWrites writes) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.venues = venues;
    this.proposals = proposals;
    this.writes = writes;
    stateMachine.onChange(this::advance);
  }

  /**
   * Works out and stores a decision while its rows are being saved, if nothing else is waiting.
   * Behind another batch, rows whose decision needs no file had better gather.
   */
  public void foresee(FileName name, byte[] bytes) {
    if (stateMachine.leads()
        && name.kind() == FileName.Kind.ROWS
        && name.exposureId() > stateMachine.ledger().lastSaved()) {
      pipeline.stream()
          .filter(batch -> batch.after < name.exposureId() && name.exposureId() < batch.through)
          .findFirst()
          .ifPresent(this::dropFrom);
      if (pipeline.isEmpty() || !writes.fitsInline(bytes)) {
        offers.put(name.exposureId(), new Offer(name, bytes));
      }
      advance();
      while (offers.size() > MAX_EXPOSURES
          || offers.values().stream().mapToLong(Offer::bulk).sum() > MAX_BULK) {
        offers.pollLastEntry();
      }
    }
  }

  /**
   * How long this leader's last decision took, from when its exposure was saved and next in turn.
   * It is NaN on any other node. Any thread may ask.
   */
  public double lastDecisionSeconds() {
    return stateMachine.term() == 0 ? Double.NaN : lastSeconds;
  }

  /** Why the next exposure needs more memory than this node has, if it has found that. */
  public Optional<String> lackOfMemory() {
    Ledger ledger = stateMachine.ledger();
    return shortage
        .filter(it -> it.after() == ledger.lastDecided() && it.cuts() == ledger.cuts())
        .map(Shortage::why);
  }

  private void advance() {
    Ledger ledger = stateMachine.ledger();
    if (term != stateMachine.term() || cuts != ledger.cuts()) {
      term = stateMachine.term();
      cuts = ledger.cuts();
      drop(pipeline);
      offers.clear();
    }
    if (stateMachine.leads()) {
      retire(ledger);
      confirm(ledger);
      append();
      fill(ledger);
    }
  }

  /** Drops the batches that are committed, or all if the ledger has gone another way. */
  private void retire(Ledger ledger) {
    while (!pipeline.isEmpty() && pipeline.getFirst().after != ledger.lastDecided()) {
      Batch first = pipeline.removeFirst();
      if (first.isAppended
          && ledger
              .register()
              .digestAsOf(first.through)
              .equals(Optional.of(first.end.resultNow()))) {
        lastSeconds = (world.loop().nanoTime() - turnNanos) / 1e9;
        turnNanos = world.loop().nanoTime();
      } else {
        drop(pipeline);
      }
    }
  }

  /** Holds the rows that were foreseen against those that the ledger has saved since. */
  private void confirm(Ledger ledger) {
    for (Batch batch : pipeline) {
      if (!batch.saved.isDone() && batch.after < ledger.lastSaved()) {
        List<HeldExposure> next = ledger.held(batch.after, Long.MAX_VALUE, 1, 0);
        if (!recipesOf(next).equals(batch.recipes)
            || !hasRows(next.getFirst(), batch.foreseen.orElseThrow())) {
          dropFrom(batch);
          return;
        }
        saved(batch, next);
      }
    }
  }

  private static List<Integer> recipesOf(List<HeldExposure> held) {
    return held.stream().map(one -> one.exposure().recipe()).toList();
  }

  private static boolean hasRows(HeldExposure held, FileName name) {
    return switch (held.detections()) {
      case Payload.InFile file -> file.name().equals(name);
      case Payload.Inline inline ->
          FileName.of(FileName.Kind.ROWS, held.exposure().id(), inline.content()).equals(name);
      case Payload.InGroup _, Payload.InLog _ -> false;
    };
  }

  private void saved(Batch batch, List<HeldExposure> held) {
    if (batch.equals(pipeline.getFirst())) {
      turnNanos = world.loop().nanoTime();
    }
    batch.saved.complete(held.stream().map(HeldExposure::exposure).toList());
  }

  /** In order. */
  private void append() {
    pipeline.stream()
        .takeWhile(batch -> batch.entry.state() == Future.State.SUCCESS)
        .filter(batch -> !batch.isAppended)
        .forEachOrdered(
            batch -> {
              batch.isAppended = true;
              Futures.listen(
                  world.loop(),
                  stateMachine.record(batch.entry.resultNow()),
                  _ -> {
                    dropFrom(batch); // if it is still here, it was void
                    advance();
                  },
                  failure -> failed(batch, failure));
            });
  }

  private void fill(Ledger ledger) {
    offers.headMap(ledger.lastSaved(), true).clear();
    boolean goesOn = !isPaused && ledger.has(FeatureLevel.OLDEST_SERVED);
    while (goesOn && matching() < (isAtOwners() ? MAX_MATCHING_AT_OWNERS : MAX_MATCHING_HERE)) {
      long after = pipeline.isEmpty() ? ledger.lastDecided() : pipeline.getLast().through;
      goesOn = after < ledger.lastSaved() ? beginSaved(ledger, after) : beginOffered(ledger, after);
    }
  }

  private long matching() {
    return pipeline.stream().filter(batch -> !batch.matched.isDone()).count();
  }

  private boolean isAtOwners() {
    return !pipeline.isEmpty() && pipeline.getLast().chain.isPresent();
  }

  private boolean beginSaved(Ledger ledger, long after) {
    if (!ledger.holdsAllAfter(after)) {
      return false;
    }
    List<HeldExposure> next = ledger.held(after, Long.MAX_VALUE, MAX_EXPOSURES, MAX_DETECTIONS);
    ExposureRecord first = next.getFirst().exposure();
    Venue venue = venues.next(ledger, pipeline, first.detections());
    List<HeldExposure> held = venue instanceof AtOwners ? next.subList(0, 1) : next;
    long bulk = held.stream().mapToLong(one -> one.exposure().bulk()).sum();
    if (!hasRoomFor(venue, bulk)) {
      return false;
    }
    Batch batch =
        begin(after, held.getLast().exposure().id(), bulk, Optional.empty(), recipesOf(held));
    if (venue instanceof AtOwners(Chain chain)) {
      sendToOwners(batch, chain, Job.of(held.getFirst()));
    } else {
      matchHere(batch, Futures.all(held.stream().map(stateMachine.payloads()::exposure).toList()));
    }
    saved(batch, held);
    return true;
  }

  /**
   * Files overtake each other, so behind another batch only the very next id is a fair guess. Only
   * this node is sure to have the rows, so owners that are busy get them once they are saved.
   */
  private boolean beginOffered(Ledger ledger, long after) {
    var next = offers.higherEntry(after);
    if (next == null || (!pipeline.isEmpty() && next.getKey() != after + 1)) {
      return false;
    }
    Offer offer = next.getValue();
    Venue venue = venues.next(ledger, pipeline, offer.bulk());
    if (!hasRoomFor(venue, offer.bulk()) || (venue instanceof AtOwners && matching() > 0)) {
      return false;
    }
    offers.remove(next.getKey());
    Batch batch =
        begin(
            after,
            next.getKey(),
            offer.bulk(),
            Optional.of(offer.name()),
            List.of(ledger.recipe()));
    if (venue instanceof AtOwners(Chain chain)) {
      sendToOwners(
          batch,
          chain,
          Job.unsaved(offer.name(), offer.bytes(), (int) offer.bulk(), ledger.recipe()));
    } else {
      matchHere(
          batch,
          CompletableFuture.supplyAsync(
              () -> List.of(ExposureFile.decodeRows(offer.bytes())), world.workers()));
    }
    return true;
  }

  private boolean hasRoomFor(Venue venue, long bulk) {
    long after = pipeline.isEmpty() ? 0 : pipeline.stream().mapToLong(one -> one.bulk).sum() + bulk;
    return switch (venue) {
      case Venues.NotYet _ -> false;
      case Venues.AtLeader _ -> after <= MAX_BULK;
      case AtOwners _ -> after <= leastBulk();
    };
  }

  /**
   * What the smallest node can carry. A later exposure holds its memory there while it waits for an
   * earlier one, so all that are under way must fit together. More owners allow no more, since all
   * rows may lie in one's tiles.
   */
  private long leastBulk() {
    int leastMib = stateMachine.ledger().map().orElseThrow().leastMemoryMib();
    return leastMib == 0 ? MAX_BULK : Math.min(MAX_BULK, MemoryShare.maxDetections(leastMib));
  }

  private Batch begin(
      long after, long through, long bulk, Optional<FileName> foreseen, List<Integer> recipes) {
    var follows =
        pipeline.isEmpty()
            ? completedFuture(stateMachine.ledger().register().digestAsOf(after).orElseThrow())
            : pipeline.getLast().end;
    Batch batch =
        new Batch(after, through, bulk, foreseen, recipes, follows, cuts, world.loop(), writes);
    pipeline.add(batch);
    Futures.listen(
        world.loop(),
        batch.matched,
        _ -> {
          venues.matched();
          advance();
        },
        _ -> {});
    Futures.listen(world.loop(), batch.entry, _ -> advance(), why -> failed(batch, why));
    return batch;
  }

  private void sendToOwners(Batch batch, Chain chain, Job job) {
    Ledger ledger = stateMachine.ledger();
    Link link = chain.then(job, ledger.register().lineage(ledger.lastDecided()));
    batch.chain = Optional.of(link.chain());
    venues.sentToOwners(job.detections());
    Futures.listen(
        link.decision(),
        one -> batch.matched.complete(List.of(one)),
        batch.matched::completeExceptionally);
    Futures.whenDone(batch.matched, () -> link.decision().cancel(false));
  }

  /**
   * A batch holds its memory while it waits for the one before, which must so get its own first.
   */
  private void matchHere(Batch batch, CompletableFuture<List<Exposure>> rows) {
    int place = pipeline.indexOf(batch);
    var inTurn = place == 0 ? rows : pipeline.get(place - 1).asked.thenCompose(_ -> rows);
    Futures.listen(world.loop(), inTurn, read -> rule(batch, read), why -> failed(batch, why));
    Futures.listen(
        batch.ruling.thenApplyAsync(Ruling::packed, world.workers()),
        batch.matched::complete,
        batch.matched::completeExceptionally);
  }

  private void rule(Batch batch, List<Exposure> exposures) {
    int place = pipeline.indexOf(batch);
    if (place < 0) {
      return;
    }
    batch.bulk = Math.max(batch.bulk, exposures.stream().mapToLong(Exposure::size).sum());
    Ledger ledger = stateMachine.ledger();
    Precedents past =
        new Precedents(
            ledger.lastDecided(),
            pipeline.subList(0, place).stream().map(one -> one.ruling).toList());
    Futures.listen(
        Futures.attempt(
            () ->
                proposals.rule(
                    ledger.map().orElseThrow().charter(), past, exposures, batch.recipes)),
        batch.ruling::complete,
        batch.ruling::completeExceptionally);
    batch.asked.complete(null);
  }

  private static void drop(List<Batch> batches) {
    batches.forEach(batch -> batch.matched.cancel(false));
    batches.clear();
  }

  private void dropFrom(Batch batch) {
    int place = pipeline.indexOf(batch);
    if (place >= 0) {
      drop(pipeline.subList(place, pipeline.size()));
    }
  }

  private void failed(Batch batch, Throwable failure) {
    if (!pipeline.contains(batch)) {
      return;
    }
    dropFrom(batch);
    // Rows that were only foreseen get their try once they are saved.
    if (batch.saved.isDone()) {
      if (failure instanceof NearbyObjects.TooDense) {
        shortage =
            Optional.of(new Shortage(batch.after, cuts, String.valueOf(failure.getMessage())));
      }
      venues.failed();
      report(batch.after, failure);
      if (!isPaused) {
        isPaused = true;
        world.loop().schedule(PAUSE_AFTER_FAILURE, this::resumeOnceTilesAnswer);
      }
    }
  }

  private static void report(long after, Throwable failure) {
    if (failure instanceof Unavailable) {
      LOG.warn("exposures past {} wait: {}", after, failure.getMessage());
    } else {
      LOG.error("resolving past exposure {} failed", after, failure);
    }
  }

  private void resumeOnceTilesAnswer() {
    if (!pipeline.isEmpty()) {
      world.loop().schedule(PAUSE_AFTER_FAILURE, this::resumeOnceTilesAnswer);
      return;
    }
    long after = stateMachine.ledger().lastDecided();
    Futures.listen(
        world.loop(),
        stateMachine.leads() ? proposals.probe(after) : completedFuture(null),
        _ -> {
          isPaused = false;
          advance();
        },
        failure -> {
          report(after, failure);
          world.loop().schedule(PAUSE_AFTER_FAILURE, this::resumeOnceTilesAnswer);
        });
  }
}
