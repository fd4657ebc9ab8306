package skytile.save.chips;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.exposure.UploadReceipt;
import skytile.save.access.ClusterLedger;
import skytile.save.access.ClusterStatus.WaitingExposure;
import skytile.save.chips.ChipRequests.AnnounceChips;
import skytile.save.chips.ChipRequests.Attend;
import skytile.save.chips.ChipRequests.AwaitChips;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.ChipOutcome;
import skytile.save.chips.ChipRequests.CopySenders;
import skytile.save.chips.ChipRequests.HandInChips;
import skytile.save.chips.ChipRequests.NoteComing;
import skytile.save.chips.ChipRequests.NoteEarly;
import skytile.save.chips.ChipRequests.Pending;
import skytile.save.chips.ChipRequests.SendAgain;
import skytile.save.chips.ChipRequests.Settled;
import skytile.save.chips.ChipRequests.SkipWatcher;
import skytile.save.ledger.Admission;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.RowQuery;
import skytile.save.ledger.SaveRequests;
import skytile.save.ledger.Skips;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Terms;
import skytile.world.Disk;
import skytile.world.World;

/**
 * The leader's answers to {@link ChipRequests}. Each request is first put to the ledger as if it
 * were the whole exposure, so chips are refused for the same reasons as any upload, and before they
 * take memory. The control thread owns it.
 */
public final class ChipService {
  /** What a sender is told to wait after a 425 or a 503. */
  public static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  /** One exposure's worth of requests may wait for their turn. More are refused at once. */
  private static final int MAX_EARLY = Ids.MAX_CHIP + 2;

  /** What the ledger says to a request: why it is refused, and what is saved under its id. */
  private record Standing(Optional<Admission> refusal, Optional<ExposureRecord> saved) {}

  private final LedgerStateMachine stateMachine;
  private final SaveRequests saves;
  private final Turnaways turnaways;
  private final Gatherings gatherings;
  private final SavedChips savedChips;
  private int early;

  public ChipService(
      World world,
      Peers peers,
      LedgerStateMachine stateMachine,
      SaveRequests saves,
      ClusterLedger cluster,
      Function<ExposureRecord, CompletableFuture<Exposure>> fromShards,
      Function<SurveyDeclarations, Optional<DeclaredCamera>> cameraIn,
      Function<SurveyDeclarations, List<DeclaredCamera>> allCamerasIn,
      IntSupplier leastMemoryMib,
      Disk folder) {
    this.stateMachine = stateMachine;
    this.saves = saves;
    turnaways = new Turnaways(world.loop());
    savedChips = new SavedChips(world, stateMachine, cluster, fromShards);
    Senders senders = new Senders(world.loop(), stateMachine, new RosterCopy(world, peers, folder));
    gatherings =
        new Gatherings(
            world,
            stateMachine,
            cluster,
            () -> cameraIn.apply(stateMachine.ledger().declarations()),
            () -> allCamerasIn.apply(stateMachine.ledger().declarations()),
            leastMemoryMib,
            turnaways,
            savedChips,
            senders);
    peers.handleOnLoop(
        CopySenders.class,
        _ ->
            senders
                .copy()
                .map(CompletableFuture::completedFuture)
                .orElseGet(LedgerStateMachine::notLeading));
    peers.handleOnLoop(
        SkipWatcher.class,
        order ->
            stateMachine.leads() && gatherings.skipWatcher(order.folder())
                ? completedFuture(true)
                : LedgerStateMachine.notLeading());
    peers.handleOnLoop(
        Attend.class,
        word ->
            stateMachine.leads()
                ? completedFuture(gatherings.attend(word))
                : LedgerStateMachine.notLeading());
    peers.handleOnLoop(AnnounceChips.class, ask -> announce(ask.sent()));
    peers.handleOnLoop(HandInChips.class, ask -> noting(ask.sent(), handIn(ask)));
    peers.handleOnLoop(AwaitChips.class, ask -> noting(ask.sent(), await(ask)));
    peers.handleOnLoop(
        NoteComing.class,
        note -> {
          turnaways.noteRetry(note.exposureId(), Gathering.IN_TRANSIT);
          return stateMachine.leads() ? completedFuture(true) : LedgerStateMachine.notLeading();
        });
    peers.handleOnLoop(
        NoteEarly.class,
        note -> {
          turnaways.noteEarly(note.exposureId(), note.previous());
          return completedFuture(true);
        });
  }

  /** To be called at each heartbeat. */
  public void tick() {
    gatherings.tick();
  }

  /** The exposures that senders are trying to save, and cannot yet. */
  public List<WaitingExposure> waiting() {
    return Stream.concat(
            gatherings.waiting().stream(), turnaways.waiting(stateMachine.ledger()).stream())
        .toList();
  }

  private CompletableFuture<Optional<Admission>> announce(ChipHeading sent) {
    return turnOf(sent)
        .thenCompose(_ -> standingOf(sent))
        .thenApply(
            standing -> {
              if (standing.refusal().isPresent()) {
                noteTurnaway(sent, standing.refusal().get());
              } else if (standing.saved().isEmpty()) {
                gatherings.expect(sent);
              }
              return standing.refusal();
            });
  }

  private CompletableFuture<Boolean> turnOf(ChipHeading sent) {
    if (!isEarly(sent) || early >= MAX_EARLY) {
      return completedFuture(true);
    }
    early++;
    return stateMachine
        .watch()
        .until(() -> !isEarly(sent), Timeouts.SILENT)
        .whenComplete((_, _) -> early--);
  }

