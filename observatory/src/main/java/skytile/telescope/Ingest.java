package skytile.telescope;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;

/** Takes files and folders into a cluster, once. Doing so again changes nothing. */
public final class Ingest {
  private Ingest() {}

  /** The client and the encoder load while the files are read: each takes tenths of a second. */
  public static void run(
      List<Path> paths,
      IngestSettings settings,
      Supplier<Client> opener,
      Duration patience,
      Receipts receipts,
      IngestOutput output)
      throws IOException, InterruptedException, ExecutionException {
    FutureTask<Inputs> listing = new FutureTask<>(() -> Inputs.of(paths, output::note));
    FutureTask<Staged> reading =
        new FutureTask<>(
            () -> {
              listing.run();
              return Staged.read(listing.get().parcel(), settings, output);
            });
    Thread.ofPlatform().daemon().name("reading").start(reading);
    Thread.ofPlatform()
        .daemon()
        .name("encoder")
        .start(() -> Uploads.avro(Exposure.blank(1, 0, Band.R, 0)));
    try (Client client = opener.get();
        Staged all = reading.get();
        Staged staged = asSaved(all, listing.get().parcel(), settings, client, output)) {
      Inputs inputs = listing.get();
      Numbering plan = plan(inputs, staged, settings, Optional.of(client));
      staged.leftOut().forEach(output::note);
      Optional<Receipts.Content> lost = receipts.contradicted(staged, plan, 0);
      if (lost.isPresent()) {
        throw new BadInput(receipts.describe(lost.get()));
      }
      inputs.awaitStillness();
      new Sender(() -> client, patience, receipts, output)
          .deliver(
              staged,
              plan,
              settings.allowJumps(),
              step -> receipts.nameFor(step.id(), staged.firstSource(step.group()).file()));
      output.result(summary("saved", plan));
    } finally {
      reading.cancel(true);
    }
  }

  /** Leaves out the chips that saved exposures went without. */
  private static Staged asSaved(
      Staged all, Parcel parcel, IngestSettings settings, Client client, IngestOutput output)
      throws IOException, InterruptedException {
    SavedExposures register = new SavedExposures(() -> client);
    Set<Path> late = new TreeSet<>();
    register
        .missingChips(all.groups())
        .forEach(
            (spooled, chips) ->
                all.filesOf(spooled).stream()
                    .filter(file -> FileNames.isOfChips(file, chips))
                    .forEach(late::add));
    late.forEach(file -> output.note(file + " was too late for its exposure, and is left out"));
    Staged staged =
        late.isEmpty() ? all : Staged.read(parcel.except(late::contains), settings, output);
    register
        .missingChips(staged.groups())
        .forEach((spooled, chips) -> spooled.missingChips = chips);
    return staged;
  }

  /** Shows what would be sent: to the cluster as it is now, or without one to an empty cluster. */
  public static void dryRun(
      List<Path> paths, IngestSettings settings, Optional<Client> client, IngestOutput output)
      throws IOException, InterruptedException {
    Inputs inputs = Inputs.of(paths, output::note);
    try (Staged staged = Staged.read(inputs.parcel(), settings, output)) {
      Numbering plan = plan(inputs, staged, settings, client);
      Map<String, String> firstWithColumns = new LinkedHashMap<>();
      staged
          .sources()
          .forEach(table -> firstWithColumns.putIfAbsent(table.columns(), table.name()));
      firstWithColumns.forEach((columns, name) -> output.note(name + ": " + columns));
      staged.leftOut().forEach(output::note);
      plan.repeats().forEach(step -> output.result(describe(staged, step) + ", already saved"));
      plan.fresh().forEach(step -> output.result(describe(staged, step)));
      output.result(summary("would save", plan));
    }
  }

  /** Reads and checks the files, then hands over what they would put into an empty cluster. */
  public static void offline(
      List<Path> paths, IngestSettings settings, IngestOutput output, Taker taker)
      throws IOException {
    Inputs inputs = Inputs.of(paths, output::note);
    try (Staged staged = Staged.read(inputs.parcel(), settings, output)) {
      List<Step> steps = plan(inputs, staged, settings, Optional.empty()).fresh();
      staged.leftOut().forEach(output::note);
      inputs.awaitStillness();
      steps.stream()
          .filter(Step::isRenumbered)
          .forEach(step -> output.result(describe(staged, step)));
      taker.take(steps.stream().map(step -> staged.exposure(step.group(), step.id())));
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  /** Takes exposures in the order of their ids. */
  public interface Taker {
    void take(Stream<Exposure> exposures) throws IOException;
  }

  private static Numbering plan(
      Inputs inputs, Staged staged, IngestSettings settings, Optional<Client> client)
      throws InterruptedException {
    List<SpooledExposure> spooled = staged.groups();
    Numbering plan =
        Numbering.of(
            spooled,
            client.isPresent()
                ? new SavedExposures(client::get).toNumber(spooled)
                : Collections.emptyNavigableMap(),
            settings,
            new SavedRows(staged, client::orElseThrow));
    ChipSets chipSets = new ChipSets(staged, inputs.missingChips(), inputs::sealOfAll, false);
    Optional<String> gap = plan.gap(chipSets.ofExposures(inputs.skips()));
    if (gap.isPresent() && !settings.allowGaps()) {
      throw new BadInput(gap.get());
    }
    chipSets.check(plan.fresh(), settings.chips(), client);
    return plan;
  }

  private static String describe(Staged staged, Step step) {
    Exposure exposure = staged.exposure(step.group(), step.id());
    ContentHash hash = ContentHash.of(exposure);
    return String.format(
        Locale.ROOT,
        "exposure %s%s: mjd %s, band %s, %s on %s%s, content %016x",
        step.id(),
        step.isRenumbered() ? " (was " + step.group().stamp.id() + ")" : "",
        exposure.mjd(),
        exposure.band().letter(),
        count(exposure.size(), "detection"),
        count(step.group().chips.cardinality(), "chip"),
        exposure.coverage().isEmpty() ? "" : ", " + exposure.coverage(),
        hash.high());
  }

  static String summary(String verb, Numbering plan) {
    List<Step> fresh = plan.fresh();
    String ids =
        switch (fresh.size()) {
          case 0 -> "";
          case 1 -> " (id " + fresh.getFirst().id() + ")";
          default -> " (ids " + fresh.getFirst().id() + " to " + fresh.getLast().id() + ")";
        };
    return "%s %s%s with %s%s"
        .formatted(
            verb,
            count(fresh.size(), "exposure"),
            ids,
            count(fresh.stream().mapToLong(step -> step.group().detections).sum(), "detection"),
            plan.repeats().isEmpty()
                ? ""
                : "; skipped " + plan.repeats().size() + " already saved");
  }

  private static String count(long number, String noun) {
    return number + " " + noun + (number == 1 ? "" : "s");
  }
}
