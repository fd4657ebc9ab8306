package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Chips;
import skytile.telescope.Delivery.Destination;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Reads and sends the manifests of one exposure for the {@link Watcher}, which says when.
 *
 * <p>An exposure that has all its chips goes whole. Until then, those that have come are in one
 * open request, which is replaced as more come. The cluster holds that, and alone decides when its
 * deadline has passed. While a chip's files are still being copied or read, the cluster is told so,
 * which holds the deadline off.
 */
final class WatchedExposures {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Longer than any deadline, which would start again with the next request. */
  private static final Duration PATIENCE_FOR_CHIPS = Duration.ofDays(2);

  /** Some chips of an exposure, which wait at the cluster for the others. */
  private record OpenChips(
      Delivery delivery, Step step, Upload upload, Sender sender, FutureTask<Outcome> outcome) {}

  /** An exposure that has a chip whose files are still being copied or read. */
  private record Transit(long id, Client client, Thread thread) {}

  private final IngestSettings settings;
  private final WatcherReport report;
  private final IngestOutput output;
  private final Set<String> saidLeftOut = new HashSet<>();
  private Optional<OpenChips> open = Optional.empty();
  private Optional<Transit> transit = Optional.empty();

  WatchedExposures(IngestSettings settings, WatcherReport report, IngestOutput output) {
    this.settings = settings;
    this.report = report;
    this.output = output;
  }

  /**
   * Returns whether the exposure is saved. If not, some of its chips may now wait at the cluster.
   *
   * @param areNew false if the same were tried before, since a fault that is met again and again
   *     must not hold a deadline off
   */
  boolean send(List<ExposureManifest> manifests, boolean areNew, Destination to)
      throws IOException, InterruptedException {
    long id = manifests.getFirst().id();
    boolean comesByChip =
        id > to.lastSaved() && manifests.stream().anyMatch(it -> !it.chips().isEmpty());
    if (comesByChip && areNew) {
      holdTheDeadlineOff(id, to);
    }
    boolean isBeingCopied = false;
    try {
      return sendWhatIsSound(id, manifests, to);
    } catch (FileHashes.Mismatch notCopiedYet) {
      isBeingCopied = comesByChip;
      throw notCopiedYet;
    } finally {
      if (isBeingCopied) {
        holdTheDeadlineOff(id, to);
      } else if (isInTransit(id)) {
        endTransit();
      }
    }
  }

