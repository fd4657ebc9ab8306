package skytile.telescope;

import static skytile.telescope.Hold.waitIf;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import skytile.telescope.Deliveries.Delivery;
import skytile.telescope.Readiness.Finished;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * The telescope's side: sends each arrival in a folder once it is whole ({@link Readiness}, {@link
 * Wholeness}) and next ({@link Inbox}). One that is not holds the queue, since an exposure that is
 * saved short can never be completed, and one that is overtaken can never be saved.
 */
public final class Watcher {
  private static final Duration POLL = Duration.ofMillis(200);

  /** How often the cluster, or a file that could not go, is tried while nothing changes. */
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** A shorter wait is part of any arrival, as its files come one by one. */
  private static final Duration WORTH_A_NOTE = Duration.ofMillis(1500);

  private static final String TOO_LATE = "came too late, and is left out";

  /** All that an attempt to send the head of the queue depended on, but for the cluster. */
  private record Attempt(Inbox inbox, long look, List<Integer> missingChips) {}

  private final Path folder;
  private final Promises promises;
  private final Optional<BitSet> chips;
  private final LongSupplier nanoTime;
  private final Connection connection;
  private final IngestOutput output;
  private final EntryQueue entries;
  private final Stillness stillness;
  private final SentLog sent;
  private final SavedExposures register;
  private final CoverageWait coverageWait;
  private final LateChips lateChips;
  private final Deliveries deliveries;
  private final LostExposures lostExposures;
  private final Leftovers leftovers;
  private final OtherParts otherParts;
  private final PrecedentSearch precedents;
  private List<Object> lastCompared = List.of();
  private boolean knowsItsPlace;
  private boolean headMayLackChips;
  private long retryNanos;
  private Optional<Attempt> failed = Optional.empty();
  private String lastTrouble = "";
  private String lastHold = "";
  private long lastHoldNanos;
  private volatile Optional<Long> waitingSinceNanos = Optional.empty();

  /**
   * Makes a watcher.
   *
   * @param log the file in which it remembers what it has sent
   */
  public Watcher(
      Path folder,
      Path log,
      IngestSettings settings,
      Promises promises,
      LongSupplier nanoTime,
      Connection connection,
      IngestOutput output)
      throws IOException {
    this.folder = folder;
    this.promises = promises;
    this.nanoTime = nanoTime;
    this.connection = connection;
    this.output = output;
    chips = settings.chips();
    stillness = new Stillness(nanoTime);
    sent = new SentLog(log);
    register = new SavedExposures(connection);
    coverageWait = new CoverageWait(promises.coverage(), register::recentHaveCoverage);
    lateChips = new LateChips(nanoTime, output);
    sent.lastLacked().forEach(lateChips::recall);
    entries =
        new EntryQueue(
            folder, settings.allowGaps(), promises.settle(), sent, stillness, lateChips, output);
    deliveries = new Deliveries(settings, connection, register, sent, output);
    leftovers = new Leftovers(sent, register, deliveries, settings, connection);
    otherParts = new OtherParts(deliveries, entries, settings.mapping(), this::whole);
    precedents = new PrecedentSearch(sent, deliveries);
    lostExposures = new LostExposures(sent, register, deliveries);
    retryNanos = nanoTime.getAsLong();
  }

  /** How long arrivals have waited with none of them saved. Any thread may ask. */
  double heldSeconds() {
    return waitingSinceNanos.map(since -> (System.nanoTime() - since) / 1e9).orElse(0.0);
  }

  /** The chips that exposures have lately gone without. Any thread may ask. */
  Set<Integer> missingChips() {
    return lateChips.recent();
  }

  /** Ends only when its thread is interrupted. */
  public void run() throws InterruptedException {
    output.note("watching " + folder);
    while (true) {
      try {
        poll();
      } catch (Unavailable | BadInput e) {
        trouble("waiting for the cluster: " + e.getMessage());
        Thread.sleep(RETRY);
        connection.reopen();
      } catch (IOException | UncheckedIOException e) {
        startWaiting();
        trouble("waiting: " + e);
      }
      Thread.sleep(POLL);
    }
  }

