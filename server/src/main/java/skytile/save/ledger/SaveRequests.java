package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import skytile.cluster.ClusterClock;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.save.files.FileName;
import skytile.save.files.FileSettings;
import skytile.save.files.Home;
import skytile.save.files.Receipt;
import skytile.world.Futures;
import skytile.world.Network.Lane;
import skytile.world.Scheduler;

/**
 * The leader's side of saving. Admission is decided when the command is applied. The checks here
 * only keep uploads that would be refused off the disks and out of the log, and pipeline an
 * exposure behind one that is not committed yet, so that a run of them shares commits.
 */
public final class SaveRequests {
  /** Asks whether an exposure's file is worth writing. */
  public record CheckSave(
      ExposureRecord exposure, long previous, boolean jump, Optional<Terms> terms)
      implements Request<Clearance> {}

  /**
   * The same, of this node's own copy of the ledger, which fails unless it has no objection. An old
   * copy can cost a needless file or void receipts, but no more: its incarnations were committed
   * before the sync, and the leader's ledger counts the receipts.
   */
  public record PresumeSave(CheckSave check) implements Request<Clearance> {}

  /**
   * The answer.
   *
   * @param answer the upload's, if that is settled
   * @param voters who should sync the file, or none. A saved exposure's file is wanted again while
   *     it is above the watermark, so that a resend restores it
   * @param home who should sync a new exposure's file instead, if they can
   * @param isInGroup whether that file must then be logged too, by a {@link RefileRows}
   */
  public record Clearance(
      Optional<Admission> answer, List<Receipt> voters, Optional<Home> home, boolean isInGroup) {}

  /** Asks the leader to log this. The answer is false if the entry was void. */
  public record RefileRows(Command.Refile command) implements Request<Boolean> {}

  /**
   * Asks the leader to save an exposure. The answer is empty if it got no entry or a void one, or
   * if rows that came inline are wanted as a file.
   *
   * @param requestId random, and the same in each copy of one request
   */
  public record SaveExposure(
      ExposureRecord exposure,
      long previous,
      boolean jump,
      Stored rows,
      Optional<Terms> terms,
      long requestId)
      implements Request<Optional<Admission>> {
    /** Heartbeats share their connection with no large message. */
    @Override
    public Lane lane() {
      return rows.payload() instanceof Payload.Inline(byte[] content)
              && content.length > FileSettings.USUAL_INLINE_BYTES
          ? Lane.SAVING
          : Lane.CONTROL;
    }
  }

  private static final Duration WAIT_FOR_PREVIOUS = Timeouts.SILENT;

  private final Scheduler loop;
  private final LedgerStateMachine stateMachine;
  private final SaveGroups groups;
  private final PayloadWrites writes;
  private final Homes homes;
  private final TimelineService timelines;
  private final BacklogBound bound;
  private final BiConsumer<FileName, byte[]> onInline;
  private final NavigableMap<Long, ExposureRecord> inFlight = new TreeMap<>();

  /** The exposures that were lately cleared, and whose files may be on their way to the voters. */
  private final Set<Long> cleared = new HashSet<>();

  private volatile int maxBacklog;

  /**
   * Answers requests to save.
   *
   * @param onInline is told of rows that need no file, as they set out for the log
   */
  public SaveRequests(
      Scheduler loop,
      LedgerStateMachine stateMachine,
      Peers peers,
      ClusterClock clock,
      PayloadWrites writes,
      Homes homes,
      TimelineService timelines,
      BacklogBound bound,
      BiConsumer<FileName, byte[]> onInline) {
    this.loop = loop;
    this.stateMachine = stateMachine;
    this.groups =
        new SaveGroups(
            loop,
            stateMachine,
            clock,
            writes,
            () -> !lacksPremises() && !stateMachine.oneZoneCommitsAlone());
    this.writes = writes;
    this.homes = homes;
    this.timelines = timelines;
    this.bound = bound;
    this.maxBacklog = bound.exposures();
    this.onInline = onInline;
    peers.handleOnLoop(CheckSave.class, this::check);
    peers.handleOnLoop(PresumeSave.class, request -> presume(commandOf(request.check())));
    peers.handleOnLoop(SaveExposure.class, this::save);
    peers.handleOnLoop(RefileRows.class, request -> refile(request.command()));
  }

  private CompletableFuture<Boolean> refile(Command.Refile command) {
    return stateMachine
        .record(command)
        .thenApply(
            _ -> stateMachine.ledger().inGroup(command.exposureId(), command.hash()).isEmpty());
  }

  /** The backlog at which the last upload would have been refused. Any thread may ask. */
  public int maxBacklog() {
    return stateMachine.term() == 0 ? bound.exposures() : maxBacklog;
  }

  private Command.Save commandOf(CheckSave request) {
    maxBacklog = bound.inExposures(stateMachine.ledger());
    long previous =
        Skips.previousFor(
            stateMachine.ledger(), request.previous(), request.terms().orElse(Terms.NONE));
    return new Command.Save(
        request.exposure(), previous, request.jump(), maxBacklog, request.terms());
  }

