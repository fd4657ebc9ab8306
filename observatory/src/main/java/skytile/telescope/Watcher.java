package skytile.telescope;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import skytile.client.Client;
import skytile.exposure.Band;
import skytile.table.ExposureStamp;
import skytile.telescope.FileHashes.Version;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * The telescope's side: sends what the manifests in a folder list, once the bytes match, in the
 * order of their {@code previous}. It keeps no queue of its own. What is next is whatever follows
 * the cluster's last exposure, so a restart and a restore need no other path.
 */
public final class Watcher implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);

  /** How often the cluster, or an exposure that could not go, is tried while nothing changes. */
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** A try that failed, with all that it depended on in the folder. */
  private record Failure(List<Object> look, long nanos) {}

  private final Path folder;
  private final LogFile log;
  private final LongSupplier nanoTime;
  private final Connection connection;
  private final IngestOutput output;
  private final ManifestIndex index;
  private final WatcherReport report;
  private final Attendance attendance;
  private final WatchedExposures exposures;
  private final LoneCoverage coverage;
  private final UsualCoverages usual;
  private boolean hasSeenManifests;
  private final Map<Long, Failure> failures = new HashMap<>();

  /** The ids with a manifest that the log lacks. */
  private final NavigableSet<Long> unlogged = new TreeSet<>();

  /** Saved ids whose manifests could not be compared, since files are on their way or deleted. */
  private final SequencedMap<Long, List<Object>> uncompared = new LinkedHashMap<>();

  /**
   * Manifests of other exposures than those saved under their ids, as when a count begins again.
   */
  private final Map<Long, Path> rivals = new HashMap<>();

  private Optional<Receipts> receipts = Optional.empty();
  private SurveySkips skipped = SurveySkips.NONE;

  /** The roll calls since which it has looked at the whole folder. */
  private List<Attendance.Call> lookedFor = List.of();

  private long lastSaved;
  private long askedNanos;
  private long reviewedNanos;

  /**
   * Makes a watcher.
   *
   * @param log the file in which it remembers what it has sent
   */
  public Watcher(
      Path folder,
      Path log,
      IngestSettings settings,
      LongSupplier nanoTime,
      Connection connection,
      IngestOutput output)
      throws IOException {
    this(folder, log, Optional.empty(), settings, nanoTime, connection, output);
  }

  /** The same with a file outside the folder, in which it keeps a copy of the log. */
  public Watcher(
      Path folder,
      Path log,
      Optional<Path> spareLog,
      IngestSettings settings,
      LongSupplier nanoTime,
      Connection connection,
      IngestOutput output)
      throws IOException {
    this.folder = folder;
    this.log = new LogFile(log, spareLog.map(it -> new SpareLog(it, log)));
    this.nanoTime = nanoTime;
    this.connection = connection;
    this.output = output;
    index =
        new ManifestIndex(
            folder, new KnownShares(folder, spareLog.orElse(log)), nanoTime, Mounts::ofSystem);
    report = new WatcherReport(folder, nanoTime, output);
    attendance = new Attendance(folder);
    exposures = new WatchedExposures(settings, attendance, report, output);
    coverage = new LoneCoverage(settings, attendance, report, output);
    usual = new UsualCoverages(settings);
    reviewedNanos = nanoTime.getAsLong();
    this.log.append("");
  }

  WatcherReport report() {
    return report;
  }

  /** Ends only when its thread is interrupted. */
  public void run() throws InterruptedException {
    output.note("watching " + folder);
    while (true) {
      try {
        poll();
      } catch (Unavailable | BadInput e) {
        report.trouble("waiting for the cluster: " + e.getMessage());
        Thread.sleep(RETRY);
        connection.reopen();
      } catch (IOException | UncheckedIOException e) {
        report.isWaiting(true);
        report.trouble("waiting: " + e);
      }
      Thread.sleep(POLL);
    }
  }

  void poll() throws IOException, InterruptedException {
    attendance.through(connection.get());
    List<Attendance.Call> calls = attendance.calls();
    if (lookedFor.containsAll(calls)) {
      index.look();
    } else {
      index.lookAtAll();
      lookedFor = calls;
      reviewedNanos = nanoTime.getAsLong() - RETRY.toNanos();
    }
    noteEarlierChips();
    if (attendance.noteOrigin(index.origin())) {
      calls = List.of();
      lookedFor = calls;
    }
    report.isWaiting(index.byId.higherKey(lastSaved) != null);
    Optional<Long> answered = exposures.answered();
    Optional<Long> offered = answered.or(coverage::waiting);
    if (answered.isPresent()) {
      takeAnswer(answered.get());
    }
    if (receipts.isPresent() && coverage.takeAnswer(receipts())) {
      askTheCluster();
    }
    noteCoverages(offered);
    exposures.keepOnly(index.byId.keySet(), lastSaved);
    usual.forgetBefore(lastSaved);
    if (receipts.isEmpty() || nanoTime.getAsLong() - askedNanos >= RETRY.toNanos()) {
      askTheCluster();
    }
    if (nanoTime.getAsLong() - reviewedNanos >= RETRY.toNanos()) {
      reviewDeclarations();
    }
    for (long id : index.changed) {
      report.forgetRefusal(id);
      rivals.remove(id);
      if (!manifestsOf(id).stream().allMatch(it -> receipts().hasManifest(it.digest()))) {
        unlogged.add(id);
      }
    }
    index.changed.clear();
    report.passOver(index, receipts());
    // Its receipt checks the past of the next one.
    if (unlogged.contains(lastSaved)) {
      compare(lastSaved);
    }
    while (sendNext()) {
      report.saved();
      // Without manifests of chips, it would read all the detections again.
      if (listsChips(lastSaved)) {
        noteCoverages(Optional.of(lastSaved));
      }
    }
    attendance.gathering().forEach(exposures::sideWith);
    offerLoneCoverage();
    answer(calls);
    long endNanos = System.nanoTime() + POLL.toNanos();
    for (Long id = unlogged.floor(lastSaved);
        id != null && System.nanoTime() - endNanos < 0;
        id = unlogged.lower(id)) {
      compare(id);
    }
    Map.Entry<Long, List<Object>> oldest = uncompared.pollFirstEntry();
    if (oldest != null && oldest.getValue().equals(lookAt(read(oldest.getKey())))) {
      uncompared.put(oldest.getKey(), oldest.getValue());
    } else if (oldest != null) {
      unlogged.add(oldest.getKey());
    }
  }

  /** Those of an earlier run, which has offered them to another cluster or release. */
  private void noteEarlierChips() throws IOException {
    if (!hasSeenManifests && !index.byId.isEmpty()) {
      if (listsChips(index.byId.lastKey())) {
        attendance.noteChips();
      }
      hasSeenManifests = true;
    }
  }

  private boolean listsChips(long id) throws IOException {
    return read(id).stream().anyMatch(it -> !it.chips().isEmpty());
  }

  /** As soon as an exposure is sent, since its files may then be deleted. */
  private void noteCoverages(Optional<Long> offered) throws IOException, InterruptedException {
    if (offered.isPresent()) {
      List<ExposureManifest> manifests = read(offered.get());
      usual.note(offered.get(), manifests, lookAt(manifests), connection.get());
    }
  }

  /** What waits here may have been skipped, or be read otherwise by now. */
  private void reviewDeclarations() throws InterruptedException {
    exposures.keepOnlyCurrent(connection.get());
    skipped =
        index.byId.higherKey(lastSaved) == null
            ? SurveySkips.NONE
            : SurveySkips.of(connection.get());
    reviewedNanos = nanoTime.getAsLong();
  }

  /** Takes it back once the files have changed. */
  private void offerLoneCoverage() throws IOException, InterruptedException {
    Optional<Long> waiting = coverage.waiting().filter(id -> id > lastSaved);
    if (waiting.isPresent()
        && !exposures.hasNoChips(waiting.get(), lookForSending(read(waiting.get())))) {
      coverage.close();
    }
    for (Ballot.Leading most : attendance.gathering()) {
      ExposureStamp stamp = most.stamp();
      if (exposures.hasHadNothingSound(stamp.id())) {
        List<ExposureManifest> manifests = read(stamp.id());
        Object look = lookForSending(manifests);
        if (exposures.hasNoChips(stamp.id(), look)) {
          coverage.offer(stamp, manifests, look, connection.get(), receipts());
          return;
        }
      }
    }
  }

  private boolean hasNoMore(long id, List<ExposureManifest> manifests) throws IOException {
    Object look = lookForSending(manifests);
    return exposures.hasNoMore(id, look)
        && (!exposures.hasHadNothingSound(id) || coverage.hasNoMore(id, manifests, look));
  }

  /** Lets those deadlines pass for which nothing sound can be left in the folder. */
  private void answer(List<Attendance.Call> calls) throws IOException, InterruptedException {
    List<Attendance.Call> answers = new ArrayList<>();
    for (Attendance.Call call : index.unreadable.isEmpty() ? calls : List.<Attendance.Call>of()) {
      long id = call.exposureId();
      List<ExposureManifest> manifests = read(id);
      if (manifests.size() == manifestsOf(id).size()
          && (manifests.isEmpty() || hasNoMore(id, manifests))
          && !expectsACoverage(id)) {
        answers.add(call);
      }
    }
    attendance.answer(answers, exposures.withheldChips());
    attendance.requireLetIn();
  }

  /**
   * Without a deadline no writer is given up, and the roll is called only for chips that no
   * coverage has named. They are left out on purpose, unless the folder shows that more is to come.
   */
  private boolean expectsACoverage(long id) throws IOException, InterruptedException {
    if (SurveyCamera.hasDeadline(connection.get())) {
      return false;
    }
    if (!usual.knows(lastSaved)) {
      noteCoverages(Optional.of(lastSaved));
    }
    noteCoverages(Optional.of(id));
    boolean isForetold = index.byId.isEmpty() || usual.isOneLacking(lastSaved, id);
    if (!isForetold) {
      return false;
    }
    report.trouble(
        ("waiting for a coverage of exposure %s, since some chips have none and the camera has no"
                + " deadline. If no more comes, seal one with no rows")
            .formatted(id));
    return true;
  }

  /** Tells the cluster that it was told to end, and has no fault. Any thread may call it. */
  public void signOff() {
    try {
      attendance.signOff();
    } catch (InterruptedException | BadInput _) {
      // The cluster then takes it for one that was killed.
    }
  }

  @Override
  public void close() {
    exposures.closeChips();
    coverage.close();
    attendance.close();
  }

  private void takeAnswer(long id) throws IOException, InterruptedException {
    try {
      exposures.takeAnswer(receipts());
      report.saved();
      askTheCluster();
      unlogged.remove(id);
      index.changed.add(id);
    } catch (BadInput e) {
      explain(id, e);
    }
  }

  private Receipts receipts() {
    return receipts.orElseThrow();
  }

  private List<ManifestIndex.Entry> manifestsOf(long id) {
    return List.copyOf(index.byId.getOrDefault(id, Map.of()).values());
  }

  private void askTheCluster() throws IOException, InterruptedException {
    Client.Status status = connection.get().status();
    boolean isAnother = receipts.isEmpty() || receipts().follow(status);
    if (receipts.isEmpty()) {
      receipts = Optional.of(Receipts.in(log, status));
    }
    if (isAnother || status.lastSaved() < lastSaved) {
      index.changed.addAll(index.byId.keySet());
      List<Sent> lost = List.copyOf(receipts().lostAfter(status.lastSaved()));
      if (!lost.isEmpty()) {
        output.note(
            "the cluster lacks exposures %s to %s, which it had acknowledged, and gets them again from their manifests"
                .formatted(lost.getFirst().id(), lost.getLast().id()));
      }
    }
    lastSaved = status.lastSaved();
    askedNanos = nanoTime.getAsLong();
    failures.keySet().removeIf(id -> id <= lastSaved || !index.byId.containsKey(id));
  }

  /** Returns whether an exposure was saved. */
  private boolean sendNext() throws IOException, InterruptedException {
    Long head = index.byId.higherKey(lastSaved);
    while (head != null && skipped.contains(head)) {
      head = index.byId.higherKey(head);
    }
    if (head == null) {
      report.isWaiting(false);
      return false;
    } else if (send(head)) {
      return true;
    }
    // A later manifest whose 'previous' gives up those before it need not wait for them.
    // Nor need a lost exposure that was saved without them.
    for (long id : index.byId.tailMap(head, false).keySet()) {
      if (!skipped.contains(id)
          && (manifestsOf(id).stream().anyMatch(it -> it.previous() == lastSaved)
              || (receipts().has(id) && !receipts().has(head)))) {
        return send(id);
      }
    }
    return false;
  }

  private boolean send(long id) throws IOException, InterruptedException {
    List<ExposureManifest> manifests = read(id);
    if (manifests.isEmpty()) {
      return false;
    }
    Path file = manifests.getFirst().file();
    List<Object> look = lookForSending(manifests);
    Failure last = failures.get(id);
    boolean isUnchanged = last != null && last.look.equals(look);
    Optional<String> waiting = exposures.chipsThatWait(id, look);
    if (waiting.isPresent()) {
      report.waitsAt(
          file, "chip " + waiting.get() + " is sent, and the cluster waits for the rest");
      return false;
    } else if (last != null && isUnchanged && nanoTime.getAsLong() - last.nanos < RETRY.toNanos()) {
      return false;
    }
    long previous = manifests.getFirst().previous();
    if (rivals.containsKey(previous)) {
      report.holdsAt(
          file,
          "it may follow %s, which is not the exposure %s that is saved; number them anew, or delete that"
              .formatted(rivals.get(previous), previous));
      return false;
    }
    try {
      // The cluster has the last word on skips, and it reports an upload that waits.
      if (previous > lastSaved && skipped.before(previous) > lastSaved && !isUnchanged) {
        return false;
      }
      boolean isSaved = deliver(manifests, look);
      lastSaved = isSaved ? Math.max(lastSaved, id) : lastSaved;
      return isSaved;
    } catch (Sender.OutOfTurn _) {
      askTheCluster();
      report.hasWaitedAt(file, whyItWaitsFor(id, previous));
    } catch (BadInput e) {
      explain(id, e);
    } finally {
      failures.put(id, new Failure(look, nanoTime.getAsLong()));
    }
    return false;
  }

  private void explain(long id, BadInput cause) throws IOException, InterruptedException {
    rethrowIfOfTheCluster(cause);
    if (cause instanceof Sender.Refusal) {
      askTheCluster();
    }
    // If the deadline has saved it meanwhile, its manifests are compared with that.
    if (id <= lastSaved || !index.byId.containsKey(id)) {
      return;
    }
    Path manifest = FileNames.inOrder(index.byId.get(id).keySet()).getFirst();
    String reason = String.valueOf(cause.getMessage());
    switch (cause) {
      case FileHashes.Mismatch _,
          ManifestGroups.NoRows _,
          Sender.OtherColumns _,
          Sender.AwaitsReopen _ ->
          report.waitsAt(manifest, reason);
      default -> report.holdsAt(manifest, reason);
    }
  }

  private String whyItWaitsFor(long id, long previous) {
    Optional<Sent> lost =
        receipts().lostAfter(lastSaved).stream().findFirst().filter(it -> it.id() < id);
    return lost.isPresent()
        ? "the cluster has lost exposure %s, which was sent from %s; put that back, with a manifest.%s"
            .formatted(lost.get().id(), lost.get().name(), receipts().lastResort())
        : "it follows exposure %s, which has no manifest here, and the last saved is %s. If that never comes, or was skipped before a loss, run skytile skip %1$s"
            .formatted(previous, lastSaved);
  }

  /** Such a refusal is about the token or the address, and not about the files. */
  private static void rethrowIfOfTheCluster(BadInput e) {
    if (e instanceof Sender.Refusal refusal
        && !Set.of(400, 409, 413, 415).contains(refusal.status)) {
      throw refusal;
    }
  }

  /** Checks manifests against the exposure that is saved under their id. They hold nothing up. */
  private void compare(long id) throws IOException, InterruptedException {
    List<ExposureManifest> manifests = read(id);
    List<Object> look = lookAt(manifests);
    try {
      if (!manifests.isEmpty()) {
        deliver(manifests, look);
      }
    } catch (FileHashes.Mismatch _) {
      uncompared.put(id, look);
    } catch (ManifestGroups.NoRows _) {
      uncompared.put(id, look);
      repeatLoneCoverage(id, manifests, look);
    } catch (BadInput e) {
      rethrowIfOfTheCluster(e);
      List<ExposureManifest> unsent =
          manifests.stream().filter(it -> !receipts().hasManifest(it.digest())).toList();
      Path file = (unsent.isEmpty() ? manifests : unsent).getFirst().file();
      report.refuse(id, file, String.valueOf(e.getMessage()));
      Client client = connection.get();
      if (exposures.areOfAnotherTime(
          unsent, client.exposures(id, id), SurveyColumns.of(client).units())) {
        rivals.put(id, file);
      }
    }
    unlogged.remove(id);
  }

  /** An earlier run may have ended while it waited for the receipt. */
  private void repeatLoneCoverage(long id, List<ExposureManifest> manifests, Object look)
      throws IOException, InterruptedException {
    if (!receipts().has(id) && coverage.waiting().isEmpty() && !exposures.hasOpenChips()) {
      for (Client.SavedExposure saved : connection.get().exposures(id, id)) {
        ExposureStamp stamp = new ExposureStamp(id, saved.mjd(), Band.parse(saved.band()));
        coverage.offer(stamp, manifests, look, connection.get(), receipts());
      }
    }
  }

  /** Leaves out those that have changed since the last look. */
  private List<ExposureManifest> read(long id) throws IOException {
    List<ExposureManifest> manifests = new ArrayList<>();
    for (Path file : FileNames.inOrder(index.byId.getOrDefault(id, Map.of()).keySet())) {
      ManifestText.of(file).manifestIfSound().filter(it -> it.id() == id).ifPresent(manifests::add);
    }
    return manifests;
  }

  private List<Object> lookForSending(List<ExposureManifest> manifests) throws IOException {
    return List.of(lastSaved, lookAt(manifests));
  }

  private static List<Object> lookAt(List<ExposureManifest> manifests) throws IOException {
    List<Object> look = new ArrayList<>();
    for (ExposureManifest manifest : manifests) {
      look.add(manifest.digest());
      for (Path file : manifest.hashes().keySet()) {
        look.add(Version.of(file));
      }
    }
    return look;
  }

  private boolean deliver(List<ExposureManifest> manifests, Object look)
      throws IOException, InterruptedException {
    Client client = connection.get();
    SurveyColumns columns = SurveyColumns.of(client);
    askTheCluster();
    boolean isSaved =
        exposures.send(
            manifests, look, Delivery.Destination.of(client, lastSaved, columns, receipts()));
    if (isSaved) {
      unlogged.remove(manifests.getFirst().id());
    }
    return isSaved;
  }
}
