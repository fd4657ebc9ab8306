package skytile.save.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.save.files.Rotation;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Payloads;
import skytile.save.ledger.RowQuery;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterSource.GetRegisterRows;
import skytile.world.BoundedCache;
import skytile.world.Futures;
import skytile.world.World;

/** The leader's answers about exposures, and any voter's rows for the copies of the register. */
public final class RegisterService {
  /** What a row of the register takes from an exposure's files. */
  public record Details(int[] shifts, Coverage coverage) {}

  /** Asks a node that has those files, or will fetch them anyway. */
  public record GetDetails(HeldExposure held) implements Request.Saving<Details> {}

  /** The files that one answer may read. */
  private static final int MAX_EXPOSURES = 256;

  private static final int MAX_DETECTIONS = 400_000;

  /** Every node asks for the same few exposures. */
  private static final int CACHED_EXPOSURES = 256;

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final RegisterSource disks;
  private final LongSupplier onOwnDisk;
  private final Rotation rotation;
  private final BoundedCache<Lineage, CompletableFuture<Details>> details =
      new BoundedCache<>(CACHED_EXPOSURES);

  public RegisterService(
      World world,
      LedgerStateMachine stateMachine,
      Peers peers,
      RegisterSource disks,
      LongSupplier onOwnDisk,
      Rotation rotation) {
    this.rotation = rotation;
    this.world = world;
    this.stateMachine = stateMachine;
    this.disks = disks;
    this.onOwnDisk = onOwnDisk;
    peers.handleOnLoop(
        LeaderRequests.GetDecided.class,
        _ -> stateMachine.whenCurrent(() -> completedFuture(ledger().lastDecided())));
    peers.handleOnLoop(
        LeaderRequests.GetExposures.class,
        page ->
            stateMachine.whenCurrent(
                () ->
                    saved(
                        RowQuery.within(
                            page.fromId(), page.fromMjd(), page.untilMjd(), page.limit()))));
    peers.handleOnLoop(
        LeaderRequests.GetDigest.class,
        ask ->
            stateMachine.whenCurrent(
                () -> stateMachine.register().digestAsOf(ask.asOf(), ask.within())));
    peers.handleOnLoop(
        LeaderRequests.GetLatestPublished.class,
        ask ->
            stateMachine.whenCurrent(
                () ->
                    stateMachine
                        .register()
                        .records(RowQuery.latest(ledger().lastPublished(), ask.limit()))));
    peers.handleOnLoop(LeaderRequests.PeekAtExposures.class, this::peek);
    peers.handleOnLoop(LeaderRequests.AwaitDecided.class, request -> awaitDecided(request.after()));
    peers.handle(GetDetails.class, ask -> read(ask.held()));
    peers.handleOnLoop(GetRegisterRows.class, this::awaitRows);
  }

  private Ledger ledger() {
    return stateMachine.ledger();
  }

  private CompletableFuture<List<ExposureRecord>> saved(RowQuery query) {
    List<ExposureRecord> undecided =
        ledger().register().between(ledger().lastDecided(), Long.MAX_VALUE, Integer.MAX_VALUE);
    return stateMachine
        .register()
        .records(query)
        .thenApply(
            decided ->
                Stream.concat(decided.stream(), undecided.stream().filter(query::matches))
                    .limit(query.limit())
                    .toList());
  }

  private CompletableFuture<List<ExposureRecord>> peek(LeaderRequests.PeekAtExposures ask) {
    return stateMachine
        .watch()
        .until(
            () ->
                ledger().register().continues(ask.within())
                    && ledger().lastPublished() >= ask.published(),
            Timeouts.HEARTBEAT)
        .thenCompose(
            isThere ->
                isThere
                    ? saved(RowQuery.between(ask.fromId() - 1, Long.MAX_VALUE, ask.limit()))
                    : Futures.unavailable("this voter's log is behind"));
  }

