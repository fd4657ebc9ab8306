package skytile.cli;

import static java.net.HttpURLConnection.HTTP_CONFLICT;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.survey.Announcer;
import skytile.survey.PipelineColumns;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.survey.TruthTable;
import skytile.telescope.Receipts;
import skytile.telescope.Reopening;
import skytile.telescope.SurveyCamera;
import skytile.telescope.Uploads;
import skytile.verify.Recorder;
import skytile.world.BadInput;

@Command(
    name = "simulate",
    description = {
      "Plays a seeded survey to a cluster; or, if none is named, prints it as CSV with its truth.",
      "The same options give the same exposures, so running it twice changes nothing.",
      "Rows also have reliability:float, templateFlux:float and ssObjectId:long, for 'columns add'."
    })
final class SimulateCommand extends Subcommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Mixin private SentLogOption sentLog = new SentLogOption();

  @Option(names = "--exposures", paramLabel = "N", description = "How many.")
  private int exposures = 10;

  @Option(names = "--from", paramLabel = "ID", description = "The first one's id.")
  private long from = 1;

  @Mixin private SurveyOptions options = new SurveyOptions();

  @Option(
      names = "--interval",
      paramLabel = "SECONDS",
      description =
          "With --dir or --url: real time from one upload to the next; 0 is as fast as they are"
              + " taken.")
  private double intervalSeconds;

  @Option(
      names = "--record",
      paramLabel = "DIR",
      description = "Keep each upload and its answers here, for 'verify'.")
  private Optional<Path> record = Optional.empty();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (from < 1 || exposures < 0 || !(intervalSeconds >= 0)) {
      throw new BadInput("--from must be at least 1, and --exposures and --interval at least 0");
    }
    SimulatedSurvey survey = options.survey();
    PrintWriter out = out();
    if (cluster.isGiven() || record.isPresent()) {
      send(survey, out);
      return 0;
    }
    TruthTable table = new TruthTable(out);
    for (long id = from; id < from + exposures && !out.checkError(); id++) {
      table.write(survey.observe(id));
    }
    return 0;
  }

  private void send(SimulatedSurvey survey, PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    try (Client client = cluster.client();
        Recorder recorder = record.isPresent() ? new Recorder(record.get()) : null) {
      Announcer announcer = new Announcer(client, id -> survey.pointing(survey.fieldOf(id)));
      if (exposures > 0) {
        announcer.announce(from);
      }
      Player.Sender sender =
          recorder == null
              ? client::save
              : (upload, patience) -> recorder.save(client, upload, patience);
      Receipts receipts = sentLog.open(cluster, client.status());
      SurveyCamera camera = SurveyCamera.of(client);
      new Player(
              id -> Uploads.avro(survey.observe(id).withColumns(), PipelineColumns.ALL),
              id -> (long) ((id - from) * intervalSeconds * 1e9),
              orWithoutCoverage(keeping(receipts, camera, sender), survey),
              saved -> {
                if (saved.exposureId() + 1 < from + exposures) {
                  announcer.announce(saved.exposureId() + 1);
                }
                out.printf(
                    Locale.ROOT,
                    "exposure %d saved in %.3f s%n",
                    saved.exposureId(),
                    (saved.savedNanos() - saved.sentNanos()) / 1e9);
              })
          .play(from, from + exposures - 1);
    }
  }

  /** Several threads send at once. */
  private Player.Sender keeping(Receipts receipts, SurveyCamera camera, Player.Sender sender) {
    return (bare, patience) -> {
      Upload upload;
      synchronized (receipts) {
        upload = camera.whole(receipts.attach(bare, bare.exposureId() - 1));
      }
      Outcome outcome = Reopening.waitOut(sender::save, upload, patience, err()::println);
      synchronized (receipts) {
        if (outcome instanceof Outcome.Saved saved) {
          receipts.add("simulate", upload, saved);
          receipts.sync();
        }
        return outcome instanceof Outcome.Refused refused ? receipts.withRemedy(refused) : outcome;
      }
    };
  }

  /**
   * The same exposure has no coverage if release 1 sent it, or if it came from the printed table.
   * Whatever else causes a conflict causes it again, so the second request never saves anything.
   */
  private static Player.Sender orWithoutCoverage(Player.Sender sender, SimulatedSurvey survey) {
    return (upload, patience) -> {
      Outcome outcome = sender.save(upload, patience);
      if (outcome instanceof Outcome.Refused refused
          && refused.status() == HTTP_CONFLICT
          && !refused.awaitsReopen()) {
        Exposure rows = survey.observe(upload.exposureId()).withColumns().with(Coverage.NONE);
        return sender.save(Uploads.avro(rows, PipelineColumns.ALL), patience);
      }
      return outcome;
    };
  }
}
