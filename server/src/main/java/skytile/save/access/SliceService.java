package skytile.save.access;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import skytile.cluster.Charter;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.Decision;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Slice;
import skytile.limit.MemoryShare;
import skytile.save.files.FileName;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Payload;
import skytile.save.log.ReplicatedLog;
import skytile.world.BoundedCache;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Serves slices of the log to replicas. Each exposure is sliced once, and cached for all of them.
 */
public final class SliceService {
  /**
   * Asks for these shards' slices of the next decided exposures past {@code after}.
   *
   * @param within the history that they must be part of
   */
  public record Follow(long after, Lineage within, List<Integer> shards)
      implements Request.Saving<Followed> {}

  /** What a follower gets. */
  public sealed interface Followed {
    /** For each shard that was asked for, all its slices up to {@code through}. */
    record Slices(Lineage through, List<List<Slice>> byShard) implements Followed {}

    /** The next exposure is below the delete mark, so the shards must be copied from a peer. */
    record Trimmed() implements Followed {}
  }

  /** Good only if the log names these very rows, and this very file as their decision. */
  private record Early(
      ExposureRecord rows, Payload.InFile decision, CompletableFuture<List<Optional<Slice>>> cut) {
    boolean isOf(HeldExposure held) {
      return rows.id() == held.exposure().id()
          && rows.hash().equals(held.exposure().hash())
          && held.decision()
              .equals(Optional.of(new HeldExposure.Part(decision, 0, decision.bytes())));
    }
  }

  private static final int MAX_EXPOSURES = 256;
  private static final int MAX_DETECTIONS = MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 400_000);
  private static final long CACHE_BYTES = MemoryShare.SLICE_CACHE.bytes();
  private static final int BYTES_A_DETECTION = 64;

  /**
   * A replica hears of a decision from the leader, and may ask a follower that has yet to apply it.
   */
  private static final Duration WAIT_FOR_COMMIT = Timeouts.LATE.dividedBy(4);

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ReplicatedLog log;
  private final BoundedCache<Lineage, CompletableFuture<List<Optional<Slice>>>> cuts =
      new BoundedCache<>(CACHE_BYTES);
  private long cutThrough;
  private Optional<Early> early = Optional.empty();

  public SliceService(
      World world, LedgerStateMachine stateMachine, ReplicatedLog log, Peers peers) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.log = log;
    peers.handleOnLoop(Follow.class, this::follow);
  }

  /**
   * Cuts the next exposure while its decision is being synced and logged, if replicas wait for it
   * here.
   */
  public void foresee(FileName name, byte[] bytes) {
    Ledger ledger = stateMachine.ledger();
    List<HeldExposure> next =
        ledger.held(ledger.lastDecided(), name.exposureId(), 2, Integer.MAX_VALUE);
    Payload.InFile file = new Payload.InFile(name, bytes.length);
    if (name.kind() == FileName.Kind.DECISIONS
        && cutThrough >= ledger.lastDecided()
        && next.size() == 1
        && next.getFirst().exposure().id() == name.exposureId()
        && early.filter(one -> one.decision().equals(file) || !one.cut().isDone()).isEmpty()) {
      var decision =
          CompletableFuture.supplyAsync(() -> ExposureFile.decodeDecision(bytes), world.workers());
      early =
          Optional.of(
              new Early(next.getFirst().exposure(), file, cutWith(next.getFirst(), decision)));
    }
  }

  private CompletableFuture<Followed> follow(Follow request) {
    return stateMachine
        .watch()
        .until(() -> canServe(request) || !log.waitingFor().isEmpty(), WAIT_FOR_COMMIT)
        .thenCompose(_ -> slices(request));
  }

  private boolean canServe(Follow request) {
    Ledger ledger = stateMachine.ledger();
    return ledger.lastDecided() > request.after() && ledger.register().continues(request.within());
  }

  private CompletableFuture<Followed> slices(Follow request) {
    Ledger ledger = stateMachine.ledger();
    if (!canServe(request)) {
      return Futures.unavailable("this voter's log is behind");
    }
    if (!ledger.holdsAllAfter(request.after())) {
      return CompletableFuture.completedFuture(new Followed.Trimmed());
    }
    Charter charter = ledger.map().orElseThrow().charter();
    long through = Math.min(ledger.lastDecided(), request.within().exposureId());
    List<HeldExposure> batch = ledger.held(request.after(), through, MAX_EXPOSURES, MAX_DETECTIONS);
    List<Lineage> places =
        batch.stream().map(held -> ledger.register().lineage(held.exposure().id())).toList();
    // Those before a lost decision are served, since it is worked out again from the tiles.
    return Futures.untilFailure(
            IntStream.range(0, batch.size())
                .mapToObj(i -> cut(charter, batch.get(i), places.get(i)))
                .toList())
        .thenApply(
            exposures ->
                new Followed.Slices(
                    places.get(exposures.size() - 1),
                    request.shards().stream()
                        .map(
                            shard ->
                                exposures.stream().flatMap(cut -> cut.get(shard).stream()).toList())
                        .toList()));
  }

  private CompletableFuture<List<Optional<Slice>>> cut(
      Charter charter, HeldExposure held, Lineage place) {
    var cut = cuts.get(place);
    if (cut == null || cut.isCompletedExceptionally()) {
      cutThrough = Math.max(cutThrough, held.exposure().id());
      Optional<Early> foreseen = early.filter(one -> one.isOf(held));
      early = early.filter(one -> one.rows().id() > held.exposure().id());
      cut =
          foreseen
              .map(Early::cut)
              .filter(one -> !one.isCompletedExceptionally())
              .orElseGet(() -> cutWith(held, stateMachine.payloads().decision(held)));
      cuts.put(
          place, cut, (long) (held.exposure().detections() + charter.shards()) * BYTES_A_DETECTION);
    }
    return cut;
  }

  private CompletableFuture<List<Optional<Slice>>> cutWith(
      HeldExposure held, CompletableFuture<Decision> decision) {
    Charter charter = stateMachine.ledger().map().orElseThrow().charter();
    return stateMachine
        .payloads()
        .exposure(held)
        .thenCombineAsync(
            decision, (rows, decided) -> Slicer.cut(charter, rows, decided), world.workers());
  }
}
