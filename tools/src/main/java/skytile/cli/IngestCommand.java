package skytile.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.archive.PastWithdrawal;
import skytile.client.Client;
import skytile.export.ExportedFiles;
import skytile.telescope.Connection;
import skytile.telescope.Ingest;
import skytile.telescope.IngestOutput;
import skytile.telescope.IngestSettings;
import skytile.telescope.Watcher;
import skytile.telescope.WatcherMetrics;
import skytile.telescope.Withdrawing;
import skytile.world.BadInput;

@Command(
    name = "ingest",
    description = {
      "Sends tables of detections to a cluster: CSV, Avro, ECSV, FITS, VOTable or Parquet.",
      "A manifest says which exposure its files are. Other rows are grouped by exposureId, or else"
          + " by time and band. Everything is checked before anything is sent, and running it again"
          + " changes nothing."
    })
final class IngestCommand extends Subcommand implements Callable<Integer> {

  @Parameters(arity = "1..*", paramLabel = "FILE_OR_FOLDER", description = "What to send.")
  private List<Path> paths = new ArrayList<>();

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--dry-run", description = "Show what would be sent. This needs no cluster.")
  private boolean dryRun;

  @Mixin private IngestOptions options = new IngestOptions();

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "Without --watch: how long to keep trying an exposure.")
  private int patienceSeconds = 300;

  @Option(
      names = "--watch",
      description = "Keep sending what the manifests in the folder list, in their order.")
  private boolean watch;

  @Option(
      names = {"--markers", "--settle", "--trust-renames", "--chip-deadline"},
      arity = "0..1",
      hidden = true)
  private @Nullable String removed;

  @Mixin private SentLogOption sentLog = new SentLogOption();

  @Option(
      names = "--metrics",
      paramLabel = "[HOST:]PORT",
      description =
          "With --watch: serve /metrics for Prometheus, on 127.0.0.1 unless told otherwise.")
  private @Nullable String metrics;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    IngestOutput output = new IngestOutput(out(), err());
    BadInput.require(
        removed == null,
        "--markers, --settle and --trust-renames have gone, since the watcher sends only what a"
            + " manifest lists: see 'skytile seal'. --chip-deadline is now 'skytile camera"
            + " --deadline'");
    if (watch && (dryRun || paths.size() > 1 || !Files.isDirectory(paths.getFirst()))) {
      throw new BadInput("--watch takes one folder that exists, and no --dry-run");
    }
    if (watch) {
      watch(paths.getFirst(), output);
    } else if (!dryRun) {
      Duration patience = Duration.ofSeconds(patienceSeconds);
      ExportedFiles input = Ingest.exported(paths);
      Ingest.run(
          input.paths(),
          withdrawing(input.withdrawals()),
          options.intake(),
          cluster::client,
          patience,
          status -> sentLog.open(cluster, status),
          output);
    } else {
      try (Client client = cluster.isGiven() ? cluster.client() : null) {
        Ingest.dryRun(
            Ingest.exported(paths).paths(), options.intake(), Optional.ofNullable(client), output);
      }
    }
    return 0;
  }

  private Withdrawing withdrawing(List<PastWithdrawal> all) {
    if (all.isEmpty()) {
      return Withdrawing.NONE;
    }
    BadInput.require(
        cluster.dir().isPresent(),
        "this export has withdrawals, and only the administration token can give them again, so"
            + " nothing was sent. Name the cluster with --dir, or load a new one with 'skytile load"
            + " files'");
    ClusterOptions admin = ClusterOptions.of(cluster.dir().orElseThrow());
    return new Withdrawing(
        all,
        it -> admin.order(WithdrawCommand.target(it.exposureId(), it.chips(), it.reason(), true)));
  }

  private void watch(Path folder, IngestOutput output) throws IOException, InterruptedException {
    IngestSettings settings = options.intake();
    BadInput.require(
        !settings.has(IngestSettings.Option.GAPS) && !settings.has(IngestSettings.Option.WHOLE),
        "--gaps and --whole have no effect with --watch, since each manifest says what is whole,"
            + " and in its line 'previous' what it follows");
    Path log = sentLog.given().orElse(folder.resolve(".skytile-sent"));
    try (Connection connection = new Connection(cluster::client);
        Watcher watcher =
            new Watcher(
                folder,
                log,
                sentLog.spareFor(folder),
                settings,
                System::nanoTime,
                connection,
                output)) {
      if (metrics != null) {
        WatcherMetrics.serve(metrics, watcher);
      }
      Thread signOff = new Thread(watcher::signOff, "sign-off");
      Runtime.getRuntime().addShutdownHook(signOff);
      try {
        watcher.run();
      } finally {
        Runtime.getRuntime().removeShutdownHook(signOff);
      }
    }
  }
}
