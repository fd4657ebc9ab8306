package skytile.telescope;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.client.Client.SavedExposure;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * The telescope's side: sends each arrival in a folder once it is whole ({@link Readiness}) and
 * next ({@link Inbox}). One that is not holds the queue, since an exposure that is saved short can
 * never be completed, and one that is overtaken can never be saved.
 */
public final class Watcher {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** How often the cluster, or a file that could not go, is tried while nothing changes. */
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** So many arrivals settle side by side, so that a backlog does not wait for each in turn. */
  private static final int LOOK_AHEAD = 1024;

  /** The last arrivals sent are still examined, since no event reports a change in a subfolder. */
  private static final int STILL_WATCHED = 3;

  private static final String TOO_LATE = "came too late, and is left out";

  /** Why the head of the queue cannot go. */
  private static final class Hold extends Exception {
    Hold(String state, Arrival at, String reason) {
      super(state + " at " + at.name() + ": " + reason, null, false, false);
    }
  }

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
  private final Sender sender;
  private final Set<Path> ignored = new HashSet<>();

  /** Not in the log, but before one that is saved. They are compared when there is time. */
  private final Set<String> unconfirmed = new HashSet<>();

  private final Set<String> saidLeftOut = new HashSet<>();
  private Optional<Arrival> lastCompared = Optional.empty();
  private boolean knowsItsPlace;
  private long retryNanos = System.nanoTime();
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
    sender = new Sender(connection, PATIENCE, output);
  }

  /** How long arrivals have waited with none of them saved. Any thread may ask. */
  public double heldSeconds() {
    return waitingSinceNanos.map(since -> (System.nanoTime() - since) / 1e9).orElse(0.0);
  }

  /** Ends only when its thread is interrupted. */
  public void run() throws IOException, InterruptedException {
    output.note("watching " + folder);
    try (index) {
      pollForEver();
    }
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

  private void poll() throws IOException, InterruptedException {
    Inbox inbox = look();
    List<Arrival> queue = queueOf(inbox);
    if (queue.isEmpty()) {
      waitingSinceNanos = Optional.empty();
    } else {
      startWaiting();
    }
    readiness.lookAt(Stream.concat(queue.stream(), inbox.temporary().stream()).toList());
    if (System.nanoTime() - retryNanos >= 0) {
      heldAt = Optional.empty();
      if (!knowsItsPlace || wasRestored()) {
        findPlace();
        return;
      }
      retryNanos = System.nanoTime() + RETRY.toNanos();
    }
    try {
      for (int at = 0; at < queue.size() && take(queue.get(at), inbox); at++) {
        inbox = new Inbox(inbox.unsent(), inbox.temporary(), inbox.skips(), sent.lastName());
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
    Map<Boolean, List<Arrival>> bySent =
        Arrival.among(listing.named()).stream().collect(Collectors.partitioningBy(sent::has));
    List<Arrival> done = bySent.getOrDefault(true, List.of());
    done.stream()
        .limit(Math.max(0, done.size() - STILL_WATCHED))
        .forEach(each -> index.retire(each.paths()));
    return new Inbox(
        bySent.getOrDefault(false, List.of()),
        listing.temporary().stream()
            .filter(path -> !FileNames.nameOf(path).startsWith(FileNames.nameOf(log)))
            .map(path -> new Arrival(folder.relativize(path).toString(), List.of(path), 0))
            .toList(),
        listing.named().stream().filter(FileNames::isSkipped).toList(),
        sent.lastName());
  }

  private List<Arrival> queueOf(Inbox inbox) {
    return inbox.unsent().stream()
        .filter(arrival -> !unconfirmed.contains(arrival.name()))
        .limit(LOOK_AHEAD)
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
    String lastName = sent.lastName();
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
    if (confirm(arrival, _ -> true)) {
      return true;
    }
    boolean isLate =
        arrival.hasCoverageFile() && confirm(arrival, file -> !FileNames.isCoverage(file));
    if (isLate) {
      noteLateCoverage(arrival, TOO_LATE);
    }
    return isLate;
  }

  private boolean confirm(Arrival arrival, Predicate<Path> wanted)
      throws IOException, InterruptedException {
    try (Staged staged = read(arrival, wanted)) {
      Numbering plan = plan(arrival, staged);
      if (plan.fresh().isEmpty()) {
        send(arrival, staged, plan);
      }
      return plan.fresh().isEmpty();
    } catch (Hold reportedAtItsTurn) {
      return false;
    }
  }

  /** Whether only its coverage is new, and its exposure is saved. It then holds nothing up. */
  private boolean isLate(Arrival arrival, String lastSent)
      throws IOException, InterruptedException {
    boolean isPassed = !lastSent.isEmpty() && FileNames.isNoLater(arrival.name(), lastSent);
    if (arrival.isOnlyCoverage()) {
      // With no log, the cluster may have any exposure, unless it has none.
      boolean isLate = isPassed || (lastSent.isEmpty() && !register.from(Long.MAX_VALUE).isEmpty());
      if (isLate) {
        index.retire(arrival.paths());
        noteLateCoverage(arrival, isPassed ? TOO_LATE : "is left out, unless its detections come");
      }
      return isLate;
    } else if (!isPassed || lastCompared.equals(Optional.of(arrival))) {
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
    if (isLate(arrival, inbox.lastSent())) {
      return true;
    }
    awaitWriters(inbox.namedBefore(arrival));
    waitIf(arrival, readiness.lacks(arrival));
    if (heldAt.equals(Optional.of(inbox)) || wasRestored()) {
      return false;
    }
    // Unless it goes now, it is read again only once the folder changes, or at the next retry.
    heldAt = Optional.of(inbox);
    try (Staged staged = read(arrival, _ -> true)) {
      Numbering plan = plan(arrival, staged);
      if (!plan.fresh().isEmpty() && !staged.hasCoverage() && !arrival.hasCoverageFile()) {
        waitIf(arrival, coverageWait.reason(arrival, Instant.now()));
      }
      if (readiness.hasChanged(arrival)
          || !(plan.fresh().isEmpty() || isNext(arrival, plan, inbox))) {
        return false;
      }
      staged.leftOut().stream()
          .filter(line -> saidLeftOut.add(line.replaceFirst(", as in .*", "")))
          .forEach(output::note);
      send(arrival, staged, plan);
    }
    coverageWait.follow(arrival.hasCoverageFile());
    heldAt = Optional.empty();
    waitingSinceNanos = Optional.of(System.nanoTime());
    lastTrouble = "";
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
    return queueOf(now).indexOf(arrival) == 0;
  }

  private void awaitWriters(List<Arrival> temporary) throws Hold, IOException {
    for (Arrival each : temporary) {
      if (!readiness.hasSettled(each) || each.files().stream().anyMatch(Writers::hasWriter)) {
        throw new Hold(
            "waiting",
            each,
            "its writer may yet finish it, and it could not be saved after the later ones. If it"
                + " was abandoned, delete it.");
      }
    }
  }

  private static void waitIf(Arrival arrival, Optional<String> reason) throws Hold {
    if (reason.isPresent()) {
      throw new Hold("waiting", arrival, reason.get());
    }
  }

  private Staged read(Arrival arrival, Predicate<Path> wanted) throws Hold, IOException {
    try {
      List<Path> tables = arrival.tablesAndMissing().stream().filter(wanted).toList();
      BadInput.require(tables.stream().anyMatch(FileNames::isTable), "it holds no table");
      return Staged.read(tables, settings, output);
    } catch (BadInput e) {
      throw faultIn(arrival, e);
    } catch (IOException e) {
      throw new Hold("waiting", arrival, e.toString());
    }
  }

  private Numbering plan(Arrival arrival, Staged staged) throws Hold, InterruptedException {
    NavigableMap<Long, SavedExposure> saved =
        register.from(Numbering.firstIdNeeded(staged.groups()));
    try {
      return Numbering.of(staged.groups(), saved, settings);
    } catch (BadInput e) {
      throw faultIn(arrival, e);
    }
  }

  private void send(Arrival arrival, Staged staged, Numbering plan)
      throws Hold, IOException, InterruptedException {
    try {
      sender.deliver(staged, plan, settings.allowJumps());
    } catch (Sender.Refusal refusal) {
      // The file has passed every check but the comparison with what is saved. Any other refusal
      // is about the token, a proxy or another sender.
      if (refusal.status == 409 && !plan.repeats().isEmpty()) {
        throw faultIn(arrival, refusal);
      }
      throw refusal;
    }
    output.result(arrival.name() + ": " + Ingest.summary("saved", plan));
    sent.add(arrival, (plan.fresh().isEmpty() ? plan.repeats() : plan.fresh()).getLast());
  }

  private static Hold faultIn(Arrival arrival, BadInput fault) {
    return new Hold(
        "holding the queue",
        arrival,
        fault.getMessage() + "\nMend it, or give it up by adding .skip to its name.");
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
