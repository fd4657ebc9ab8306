package skytile.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.Client;
import skytile.exposure.Chips;
import skytile.telescope.Connection;
import skytile.telescope.Ingest;
import skytile.telescope.IngestOutput;
import skytile.telescope.Readiness;
import skytile.telescope.Renames;
import skytile.telescope.Watcher;
import skytile.telescope.WatcherMetrics;
import skytile.world.BadInput;

@Command(
    name = "ingest",
    description = {
      "Sends tables of detections to a cluster: CSV, Avro, ECSV, FITS, VOTable or Parquet.",
      "Rows are grouped into exposures by exposureId, or else by time and band, across all the"
          + " files. Everything is checked before anything is sent, and running it again changes"
          + " nothing."
    })
final class IngestCommand extends Subcommand implements Callable<Integer> {

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE_OR_FOLDER",
      showDefaultValue = Visibility.NEVER,
      description = "What to send.")
  private List<Path> paths = new ArrayList<>();

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--dry-run", description = "Show what would be sent. This needs no cluster.")
  private boolean dryRun;

  @Mixin private IngestOptions options = new IngestOptions();

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long to keep trying an exposure. --watch never gives up.")
  private int patienceSeconds = 300;

  @Option(
      names = "--watch",
      description = "Keep sending what arrives in the folder, in the order of its names.")
  private boolean watch;

  @Option(
      names = "--settle",
      paramLabel = "SECONDS",
      description =
          "With --watch: also take a file once it is unchanged for this long. If its writer pauses"
              + " for longer, the exposure is saved short. Default: wait for a rename or"
              + " NAME.done.")
  private @Nullable Double settleSeconds;

  @Option(names = "--markers", description = "With --watch: take NAME only once NAME.done exists.")
  private boolean markers;

  @Option(
      names = "--trust-renames",
      description =
          "With --watch: nothing is ever written in place in the folder, so a final name is enough."
              + " Default: what was not seen to be renamed in needs NAME.done.")
  private boolean trustRenames;

  @Option(
      names = "--coverage",
      negatable = true,
      description =
          "With --watch: whether an entry waits for its file of coverage. Default: if the last"
              + " exposure had one, and for 30 s where nothing shows that.")
  private @Nullable Boolean coverage;

  @Option(
      names = "--sent-log",
      paramLabel = "FILE",
      description =
          "With --watch: where to note what is sent. Default: .skytile-sent in the folder.")
  private @Nullable Path sentLog;

  @Option(
      names = "--metrics",
      paramLabel = "[HOST:]PORT",
      description =
          "With --watch: serve /metrics for Prometheus, on 127.0.0.1 unless told otherwise.")
  private @Nullable String metrics;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    IngestOutput output = new IngestOutput(out(), err());
    if (watch && (dryRun || paths.size() > 1 || !Files.isDirectory(paths.getFirst()))) {
      throw new BadInput("--watch takes one folder that exists, and no --dry-run");
    }
    if (settleSeconds != null && !(settleSeconds >= 0 && settleSeconds <= 1e9)) {
      throw new BadInput("--settle takes a number of seconds, from 0, not " + settleSeconds);
    }
    if (markers && trustRenames) {
      throw new BadInput("give --markers or --trust-renames, not both");
    }
    if (watch) {
      watch(paths.getFirst(), output);
    } else if (!dryRun) {
      Duration patience = Duration.ofSeconds(patienceSeconds);
      Ingest.run(paths, options.intake(), cluster::client, patience, output);
    } else {
      try (Client client = cluster.isGiven() ? cluster.client() : null) {
        Ingest.dryRun(paths, options.intake(), Optional.ofNullable(client), output);
      }
    }
    return 0;
  }

  private Readiness.Trust trust() {
    if (markers) {
      return Readiness.Trust.MARKERS;
    }
    return trustRenames ? Readiness.Trust.FINAL_NAMES : Readiness.Trust.SEEN_RENAMES;
  }

  private void watch(Path folder, IngestOutput output) throws IOException, InterruptedException {
    Optional<Duration> settle =
        Optional.ofNullable(settleSeconds)
            .map(seconds -> Duration.ofMillis(Math.round(1000 * seconds)));
    Path log = Objects.requireNonNullElse(sentLog, folder.resolve(".skytile-sent"));
    BitSet chips = options.intake().chips().orElse(Chips.parse("0-199"));
    try (Connection connection = new Connection(cluster::client);
        Renames renames = new Renames(folder, Path.of(log + ".seen"))) {
      Readiness readiness = new Readiness(settle, chips, trust(), renames, System::nanoTime);
      Watcher watcher =
          new Watcher(
              folder,
              log,
              options.intake(),
              readiness,
              Optional.ofNullable(coverage),
              connection,
              output);
      if (metrics != null) {
        WatcherMetrics.serve(metrics, watcher);
      }
      watcher.run();
    }
  }
}
