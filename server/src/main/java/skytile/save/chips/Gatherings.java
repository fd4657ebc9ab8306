package skytile.save.chips;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import skytile.cluster.Timeouts;
import skytile.exposure.Chips;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.limit.MemoryShare;
import skytile.save.access.ClusterLedger;
import skytile.save.access.ClusterStatus.WaitingExposure;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.ChipOutcome;
import skytile.save.chips.ChipRequests.Faulty;
import skytile.save.chips.ChipRequests.Pending;
import skytile.save.chips.ChipRequests.SendAgain;
import skytile.save.chips.ChipRequests.Settled;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Skips;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Watch;
import skytile.world.World;

/**
 * The leader's open {@link Gathering}s. It saves those that are due, and ends those that have lost
 * their turn, their room or their senders. Several are open only if senders name the same {@code
 * previous} for several ids, or disagree on a time. The control thread owns it.
 */
final class Gatherings {
  /**
   * How one ended.
   *
   * @param outcome empty if its turn passed, so that the ledger has the answer
   * @param saved what it saved, against which each request is held
   */
  record Ending(Optional<ChipOutcome> outcome, Optional<ChipDigest> saved) {
    static final Ending LAPSED = new Ending(Optional.empty(), Optional.empty());

    static Ending of(ChipOutcome outcome) {
      return new Ending(Optional.of(outcome), Optional.empty());
    }
  }

  private static final int MAX_OPEN = 16;

  /** It holds the largest exposure. */
  private static final long MAX_BYTES = MemoryShare.UPLOADS.bytes();

  /** One gathering, and how it stands. */
  private final class Open {
    final long ticket = world.random().nextLong() | 1;
    final long openedNanos = loop.nanoTime();
    final Gathering chips;
    final long previous;
    long wantedNanos = openedNanos;
    boolean isSaving;

    Open(ChipHeading sent) {
      chips = new Gathering(sent, openedNanos);
      previous = Skips.previousFor(stateMachine.ledger(), sent.previous());
    }

    long id() {
      return chips.heading().id();
    }
  }

  private final World world;
  private final Scheduler loop;
  private final LedgerStateMachine stateMachine;
  private final ClusterLedger cluster;
  private final Supplier<Optional<DeclaredCamera>> camera;
  private final IntSupplier leastMemoryMib;
  private final Turnaways turnaways;
  private final Watch watch;
  private final List<Open> open = new ArrayList<>();
  private final Map<Long, Ending> ended = new HashMap<>();
  private boolean isReviewDue;

  Gatherings(
      World world,
      LedgerStateMachine stateMachine,
      ClusterLedger cluster,
      Supplier<Optional<DeclaredCamera>> camera,
      IntSupplier leastMemoryMib,
      Turnaways turnaways) {
    this.world = world;
    this.loop = world.loop();
    this.stateMachine = stateMachine;
    this.cluster = cluster;
    this.camera = camera;
    this.leastMemoryMib = leastMemoryMib;
    this.turnaways = turnaways;
    this.watch = new Watch(loop);
  }

  /** Notes that chips are in transit, which the ledger would admit. */
  void expect(ChipHeading sent) {
    openFor(sent).chips.expect(sent.chips(), loop.nanoTime());
    makeRoom();
  }

  /** Takes chips that the ledger would admit. */
  ChipOutcome add(ChipHeading sent, ChipBody body) {
    Open own = openFor(sent);
    Optional<String> objection = own.chips.objection(sent);
    if (objection.isPresent()) {
      return Settled.conflict(objection.get());
    }
    own.chips.add(sent, body, loop.nanoTime());
    makeRoom();
    review();
    return new Pending(own.ticket);
  }

  /** Empty if that gathering is still open after a while. An unknown one has lapsed. */
  CompletableFuture<Optional<Ending>> await(long ticket) {
    open.stream().filter(it -> it.ticket == ticket).forEach(it -> it.wantedNanos = loop.nanoTime());
    return watch
        .until(() -> open.stream().noneMatch(it -> it.ticket == ticket), Timeouts.ANSWER)
        .thenApply(
            hasEnded ->
                Optional.of(ended.getOrDefault(ticket, Ending.LAPSED)).filter(_ -> hasEnded));
  }

  List<WaitingExposure> waiting() {
    List<Open> begun = open.stream().filter(it -> !it.isSaving && it.chips.size() > 0).toList();
    return begun.stream().flatMap(it -> camera.get().map(now -> waitOf(it, now)).stream()).toList();
  }

  private WaitingExposure waitOf(Open one, DeclaredCamera now) {
    return new WaitingExposure(
        one.id(),
        Optional.empty(),
        Chips.format(one.chips.awaited(now)),
        one.chips.awaitsCoverage(now),
        Math.max(0, one.chips.quietFor(loop.nanoTime()).toMillis() / 1e3));
  }