  private boolean isEarly(ChipHeading sent) {
    return stateMachine.leads()
        && Skips.previousFor(stateMachine.ledger(), sent.previous(), sent.terms())
            > stateMachine.ledger().lastSaved();
  }

  private CompletableFuture<ChipOutcome> handIn(HandInChips ask) {
    return standingOf(ask.sent())
        .thenApply(
            standing -> {
              if (standing.refusal().isPresent()) {
                return new Settled(standing.refusal().get(), List.of());
              }
              return standing.saved().isEmpty()
                  ? gatherings.add(ask.sent(), ask.body())
                  : new Pending(0); // No gathering has this ticket, so the saved exposure answers.
            });
  }

  private CompletableFuture<ChipOutcome> await(AwaitChips ask) {
    if (!stateMachine.leads()) {
      return LedgerStateMachine.notLeading();
    }
    return gatherings
        .await(ask.ticket(), ask.sent())
        .thenCompose(
            ending -> {
              if (ending.isEmpty()) {
                return completedFuture(new Pending(ask.ticket()));
              }
              return ending
                  .get()
                  .saved()
                  .flatMap(saved -> SavedChips.conflict(ask.sent(), ask.digest(), saved))
                  .or(ending.get()::outcome)
                  .map(CompletableFuture::completedFuture)
                  .orElseGet(() -> fromLedger(ask));
            });
  }

  private CompletableFuture<ChipOutcome> fromLedger(AwaitChips ask) {
    return standingOf(ask.sent())
        .thenCompose(
            standing -> {
              if (standing.refusal().isPresent()) {
                return completedFuture(new Settled(standing.refusal().get(), List.of()));
              }
              return standing.saved().isEmpty()
                  ? completedFuture(new SendAgain("the leader no longer has these chips"))
                  : savedChips.answer(ask.sent(), ask.digest(), standing.saved().orElseThrow());
            });
  }

  private CompletableFuture<ChipOutcome> noting(
      ChipHeading sent, CompletableFuture<ChipOutcome> answer) {
    return answer.thenApply(
        outcome -> {
          if (outcome instanceof Settled settled) {
            noteTurnaway(sent, settled.admission());
          } else if (outcome instanceof SendAgain) {
            turnaways.noteRetry(sent.heading().id(), RETRY_AFTER);
          }
          return outcome;
        });
  }

  private void noteTurnaway(ChipHeading sent, Admission answer) {
    long id = sent.heading().id();
    if (answer instanceof Admission.TooEarly) {
      turnaways.noteEarly(id, sent.previous());
      turnaways.noteRetry(id, RETRY_AFTER);
    } else if (answer instanceof Admission.Backlogged) {
      turnaways.noteRetry(id, Admission.Backlogged.RETRY_AFTER);
    }
  }

  /** A leader that has been deposed may admit chips, since it cannot save them, but refuse none. */
  private CompletableFuture<Standing> standingOf(ChipHeading sent) {
    if (!stateMachine.leads()) {
      return LedgerStateMachine.notLeading();
    }
    return judge(sent)
        .thenCompose(
            first ->
                first.refusal().isEmpty() && first.saved().isEmpty()
                    ? completedFuture(first)
                    : stateMachine.whenCurrent(() -> judge(sent)));
  }

  /**
   * A sender that died while it waited has no receipt. Its chips may join those that do have it,
   * since they are then saved only if all add up to what that names.
   */
  private CompletableFuture<Standing> judge(ChipHeading sent) {
    Terms own = sent.terms();
    Optional<UploadReceipt> theirs =
        own.receipt().isEmpty() && stateMachine.ledger().timelines().awaitsReopen()
            ? gatherings.receiptOf(sent.heading())
            : Optional.empty();
    return judge(sent, theirs.map(own::withReceipt).orElse(own));
  }

  private CompletableFuture<Standing> judge(ChipHeading sent, Terms terms) {
    long id = sent.heading().id();
    // The register's view has only decided exposures.
    CompletableFuture<List<ExposureRecord>> rows =
        id > stateMachine.ledger().lastDecided()
            ? completedFuture(stateMachine.ledger().register().between(id - 1, id, 1))
            : stateMachine.register().records(RowQuery.between(id - 1, id, 1));
    return rows.thenCompose(
        found -> {
          Optional<ExposureRecord> saved = found.stream().findFirst();
          ExposureRecord whole = saved.orElseGet(() -> standIn(sent, terms));
          return saves
              .foresee(
                  new SaveRequests.CheckSave(
                      whole, sent.previous(), sent.jump(), Optional.of(terms)))
              .thenApply(
                  why ->
                      new Standing(
                          why.filter(it -> !(it instanceof Admission.AlreadySaved)), saved));
        });
  }

  /** The exposure that these chips will be part of, as far as that is known. */
  private static ExposureRecord standIn(ChipHeading sent, Terms terms) {
    Heading of = sent.heading();
    ExposureRecord blank = ExposureRecord.of(Exposure.blank(of.id(), of.mjd(), of.band(), 0), 0);
    return new ExposureRecord(
        of.id(),
        of.mjd(),
        of.band(),
        0,
        terms.receipt().map(UploadReceipt::content).orElse(blank.hash()),
        blank.footprint(),
        blank.recipe());
  }
}