  void poll() throws IOException, InterruptedException {
    stillness.beginListing();
    Inbox inbox = entries.look();
    List<Arrival> queue = entries.waiting(inbox);
    if (queue.stream().allMatch(each -> entries.remnants.contains(each.name()))) {
      waitingSinceNanos = Optional.empty();
    } else {
      startWaiting();
    }
    List<Arrival> waiting = Stream.concat(queue.stream(), inbox.temporary().stream()).toList();
    stillness.keepOnly(waiting);
    for (Arrival each : promises.countsTime() ? waiting : List.<Arrival>of()) {
      stillness.lookAt(each);
    }
    if (nanoTime.getAsLong() - retryNanos >= 0) {
      failed = Optional.empty();
      if (!knowsItsPlace || wasRestored()) {
        findPlace();
        return;
      }
      retryNanos = nanoTime.getAsLong() + RETRY.toNanos();
    }
    try {
      for (int at = 0; at < queue.size() && take(queue.get(at), inbox); at++) {
        inbox =
            new Inbox(
                inbox.unsent(), inbox.temporary(), inbox.skips(), sent.last(), sent.lastNames());
      }
    } catch (Hold hold) {
      report(hold);
    }
    if (headMayLackChips && precedents.goOnFor(POLL)) {
      failed = Optional.empty();
    }
    long endNanos = System.nanoTime() + POLL.toNanos();
    for (Arrival arrival : inbox.unsent()) {
      if (System.nanoTime() - endNanos < 0 && entries.unconfirmed.contains(arrival.name())) {
        confirm(arrival);
        entries.unconfirmed.remove(arrival.name());
      }
    }
  }

  private boolean wasRestored() throws InterruptedException {
    if (knowsItsPlace && sent.isAheadOf(register)) {
      knowsItsPlace = false;
    }
    return !knowsItsPlace;
  }

  /**
   * Finds where the cluster's exposures end among the arrivals that the log lacks. They were saved
   * in order, so a binary search will do.
   */
  private void findPlace() throws IOException, InterruptedException {
    sent.forgetUnsaved(register);
    long lastSaved = register.lastId();
    List<Long> lost = sent.receipts.after(lastSaved).stream().map(Receipts.Content::id).toList();
    if (!lost.isEmpty()) {
      output.note(
          "the cluster lacks exposures %s to %s, which it had acknowledged, and must get them again first"
              .formatted(lost.getFirst(), lost.getLast()));
    }
    coverageWait.forget();
    List<Arrival> all = entries.reopenAll(lastSaved);
    List<Arrival> unsent = new ArrayList<>();
    for (Arrival each : entries.look().unsent()) {
      if (entries.hasDetections(each)) {
        unsent.add(each);
      }
    }
    int saved = 0;
    for (int end = unsent.size(); saved < end; ) {
      int middle = (saved + end) / 2;
      if (confirm(unsent.get(middle))) {
        saved = middle + 1;
      } else {
        end = middle;
      }
    }
    unsent.subList(0, saved).stream()
        .filter(each -> !sent.has(each))
        .forEach(each -> entries.unconfirmed.add(each.name()));
    for (Arrival each : all) {
      if (each.name().equals(sent.last().name())) {
        coverageWait.follow(each.hasCoverageFile());
      }
    }
    precedents.startFrom(all);
    knowsItsPlace = true;
  }

  /** Logs an arrival if the cluster has it, but for what came too late. Nothing new is sent. */
  private boolean confirm(Arrival arrival) throws IOException, InterruptedException {
    for (Parcel form : deliveries.formsToLookUp(arrival)) {
      try (Delivery delivery = deliveries.readToCompare(arrival, form)) {
        if (delivery.isNew()) {
          return false;
        }
        send(arrival, delivery, Optional.empty());
        return true;
      } catch (Hold reportedAtItsTurn) {
        // Another form may be the one.
      }
    }
    return false;
  }