  /** Why an exposure would not be saved now. It neither waits nor confirms the lead. */
  public CompletableFuture<Optional<Admission>> foresee(CheckSave request) {
    return refusal(commandOf(request));
  }

  private CompletableFuture<Clearance> presume(Command.Save save) {
    if (stateMachine.ledger().map().isEmpty()) {
      return Futures.unavailable("this node has no copy of the ledger");
    }
    return stateMachine
        .watch()
        .until(() -> !isTooEarly(save) || mayGoAhead(save), WAIT_FOR_PREVIOUS)
        .thenCompose(
            _ ->
                refusalOfFile(save).isEmpty()
                    ? completedFuture(clearance(save))
                    : Futures.unavailable("only the leader may refuse an exposure"));
  }

  private CompletableFuture<Clearance> check(CheckSave request) {
    Command.Save save = commandOf(request);
    return stateMachine
        .watch()
        .until(
            () -> !stateMachine.leads() || !isTooEarly(save) || mayGoAhead(save), WAIT_FOR_PREVIOUS)
        .thenCompose(
            _ ->
                stateMachine.leads() && refusalOfFile(save).isEmpty()
                    ? completedFuture(clearance(save))
                    : stateMachine.whenCurrent(
                        () ->
                            isOld(save)
                                ? refusal(save)
                                    .thenApply(
                                        why ->
                                            new Clearance(why, List.of(), Optional.empty(), false))
                                : completedFuture(clearance(save))));
  }

  private boolean isOld(Command.Save save) {
    return save.exposure().id() < stateMachine.ledger().register().start().exposureId();
  }

  /** The ledger's, by the row on a disk if the ledger no longer has it. */
  private CompletableFuture<Optional<Admission>> refusal(Command.Save save) {
    long id = save.exposure().id();
    return isOld(save) && !isOutdated(save)
        ? stateMachine
            .register()
            .records(RowQuery.between(id - 1, id, 1))
            .thenApply(taken -> stateMachine.ledger().refusal(save, taken.stream().findAny()))
        : completedFuture(refusalNow(save));
  }

  private Optional<Admission> refusalNow(Command.Save save) {
    if (isOutdated(save)) {
      return Optional.of(new Admission.OtherDeclarations());
    }
    Optional<Admission> refusal = stateMachine.ledger().refusal(save);
    refusal
        .filter(Admission.AwaitsReopen.class::isInstance)
        .ifPresent(_ -> timelines.heldUpAnUpload());
    return refusal;
  }

  private boolean isOutdated(Command.Save save) {
    return save.given().areOutdatedBy(stateMachine.ledger().declarations());
  }

  private Clearance clearance(Command.Save save) {
    Optional<Admission> refusal = refusalOfFile(save);
    if (refusal.isEmpty()) {
      noteCleared(save.exposure().id());
    }
    return new Clearance(
        refusal,
        refusal.isEmpty() || isResendOfFile(save)
            ? stateMachine.ledger().voterReceipts()
            : List.of(),
        refusal.isEmpty() ? homes.ofRows(save.exposure()) : Optional.empty(),
        stateMachine.ledger().inGroup(save.exposure().id(), save.exposure().hash()).isPresent());
  }

  /**
   * Rows that reach this voter were cleared somewhere. If their leader is lost, the exposures that
   * follow them need not wait for the next one before their files cross.
   */
  public void noteArrival(FileName name) {
    if (name.kind() == FileName.Kind.ROWS
        && name.exposureId() > stateMachine.ledger().lastSaved()) {
      noteCleared(name.exposureId());
    }
  }

  private void noteCleared(long id) {
    if (cleared.add(id)) {
      loop.schedule(WAIT_FOR_PREVIOUS, () -> cleared.remove(id));
      loop.execute(stateMachine.watch()::signal);
    }
  }

  private Optional<Admission> refusalOfFile(Command.Save save) {
    return refusalNow(save).filter(why -> !(why instanceof Admission.TooEarly && mayGoAhead(save)));
  }

  private boolean isTooEarly(Command.Save save) {
    return stateMachine
        .ledger()
        .refusal(save)
        .filter(Admission.TooEarly.class::isInstance)
        .isPresent();
  }

  /**
   * Whether its file may be written before its predecessor is saved. One that must be read again
   * waits, or it would leave a second file, which nobody could tell from the saved one after a
   * loss.
   */
  private boolean mayGoAhead(Command.Save save) {
    return (cleared.contains(save.previous()) || inFlight.containsKey(save.previous()))
        && stateMachine.ledger().isReadAsForeseen(save);
  }

  private boolean isResendOfFile(Command.Save save) {
    long id = save.exposure().id();
    return stateMachine.ledger().held(id - 1, id, 1, 0).stream()
        .anyMatch(
            held ->
                held.detections().file().isPresent()
                    && held.exposure().hash().equals(save.exposure().hash()));
  }

