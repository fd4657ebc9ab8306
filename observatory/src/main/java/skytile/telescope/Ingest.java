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
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;

/** Takes files and folders into a cluster, once. Doing so again changes nothing. */
public final class Ingest {
  private final Inputs inputs;
  private final IngestSettings settings;
  private final Optional<Client> client;
  private final Receipts receipts;
  private final IngestOutput output;

  private Ingest(
      Inputs inputs,
      IngestSettings settings,
      Optional<Client> client,
      Receipts receipts,
      IngestOutput output) {
    this.inputs = inputs;
    this.settings = settings;
    this.client = client;
    this.receipts = receipts;
    this.output = output;
  }

  /** The client and the encoder load while the files are read: each takes tenths of a second. */
  public static void run(
      List<Path> paths,
      IngestSettings settings,
      Supplier<Client> opener,
      Duration patience,
      Optional<Path> sentLog,
      IngestOutput output)
      throws IOException, InterruptedException, ExecutionException {
    Optional<SentLog> sent =
        sentLog.isPresent() ? Optional.of(new SentLog(sentLog.get())) : Optional.empty();
    Receipts receipts = sent.isPresent() ? sent.get().receipts : Receipts.in(Optional.empty());
    FutureTask<Inputs> listing = start("listing", () -> Inputs.of(paths, output::note));
    FutureTask<Staged> plain =
        start("reading", () -> stager(listing.get().parcel(), settings).guess(List.of()));
    var _ = start("encoder", () -> Uploads.avro(Exposure.blank(1, 0, Band.R, 0)));
    try (Client client = opener.get();
        SurveyColumns.Asked asked =
            SurveyColumns.Asked.of(
                client,
                columns -> {
                  if (!columns.all().isEmpty()) {
                    plain.cancel(true);
                  }
                })) {
      Inputs inputs = listing.get();
      Ingest ingest = new Ingest(inputs, settings, Optional.of(client), receipts, output);
      Sender sender = new Sender(() -> client, patience, receipts, output);
      Optional<Staged> early = unlessCancelled(plain);
      SurveyColumns columns = asked.await();
      while (true) {
        try (Staged guessed = early.isPresent() ? early.get() : ingest.guess(columns)) {
          ingest.send(guessed, columns, sender, new LateFiles(client, sent, inputs, settings));
          return;
        } catch (Sender.Refusal refusal) {
          SurveyColumns before = columns;
          columns = refusal.isOfColumns ? SurveyColumns.of(client) : before;
          if (columns.equals(before)) {
            throw refusal;
          }
          output.note("the survey's columns have changed, so the files are read again");
          early = Optional.empty();
        }
      }
    } finally {
      plain.cancel(true);
      listing.cancel(true);
    }
  }

  private static <T> FutureTask<T> start(String name, Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().name(name).start(task);
    return task;
  }

  private static Optional<Staged> unlessCancelled(FutureTask<Staged> reading)
      throws InterruptedException, ExecutionException {
    try {
      return Optional.of(reading.get());
    } catch (CancellationException _) {
      return Optional.empty();
    }
  }

  private static Stager stager(Parcel parcel, IngestSettings settings) {
    return new Stager(parcel, settings, settings.expectsChips());
  }

  private Staged guess(SurveyColumns columns) throws IOException {
    return stager(inputs.parcel(), settings).guess(columns.all());
  }

  private void send(Staged all, SurveyColumns columns, Sender sender, LateFiles lateFiles)
      throws IOException, InterruptedException {
    Set<Path> late = lateFiles.among(all);
    late.forEach(file -> output.note(file + " was too late for its exposure, and is left out"));
    Stager stager = stager(inputs.parcel().except(late::contains), settings);
    try (Staged guessed = late.isEmpty() ? all : stager.guess(columns.all())) {
      lateFiles.markMissingChips(guessed);
      Numbering plan = plan(guessed);
      Map<SpooledExposure, List<Column>> counted = columns.ofEach(plan, receipts);
      if (Stager.wereReadUnder(counted)) {
        deliver(guessed, plan, sender);
        return;
      }
      try (Staged staged = stager.readUnder(counted)) {
        lateFiles.markMissingChips(staged);
        deliver(staged, plan(staged), sender);
      }
    }
  }

