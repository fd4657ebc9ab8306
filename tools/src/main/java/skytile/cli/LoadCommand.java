package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.archive.Loader;
import skytile.archive.PastWithdrawal;
import skytile.archive.Preload;
import skytile.archive.StarGrid;
import skytile.bench.Bench;
import skytile.bench.BenchOptions;
import skytile.bench.Case;
import skytile.cluster.Charter;
import skytile.export.ExportedFiles;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.node.settings.Settings;
import skytile.serve.backup.BackupContents;
import skytile.survey.SimulatedSurvey;
import skytile.telescope.Ingest;
import skytile.telescope.IngestOutput;
import skytile.world.BadInput;

@Command(
    name = "load",
    description = {
      "Put past exposures into a cluster before its first start, as ingesting them would.",
      "On separate machines, give every node the same command and input."
    })
final class LoadCommand extends Subcommand {
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(5);
  private static final int SIMULATED_AHEAD = 4;

  private long reportedNanos = System.nanoTime();

  static final class GridOption {
    @Option(
        names = "--grid-objects",
        paramLabel = "N",
        description = "First, this many made-up stars in the north, 2^20 to an exposure.")
    long objects;

    @Option(
        names = "--empty-exposures",
        paramLabel = "N",
        description = "Before those, this many exposures without detections, a thousand a night.")
    int emptyExposures;
  }

  @Command(description = "Load tables of detections, read as 'ingest' reads them.")
  void files(
      @Parameters(arity = "1..*", paramLabel = "FILE_OR_FOLDER", description = "What to load.")
          List<Path> paths,
      @Mixin NewNodesOptions nodes,
      @Mixin DeclareOption declare,
      @Mixin IngestOptions options)
      throws IOException {
    List<Column> columns = declare.columns();
    nodes.announce();
    ExportedFiles input = Ingest.exported(paths);
    IngestOutput output = new IngestOutput(out(), err());
    Ingest.offline(
        input.paths(),
        options.intake().with(columns),
        output,
        exposures -> load(nodes, StarGrid.NONE, columns, input.withdrawals(), exposures));
  }

  @Command(description = "Load a simulated survey, which 'simulate --from' can go on with.")
  void survey(
      @Option(
              names = "--exposures",
              paramLabel = "N",
              defaultValue = "10",
              description = "How many, after the grid's.")
          int exposures,
      @Mixin GridOption stars,
      @Mixin NewNodesOptions nodes,
      @Mixin DeclareOption declare,
      @Mixin SurveyOptions options)
      throws IOException {
    if (exposures < 0) {
      throw new BadInput("--exposures must be at least 0, not " + exposures);
    }
    StarGrid grid = new StarGrid(stars.objects, stars.emptyExposures);
    SimulatedSurvey survey = options.survey();
    List<Column> columns = declare.columns();
    nodes.announce();
    long last = (long) grid.exposures() + exposures;
    load(
        nodes,
        grid,
        columns,
        List.of(),
        after(grid, last, id -> survey.observe(id).asSavedUnder(columns)));
  }

  @Command(description = "Load the past of a benchmark's case, so that 'bench' need not ingest it.")
  void bench(
      @Parameters(paramLabel = "CASE", description = "As for 'bench', with the same options.")
          String name,
      @Mixin GridOption stars,
      @Mixin NewNodesOptions nodes,
      @Mixin BenchOptions options)
      throws IOException {
    options.validate();
    StarGrid grid = new StarGrid(stars.objects, stars.emptyExposures);
    Bench.Past past = Bench.past(Case.named(name), options, grid.exposures(), grid.lastMjd());
    nodes.announce();
    load(nodes, grid, List.of(), List.of(), after(grid, past.last(), past.exposure()));
    out().println("Then run 'bench' with these options and --after-exposure " + grid.exposures());
  }

  private static Stream<Exposure> after(StarGrid grid, long last, LongFunction<Exposure> exposure) {
    return LongStream.rangeClosed(grid.exposures() + 1L, last)
        .boxed()
        .gather(Gatherers.mapConcurrent(SIMULATED_AHEAD, exposure::apply));
  }

  private void load(
      NewNodesOptions options,
      StarGrid grid,
      List<Column> columns,
      List<PastWithdrawal> withdrawals,
      Stream<Exposure> exposures)
      throws IOException {
    List<Settings> nodes = options.get(Map.of());
    Charter charter = nodes.getFirst().charter();
    grid.check(charter);
    BackupContents loaded;
    try (Preload preload = Preload.begin(nodes)) {
      loaded =
          new Loader(charter, grid, preload.hasVoter(), this::progress)
              .load(
                  exposures,
                  columns,
                  withdrawals,
                  preload.targets(),
                  preload.registers(),
                  preload.scratch());
      preload.commit(loaded);
    }
    out().println("Loaded through exposure " + loaded.through() + ". " + options.nextStep());
    out()
        .println(
            "The next id is " + (loaded.through() + 1) + ": the telescope must go on from it.");
  }

  private void progress(long exposureId) {
    if (System.nanoTime() - reportedNanos > PROGRESS_PERIOD.toNanos()) {
      reportedNanos = System.nanoTime();
      err().println("at exposure " + exposureId);
    }
  }
}
