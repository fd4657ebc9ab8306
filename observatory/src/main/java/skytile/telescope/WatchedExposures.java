package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.table.Mapping;
import skytile.table.UnitsHistory;
import skytile.telescope.Delivery.Destination;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Reads and sends the manifests of one exposure for the {@link Watcher}, which says when.
 *
 * <p>An exposure that has all its chips goes whole. Until then, those that have come are in one
 * open request, which is replaced as more come. The cluster holds that, and alone decides when its
 * deadline has passed, for which it needs the watcher's word ({@link Attendance}).
 */
final class WatchedExposures {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Longer than any deadline, which would start again with the next request. */
  private static final Duration PATIENCE_FOR_CHIPS = Duration.ofDays(2);

  /**
   * Some chips of an exposure, which wait at the cluster for the others.
   *
   * @param look at the exposure's files, from which they were read
   */
  private record OpenChips(
      Delivery delivery,
      Step step,
      Upload upload,
      Sender sender,
      FutureTask<Outcome> outcome,
      Object look,
      Destination to) {
    /** The same, where files have since lost the bytes that were read and verified. */
    OpenChips asOf(Object laterLook) {
      return new OpenChips(delivery, step, upload, sender, outcome, laterLook, to);
    }
  }

  private final IngestSettings settings;
  private final Attendance attendance;
  private final WatcherReport report;
  private final IngestOutput output;
  private final Set<String> saidLeftOut = new HashSet<>();
  private final BallotChoices ballots = new BallotChoices();
  private Optional<OpenChips> open = Optional.empty();

  /** By exposure, the look at which it had no chip that could be sent. */
  private final Map<Long, Object> withNothingSound = new HashMap<>();

  WatchedExposures(
      IngestSettings settings, Attendance attendance, WatcherReport report, IngestOutput output) {
    this.settings = settings;
    this.attendance = attendance;
    this.report = report;
    this.output = output;
  }

  /**
   * Returns whether the exposure is saved. If not, some of its chips may now wait at the cluster.
   *
   * @param look changes with any of these manifests or their files
   */
  boolean send(List<ExposureManifest> manifests, Object look, Destination to)
      throws IOException, InterruptedException {
    long id = manifests.getFirst().id();
    if (id > to.lastSaved() && comesByChip(manifests) && !hasNoMore(id, look)) {
      attendance.expect(Optional.of(id));
    }
    try {
      return sendWhatIsSound(id, manifests, look, to.inTurn(LostManifests.turnNow()));
    } catch (FileHashes.Mismatch changed) {
      OpenChips sent =
          openOf(id)
              .filter(it -> Set.copyOf(it.step.group().manifests).equals(Set.copyOf(manifests)))
              .orElseThrow(() -> changed);
      open = Optional.of(sent.asOf(look));
      report.trouble(
          "the cluster has its rows, but a restore would need the file: " + changed.getMessage());
      return false;
    } finally {
      if (hasNoMore(id, look)) {
        attendance.expect(Optional.empty());
      }
      if (openOf(id).filter(it -> !manifests.containsAll(it.step.group().manifests)).isPresent()) {
        closeChips();
      }
    }
  }

  private static boolean comesByChip(List<ExposureManifest> manifests) {
    return manifests.stream().anyMatch(it -> !it.chips().isEmpty());
  }

  /** Whether all that is sound of an exposure's files, as they were at this look, is offered. */
  boolean hasNoMore(long id, Object look) {
    return chipsThatWait(id, look).isPresent() || look.equals(withNothingSound.get(id));
  }

  /** Whether its last reading found no chip that could be sent. */
  boolean hasHadNothingSound(long id) {
    return withNothingSound.containsKey(id);
  }

  /** Whether no chips wait at the cluster, and none of this exposure could be sent at this look. */
  boolean hasNoChips(long id, Object look) {
    return open.isEmpty() && look.equals(withNothingSound.get(id));
  }

  private boolean sendWhatIsSound(
      long id, List<ExposureManifest> manifests, Object look, Destination to)
      throws IOException, InterruptedException {
    boolean mayHaveLateOnes = LostManifests.acknowledgedAmong(manifests, to).isPresent();
    LostManifests.Reader reader =
        some ->
            Resends.read(id, settings, to, (rules, isNew) -> read(some, look, isNew, rules, to));
    try (Delivery delivery = LostManifests.read(manifests, to, reader)) {
      Step step = delivery.plan().all().getFirst();
      Sender sender = new Sender(to, PATIENCE, false, settings, output);
      if (id > to.lastSaved() && !to.receipts().has(id) && to.camera().coverage()) {
        step.group().isAPart |= mayGetMoreCoverage(step.group(), delivery.staged());
      }
      if (step.group().isAPart) {
        if (id > to.lastSaved() && delivery.plan().repeats().isEmpty()) {
          hold(delivery, sender, look, to);
        } else {
          delivery.reportLeftOut(output);
          // An earlier run may have ended while it waited for the receipt.
          if (!to.receipts().has(id) && openOf(id).isEmpty() && !step.group().present.isEmpty()) {
            sender.deliver(delivery, Withdrawing.NONE);
          }
        }
        return false;
      }
      try {
        sender.deliver(delivery, Withdrawing.NONE);
      } finally {
        if (id > to.lastSaved()) {
          closeChips();
        }
      }
      if (!mayHaveLateOnes) {
        to.receipts().add(manifests);
      }
      to.receipts().sync();
      say(delivery, delivery.summary("saved"), step.group().missingChips);
      return true;
    }
  }

