package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import skytile.client.Client.SavedExposure;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Chips;
import skytile.table.UploadReader;
import skytile.telescope.Delivery.Destination;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Reads and sends the manifests of one exposure for the {@link Watcher}, which says when.
 *
 * <p>An exposure that has all its chips goes whole. Until then, those that have come are in one
 * open request, which is replaced as more come. The cluster holds that, and alone decides when its
 * deadline has passed. While files are still being copied, the other chips are kept in transit,
 * which holds the deadline off.
 */
final class WatchedExposures {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Longer than any deadline, which would start again with the next request. */
  private static final Duration PATIENCE_FOR_CHIPS = Duration.ofDays(2);

  /** Some chips of an exposure, which wait at the cluster for the others. */
  private record OpenChips(
      Delivery delivery, Step step, Upload upload, Sender sender, FutureTask<Outcome> outcome) {}

  private final IngestSettings settings;
  private final WatcherReport report;
  private final IngestOutput output;
  private final Set<String> saidLeftOut = new HashSet<>();
  private Optional<OpenChips> open = Optional.empty();
  private Optional<Thread> transit = Optional.empty();

  WatchedExposures(IngestSettings settings, WatcherReport report, IngestOutput output) {
    this.settings = settings;
    this.report = report;
    this.output = output;
  }

  /**
   * Returns whether the exposure is saved. If not, some of its chips may now wait at the cluster.
   */
  boolean send(List<ExposureManifest> manifests, Destination to)
      throws IOException, InterruptedException {
    long id = manifests.getFirst().id();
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
    } catch (FileHashes.Mismatch notCopiedYet) {
      if (chipsThatWait(id).isPresent()) {
        transit = Optional.of(keepTheRestInTransit(open.orElseThrow(), to));
      }
      throw notCopiedYet;
    }
  }

  private static Thread keepTheRestInTransit(OpenChips sent, Destination to) {
    BitSet rest = sent.step.group().lacking(to.camera().chips());
    Upload coming =
        sent.upload.ofChips(rest.isEmpty() ? UploadReader.COVERAGE : Chips.format(rest));
    Callable<Void> keep =
        () -> {
          to.client().orElseThrow().keepInTransit(coming);
          return null;
        };
    return Thread.ofVirtual().name("chips-in-transit").start(new FutureTask<>(keep));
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
    transit.ifPresent(Thread::interrupt);
    transit = Optional.empty();
  }

  /** Takes back chips whose exposure is not among these, since its manifests are deleted. */
  void keepOnly(Set<Long> ids) {
    if (open.filter(chips -> !ids.contains(chips.step.id())).isPresent()) {
      closeChips();
    }
  }

  /** The chips of this exposure that wait at the cluster, unless they wait for a copy here. */
  Optional<String> chipsThatWait(long id) {
    return open.filter(chips -> chips.step.id() == id && transit.isEmpty())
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
