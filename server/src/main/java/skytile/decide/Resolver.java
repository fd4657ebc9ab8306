package skytile.decide;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Timeouts;
import skytile.limit.MemoryShare;
import skytile.match.MatchBatch.Rows;
import skytile.match.MatchSizes;
import skytile.match.NearbyObjects;
import skytile.match.Proposals;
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

  /** Of the rows that are being saved, and wait here to be matched. */
  private static final int MAX_BULK = MemoryShare.maxDetections(MemoryShare.PROCESS_MIB);

  private static final Duration PAUSE_AFTER_FAILURE = Timeouts.RETRY.multipliedBy(2);

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final Matchers matchers;
  private final MatchSizes sizes;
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
      Matchers matchers,
      MatchSizes sizes,
      Proposals proposals,
      PayloadWrites writes) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.matchers = matchers;
    this.sizes = sizes;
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
      matchers.end(first);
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
    batch.isSavedAs(held.stream().map(HeldExposure::exposure).toList());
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
    while (goesOn) {
      long after = pipeline.isEmpty() ? ledger.lastDecided() : pipeline.getLast().through;
      goesOn = after < ledger.lastSaved() ? beginSaved(ledger, after) : beginOffered(ledger, after);
    }
  }

  /**
   * A batch that is alone stays here, where its rows are. So does one whose rows are in this node's
   * log, and a small one: if those come faster than the leader matches them, they gather.
   */
  private boolean beginSaved(Ledger ledger, long after) {
    if (!ledger.holdsAllAfter(after)) {
      return false;
    }
    List<HeldExposure> held = ledger.held(after, Long.MAX_VALUE, MAX_EXPOSURES, sizes.batchRows());
    long bulk = held.stream().mapToLong(one -> one.exposure().bulk()).sum();
    boolean staysHere =
        pipeline.isEmpty()
            || bulk < sizes.sharedFromRows()
            || held.stream().anyMatch(one -> one.detections() instanceof Payload.InLog);
    ClusterMap map = ledger.map().orElseThrow();
    OptionalInt node =
        staysHere
            ? matchers.leader(map, pipeline, bulk)
            : matchers.inTurn(
                map, pipeline, bulk, held.stream().map(HeldExposure::exposure).toList());
    if (node.isPresent()) {
      List<Rows> rows = held.stream().map(Rows::of).toList();
      Batch batch = begin(after, rows, bulk, Optional.empty(), node.getAsInt());
      saved(batch, held);
      matchers.start(batch, rows, pipeline.subList(0, pipeline.size() - 1), ledger);
    }
    return node.isPresent();
  }

  /**
   * Files overtake each other, so behind another batch only the very next id is a fair guess. Only
   * this node is sure to have the rows, so in a backlog they are shared out once they are saved.
   */
  private boolean beginOffered(Ledger ledger, long after) {
    var next = offers.higherEntry(after);
    if (next == null
        || Matchers.matching(pipeline) > 0
        || (!pipeline.isEmpty() && next.getKey() != after + 1)) {
      return false;
    }
    Offer offer = next.getValue();
    OptionalInt node = matchers.leader(ledger.map().orElseThrow(), pipeline, offer.bulk());
    if (node.isPresent()) {
      offers.remove(next.getKey());
      Payload bytes = new Payload.Inline(offer.bytes());
      List<Rows> rows =
          List.of(new Rows(next.getKey(), (int) offer.bulk(), bytes, ledger.recipe()));
      Batch batch = begin(after, rows, offer.bulk(), Optional.of(offer.name()), node.getAsInt());
      matchers.start(batch, rows, pipeline.subList(0, pipeline.size() - 1), ledger);
    }
    return node.isPresent();
  }

  private Batch begin(
      long after, List<Rows> rows, long bulk, Optional<FileName> foreseen, int node) {
    var follows =
        pipeline.isEmpty()
            ? completedFuture(stateMachine.ledger().register().digestAsOf(after).orElseThrow())
            : pipeline.getLast().end;
    List<Integer> recipes = rows.stream().map(Rows::recipe).toList();
    Batch batch =
        new Batch(
            after,
            rows.getLast().id(),
            bulk,
            foreseen,
            recipes,
            follows,
            cuts,
            node,
            world,
            writes);
    pipeline.add(batch);
    Futures.listen(world.loop(), batch.matched, _ -> advance(), _ -> {});
    Futures.listen(world.loop(), batch.entry, _ -> advance(), why -> failed(batch, why));
    return batch;
  }

  private void drop(List<Batch> batches) {
    batches.forEach(matchers::end);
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
