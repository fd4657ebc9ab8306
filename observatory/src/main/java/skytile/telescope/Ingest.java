package skytile.telescope;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.export.ExportedFiles;
import skytile.export.ExportedGaps;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.telescope.Delivery.Destination;
import skytile.telescope.IngestSettings.Option;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;

/** Takes files and folders into a cluster, once. Doing so again changes nothing. */
public final class Ingest {
  private Ingest() {}

  /** Opens the receipts that a sender keeps for a cluster. */
  public interface ReceiptsOpener {
    Receipts of(Client.Status cluster) throws IOException;
  }

  /** What these paths stand for, if any of them is an export or a part of one. */
  public static ExportedFiles exported(List<Path> paths) throws IOException {
    return ExportedFiles.of(paths, path -> Listing.below(path).named());
  }

  /** The client and the encoder load while the files are read: each takes tenths of a second. */
  public static void run(
      List<Path> paths,
      Withdrawing withdrawing,
      IngestSettings settings,
      Supplier<Client> opener,
      Duration patience,
      ReceiptsOpener sentLog,
      IngestOutput output)
      throws IOException, InterruptedException, ExecutionException {
    FutureTask<Inputs> listing = start("listing", () -> Inputs.of(paths, output::note));
    FutureTask<Staged> plain =
        start("reading", () -> new Stager(listing.get().parcel(), settings).guess(List.of()));
    var _ = start("encoder", () -> Uploads.avro(Exposure.blank(1, 0, Band.R, 0)));
    try (Client client = opener.get();
        SurveyColumns.Asked asked =
            SurveyColumns.Asked.of(
                client,
                columns -> {
                  if (!columns.changeNothing()) {
                    plain.cancel(true);
                  }
                })) {
      Inputs inputs = listing.get();
      Optional<Staged> early = readEarly(plain, asked);
      SurveyColumns columns = asked.await();
      while (true) {
        Client.Status status = client.status();
        var to = Destination.of(client, status.lastSaved(), columns, sentLog.of(status));
        try (Delivery delivery = read(inputs.parcel(), early, settings, to)) {
          checkOrder(delivery, inputs, settings);
          delivery.reportLeftOut(output);
          delivery.staged().leftOut().forEach(output::note);
          inputs.awaitStillness();
          new Sender(to, patience, true, settings, output).deliver(delivery, withdrawing);
          output.result(delivery.summary("saved"));
          delivery.staged().groups().forEach(SpooledExposure::checkNothingIsLeftOut);
          return;
        } catch (Sender.OtherColumns refusal) {
          SurveyColumns before = columns;
          columns = SurveyColumns.of(client);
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

  /** Files that a new exposure could not have may yet be those of saved ones. */
  private static Delivery read(
      Parcel parcel, Optional<Staged> early, IngestSettings settings, Destination to)
      throws IOException, InterruptedException {
    Stager stager = new Stager(parcel, settings).under(to.columns().units());
    try {
      Staged guessed = early.isPresent() ? early.get() : stager.guess(to.columns().all());
      return Delivery.of(guessed, stager, to);
    } catch (BadInput fault) {
      Resends.Reader reader =
          (rules, _) -> {
            Stager asBefore = new Stager(parcel, rules);
            return Delivery.of(asBefore.guess(to.columns().all()), asBefore, to);
          };
      Optional<Delivery> allSaved = Resends.readAsBefore(settings, to, reader);
      return allSaved.isPresent() ? allSaved.get() : readWithNewOnes(stager, to, reader, fault);
    }
  }

  /** Only the files of the new exposures must pass a new exposure's checks. */
  private static Delivery readWithNewOnes(
      Stager strict, Destination to, Resends.Reader reader, BadInput fault)
      throws IOException, InterruptedException {
    if (to.lastSaved() == 0 && to.receipts().lostAfter(0).isEmpty()) {
      throw fault;
    }
    Delivery all;
    try {
      all = reader.read(strict.settings().ignoringRemarks(), false);
    } catch (BadInput _) {
      throw fault;
    }
    try {
      List<SpooledExposure> news =
          Resends.newsIn(all.plan(), to.receipts()).stream().map(Step::group).toList();
      Staged.read(all.staged().parcelOf(news), strict.settings().with(to.columns().all())).close();
      return all;
    } catch (IOException | RuntimeException e) {
      all.close();
      throw e;
    }
  }

  private static <T> FutureTask<T> start(String name, Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().name(name).start(task);
    return task;
  }

  /** Empty if the survey's columns, units or saved exposures may give another reading. */
  private static Optional<Staged> readEarly(FutureTask<Staged> plain, SurveyColumns.Asked asked)
      throws IOException, InterruptedException, ExecutionException {
    try {
      Staged staged = plain.get();
      if (!asked.statesUnits()) {
        return Optional.of(staged);
      }
      staged.close();
    } catch (ExecutionException fault) {
      if (!(fault.getCause() instanceof BadInput && asked.isAnswered())) {
        throw fault;
      }
    } catch (CancellationException _) {
      // The survey's answer came first.
    }
    return Optional.empty();
  }

  private static void checkOrder(Delivery delivery, Inputs inputs, IngestSettings settings) {
    delivery.plan().checkEachFollowsTheLast();
    if (!settings.has(Option.GAPS)) {
      Staged staged = delivery.staged();
      delivery
          .plan()
          .checkNoGap(
              inputs.givenUp(staged.foldersOfParts()),
              it -> ExportedGaps.areMeantBefore(staged.fileOf(it)));
    }
  }

  /** Shows what would be sent: to the cluster as it is now, or without one to an empty cluster. */
  public static void dryRun(
      List<Path> paths, IngestSettings settings, Optional<Client> client, IngestOutput output)
      throws IOException, InterruptedException {
    Inputs inputs = Inputs.of(paths, output::note);
    Destination to =
        client.isPresent()
            ? Destination.of(
                client.get(),
                client.get().status().lastSaved(),
                SurveyColumns.of(client.get()),
                Receipts.none())
            : Destination.empty(List.of(), settings.chips());
    try (Delivery delivery = read(inputs.parcel(), Optional.empty(), settings, to)) {
      checkOrder(delivery, inputs, settings);
      Staged staged = delivery.staged();
      delivery.reportLeftOut(output);
      Map<String, String> firstWithColumns = new LinkedHashMap<>();
      staged.sources().forEach(it -> firstWithColumns.putIfAbsent(it.columns(), it.name()));
      firstWithColumns.forEach((columns, name) -> output.note(name + ": " + columns));
      staged.leftOut().forEach(output::note);
      for (Step step : delivery.plan().repeats()) {
        output.result(describe(staged, step) + ", already saved");
      }
      delivery.plan().fresh().forEach(step -> output.result(describe(staged, step)));
      output.result(delivery.summary("would save"));
    }
  }

  /** Reads and checks the files, then hands over what they would put into an empty cluster. */
  public static void offline(
      List<Path> paths, IngestSettings settings, IngestOutput output, Taker taker)
      throws IOException {
    Inputs inputs = Inputs.of(paths, output::note);
    try (Delivery delivery =
        Delivery.of(
            Staged.read(inputs.parcel(), settings),
            new Stager(inputs.parcel(), settings),
            Destination.empty(settings.mapping().declared(), settings.chips()))) {
      checkOrder(delivery, inputs, settings);
      Staged staged = delivery.staged();
      List<Step> steps = delivery.plan().fresh();
      Step first = steps.getFirst();
      BadInput.require(
          first.previous() == 0,
          "%s follows exposure %s; give that too, or begin the survey with the line 'previous 0'"
              .formatted(staged.fileOf(first.group()), first.previous()));
      delivery.reportLeftOut(output);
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

  private static String describe(Staged staged, Step step) {
    Exposure exposure = staged.exposure(step.group(), step.id());
    return String.format(
        Locale.ROOT,
        "exposure %s%s: mjd %s, band %s, %s on %s%s, content %016x",
        step.id(),
        step.isRenumbered() ? " (was " + step.group().ownId + ")" : "",
        exposure.mjd(),
        exposure.band().letter(),
        Delivery.count(exposure.size(), "detection"),
        Delivery.count(step.group().chips.cardinality(), "chip"),
        exposure.coverage().isEmpty() ? "" : ", " + exposure.coverage(),
        ContentHash.of(exposure).high());
  }
}