  private CompletableFuture<Optional<Admission>> save(SaveExposure request) {
    Command.Save save =
        commandOf(
            new CheckSave(request.exposure(), request.previous(), request.jump(), request.terms()));
    if (request.rows().payload() instanceof Payload.Inline(byte[] content)
        && stateMachine.leads()
        && (!takes(save, content) || isResendOfFile(save))
        && !stateMachine.ledger().wasSavedBy(save.exposure().id(), request.requestId())) {
      return completedFuture(Optional.empty());
    }
    if (request.rows().payload() instanceof Payload.Inline && save.previous() > newestId()) {
      noteCleared(save.exposure().id()); // so that the next file need not wait for an earlier one
    }
    return stateMachine
        .watch()
        .until(() -> !stateMachine.leads() || isItsTurn(save), WAIT_FOR_PREVIOUS)
        .thenCompose(
            _ -> {
              if (stateMachine.leads()
                  && save.refusal(newest(), expectedBacklog()).isEmpty()
                  && refusalNow(save).stream().allMatch(Admission.TooEarly.class::isInstance)) {
                return append(save, request);
              }
              return stateMachine.whenCurrent(
                  () -> refusalNow(save).isPresent() ? refusal(save) : append(save, request));
            });
  }

  /** Whether the rows may come with the request. {@link #mayGoAhead} says why some must wait. */
  private boolean takes(Command.Save save, byte[] rows) {
    return writes.fitsInline(rows)
        ? writes.takesInline()
        : stateMachine.ledger().has(FeatureLevel.TIMELINES)
            && groups.storesRows()
            && stateMachine.ledger().isReadAsForeseen(save);
  }

  /** Every open upload asks this at each change, so the test that most fail comes first. */
  private boolean isItsTurn(Command.Save save) {
    long id = save.exposure().id();
    return id <= stateMachine.ledger().lastSaved()
        || (save.previous() <= newestId()
            && !inFlight.containsKey(id)
            // One that cannot follow those in flight is judged only once its previous is saved.
            && (save.previous() <= stateMachine.ledger().lastSaved()
                || save.refusal(newest(), expectedBacklog()).isEmpty())
            && !lacksPremises()
            && !stateMachine.oneZoneCommitsAlone());
  }

  private long newestId() {
    return newest().map(ExposureRecord::id).orElse(0L);
  }

  private boolean lacksPremises() {
    return timelines.hasForkToLog() || stateMachine.ledger().lacksPremises();
  }

  /** What will be the last saved exposure, if all that are on their way are admitted. */
  private Optional<ExposureRecord> newest() {
    return uncommitted().isEmpty()
        ? stateMachine.ledger().register().last()
        : Optional.of(inFlight.lastEntry().getValue());
  }

  private int expectedBacklog() {
    return stateMachine.ledger().watermarks().backlog() + uncommitted().size();
  }

  private NavigableMap<Long, ExposureRecord> uncommitted() {
    return inFlight.tailMap(stateMachine.ledger().lastSaved(), false);
  }

  private CompletableFuture<Optional<Admission>> append(
      Command.Save checked, SaveExposure request) {
    Command.Save save =
        new Command.Save(
            checked.exposure(),
            checked.previous(),
            checked.jump(),
            checked.maxBacklog(),
            checked.terms().map(Terms::underAnyDeclarations));
    long id = save.exposure().id();
    if (lacksPremises()) {
      return Futures.unavailable(
          "exposure %s must wait until a fork is logged, or until the one before it is settled"
              .formatted(id));
    }
    if (stateMachine.oneZoneCommitsAlone()) {
      return Futures.unavailable(
          "exposure %s must wait until no zone has most of the votes, which needs another zone up"
              .formatted(id));
    }
    if (inFlight.putIfAbsent(id, save.exposure()) != null) {
      return Futures.unavailable("an earlier request is still saving exposure " + id);
    }
    if (request.rows().payload() instanceof Payload.Inline(byte[] content)
        && writes.fitsInline(content)) {
      onInline.accept(FileName.of(FileName.Kind.ROWS, id, content), content);
    }
    CompletableFuture<Boolean> recorded = groups.add(save, request);
    stateMachine.watch().signal();
    Futures.whenDone(
        recorded,
        () -> {
          inFlight.remove(id);
          stateMachine.watch().signal();
        });
    return recorded
        .thenCompose(isApplied -> isApplied ? refusal(save) : completedFuture(Optional.empty()))
        // One whose previous was refused in flight is tried again, and so gets its wait.
        .thenApply(
            why ->
                why.filter(it -> !(it instanceof Admission.TooEarly)).map(SaveRequests::verdict));
  }

  private static Admission verdict(Admission refusal) {
    return refusal instanceof Admission.AlreadySaved(var receipt, _)
        ? new Admission.Saved(receipt)
        : refusal;
  }
}
