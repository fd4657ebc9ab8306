package skytile.save.chips;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import skytile.cluster.Timeouts;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.exposure.UploadReceipt;
import skytile.limit.MemoryShare;
import skytile.save.access.ClusterLedger;
import skytile.save.access.ClusterStatus.WaitingExposure;
import skytile.save.chips.ChipRequests.Attend;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.save.chips.ChipRequests.ChipOutcome;
import skytile.save.chips.ChipRequests.Faulty;
import skytile.save.chips.ChipRequests.MostChips;
import skytile.save.chips.ChipRequests.Pending;
import skytile.save.chips.ChipRequests.RollCall;
import skytile.save.chips.ChipRequests.RollCalls;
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
 * previous} for several ids, or disagree on a time. Those of one id share a {@link Deadline}, which
 * saves only the largest. The control thread owns it.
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

  /** Of the watchers that hold a deadline, in the status. */
  private static final int MAX_NAMED = 3;

  /** A roll call's number is exact in any reader of JSON. */
  private static final long CALL_NUMBERS = 1L << 53;

  private static final String OTHER_UNITS = "the survey's units have changed";
  private static final String WITHDRAWN = "the leader does not hold this offer";

  /** It holds the largest exposure. */
  private static final long MAX_BYTES = MemoryShare.UPLOADS.bytes();

  /** One gathering, and how it stands. */
  private final class Open {
    final long ticket = world.random().nextLong() | 1;
    final long openedNanos = loop.nanoTime();
    final Gathering chips;
    final String units = currentUnits();

    /** As its requests name them, since a skip may come or go while they wait. */
    final NavigableSet<Long> previous = new TreeSet<>();

    long wantedNanos = openedNanos;
    long awaitedNanos = openedNanos;
    boolean isSaving;

    Open(ChipHeading sent) {
      chips = new Gathering(sent, openedNanos);
    }

    boolean hasSenders() {
      return !loop.hasPassed(Deadline.SENDERS_GONE, wantedNanos);
    }

    List<Open> rivals() {
      return open.stream().filter(it -> it.id() == id() && !it.equals(this)).toList();
    }

    int votes() {
      return chips.votesAgainst(rivals().stream().map(it -> it.chips).toList());
    }

    boolean isLargest() {
      return rivals().stream().noneMatch(it -> isAhead(it, it.votes(), this, votes()));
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
  private final Supplier<List<DeclaredCamera>> allCameras;
  private final IntSupplier leastMemoryMib;
  private final Turnaways turnaways;
  private final SavedChips savedChips;
  private final Watch watch;
  private final Watchers watchers;
  private final Senders senders;
  private final Map<Long, Deadline> deadlines = new TreeMap<>();
  private final List<Open> open = new ArrayList<>();
  private final Map<Long, Ending> ended = new HashMap<>();
  private boolean isReviewDue;

  Gatherings(
      World world,
      LedgerStateMachine stateMachine,
      ClusterLedger cluster,
      Supplier<Optional<DeclaredCamera>> camera,
      Supplier<List<DeclaredCamera>> allCameras,
      IntSupplier leastMemoryMib,
      Turnaways turnaways,
      SavedChips savedChips,
      Senders senders) {
    this.world = world;
    this.loop = world.loop();
    this.stateMachine = stateMachine;
    this.cluster = cluster;
    this.camera = camera;
    this.allCameras = allCameras;
    this.leastMemoryMib = leastMemoryMib;
    this.turnaways = turnaways;
    this.savedChips = savedChips;
    this.senders = senders;
    this.watch = new Watch(loop);
    this.watchers = senders.watchers;
  }

  /** The one that other chips of this exposure wait with. */
  Optional<UploadReceipt> receiptOf(Heading heading) {
    return open.stream()
        .filter(it -> it.chips.isFor(heading))
        .flatMap(it -> it.chips.terms().receipt().stream())
        .findFirst();
  }

  /** Notes that chips are in transit, which the ledger would admit. */
  void expect(ChipHeading sent) {
    openFor(sent).chips.expect(sent.chips(), loop.nanoTime());
    makeRoom();
  }

  /** Takes chips that the ledger would admit. */
  ChipOutcome add(ChipHeading sent, ChipBody body) {
    if (sent.units().filter(it -> !it.equals(currentUnits())).isPresent()) {
      return new SendAgain(OTHER_UNITS);
    }
    senders.review();
    sent.offer().ifPresent(it -> watchers.see(it, sent.heading().id(), Gathering.partsOf(sent)));
    if (sent.offer().filter(watchers::isWithdrawn).isPresent()) {
      return new SendAgain(WITHDRAWN);
    }
    Open own = openFor(sent);
    Optional<String> objection = own.chips.objection(sent);
    if (objection.isPresent()) {
      return Settled.conflict(objection.get());
    }
    own.chips.add(sent, body, loop.nanoTime());
    sent.offer()
        .ifPresent(offer -> dropOffers(it -> it.watcher() == offer.watcher() && !it.equals(offer)));
    makeRoom();
    review();
    return new Pending(own.ticket);
  }

  /** Takes a watcher's word, and gives the roll calls. */
  RollCalls attend(Attend word) {
    senders.review();
    watchers.hear(word);
    // An offer stays until the next is here, for the sake of other senders if that never comes.
    if (word.exposureId().isEmpty()) {
      ChipOffer latest = word.latest();
      dropOffers(
          it ->
              it.watcher() == latest.watcher()
                  && (word.isStopped() || it.number() < latest.number()));
    }
    dropOffers(it -> !watchers.knows(it.watcher()));
    review();
    List<RollCall> calls = new ArrayList<>();
    deadlines.forEach(
        (id, one) -> one.call().ifPresent(it -> calls.add(new RollCall(id, it.number()))));
    return new RollCalls(
        calls,
        unsaved().stream()
            .filter(it -> it.chips.size() > 0 && it.isLargest())
            .map(it -> new MostChips(it.chips.heading(), it.votes()))
            .toList());
  }

  /** The voters change also while nobody sends, and new ones must learn of the senders. */
  void tick() {
    if (stateMachine.leads() && camera.get().isPresent()) {
      senders.review();
    }
  }

  /** Returns false if it is too early to say. */
  boolean skipWatcher(String folder) {
    senders.review();
    if (!senders.areKnown()) {
      return false;
    }
    watchers.skip(folder);
    review();
    return true;
  }

  private void dropOffers(Predicate<ChipOffer> which) {
    for (Open one : List.copyOf(open)) {
      if (one.chips.withdraw(which, loop.nanoTime()) && one.chips.isEmpty() && !one.isSaving) {
        end(one, Ending.LAPSED);
      }
    }
  }

  /**
   * Empty if that gathering is still open after a while, or at a roll call, so that each call shows
   * a sender that is still there. An unknown one has lapsed.
   */
  CompletableFuture<Optional<Ending>> await(long ticket, ChipHeading sent) {
    long id = sent.heading().id();
    for (Open one : open) {
      if (one.ticket == ticket) {
        if (!one.isSaving && sent.offer().filter(it -> !one.chips.holds(it)).isPresent()) {
          return completedFuture(Optional.of(Ending.of(new SendAgain(WITHDRAWN))));
        }
        one.wantedNanos = loop.nanoTime();
        one.awaitedNanos = one.wantedNanos;
        Optional<String> mix = one.chips.mixOfUnitsBy(sent).filter(_ -> !one.isSaving);
        if (mix.isPresent()) {
          return completedFuture(mix.map(it -> Ending.of(new SendAgain(it))));
        }
      }
    }
    Optional<Deadline.Call> known = callFor(id);
    BooleanSupplier hasEnded = () -> open.stream().noneMatch(it -> it.ticket == ticket);
    return watch
        .until(() -> hasEnded.getAsBoolean() || !callFor(id).equals(known), Deadline.POLL)
        .thenApply(
            _ ->
                Optional.of(ended.getOrDefault(ticket, Ending.LAPSED))
                    .filter(_ -> hasEnded.getAsBoolean()));
  }

  private Optional<Deadline.Call> callFor(long id) {
    return Optional.ofNullable(deadlines.get(id)).flatMap(Deadline::call);
  }

  private String currentUnits() {
    return ChipRequests.unitsIn(
        stateMachine.ledger().declarations(), ChipRequests.areReadAsInRelease50(cluster.map()));
  }

  List<WaitingExposure> waiting() {
    List<Open> begun = open.stream().filter(it -> !it.isSaving && it.chips.size() > 0).toList();
    return begun.stream().flatMap(it -> cameraOf(it).map(now -> waitOf(it, now)).stream()).toList();
  }

  /** Today's does not bind a resend. */
  private Optional<DeclaredCamera> cameraOf(Open one) {
    return one.chips.isResend() ? Optional.of(ResentChips.widest(allCameras.get())) : camera.get();
  }

  private WaitingExposure waitOf(Open one, DeclaredCamera now) {
    return new WaitingExposure(
        one.id(),
        Optional.empty(),
        Chips.format(one.chips.awaitedAnew(now)),
        one.chips.awaitsCoverage(now),
        one.chips.sinceNews(loop.nanoTime()).toMillis() / 1e3,
        one.chips.mixOfUnits().or(() -> one.chips.deadline(now).flatMap(_ -> whatHolds(one, now))));
  }

  private Optional<String> whatHolds(Open one, DeclaredCamera now) {
    List<Watchers.Awaited> awaited = awaitedWatchers(one, now);
    if (!one.hasSenders()) {
      return Optional.of("no sender waits for its answer");
    } else if (!awaited.isEmpty()) {
      return Optional.of(
          awaited.stream()
              .limit(MAX_NAMED)
              .map(Watchers.Awaited::describe)
              .collect(joining(", and ")));
    } else if (expectsACoverage(one, now)) {
      return Optional.of(
          "the last exposure had %s coverages. Send the rest, if only with no rows"
              .formatted(senders.loneCoverages));
    } else if (mayBeOutnumbered(one)) {
      return Optional.of(
          "more chips than these may be of another time or band; see what the watchers do not"
              + " send");
    } else if (one.chips.quietFor(loop.nanoTime()).isNegative()) {
      return Optional.of("a sender has more on its way");
    }
    return Optional.of("it has too few chips, or is a resend")
        .filter(_ -> !one.chips.mayGoShort(now));
  }

  /** Without a deadline no writer is given up, and only the past shows that more is to come. */
  private boolean expectsACoverage(Open one, DeclaredCamera now) {
    return now.deadline().isEmpty() && one.chips.hasFewerLoneCoveragesThan(senders.loneCoverages);
  }

  /** The largest group may be split among watchers, and be the smaller at each. */
  private boolean mayBeOutnumbered(Open one) {
    int rival = one.rivals().stream().mapToInt(Open::votes).max().orElse(0);
    long withheld = watchers.withheldOf(one.id());
    return withheld > 0 && withheld + rival > one.votes();
  }

  /** An offer of plainly another time or band is faulty, and holds nothing up. */
  private List<Watchers.Awaited> awaitedWatchers(Open one, DeclaredCamera now) {
    Predicate<ChipOffer> hasCome =
        offer ->
            one.chips.holds(offer)
                || one.rivals().stream()
                    .anyMatch(it -> it.chips.holds(offer) && !it.chips.isNear(one.chips));
    return callFor(one.id())
        .map(
            call ->
                watchers.awaitedFor(
                    new RollCall(one.id(), call.number()),
                    one.chips.has(now),
                    one.chips.lacks(now),
                    hasCome))
        .orElse(List.of());
  }

  private Open openFor(ChipHeading sent) {
    review();
    Optional<Open> found = open.stream().filter(it -> it.chips.isFor(sent.heading())).findFirst();
    if (found.isPresent() && found.get().chips.terms().columns().equals(sent.terms().columns())) {
      found.get().wantedNanos = loop.nanoTime();
      found.get().previous.add(sent.previous());
      return found.get();
    }
    found.ifPresent(stale -> sendAgain(stale, "the survey's columns have changed"));
    open.add(new Open(sent));
    open.getLast().previous.add(sent.previous());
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
    senders.review();
    for (Open one : unsaved()) {
      Optional<DeclaredCamera> now = cameraOf(one);
      turnaways.retryAtNanos(one.id()).ifPresent(one.chips::expectRetry);
      if (now.isEmpty() || !hasTurn(one) || loop.hasPassed(Timeouts.LOST, one.wantedNanos)) {
        end(one, Ending.LAPSED);
      } else if (!one.units.equals(currentUnits())) {
        sendAgain(one, OTHER_UNITS);
      } else {
        objection(one, now.get()).ifPresent(why -> end(one, Ending.of(Settled.conflict(why))));
      }
    }
    deadlines.keySet().removeIf(id -> open.stream().noneMatch(it -> it.id() == id));
    for (Open one : unsaved()) {
      due(one).ifPresent(it -> save(one, it));
    }
  }

  private Optional<? extends DueChips> due(Open one) {
    if (one.chips.isResend()) {
      return one.chips.dueAsResend(allCameras.get(), loop.nanoTime());
    }
    DeclaredCamera now = camera.get().orElseThrow();
    return one.chips.due(now, isPastDeadline(one, now), loop.nanoTime());
  }

  private List<Open> unsaved() {
    return open.stream().filter(it -> !it.isSaving).toList();
  }

  private boolean hasTurn(Open one) {
    Ledger ledger = stateMachine.ledger();
    return stateMachine.leads()
        && one.previous.stream()
            .allMatch(it -> Skips.previousFor(ledger, it, one.chips.terms()) == ledger.lastSaved())
        && Skips.refusal(ledger, one.id()).isEmpty();
  }

  /** The largest of an id's gatherings moves their deadline on. */
  private boolean isPastDeadline(Open one, DeclaredCamera now) {
    if (!one.isLargest()) {
      return false;
    } else if (one.chips.deadline(now).isEmpty()) {
      deadlines.remove(one.id());
      return false;
    }
    long nowNanos = loop.nanoTime();
    Duration limit = one.chips.deadline(now).orElseThrow();
    Duration quiet =
        one.rivals().stream()
            .filter(it -> !isOutvotedBy(one, it, now))
            .map(it -> it.chips.quietFor(nowNanos))
            .reduce(one.chips.quietFor(nowNanos), BinaryOperator.minBy(Duration::compareTo));
    Optional<Deadline.Call> before = callFor(one.id());
    deadlines
        .computeIfAbsent(
            one.id(), _ -> new Deadline(() -> world.random().nextLong(CALL_NUMBERS), nowNanos))
        .step(nowNanos, limit, quiet, one.hasSenders(), one.chips.mayGoShort(now));
    if (!callFor(one.id()).equals(before)) {
      loop.execute(watch::signal);
    }
    return callFor(one.id()).filter(it -> one.awaitedNanos - it.nanos() > 0).isPresent()
        && senders.areKnown()
        && awaitedWatchers(one, now).isEmpty()
        && !expectsACoverage(one, now)
        && !mayBeOutnumbered(one);
  }

  /** One sender with a wrong time must not have the others refused, so most chips decide. */
  private Optional<String> objection(Open one, DeclaredCamera now) {
    Heading own = one.chips.heading();
    return one.rivals().stream()
        .filter(it -> !one.chips.isResend() && it.hasSenders() && isOutvotedBy(it, one, now))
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

  /** Whether the other would stay behind even with every chip that has yet to come. */
  private static boolean isOutvotedBy(Open rival, Open other, DeclaredCamera now) {
    int most = now.chipSet().cardinality() - other.rivals().stream().mapToInt(Open::votes).sum();
    return isAhead(rival, rival.votes(), other, Math.max(most, other.votes()));
  }

  private static boolean isAhead(Open one, int votes, Open other, int otherVotes) {
    return votes > otherVotes || (votes == otherVotes && one.openedNanos - other.openedNanos < 0);
  }

  private void save(Open one, DueChips batch) {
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
          if (ending.flatMap(Ending::saved).isPresent()) {
            senders.loneCoverages = one.chips.loneCoverages();
            senders.review();
          }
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

  private CompletableFuture<Ending> save(Open one, DueChips batch, Exposure whole) {
    return cluster
        .save(whole, one.previous.last(), one.chips.jump(), one.chips.terms())
        .thenApply(
            admission ->
                new Ending(
                    Optional.of(new Settled(admission, whole.missingChips())),
                    admission instanceof Admission.Saved
                            || admission instanceof Admission.AlreadySaved
                        ? Optional.of(ChipDigest.of(batch.chips(), outlinesOf(batch, whole)))
                        : Optional.empty()));
  }

  /** A chip that lost a row has lost its outline, by no fault of whoever sent that. */
  private Coverage outlinesOf(DueChips batch, Exposure whole) {
    BitSet taken = Chips.setOf(batch.chips().stream().map(ChipRows::chip).toList());
    batch.coverage().rejected().forEach(taken::clear);
    Coverage given = batch.coverage().outlines().without(chip -> !taken.get(chip));
    if (!given.equals(whole.coverage())) {
      savedChips.noteOutlines(ContentHash.of(whole), given);
    }
    return given;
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
