package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Assembly;
import skytile.exposure.Coverage;
import skytile.exposure.Heading;
import skytile.table.ExposureStamp;
import skytile.table.Mapping;
import skytile.table.UnitsHistory;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadReader;
import skytile.telescope.IngestSettings.Option;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * The coverage of an exposure of which a watcher has no sound chip. It does not say when the
 * exposure was taken, so it is offered once the leader has told that of other senders' chips.
 */
final class LoneCoverage implements AutoCloseable {
  /** Longer than any deadline. */
  private static final Duration PATIENCE = Duration.ofDays(2);

  private static final Duration RETRY = Duration.ofSeconds(2);

  /** All that a reading depends on. */
  private record Basis(ExposureStamp stamp, Object look, Client client, UnitsHistory units) {}

  private record Request(
      List<ExposureManifest> manifests,
      Mapping mapping,
      Upload upload,
      FutureTask<Outcome> outcome) {}

  private final IngestSettings settings;
  private final Attendance attendance;
  private final WatcherReport report;
  private final IngestOutput output;
  private Optional<Basis> basis = Optional.empty();
  private Optional<Request> open = Optional.empty();
  private boolean foundNone;
  private long triedNanos;

  LoneCoverage(
      IngestSettings settings, Attendance attendance, WatcherReport report, IngestOutput output) {
    this.settings = settings;
    this.attendance = attendance;
    this.report = report;
    this.output = output;
  }

  /** Offers any coverage that these manifests list, unless that is done. */
  void offer(
      ExposureStamp stamp,
      List<ExposureManifest> manifests,
      Object look,
      Client client,
      Receipts receipts)
      throws IOException, InterruptedException {
    List<ExposureManifest> own = withoutChips(manifests);
    if (own.isEmpty() || open.filter(it -> it.upload.exposureId() < stamp.id()).isPresent()) {
      return;
    }
    Basis now = new Basis(stamp, look, client, SurveyColumns.of(client).units());
    if (basis.equals(Optional.of(now))
        && (hasNoMore(stamp.id(), manifests, look)
            || System.nanoTime() - triedNanos < RETRY.toNanos())) {
      return;
    }
    close();
    basis = Optional.of(now);
    triedNanos = System.nanoTime();
    Mapping mapping = mappingFor(now, receipts);
    Optional<Coverage> coverage;
    try {
      coverage = read(stamp, own, settings.with(mapping));
    } catch (BadInput fault) {
      report.holdsAt(own.getFirst().file(), String.valueOf(fault.getMessage()));
      return;
    }
    foundNone = coverage.isEmpty();
    if (coverage.isPresent()) {
      byte[] table = ExposureWriter.write(coverage.get());
      Upload alone =
          new Upload(stamp.id(), stamp.mjd(), stamp.band().letter(), Upload.CSV, table)
              .ofChips(UploadReader.COVERAGE)
              .with("partialCoverage", settings.has(Option.PARTIAL_COVERAGE))
              .with("jump", settings.has(Option.JUMP));
      Upload upload =
          attendance.offer(receipts.attach(alone, own.getFirst().previous()), now.units, client);
      FutureTask<Outcome> outcome = new FutureTask<>(() -> client.save(upload, PATIENCE));
      Thread.ofVirtual().name("coverage").start(outcome);
      open = Optional.of(new Request(own, mapping, upload, outcome));
    }
  }

  /** A lost exposure's coverage is read under the units that it was saved under. */
  private Mapping mappingFor(Basis now, Receipts receipts) {
    Optional<String> saved = receipts.of(now.stamp.id(), now.stamp.mjd()).flatMap(Sent::units);
    return now.units.resendMappings(settings.mapping()).stream()
        .filter(it -> saved.equals(Optional.of(it.surveyUnits().toString())))
        .findFirst()
        .orElse(now.units.applyTo(settings.mapping()));
  }

  private static List<ExposureManifest> withoutChips(List<ExposureManifest> manifests) {
    return manifests.stream().filter(ExposureManifest::givesUpItsChips).toList();
  }

  private static Optional<Coverage> read(
      ExposureStamp stamp, List<ExposureManifest> manifests, IngestSettings rules)
      throws IOException {
    try (Spool spool = new Spool()) {
      FileReading reading = new FileReading(spool, rules, Map.of(), new Skipped());
      for (ExposureManifest manifest : Parcel.of(List.of(), manifests).manifests()) {
        manifest.checkFilesAreThere();
        for (Path file : FileNames.inOrder(manifest.hashes().keySet())) {
          reading.read(file, manifest);
        }
      }
      spool.endAppending();
      if (reading.coverage.tables().isEmpty()) {
        return Optional.empty();
      }
      SpooledExposure owner = new SpooledExposure(stamp, 0);
      reading.coverage.assign(List.of(owner), _ -> manifests.getFirst().file());
      Heading heading = new Heading(stamp.id(), stamp.mjd(), stamp.band());
      return Optional.of(
          Assembly.of(heading, List.of(), reading.coverage.rowsOf(owner)).givenCoverage().usable());
    }
  }

  /** Whether these manifests, as they were at this look, list no coverage that is not offered. */
  boolean hasNoMore(long id, List<ExposureManifest> manifests, Object look) {
    return withoutChips(manifests).isEmpty()
        || (basis.filter(it -> it.stamp.id() == id && it.look.equals(look)).isPresent()
            && (foundNone || open.filter(it -> attendance.isOffered(it.upload)).isPresent()));
  }

  /** The exposure whose coverage waits at the cluster. */
  Optional<Long> waiting() {
    return open.map(it -> it.upload.exposureId());
  }

  /** Logs the answer if it has come, and returns whether it has. */
  boolean takeAnswer(Receipts receipts) throws IOException, InterruptedException {
    if (open.filter(it -> it.outcome.isDone()).isEmpty()) {
      return false;
    }
    Request request = open.orElseThrow();
    Path file = request.manifests.getFirst().file();
    close();
    try {
      switch (request.outcome.get()) {
        case Outcome.Saved saved -> {
          receipts.add(
              FileNames.nameOf(file),
              request.upload,
              saved,
              Optional.of(request.mapping.surveyUnits().toString()));
          receipts.add(request.manifests);
          receipts.sync();
          output.result(
              "%s: saved the coverage of exposure %s"
                  .formatted(report.nameOf(file), request.upload.exposureId()));
        }
        case Outcome.Refused refused ->
            report.leavesOut(
                file,
                "the coverage was refused (%s): %s".formatted(refused.status(), refused.message()));
        default -> {} // It is offered again.
      }
    } catch (ExecutionException e) {
      throw new Unavailable("the coverage in " + file + ": " + e.getCause());
    }
    return true;
  }

  /** Takes the offer back. */
  @Override
  public void close() {
    open.ifPresent(it -> it.outcome.cancel(true));
    if (open.filter(it -> attendance.isOffered(it.upload)).isPresent()) {
      attendance.withdraw();
    }
    open = Optional.empty();
    foundNone = false;
  }
}