  private boolean sendWhatIsSound(long id, List<ExposureManifest> manifests, Destination to)
      throws IOException, InterruptedException {
    // What was saved once may have remarks that an earlier release let in.
    boolean isNew = id > to.lastSaved() && !to.receipts().has(id);
    IngestSettings own = isNew ? settings : settings.ignoringRemarks();
    IngestSettings rules = own.with(to.columns().units().applyTo(own.mapping()));
    try (Delivery delivery = read(manifests, isNew, rules, to)) {
      Step step = delivery.plan().all().getFirst();
      Sender sender = new Sender(to, PATIENCE, false, settings, output);
      if (step.group().isAPart) {
        if (id > to.lastSaved()) {
          hold(delivery, sender, to);
        } else {
          delivery.reportLeftOut(output);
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
      to.receipts().add(manifests);
      to.receipts().sync();
      say(delivery, delivery.summary("saved"), step.group().missingChips);
      return true;
    }
  }

  private void holdTheDeadlineOff(long id, Destination to) {
    Client client = to.client().orElseThrow();
    if (transit.filter(it -> it.id == id && it.client.equals(client)).isEmpty()) {
      endTransit();
      Callable<Void> keep =
          () -> {
            client.keepComing(id);
            return null;
          };
      Thread thread = Thread.ofVirtual().name("chips-in-transit").start(new FutureTask<>(keep));
      transit = Optional.of(new Transit(id, client, thread));
    }
  }

  private boolean isInTransit(long id) {
    return transit.filter(it -> it.id == id).isPresent();
  }

  private void endTransit() {
    transit.ifPresent(it -> it.thread.interrupt());
    transit = Optional.empty();
  }

  /** A chip that has a fault is left out as if its writer had failed. */
  private Delivery read(
      List<ExposureManifest> manifests, boolean isNew, IngestSettings rules, Destination to)
      throws IOException, InterruptedException {
    Stager stager = new Stager(Parcel.of(List.of(), manifests), rules);
    Staged staged;
    try {
      staged = stager.guess(to.columns().all());
    } catch (BadInput fault) {
      if (manifests.stream().allMatch(manifest -> manifest.chips().isEmpty())) {
        throw fault;
      }
      List<ExposureManifest> sound = new ArrayList<>();
      for (ExposureManifest manifest : manifests) {
        if (isSound(manifest, isNew, rules)) {
          sound.add(manifest);
        }
      }
      if (sound.isEmpty() || sound.equals(manifests)) {
        throw fault;
      }
      stager = new Stager(Parcel.of(List.of(), sound), rules);
      staged = stager.guess(to.columns().all());
    }
    return Delivery.of(staged, stager, to);
  }

  /** Any other manifest may be the whole exposure's or its coverage's, which must be waited for. */
  private boolean isSound(ExposureManifest manifest, boolean isNew, IngestSettings rules)
      throws IOException {
    try {
      if (!manifest.chips().isEmpty()) {
        Staged.read(Parcel.of(List.of(), List.of(manifest)), rules).close();
      }
      return true;
    } catch (ManifestGroups.NoRows quiet) {
      return true;
    } catch (FileHashes.Mismatch notCopiedYet) {
      if (isNew) {
        // Its writer has finished, so it is in transit, and no deadline may begin without it.
        throw notCopiedYet;
      }
      return false;
    } catch (BadInput fault) {
      report.leavesOut(manifest.file(), String.valueOf(fault.getMessage()));
      return false;
    }
  }

  /** Whether any of these is plainly of another exposure than the one that is saved. */
  boolean areOfAnotherTime(List<ExposureManifest> manifests, List<SavedExposure> saved)
      throws IOException {
    for (ExposureManifest manifest : manifests) {
      List<Path> files = manifest.hashes().keySet().stream().filter(Files::isRegularFile).toList();
      Optional<Double> mjd =
          FirstRow.of(files, settings.mapping()).map(row -> row.stamp().mjd()).or(manifest::mjd);
      if (mjd.isPresent()
          && saved.stream()
              .anyMatch(it -> Math.abs(it.mjd() - mjd.get()) > SpooledExposure.SAME_TIME_DAYS)) {
        return true;
      }
    }
    return false;
  }

  private void hold(Delivery delivery, Sender sender, Destination to) {
    Step step = delivery.plan().fresh().getFirst();
    Upload upload = sender.uploadOf(delivery.staged(), step);
    FutureTask<Outcome> outcome =
        new FutureTask<>(() -> to.client().orElseThrow().save(upload, PATIENCE_FOR_CHIPS));
    Thread.ofVirtual().name("chips").start(outcome);
    closeChips();
    open = Optional.of(new OpenChips(delivery, step, upload, sender, outcome));
  }

  private void closeChips() {
    open.ifPresent(chips -> chips.outcome.cancel(true));
    open = Optional.empty();
  }

  /** Takes back chips whose exposure is not among these, since its manifests are deleted. */
  void keepOnly(Set<Long> ids, long lastSaved) {
    if (transit.filter(it -> it.id <= lastSaved || !ids.contains(it.id)).isPresent()) {
      endTransit();
    }
    if (open.filter(chips -> !ids.contains(chips.step.id())).isPresent()) {
      closeChips();
    }
  }

  /** The chips of this exposure that wait at the cluster, unless they wait for a copy here. */
  Optional<String> chipsThatWait(long id) {
    return open.filter(chips -> chips.step.id() == id && !isInTransit(id))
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
      receipts.add(FileNames.nameOf(fileOf(chips.delivery)), chips.upload, saved);
      receipts.add(chips.step.group().manifests);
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
