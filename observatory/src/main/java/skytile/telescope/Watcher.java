package skytile.telescope;

import static skytile.telescope.Hold.waitIf;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.telescope.Deliveries.Delivery;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * The telescope's side: sends each arrival in a folder once it is whole ({@link Readiness}) and
 * next ({@link Inbox}). One that is not holds the queue, since an exposure that is saved short can
 * never be completed, and one that is overtaken can never be saved.
 */
public final class Watcher implements Closeable {
  private static final Duration POLL = Duration.ofMillis(200);

  /** How often the cluster, or a file that could not go, is tried while nothing changes. */
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** So many arrivals settle side by side, so that a backlog does not wait for each in turn. */
  private static final int LOOK_AHEAD = 1024;

  /** The last arrivals sent are still examined, since no event reports a change in a subfolder. */
  private static final int STILL_WATCHED = 3;

  private static final String TOO_LATE = "came too late, and is left out";

  private final Path folder;
  private final Path log;
  private final IngestSettings settings;
  private final Readiness readiness;
  private final CoverageWait coverageWait;
  private final Connection connection;
  private final IngestOutput output;
  private final FolderIndex index;
  private final SentLog sent;
  private final SavedExposures register;
  private final Deliveries deliveries;
  private final Set<Path> ignored = new HashSet<>();

  /** Not in the log, but before one that is saved. They are compared when there is time. */
  private final Set<String> unconfirmed = new HashSet<>();

  /** Only their coverage is there. It may be late, or their detections may yet come. */
  private final Set<String> loneCoverage = new HashSet<>();

  private Optional<Arrival> lastCompared = Optional.empty();
  private boolean knowsItsPlace;
  private long retryNanos;
  private Optional<Inbox> heldAt = Optional.empty();
  private String lastTrouble = "";
  private volatile Optional<Long> waitingSinceNanos = Optional.empty();

  /**
   * Makes a watcher.
   *
   * @param log the file in which it remembers what it has sent
   * @param coverage whether every arrival has coverage, if the operator has said
   */
  public Watcher(
      Path folder,
      Path log,
      IngestSettings settings,
      Readiness readiness,
      Optional<Boolean> coverage,
      Connection connection,
      IngestOutput output)
      throws IOException {
    this.folder = folder;
    this.log = log;
    this.settings = settings;
    this.readiness = readiness;
    this.connection = connection;
    this.output = output;
    index = new FolderIndex(folder, true);
    sent = new SentLog(log);
    register = new SavedExposures(connection);
    coverageWait = new CoverageWait(coverage, register::haveCoverage);
    deliveries = new Deliveries(settings, connection, register, sent, output);
    retryNanos = readiness.nanoTime();
  }

  /** How long arrivals have waited with none of them saved. Any thread may ask. */
  public double heldSeconds() {
    return waitingSinceNanos.map(since -> (System.nanoTime() - since) / 1e9).orElse(0.0);
  }

  /** Ends only when its thread is interrupted. */
  public void run() throws IOException, InterruptedException {
    output.note("watching " + folder);
    try (Watcher _ = this) {
      pollForEver();
    }
  }

  @Override
  public void close() throws IOException {
    index.close();
  }

  private void pollForEver() throws InterruptedException {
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
    Inbox inbox = look();
    List<Arrival> queue = queueOf(inbox);
    if (queue.stream().allMatch(each -> loneCoverage.contains(each.name()))) {
      waitingSinceNanos = Optional.empty();
    } else {
      startWaiting();
    }
    readiness.lookAt(Stream.concat(queue.stream(), inbox.temporary().stream()).toList());
    if (readiness.nanoTime() - retryNanos >= 0) {
      heldAt = Optional.empty();
      if (!knowsItsPlace || wasRestored()) {
        findPlace();
        return;
      }
      retryNanos = readiness.nanoTime() + RETRY.toNanos();
    }
    try {
      for (int at = 0; at < queue.size() && take(queue.get(at), inbox); at++) {
        inbox = new Inbox(inbox.unsent(), inbox.temporary(), inbox.skips(), sent.last());
      }
    } catch (Hold hold) {
      trouble(String.valueOf(hold.getMessage()));
    }
    long endNanos = System.nanoTime() + POLL.toNanos();
    for (Arrival arrival : inbox.unsent()) {
      if (System.nanoTime() - endNanos < 0 && unconfirmed.contains(arrival.name())) {
        confirm(arrival);
        unconfirmed.remove(arrival.name());
      }
    }
  }

