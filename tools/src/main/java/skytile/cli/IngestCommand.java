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
import skytile.telescope.Connection;
import skytile.telescope.Ingest;
import skytile.telescope.IngestOutput;
import skytile.telescope.IngestSettings;
import skytile.telescope.Promises;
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
      description = "Without --watch: how long to keep trying an exposure.")
  private int patienceSeconds = 300;

  @Option(
      names = "--watch",
      description = "Keep sending what is sealed in the folder, in the order of its names.")
  private boolean watch;

  @Option(
      names = "--settle",
      paramLabel = "SECONDS",
      description =
          "With --watch: no writer pauses for this long, so what is unchanged needs no seal.")
  private @Nullable Double settleSeconds;

  @Option(
      names = "--markers",
      description =
          "With --watch: an empty NAME.done is made only once all of NAME is in the folder, so it"
              + " counts as a seal.")
  private boolean markers;

  @Option(
      names = "--trust-renames",
      description =
          "With --watch: a file gets its final name only once it is whole, so it needs no seal.")
  private boolean trustRenames;

  @Option(
      names = "--chip-deadline",
      paramLabel = "SECONDS",
      description =
          "With --watch: the writers write straight into the folder. Once nothing has come for an"
              + " exposure for this long, it goes without its unsealed chips, if they are a tenth"
              + " or one.")
  private @Nullable Double chipDeadlineSeconds;

  @Option(
      names = "--coverage",
      negatable = true,
      description =
          "With --watch: whether an entry waits for its file of coverage. Default: if the last"
              + " exposure had one.")
  private @Nullable Boolean coverage;

  @Option(
      names = "--sent-log",
      paramLabel = "FILE",
      description =
          "Where to keep the receipts, by which a cluster that has lost exposures is noticed."
              + " Default: .skytile-sent in a watched folder, and otherwise nowhere.")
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
    if (markers && trustRenames) {
      throw new BadInput("give --markers or --trust-renames, not both");
    }
    if (watch) {
      watch(paths.getFirst(), output);
    } else if (!dryRun) {
      Duration patience = Duration.ofSeconds(patienceSeconds);
      Ingest.run(
          paths, options.intake(), cluster::client, patience, Optional.ofNullable(sentLog), output);
    } else {
      try (Client client = cluster.isGiven() ? cluster.client() : null) {
        Ingest.dryRun(paths, options.intake(), Optional.ofNullable(client), output);
      }
    }
    return 0;
  }

  private static Optional<Duration> duration(String option, @Nullable Double seconds) {
    if (seconds != null && !(seconds >= 0 && seconds <= 1e9)) {
      throw new BadInput(option + " takes a number of seconds, from 0, not " + seconds);
    }
    return Optional.ofNullable(seconds).map(it -> Duration.ofMillis(Math.round(1000 * it)));
  }

  private void watch(Path folder, IngestOutput output) throws IOException, InterruptedException {
    IngestSettings settings = options.intake();
    Promises promises =
        new Promises(
            markers,
            trustRenames,
            duration("--settle", settleSeconds),
            duration("--chip-deadline", chipDeadlineSeconds),
            Optional.ofNullable(coverage));
    BadInput.require(
        chipDeadlineSeconds == null || settings.chips().filter(BitSet::isEmpty).isEmpty(),
        "--chip-deadline needs a list of --chips, not 'any'");
    Path log = Objects.requireNonNullElse(sentLog, folder.resolve(".skytile-sent"));
    try (Connection connection = new Connection(cluster::client)) {
      Watcher watcher =
          new Watcher(folder, log, settings, promises, System::nanoTime, connection, output);
      if (metrics != null) {
        WatcherMetrics.serve(metrics, watcher);
      }
      watcher.run();
    }
  }
}