  /** Needs no quorum read: what any voter holds as decided is committed. */
  private CompletableFuture<List<DecidedExposure>> awaitDecided(long after) {
    return stateMachine
        .watch()
        .until(() -> ledger().lastDecided() > after, Timeouts.LATE)
        .thenCompose(
            _ ->
                stateMachine
                    .register()
                    .read(RowQuery.between(after, Long.MAX_VALUE, DecidedExposures.PAGE)));
  }

  /** The asker has heard of a decision from the leader, which a follower may have yet to apply. */
  private CompletableFuture<List<RegisterRow>> awaitRows(GetRegisterRows ask) {
    return stateMachine
        .watch()
        .until(() -> ledger().lastDecided() >= ask.within().exposureId(), Timeouts.HEARTBEAT)
        .thenCompose(_ -> cheapestRows(ask.after(), ask.within()));
  }

  /**
   * The log holds gigabytes of files that a new node would have read whole for a few bytes each.
   * Nodes that keep up stay with the files, since registers are read among the public's queries.
   */
  private CompletableFuture<List<RegisterRow>> cheapestRows(long after, Lineage within) {
    long stored = Math.min(within.exposureId(), onOwnDisk.getAsLong());
    if (stored - after <= MAX_EXPOSURES
        || stored <= ledger().register().start().exposureId()
        || !ledger().register().continues(within)) {
      return rows(after, within);
    }
    return disks
        .rows(after, ledger().register().lineage(stored))
        .exceptionallyComposeAsync(_ -> rows(after, within), world.loop());
  }

  private CompletableFuture<List<RegisterRow>> rows(long after, Lineage within) {
    Lineage base = ledger().register().start();
    if (within.exposureId() <= base.exposureId()) {
      return disks.rows(after, within);
    }
    if (!ledger().register().continues(within)) {
      return Futures.unavailable("this voter's log is behind");
    }
    if (after < base.exposureId()) {
      return disks.rows(after, base);
    }
    List<HeldExposure> held =
        ledger().held(after, within.exposureId(), MAX_EXPOSURES, MAX_DETECTIONS);
    long through = held.isEmpty() ? within.exposureId() : held.getLast().exposure().id();
    List<CompletableFuture<RegisterRow>> rows = new ArrayList<>();
    for (DecidedExposure head :
        ledger().register().decided(RowQuery.between(after, through, DecidedExposures.PAGE))) {
      boolean isPublished = head.id() <= ledger().lastPublished();
      rows.add(
          head.exposure().decision().isEmpty()
              ? completedFuture(RegisterRow.bare(head, isPublished))
              : detailsOf(head)
                  .thenApply(it -> new RegisterRow(head, isPublished, it.shifts(), it.coverage())));
    }
    // The tiles need the rows before a lost decision, since it is worked out again from them.
    return Futures.untilFailure(rows);
  }

  /** Only recipe 1's exposures are past the base without being held, and they have no details. */
  private CompletableFuture<Details> detailsOf(DecidedExposure head) {
    CompletableFuture<Details> known = details.get(Lineage.of(head));
    if (known == null || known.isCompletedExceptionally()) {
      HeldExposure held = ledger().held(head.id() - 1, head.id(), 1, 0).getFirst();
      known =
          held.hasHome()
              ? rotation.ask(held.exposure(), new GetDetails(held), () -> read(held))
              : read(held);
      details.put(Lineage.of(head), known, 1);
    }
    return known;
  }

  private CompletableFuture<Details> read(HeldExposure held) {
    Payloads payloads = stateMachine.payloads();
    CompletableFuture<Coverage> coverage =
        held.exposure().covered().isEmpty()
            ? completedFuture(Coverage.NONE)
            : payloads.rowsFile(held).thenApplyAsync(ExposureFile::coverageOf, world.workers());
    return payloads
        .decisionFile(held)
        .thenApplyAsync(ExposureFile::shiftsOf, world.workers())
        .thenCombine(coverage, Details::new);
  }
}