  private Inbox look() throws IOException {
    Listing listing = index.listing();
    for (Path path : listing.named()) {
      if (!FileNames.isSkipped(path) && !Arrival.isSendable(path)) {
        if (!FileNames.nameOf(path).endsWith(FileNames.DONE) && ignored.add(path)) {
          output.note("ignoring " + FileNames.nameOf(path) + ", which is not named as a table");
        }
        index.retire(List.of(path));
      }
    }
    List<Arrival> all = Arrival.among(listing.named());
    List<Arrival> done =
        all.stream().filter(sent::has).sorted(Comparator.comparingLong(sent::idOf)).toList();
    int old = Math.max(0, done.size() - STILL_WATCHED);
    done.subList(0, old).forEach(each -> index.retire(each.paths()));
    for (Arrival each : done.subList(old, done.size())) {
      sent.forgetIfChanged(each);
    }
    List<Arrival> unsent = all.stream().filter(each -> !sent.has(each)).toList();
    loneCoverage.retainAll(unsent.stream().map(Arrival::name).collect(Collectors.toSet()));
    return new Inbox(
        unsent,
        listing.temporary().stream()
            .filter(path -> !FileNames.nameOf(path).startsWith(FileNames.nameOf(log)))
            .map(path -> new Arrival(folder.relativize(path).toString(), List.of(path), 0))
            .toList(),
        listing.named().stream().filter(FileNames::isSkipped).toList(),
        sent.last());
  }

  private List<Arrival> queueOf(Inbox inbox) {
    return inbox.unsent().stream()
        .filter(arrival -> !unconfirmed.contains(arrival.name()))
        .limit(LOOK_AHEAD + loneCoverage.size())
        .toList();
  }

  private boolean wasRestored() throws InterruptedException {
    knowsItsPlace &= !sent.isAheadOf(register);
    return !knowsItsPlace;
  }