  private void deliver(Staged staged, Numbering plan, Sender sender)
      throws IOException, InterruptedException {
    staged.reportSkipped(output);
    staged.leftOut().forEach(output::note);
    Optional<Receipts.Content> lost = receipts.contradicted(staged, plan, 0);
    if (lost.isPresent()) {
      throw new BadInput(receipts.describe(lost.get()));
    }
    inputs.awaitStillness();
    sender.deliver(
        staged,
        plan,
        settings.allowJumps(),
        step -> receipts.nameFor(step.id(), staged.firstSource(step.group()).file()));
    output.result(summary("saved", plan));
  }

  /** Shows what would be sent: to the cluster as it is now, or without one to an empty cluster. */
  public static void dryRun(
      List<Path> paths, IngestSettings settings, Optional<Client> client, IngestOutput output)
      throws IOException, InterruptedException {
    Inputs inputs = Inputs.of(paths, output::note);
    Ingest ingest = new Ingest(inputs, settings, client, Receipts.in(Optional.empty()), output);
    SurveyColumns columns =
        client.isPresent() ? SurveyColumns.of(client.get()) : SurveyColumns.NONE;
    try (Staged guessed = ingest.guess(columns)) {
      Numbering plan = ingest.plan(guessed);
      Map<SpooledExposure, List<Column>> counted = columns.ofEach(plan, ingest.receipts);
      if (Stager.wereReadUnder(counted)) {
        ingest.show(guessed, plan);
        return;
      }
      try (Staged staged = stager(inputs.parcel(), settings).readUnder(counted)) {
        ingest.show(staged, ingest.plan(staged));
      }
    }
  }

  private void show(Staged staged, Numbering plan) {
    staged.reportSkipped(output);
    Map<String, String> firstWithColumns = new LinkedHashMap<>();
    staged.sources().forEach(table -> firstWithColumns.putIfAbsent(table.columns(), table.name()));
    firstWithColumns.forEach((columns, name) -> output.note(name + ": " + columns));
    staged.leftOut().forEach(output::note);
    plan.repeats().forEach(step -> output.result(describe(staged, step) + ", already saved"));
    plan.fresh().forEach(step -> output.result(describe(staged, step)));
    output.result(summary("would save", plan));
  }

  /** Reads and checks the files, then hands over what they would put into an empty cluster. */
  public static void offline(
      List<Path> paths, IngestSettings settings, IngestOutput output, Taker taker)
      throws IOException {
    Inputs inputs = Inputs.of(paths, output::note);
    try (Staged staged = Staged.read(inputs.parcel(), settings, output)) {
      List<Step> steps =
          new Ingest(inputs, settings, Optional.empty(), Receipts.in(Optional.empty()), output)
              .plan(staged)
              .fresh();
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

  private Numbering plan(Staged staged) throws InterruptedException {
    List<SpooledExposure> spooled = staged.groups();
    Numbering plan =
        Numbering.of(
            spooled,
            client.isPresent()
                ? new SavedExposures(client::get).toNumber(spooled)
                : Collections.emptyNavigableMap(),
            settings,
            new SavedRows(staged, client::orElseThrow));
    Optional<String> gap = plan.gap(new PartNames(staged, false).ofExposures(inputs.skips()));
    if (gap.isPresent() && !settings.allowGaps()) {
      throw new BadInput(gap.get());
    }
    // What was saved and lost can only go again as it was, and the log's hash sees to that.
    List<Step> news = plan.fresh().stream().filter(step -> !receipts.has(step.id())).toList();
    Wholeness wholeness = new Wholeness(staged, inputs.provenance());
    wholeness.checkNoSealedPartIsAbsent(inputs.above(), news, settings.chips(), client);
    for (Step step : news) {
      inputs.checkLeavesNoCoverageBehind(step.group(), staged.firstSource(step.group()).file());
    }
    wholeness.check(news, settings.chips(), client);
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