  private Open openFor(ChipHeading sent) {
    review();
    Optional<Open> found = open.stream().filter(it -> it.chips.isFor(sent.heading())).findFirst();
    if (found.isPresent() && found.get().chips.terms().columns().equals(sent.terms().columns())) {
      found.get().wantedNanos = loop.nanoTime();
      return found.get();
    }
    found.ifPresent(stale -> sendAgain(stale, "the survey's columns have changed"));
    open.add(new Open(sent));
    reviewSoon();
    return open.getLast();
  }

  /** The lowest id always stays, and the limits of one exposure bound it. */
  private void makeRoom() {
    open.sort(comparingLong(Open::id));
    while (open.size() > MAX_OPEN
        || (!open.isEmpty() && open.stream().mapToLong(it -> it.chips.bytes()).sum() > MAX_BYTES)) {
      if (open.size() > 1) {
        sendAgain(open.getLast(), "an earlier exposure needs the memory");
      } else {
        String reason = "the exposure's chips take more than " + MAX_BYTES + " bytes";
        end(open.getFirst(), Ending.of(new Faulty(reason, true)));
      }
    }
  }

  private void reviewSoon() {
    if (!isReviewDue && !open.isEmpty()) {
      isReviewDue = true;
      loop.schedule(
          Timeouts.RETRY,
          () -> {
            isReviewDue = false;
            review();
            reviewSoon();
          });
    }
  }

  private void review() {
    Optional<DeclaredCamera> now = camera.get();
    for (Open one : List.copyOf(open)) {
      if (one.isSaving) {
        continue;
      }
      turnaways.retryAtNanos(one.id()).ifPresent(one.chips::expectRetry);
      if (now.isEmpty() || !hasTurn(one) || loop.hasPassed(Timeouts.LOST, one.wantedNanos)) {
        end(one, Ending.LAPSED);
      } else {
        objection(one)
            .ifPresentOrElse(
                why -> end(one, Ending.of(Settled.conflict(why))),
                () -> one.chips.due(now.get(), loop.nanoTime()).ifPresent(it -> save(one, it)));
      }
    }
  }

  private boolean hasTurn(Open one) {
    Ledger ledger = stateMachine.ledger();
    return stateMachine.leads()
        && ledger.lastSaved() == one.previous
        && Skips.refusal(ledger, one.id()).isEmpty();
  }

  /** One sender with a wrong time must not have the others refused, so most chips decide. */
  private Optional<String> objection(Open one) {
    Heading own = one.chips.heading();
    return open.stream()
        .filter(it -> it.id() == one.id() && isAhead(it, one))
        .filter(_ -> loop.hasPassed(Timeouts.SILENT, one.openedNanos))
        .findFirst()
        .map(it -> it.chips.heading())
        .map(
            theirs ->
                "the other chips of exposure %s have mjd %s and band %s, and these have %s and %s"
                    .formatted(
                        own.id(),
                        theirs.mjd(),
                        theirs.band().letter(),
                        own.mjd(),
                        own.band().letter()));
  }

  private static boolean isAhead(Open one, Open other) {
    int lead = one.chips.size() - other.chips.size();
    return lead > 0 || (lead == 0 && one.openedNanos - other.openedNanos < 0);
  }

  private void save(Open one, Gathering.Batch batch) {
    one.isSaving = true;
    int memoryMib = leastMemoryMib.getAsInt();
    Futures.listen(
        loop,
        CompletableFuture.supplyAsync(
                () -> batch.assemble(MemoryShare.maxDetections(memoryMib)), world.workers())
            .thenComposeAsync(
                whole ->
                    whole
                        .map(it -> save(one, batch, it).thenApply(Optional::of))
                        .orElse(completedFuture(Optional.empty())),
                loop),
        ending -> {
          one.isSaving = false;
          ending.ifPresent(it -> end(one, it));
        },
        failure -> {
          switch (failure) {
            case BadInput.TooLarge past ->
                end(one, faulty(MemoryShare.explain(past, memoryMib), true));
            case BadInput fault -> end(one, faulty(fault, false));
            default -> sendAgain(one, String.valueOf(failure.getMessage()));
          }
        });
  }

  private static Ending faulty(BadInput fault, boolean isTooLarge) {
    return Ending.of(new Faulty(String.valueOf(fault.getMessage()), isTooLarge));
  }

  private CompletableFuture<Ending> save(Open one, Gathering.Batch batch, Exposure whole) {
    return cluster
        .save(whole, one.previous, one.chips.jump(), one.chips.terms())
        .thenApply(
            admission ->
                new Ending(
                    Optional.of(new Settled(admission, whole.missingChips())),
                    admission instanceof Admission.Saved
                            || admission instanceof Admission.AlreadySaved
                        ? Optional.of(ChipDigest.of(batch.chips(), whole.coverage()))
                        : Optional.empty()));
  }

  private void sendAgain(Open one, String reason) {
    end(one, Ending.of(new SendAgain(reason)));
  }

  /** Its ending is kept for the requests that are between two calls. */
  private void end(Open one, Ending ending) {
    if (open.remove(one)) {
      ended.put(one.ticket, ending);
      loop.schedule(Timeouts.SLOW, () -> ended.remove(one.ticket));
      watch.signal();
    }
  }
}