  /** Returns whether the queue may go on past this arrival. */
  private boolean take(Arrival arrival, Inbox inbox)
      throws Hold, IOException, InterruptedException {
    long look = stillness.lookAt(arrival);
    if (isSavedOrARemnant(arrival, look, inbox.last())) {
      return true;
    }
    Optional<Receipts.Content> lost = lostExposures.firstOf(arrival, inbox.last().id());
    Optional<Finished> whole = Optional.empty();
    if (lost.isEmpty()) {
      entries.awaitWriters(inbox.namedBefore(arrival));
      whole = Optional.of(whole(arrival));
    }
    var attempt =
        Optional.of(
            new Attempt(
                inbox, look, whole.map(it -> it.parcel().missingChips()).orElse(List.of())));
    if (failed.equals(attempt) || wasRestored()) {
      return false;
    }
    // Unless it goes now, it is read again only once the folder changes, or at the next retry.
    failed = attempt;
    headMayLackChips = false;
    if (!(whole.isPresent()
        ? sendWhole(arrival, whole.get(), attempt.get())
        : sendAgain(arrival, lost.orElseThrow(), attempt.get()))) {
      return false;
    }
    failed = Optional.empty();
    waitingSinceNanos = Optional.of(System.nanoTime());
    lastTrouble = "";
    return true;
  }

  /** Whether it holds nothing new, so that others may pass it. */
  private boolean isSavedOrARemnant(Arrival arrival, long look, SentLog.Proof last)
      throws Hold, IOException, InterruptedException {
    boolean isPassed = !last.name().isEmpty() && FileNames.isNoLater(arrival.name(), last.name());
    if (entries.hasDetections(arrival)) {
      if (!lastCompared.equals(List.of(arrival, look))
          && !(entries.remnants.contains(arrival.name()) && entries.isWhatWasSent(arrival))) {
        if (isPassed && confirm(arrival)) {
          return true;
        }
        checkIsThinned(arrival);
        lastCompared = List.of(arrival, look);
      }
      if (!entries.isWhatWasSent(arrival)) {
        entries.remnants.remove(arrival.name());
        return false;
      } else if (entries.remnants.add(arrival.name())) {
        output.note(
            arrival.name()
                + (entries.hasTheSealThatWasSent(arrival)
                    ? " is saved as it was sealed, and has changed since"
                    : " is saved, and has lost files since"));
      }
      if (entries.hasTheSealThatWasSent(arrival)) {
        lateChips.reportUnlisted(arrival, sent.choiceFor(arrival).chips());
      }
      return true;
    }
    // With no log, the cluster may have any exposure, unless it has none.
    if (!isPassed && !(last.name().isEmpty() && register.lastId() > 0)) {
      throw Hold.waiting(arrival, EntryQueue.NO_DETECTIONS);
    }
    lateChips.report(arrival, sent.choiceFor(arrival).chips());
    if (entries.remnants.add(arrival.name()) && arrival.hasCoverageFile()) {
      noteLateCoverage(arrival, isPassed ? TOO_LATE : "is left out, unless its detections come");
    }
    if (isPassed && arrival.came().isBefore(last.came())) {
      entries.retire(arrival);
    }
    return true;
  }

  private void checkIsThinned(Arrival arrival) throws IOException, InterruptedException {
    long tables = arrival.fingerprintWithout(List.of());
    if (leftovers.isThinned(arrival)) {
      entries.thinned.put(arrival.name(), tables);
    }
  }

  private void noteLateCoverage(Arrival arrival, String fate) {
    output.note(arrival.name() + ": the coverage " + fate);
    coverageWait.follow(true);
  }

  /** Sends what the cluster has lost. Only what the log does not vouch for needs a seal. */
  private boolean sendAgain(Arrival arrival, Receipts.Content lost, Attempt attempt)
      throws Hold, IOException, InterruptedException {
    Optional<Delivery> asSaved = lostExposures.read(arrival, lost);
    if (asSaved.isEmpty()) {
      return sendWhole(arrival, whole(arrival), attempt);
    }
    try (Delivery delivery = asSaved.get()) {
      // It has the ids that it had, so only a gap in those can hide another sender's exposure.
      boolean isNext =
          delivery.plan.fresh().stream().allMatch(step -> step.id() == step.previous() + 1)
              || entries.isNext(arrival, delivery.plan, attempt.inbox);
      if (isNext) {
        send(arrival, delivery, Optional.empty());
      }
      return isNext;
    }
  }