  /**
   * Finds where the cluster's exposures end among the arrivals that the log lacks. They were saved
   * in order, so a binary search will do.
   */
  private void findPlace() throws IOException, InterruptedException {
    sent.forgetUnsaved(register);
    unconfirmed.clear();
    index.reopenAll();
    List<Arrival> unsent = new ArrayList<>();
    for (Arrival each : look().unsent()) {
      if (!each.isOnlyCoverage()) {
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
        .forEach(each -> unconfirmed.add(each.name()));
    coverageWait.forget();
    String lastName = sent.last().name();
    for (Arrival each : Arrival.among(index.listing().named())) {
      if (each.name().equals(lastName)) {
        coverageWait.follow(each.hasCoverageFile());
      }
    }
    knowsItsPlace = true;
  }

  /**
   * Logs an arrival if the cluster has just its content, or that without a coverage that came too
   * late. Nothing new is sent.
   */
  private boolean confirm(Arrival arrival) throws IOException, InterruptedException {
    if (confirm(arrival, true)) {
      return true;
    }
    boolean isLate = arrival.hasCoverageFile() && confirm(arrival, false);
    if (isLate) {
      noteLateCoverage(arrival, TOO_LATE);
    }
    return isLate;
  }

  private boolean confirm(Arrival arrival, boolean withCoverage)
      throws IOException, InterruptedException {
    try (Delivery delivery = deliveries.read(arrival, withCoverage)) {
      if (delivery.plan.fresh().isEmpty()) {
        delivery.send();
      }
      return delivery.plan.fresh().isEmpty();
    } catch (Hold reportedAtItsTurn) {
      return false;
    }
  }

  /** Whether only its coverage is new, and its exposure may be saved. Others may then pass it. */
  private boolean isLate(Arrival arrival, SentLog.Proof last)
      throws IOException, InterruptedException {
    boolean isPassed = !last.name().isEmpty() && FileNames.isNoLater(arrival.name(), last.name());
    if (arrival.isOnlyCoverage()) {
      // With no log, the cluster may have any exposure, unless it has none.
      if (!loneCoverage.contains(arrival.name())
          && (isPassed || (last.name().isEmpty() && !register.from(Long.MAX_VALUE).isEmpty()))) {
        loneCoverage.add(arrival.name());
        noteLateCoverage(arrival, isPassed ? TOO_LATE : "is left out, unless its detections come");
      }
      // A file comes back with its detections. No event would report those of a subfolder.
      if (isPassed
          && arrival.came().isBefore(last.came())
          && arrival.files().equals(arrival.paths())) {
        index.retire(arrival.paths());
      }
      return loneCoverage.contains(arrival.name());
    }
    loneCoverage.remove(arrival.name());
    if (!isPassed || lastCompared.equals(Optional.of(arrival))) {
      return false;
    }
    boolean isSaved = confirm(arrival);
    lastCompared = Optional.of(arrival);
    return isSaved;
  }

  private void noteLateCoverage(Arrival arrival, String fate) {
    output.note(arrival.name() + ": the coverage " + fate);
    coverageWait.follow(true);
  }

  /** Returns whether the queue may go on past this arrival. */
  private boolean take(Arrival arrival, Inbox inbox)
      throws Hold, IOException, InterruptedException {
    if (readiness.hasChanged(arrival) || !readiness.isStill(arrival)) {
      return false;
    }
    if (isLate(arrival, inbox.last())) {
      return true;
    }
    awaitWriters(inbox.namedBefore(arrival));
    waitIf(arrival, readiness.lacks(arrival, inbox.unsent()));
    if (heldAt.equals(Optional.of(inbox)) || wasRestored()) {
      return false;
    }
    // Unless it goes now, it is read again only once the folder changes, or at the next retry.
    heldAt = Optional.of(inbox);
    if (!send(arrival, inbox, true)) {
      return false;
    }
    coverageWait.follow(arrival.hasCoverageFile());
    heldAt = Optional.empty();
    waitingSinceNanos = Optional.of(System.nanoTime());
    lastTrouble = "";
    return true;
  }

  private boolean send(Arrival arrival, Inbox inbox, boolean withCoverage)
      throws Hold, IOException, InterruptedException {
    try (Delivery delivery = deliveries.read(arrival, withCoverage)) {
      Numbering plan = delivery.plan;
      Optional<SentLog.Content> lost = delivery.contradicted();
      if (lost.isPresent() && withCoverage && arrival.hasCoverageFile()) {
        return send(arrival, inbox, false);
      } else if (lost.isPresent()) {
        throw Hold.forAPerson(
            arrival,
            ("the cluster has lost exposure %s, which was sent from %s with mjd %s, and this is not"
                 + " what was saved. Put those files back as they were, or, if an earlier release"
                 + " read them otherwise, send them with that.%nTo issue other alerts under the"
                 + " same ids, which stops subscribers and mirrors that have the old ones, delete"
                 + " %s and restart the watcher.")
                .formatted(lost.get().id(), lost.get().name(), lost.get().mjd(), log));
      }
      if (!plan.fresh().isEmpty() && !sent.wasLost(plan)) {
        delivery.awaitStatedChips(readiness.chips());
        if (!delivery.staged.hasCoverage() && !arrival.hasCoverageFile()) {
          waitIf(arrival, coverageWait.reason(arrival, Instant.now()));
        }
      }
      if (readiness.hasChanged(arrival)
          || !(plan.fresh().isEmpty() || isNext(arrival, plan, inbox))) {
        return false;
      }
      delivery.noteColumnsLeftOut();
      delivery.send();
    }
    if (!withCoverage) {
      noteLateCoverage(arrival, TOO_LATE);
    }
    return true;
  }

  private boolean isNext(Arrival arrival, Numbering plan, Inbox inbox) throws Hold, IOException {
    Optional<String> gap = inbox.gap(arrival, plan);
    waitIf(arrival, gap.filter(_ -> !settings.allowGaps()));
    if (gap.isEmpty() && inbox.isNumbered(arrival, plan)) {
      return true;
    }
    // One look may fall between two of a writer's files, and may be old by now.
    Inbox now = look();
    awaitWriters(inbox.maybeBefore(arrival));
    awaitWriters(now.maybeBefore(arrival));
    for (Arrival each : queueOf(now)) {
      if (Writers.isPartial(each.paths().getFirst())) {
        waitIf(arrival, Writers.signOfWork(each.paths().getFirst()));
      }
    }
    for (Arrival each : queueOf(now)) {
      if (each.equals(arrival)) {
        waitIf(arrival, now.mayHaveOvertaken(arrival, settings.allowGaps()));
        return true;
      } else if (!loneCoverage.contains(each.name()) || !each.isOnlyCoverage()) {
        break;
      } else if (!now.isPast(each.name(), arrival)) {
        throw Hold.waiting(
            each,
            "only its coverage has come, and it could not be saved after the later ones. If its"
                + " detections will not come, delete it.");
      }
    }
    return false;
  }

  private void awaitWriters(List<Arrival> temporary) throws Hold, IOException {
    for (Arrival each : temporary) {
      if (!readiness.hasSettled(each) || each.files().stream().anyMatch(Writers::hasWriter)) {
        throw Hold.waiting(
            each,
            "its writer may yet finish it, and it could not be saved after the later ones. If it"
                + " was abandoned, delete it.");
      }
    }
  }

  private void startWaiting() {
    waitingSinceNanos = Optional.of(waitingSinceNanos.orElse(System.nanoTime()));
  }

  private void trouble(String message) {
    if (!message.equals(lastTrouble)) {
      output.note(message);
    }
    lastTrouble = message;
  }
}