  /**
   * Only a deadline tells a chip that is left out on purpose from one whose coverage is to come.
   */
  private static boolean mayGetMoreCoverage(SpooledExposure group, Staged staged) {
    BitSet lacking = (BitSet) group.present.clone();
    lacking.andNot(group.uncovered);
    staged.chipsOfCoverages(group).forEach(lacking::andNot);
    return group.comesByChip() && !lacking.isEmpty();
  }

  private Delivery read(
      List<ExposureManifest> manifests,
      Object look,
      boolean isNew,
      IngestSettings rules,
      Destination to)
      throws IOException, InterruptedException {
    long id = manifests.getFirst().id();
    withNothingSound.remove(id);
    ballots.forgetChoice(id);
    IngestSettings withColumns = rules.with(columnsOf(id, isNew, to));
    List<ExposureManifest> sound = manifests;
    try {
      Stager stager = new Stager(Parcel.of(List.of(), manifests), rules);
      Staged staged;
      try {
        staged = withTables(Staged.read(stager.parcel(), withColumns), isNew);
      } catch (BadInput fault) {
        sound =
            new SoundChips(
                    isNew, withColumns, (manifest, why) -> report.leavesOut(manifest.file(), why))
                .among(manifests, ballot -> ballots.choose(id, ballot, to.receipts()));
        if (sound.isEmpty() || sound.equals(manifests)) {
          throw fault;
        }
        stager = new Stager(Parcel.of(List.of(), sound), rules);
        staged = Staged.read(stager.parcel(), withColumns);
      }
      return Delivery.of(staged, stager, to);
    } catch (BadInput fault) {
      if (sound.isEmpty()
          || (fault instanceof ManifestGroups.NoRows none && none.holdsNoChipOf(sound))) {
        withNothingSound.put(id, look);
      }
      throw fault;
    }
  }

  /** The survey's own that count for it. If receipts of several forks have its id, the fewest. */
  private static List<Column> columnsOf(long id, boolean isNew, Destination to) {
    if (isNew) {
      return to.columns().all();
    }
    return to.receipts().lostAfter(to.lastSaved()).stream()
        .filter(lost -> lost.id() == id)
        .map(lost -> to.columns().ofNext(id, lost.receipt()))
        .min(Comparator.comparingInt(List::size))
        .orElse(to.columns().ofSaved(id));
  }

  /** Takes back chips whose time or band has lost to that of others here, which then go. */
  void sideWith(Ballot.Leading most) {
    if (ballots.isOverturnedBy(most) && openOf(most.stamp().id()).isPresent()) {
      closeChips();
    }
  }

  /** Of the exposure that is offered, as in {@link BallotChoices#withheld}. */
  int withheldChips() {
    return open.map(it -> ballots.withheld(it.step.id())).orElse(0);
  }

  private static Staged withTables(Staged staged, boolean isNew) throws IOException {
    try {
      if (isNew) {
        staged.groups().forEach(SpooledExposure::checkHasTables);
      }
      return staged;
    } catch (BadInput fault) {
      staged.close();
      throw fault;
    }
  }

  /**
   * Whether any of these is plainly of another exposure than the one that is saved. A chip that it
   * was saved without shows nothing, since a wrong time is a reason for that.
   */
  boolean areOfAnotherTime(
      List<ExposureManifest> manifests, List<SavedExposure> saved, UnitsHistory units)
      throws IOException {
    for (ExposureManifest manifest : manifests) {
      if (!manifest.chips().isEmpty()
          && saved.stream().allMatch(it -> it.missingChips().containsAll(manifest.chips()))) {
        continue;
      }
      List<Path> files = manifest.hashes().keySet().stream().filter(Files::isRegularFile).toList();
      List<Double> times = new ArrayList<>();
      for (Mapping mapping : units.resendMappings(settings.mapping())) {
        FirstRow.of(files, mapping)
            .map(row -> row.stamp().mjd())
            .or(() -> manifest.time(mapping.timeScale()))
            .ifPresent(times::add);
      }
      if (!times.isEmpty()
          && saved.stream()
              .anyMatch(
                  it ->
                      times.stream()
                          .allMatch(
                              mjd -> Math.abs(it.mjd() - mjd) > SpooledExposure.SAME_TIME_DAYS))) {
        return true;
      }
    }
    return false;
  }