  private Finished whole(Arrival arrival) throws Hold, IOException {
    return Readiness.of(arrival, promises, chips, sent.choiceFor(arrival).chips(), stillness);
  }

  private boolean sendWhole(Arrival arrival, Finished whole, Attempt attempt)
      throws Hold, IOException, InterruptedException {
    try (Delivery delivery = deliveries.read(arrival, whole.parcel())) {
      SentLog.Choice choice = sent.choiceFor(arrival);
      if (delivery.isNew() && !choice.chips().isEmpty() && choice.mjd() != delivery.mjd()) {
        // The choice was for an earlier exposure of this name.
        sent.choose(arrival, delivery.mjd(), List.of());
        return false;
      } else if (delivery.isNew()
          && !choice.chips().isEmpty()
          && !choice.chips().equals(delivery.parcel.missingChips())) {
        throw Hold.waiting(arrival, "a chip that was sealed when it first went is so no longer");
      }
      Optional<Receipts.Content> lost = delivery.contradicted();
      if (lost.isPresent()) {
        throw Hold.forAPerson(arrival, sent.receipts.describe(lost.get()));
      } else if (delivery.isNew() && !delivery.wasLost()) {
        if (otherParts.loggedALateCopy(arrival, attempt.inbox)
            || otherParts.putAnEarlierOneFirst(arrival, delivery.plan, attempt.inbox)) {
          return false;
        }
        try {
          delivery.checkIsWhole(whole);
        } catch (Hold lack) {
          headMayLackChips = true;
          if (chips.isEmpty()) {
            // With no list the lack may be a mere doubt, and rows are the plainer cause.
            otherParts.checkNoneWaits(arrival, delivery, attempt.inbox);
          }
          throw lack;
        }
        otherParts.checkNoneWaits(arrival, delivery, attempt.inbox);
        if (!delivery.staged.hasCoverage() && !arrival.hasCoverageFile()) {
          waitIf(
              arrival,
              coverageWait.reason(!whole.parcel().missingChips().isEmpty(), stillness.of(arrival)));
        }
      }
      if (stillness.lookAt(arrival) != attempt.look
          || (delivery.isNew() && !entries.isNext(arrival, delivery.plan, attempt.inbox))) {
        return false;
      }
      send(arrival, delivery, whole.seal());
      return true;
    }
  }

  private void send(Arrival arrival, Delivery delivery, Optional<Seal> seal)
      throws Hold, IOException, InterruptedException {
    List<Integer> lacked = delivery.parcel.missingChips();
    if (delivery.isNew() && !lacked.isEmpty()) {
      sent.noteLack(arrival, lacked);
    }
    delivery.send(seal);
    if (delivery.isNew()) {
      lateChips.wentWithout(lacked);
      coverageWait.follow(arrival.hasCoverageFile());
    }
    if (arrival.hasCoverageFile()
        && delivery.parcel.files().stream().noneMatch(FileNames::isCoverage)) {
      noteLateCoverage(arrival, TOO_LATE);
    }
  }

  private void startWaiting() {
    waitingSinceNanos = Optional.of(waitingSinceNanos.orElse(System.nanoTime()));
  }

  private void report(Hold hold) {
    String message = String.valueOf(hold.getMessage());
    if (!message.equals(lastHold)) {
      lastHold = message;
      lastHoldNanos = nanoTime.getAsLong();
    }
    if (!hold.mayPass || nanoTime.getAsLong() - lastHoldNanos >= WORTH_A_NOTE.toNanos()) {
      trouble(message);
    }
  }

  private void trouble(String message) {
    if (!message.equals(lastTrouble)) {
      output.note(message);
    }
    lastTrouble = message;
  }
}
