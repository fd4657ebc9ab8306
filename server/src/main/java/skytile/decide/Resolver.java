package skytile.decide;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Charter;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Timeouts;
import skytile.decide.Proposals.Ruling;
import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.limit.MemoryShare;
import skytile.save.files.FileName;
import skytile.save.ledger.Command;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Payload;
import skytile.save.ledger.PayloadWrites;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Decides which object each detection belongs to. It runs beside the leader: tiles propose, it
 * applies the rule, and the log records.
 *
 * <p>A decision counts only if the last decided exposure is still the one that it follows, so a
 * change of leader cannot found an object twice.
 *
 * <p>In a backlog it works one batch ahead: that batch gets the tiles' objects as of the last
 * decided exposure, and what the batch before it adds to them. It is recorded only once the ledger
 * holds exactly the decisions that it was built on.
 */
public final class Resolver {
  /** One exposure's decision, as the log records it. */
  private record Packed(byte[] file, DecisionHash hash, int newObjects) {
    static List<Packed> of(Ruling ruling) {
      return IntStream.range(0, ruling.exposures().size())
          .mapToObj(i -> of(ruling.exposures().get(i), ruling.decisions().get(i)))
          .toList();
    }

    static Packed of(Exposure exposure, Decision decision) {
      return new Packed(
          ExposureFile.encode(decision),
          DecisionHash.of(exposure, decision),
          decision.newObjects().orElseThrow());
    }
  }

  /**
   * The decisions of the exposures past {@code after}, as they are worked out.
   *
   * @param queued completes once it has asked for memory. The batch after it must ask later, since
   *     that one holds its memory while it waits for this one.
   */
  private record Batch(
      long after,
      long through,
      int cuts,
      CompletableFuture<Void> queued,
      CompletableFuture<Ruling> ruling,
      CompletableFuture<List<Packed>> packed) {}

  /** Good only if these very rows are the next to be saved after its exposure. */
  private record Early(Batch batch, FileName rows, CompletableFuture<Command.Decide> decide) {}

  /** Why this node cannot decide what follows that exposure. */
  private record Shortage(long after, int cuts, String why) {}

  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final int MAX_EXPOSURES = 256;
  private static final int MAX_DETECTIONS = 100_000;

  /** Two batches together take less memory than the largest exposure. */
  private static final int MAX_DETECTIONS_OF_TWO =
      MemoryShare.maxDetections(MemoryShare.PROCESS_MIB) / 2;

  private static final Duration PAUSE_AFTER_FAILURE = Timeouts.RETRY.multipliedBy(2);

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final Proposals proposals;
  private final FieldIndex index;
  private final PayloadWrites writes;
  private Optional<Early> early = Optional.empty();
  private Optional<Batch> current = Optional.empty();
  private Optional<Batch> ahead = Optional.empty();
  private Optional<Shortage> shortage = Optional.empty();
  private volatile double lastSeconds = Double.NaN;