  /** Chips whose {@code previous} gives this exposure up keep their place. */
  private void hold(Delivery delivery, Sender sender, Object look, Destination to)
      throws InterruptedException {
    Step step = delivery.plan().fresh().getFirst();
    if (open.filter(it -> it.step.id() > step.id() && it.step.previous() == to.lastSaved())
        .isPresent()) {
      return;
    }
    Client client = to.client().orElseThrow();
    Upload upload =
        attendance.offer(sender.uploadOf(delivery.staged(), step), to.columns().units(), client);
    FutureTask<Outcome> outcome = new FutureTask<>(() -> client.save(upload, PATIENCE_FOR_CHIPS));
    Thread.ofVirtual().name("chips").start(outcome);
    open.ifPresent(before -> before.outcome.cancel(true));
    open = Optional.of(new OpenChips(delivery, step, upload, sender, outcome, look, to));
  }

  /** The cluster forgets them too. */
  void closeChips() {
    open.ifPresent(chips -> chips.outcome.cancel(true));
    open = Optional.empty();
    attendance.withdraw();
  }

  /** Takes back chips whose exposure is not among these, since its manifests are deleted. */
  void keepOnly(Set<Long> ids, long lastSaved) {
    if (attendance.expected().filter(id -> id <= lastSaved || !ids.contains(id)).isPresent()) {
      attendance.expect(Optional.empty());
    }
    ballots.keepOnly(id -> id > lastSaved && ids.contains(id));
    withNothingSound.keySet().removeIf(id -> id <= lastSaved || !ids.contains(id));
    if (open.filter(chips -> !ids.contains(chips.step.id())).isPresent()) {
      closeChips();
    }
  }

  /**
   * Takes back chips that were read under other units, columns or another camera than today's, or
   * whose client has been closed and would never get an answer, or that were a guess whose turn is
   * over.
   */
  void keepOnlyCurrent(Client client) throws InterruptedException {
    if (open.filter(
            it ->
                !it.outcome.isDone()
                    && it.step.group().isAGuess
                    && it.to.turn() != LostManifests.turnNow())
        .isPresent()) {
      closeChips();
    }
    Optional<Destination> to = open.filter(it -> !it.outcome.isDone()).map(OpenChips::to);
    if (to.isPresent()
        && !(to.get().client().equals(Optional.of(client))
            && to.get().columns().equals(SurveyColumns.of(client))
            && to.get().camera().equals(SurveyCamera.of(client)))) {
      closeChips();
    }
  }

  boolean hasOpenChips() {
    return open.isPresent();
  }

  private Optional<OpenChips> openOf(long id) {
    return open.filter(chips -> chips.step.id() == id);
  }

  /** The chips of this exposure that wait at the cluster, if they were read at this look. */
  Optional<String> chipsThatWait(long id, Object look) {
    return openOf(id)
        .filter(chips -> chips.look.equals(look))
        .flatMap(chips -> chips.upload.chips());
  }

  /** The id of the exposure whose chips have their answer, if they have. */
  Optional<Long> answered() {
    return open.filter(chips -> chips.outcome.isDone()).map(chips -> chips.step.id());
  }

  /** Logs that answer, or throws it as a whole upload's would be thrown. */
  void takeAnswer(Receipts receipts) throws IOException, InterruptedException {
    OpenChips chips = open.orElseThrow();
    closeChips();
    try {
      Outcome.Saved saved = chips.sender.saved(chips.step, chips.outcome.get());
      chips.sender.note(chips.delivery.staged(), chips.step.group(), chips.upload, saved);
      receipts.sync();
      say(
          chips.delivery,
          "saved 1 exposure (id %s) by chips".formatted(chips.step.id()),
          saved.missingChips());
    } catch (ExecutionException e) {
      throw new Unavailable("the chips of exposure " + chips.step.id() + ": " + e.getCause());
    }
  }

  private static Path fileOf(Delivery delivery) {
    return delivery.staged().fileOf(delivery.staged().groups().getFirst());
  }

  private void say(Delivery delivery, String summary, List<Integer> missing) {
    delivery.reportLeftOut(output);
    delivery.staged().leftOut().stream()
        .filter(line -> saidLeftOut.add(line.replaceFirst(", as in .*", "")))
        .forEach(output::note);
    String without = missing.isEmpty() ? "" : ", without chip " + Chips.format(missing);
    output.result(report.nameOf(fileOf(delivery)) + ": " + summary + without);
  }
}