  public Resolver(
      World world,
      LedgerStateMachine stateMachine,
      ReplicaCalls replicas,
      FieldIndex index,
      PayloadWrites writes,
      int memoryMib) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.proposals = new Proposals(world, replicas, memoryMib);
    this.index = index;
    this.writes = writes;
    stateMachine.onChange(this::advance);
  }

  /** Works out and stores a decision while its rows are being saved, if nothing else is waiting. */
  public void foresee(FileName name, byte[] bytes) {
    Ledger ledger = stateMachine.ledger();
    long after = ledger.lastDecided();
    if (stateMachine.leads()
        && current.isEmpty()
        && name.kind() == FileName.Kind.ROWS
        && name.exposureId() > after
        && early
            .filter(
                one -> one.batch().after() == after && one.rows().exposureId() <= name.exposureId())
            .isEmpty()) {
      var rows =
          CompletableFuture.supplyAsync(
              () -> List.of(ExposureFile.decodeRows(bytes)), world.workers());
      Batch batch = resolve(after, name.exposureId(), rows, Optional.empty());
      early = Optional.of(new Early(batch, name, store(batch)));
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
    if (current.isEmpty()) {
      begin();
    }
    if (ahead.isEmpty()) {
      ahead = current.flatMap(this::workAhead);
    }
  }

  private void begin() {
    long after = stateMachine.ledger().lastDecided();
    Optional<Batch> worked = ahead.filter(this::comesNext);
    ahead = Optional.empty();
    List<HeldExposure> held = waitingAfter(after);
    if (held.isEmpty()) {
      return;
    }
    Optional<Early> foreseen =
        early.filter(one -> comesNext(one.batch()) && hasRows(held.getFirst(), one.rows()));
    early = Optional.empty();
    Batch batch =
        foreseen
            .map(Early::batch)
            .or(() -> worked)
            .orElseGet(() -> resolve(after, held, Optional.empty()));
    current = Optional.of(batch);
    record(batch, foreseen.map(Early::decide).orElseGet(() -> store(batch)));
  }

  private Optional<Batch> workAhead(Batch batch) {
    if (!comesNext(batch) || batch.ruling().isCompletedExceptionally()) {
      return Optional.empty();
    }
    List<HeldExposure> held = waitingAfter(batch.through());
    long detections =
        Stream.concat(heldOf(batch).stream(), held.stream())
            .mapToLong(one -> one.exposure().bulk())
            .sum();
    return held.isEmpty() || detections > MAX_DETECTIONS_OF_TWO
        ? Optional.empty()
        : Optional.of(resolve(batch.through(), held, Optional.of(batch)));
  }

  private boolean comesNext(Batch batch) {
    Ledger ledger = stateMachine.ledger();
    return batch.after() == ledger.lastDecided() && batch.cuts() == ledger.cuts();
  }

  /** The next batch's exposures, if this node may decide them. */
  private List<HeldExposure> waitingAfter(long after) {
    Ledger ledger = stateMachine.ledger();
    return stateMachine.leads() && after < ledger.lastSaved() && ledger.holdsAllAfter(after)
        ? ledger.held(after, Long.MAX_VALUE, MAX_EXPOSURES, MAX_DETECTIONS)
        : List.of();
  }

  private List<HeldExposure> heldOf(Batch batch) {
    return stateMachine
        .ledger()
        .held(batch.after(), batch.through(), MAX_EXPOSURES, Integer.MAX_VALUE);
  }

  private static boolean hasRows(HeldExposure held, FileName name) {
    return switch (held.detections()) {
      case Payload.InFile file -> file.name().equals(name);
      case Payload.Inline inline ->
          FileName.of(FileName.Kind.ROWS, held.exposure().id(), inline.content()).equals(name);
      case Payload.InLog _ -> false;
    };
  }

  private void record(Batch batch, CompletableFuture<Command.Decide> decide) {
    long startNanos = world.loop().nanoTime();
    Futures.listen(
        world.loop(),
        decide.thenComposeAsync(stateMachine::record, world.loop()),
        _ -> {
          lastSeconds = (world.loop().nanoTime() - startNanos) / 1e9;
          resume(isRecorded(batch));
        },
        failure -> failed(batch, failure));
  }

  private void failed(Batch batch, Throwable failure) {
    if (failure instanceof NearbyObjects.TooDense) {
      shortage =
          Optional.of(
              new Shortage(batch.after(), batch.cuts(), String.valueOf(failure.getMessage())));
    }
    if (failure instanceof Unavailable) {
      LOG.warn("exposures past {} wait: {}", batch.after(), failure.getMessage());
    } else {
      LOG.error("resolving past exposure {} failed", batch.after(), failure);
    }
    world.loop().schedule(PAUSE_AFTER_FAILURE, () -> resumeOnceTilesAnswer(batch));
  }

  private void resumeOnceTilesAnswer(Batch batch) {
    if (stateMachine.leads() && comesNext(batch)) {
      Futures.listen(
          world.loop(),
          proposals.probe(batch.after()),
          _ -> resume(false),
          failure -> failed(batch, failure));
    } else {
      resume(false);
    }
  }

  /** The command may have been void, and another leader's decisions, by another recipe, logged. */
  private boolean isRecorded(Batch batch) {
    return heldOf(batch).stream()
        .map(one -> one.exposure().decision())
        .toList()
        .equals(batch.packed().resultNow().stream().map(one -> Optional.of(one.hash())).toList());
  }

  private void resume(boolean isRecorded) {
    current = Optional.empty();
    ahead = ahead.filter(_ -> isRecorded);
    advance();
  }

  private Batch resolve(long after, List<HeldExposure> held, Optional<Batch> before) {
    return resolve(
        after,
        held.getLast().exposure().id(),
        Futures.all(held.stream().map(stateMachine.payloads()::exposure).toList()),
        before);
  }

  private Batch resolve(
      long after,
      long through,
      CompletableFuture<List<Exposure>> exposures,
      Optional<Batch> before) {
    Charter charter = stateMachine.ledger().map().orElseThrow().charter();
    long asOf = before.map(Batch::after).orElse(after);
    CompletableFuture<Ruling> between =
        before.map(Batch::ruling).orElse(CompletableFuture.completedFuture(Ruling.NONE));
    Optional<ReadyField> ready = index.after(after);
    CompletableFuture<Void> queued = new CompletableFuture<>();
    CompletableFuture<Ruling> ruling =
        before
            .map(one -> one.queued().thenCompose(_ -> exposures))
            .orElse(exposures)
            .thenCompose(
                rows -> {
                  var started = proposals.decide(charter, asOf, between, ready, rows);
                  queued.complete(null);
                  return started;
                });
    Futures.whenDone(ruling, () -> queued.complete(null)); // its rows may not have been read
    return new Batch(
        after, through, stateMachine.ledger().cuts(), queued, ruling, ruling.thenApply(Packed::of));
  }

  private CompletableFuture<Command.Decide> store(Batch batch) {
    return batch.packed().thenCompose(decisions -> store(batch, decisions));
  }

  private CompletableFuture<Command.Decide> store(Batch batch, List<Packed> decisions) {
    int[] sizes = decisions.stream().mapToInt(one -> one.file().length).toArray();
    ByteBuffer joined = ByteBuffer.allocate(IntStream.of(sizes).sum());
    decisions.forEach(one -> joined.put(one.file()));
    List<DecisionHash> hashes = decisions.stream().map(Packed::hash).toList();
    return Futures.on(world.loop(), () -> writes.decisions(batch.through(), joined.array()))
        .thenApply(
            stored ->
                new Command.Decide(
                    batch.after(),
                    batch.through(),
                    batch.cuts(),
                    EarlierRelease.LAST_RECIPE,
                    Optional.of(stored),
                    sizes,
                    hashes,
                    decisions.stream().mapToInt(Packed::newObjects).toArray()));
  }
}
