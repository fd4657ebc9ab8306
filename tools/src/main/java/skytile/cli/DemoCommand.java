package skytile.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.avro.generic.GenericRecord;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.bench.Rig;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.exposure.Column;
import skytile.exposure.Ids;
import skytile.node.settings.Setting;
import skytile.survey.PipelineColumns;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.verify.Audit;
import skytile.verify.Recorder;
import skytile.verify.StreamRecording;

@Command(
    name = "demo",
    description =
        "Starts three nodes, plays five months of a small survey, checks the promises, and cleans"
            + " up.")
final class DemoCommand extends Subcommand implements Callable<Integer> {
  private static final int FIELDS = 3;
  private static final int NIGHTS = 26;
  private static final int DAYS_BETWEEN_NIGHTS = 6;
  private static final int EXPOSURES = FIELDS * NIGHTS;
  private static final int NIGHTS_SHOWN = 10;
  private static final int ALERTS_SHOWN = 6;
  private static final Duration LIVE_INTERVAL = Duration.ofSeconds(5);

  @Option(names = "--stay", description = "Then keep observing, for the web page, until Ctrl-C.")
  private boolean stay;

  @Mixin private SetOption settings = new SetOption();

  private final SimulatedSurvey survey =
      new SimulatedSurvey(new SurveyPlan(1, 400, FIELDS, 1, FIELDS, DAYS_BETWEEN_NIGHTS, false));

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PrintWriter out = out();
    out.println("Starting three nodes...");
    Map<String, String> all = new HashMap<>(Map.of(Setting.WARM_UP.key(), "false"));
    all.putAll(settings.values);
    try (Rig rig = new Rig(Path.of(System.getProperty("java.io.tmpdir")), Optional.empty(), 3, 0)) {
      return run(rig.found(all), out);
    }
  }

  private int run(LocalCluster cluster, PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    try (Client client = new Client(Endpoints.ofDirectory(cluster.dir()))) {
      String columns = Column.format(PipelineColumns.ALL);
      ColumnsCommand.declare(PipelineColumns.ALL, ClusterOptions.of(cluster.dir()));
      out.println("The survey declares its own columns: " + columns.replace(",", " "));
      Path record = cluster.dir().resolve("record");
      try (Recorder recorder = new Recorder(record)) {
        show(play(client, recorder, out), out);
        out.printf("%nReading it all again from another node, and checking both streams...%n");
        recorder.listen(client, "replay", Subscription.range(1, EXPOSURES).startingOn(1));
        recorder.finish(client, Player.PATIENCE);
        recorder.lookUpSample(client);
      }
      Audit audit = Audit.of(record, cluster.node(0).settings().charter().matchRadiusArcsec());
      out.println(audit);
      if (stay) {
        stay(client, cluster.dir(), out);
      }
      out.printf("%nTo watch it in a browser: skytile demo --stay%n");
      return audit.findings().broken().isEmpty() ? 0 : 1;
    }
  }

  /** Returns the alerts of the last nights. */
  private List<StreamEvent.Alert> play(Client client, Recorder recorder, PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    out.printf(
        Locale.ROOT,
        "Playing %d nights of %d fields, the second on the galactic plane.%n"
            + "Each exposure's alerts, and their wait from its acknowledgment:%n",
        NIGHTS,
        FIELDS);
    Subscription live = Subscription.range(1, EXPOSURES).givingUpAfter(Duration.ofMinutes(1));
    List<StreamEvent.Alert> latest = new ArrayList<>();
    Player player =
        new Player(this::upload, (upload, patience) -> recorder.save(client, upload, patience));
    try (AlertStream stream = client.alerts(live);
        StreamRecording recording = recorder.tape("live", live)) {
      for (int night = 0; night < NIGHTS; night++) {

        StringBuilder line = new StringBuilder("  day %3s".formatted(night * DAYS_BETWEEN_NIGHTS));
        for (long id = (long) night * FIELDS + 1; id <= (night + 1L) * FIELDS; id++) {
          player.play(id, id);
          long savedNanos = System.nanoTime();
          List<StreamEvent.Alert> alerts = through(id, stream, recording);
          line.append(
              String.format(
                  Locale.ROOT,
                  "  | %,6d in %4.0f ms",
                  alerts.size(),
                  (System.nanoTime() - savedNanos) / 1e6));
          if (night >= NIGHTS - NIGHTS_SHOWN) {
            latest.addAll(alerts);
          }
        }
        out.println(line);
      }
    }
    return latest;
  }

  private static List<StreamEvent.Alert> through(
      long exposureId, AlertStream stream, StreamRecording recording)
      throws IOException, InterruptedException {
    List<StreamEvent.Alert> alerts = new ArrayList<>();
    while (true) {
      StreamEvent event = stream.next().orElseThrow();
      recording.write(event);
      if (event instanceof StreamEvent.Alert alert) {
        alerts.add(alert);
      } else if (event instanceof StreamEvent.Progress(long through, _, _)
          && through >= exposureId) {
        return alerts;
      }
    }
  }

  private void show(List<StreamEvent.Alert> alerts, PrintWriter out) {
    out.printf(
        "%nThe last two months' likeliest slow outbursts, and what the simulator knows them to"
            + " be:%n");
    out.println(Terminal.ALERT_HEADING + " truth");
    Set<Object> shown = new HashSet<>();
    alerts.stream()
        .map(StreamEvent.Alert::decode)
        .filter(alert -> (Float) alert.get("outburst") > 0)
        .sorted(Comparator.comparingDouble(alert -> -(Float) alert.get("outburst")))
        .filter(alert -> shown.add(alert.get("objectId")))
        .limit(ALERTS_SHOWN)
        .forEach(alert -> out.println(Terminal.line(alert) + " " + truth(alert)));
  }

  private String truth(GenericRecord alert) {
    long alertId = (Long) alert.get("alertId");
    SimulatedSurvey.Observation seen = survey.observe(Ids.exposureOf(alertId));
    int row = Arrays.binarySearch(seen.exposure().keys(), Ids.keyOf(alertId));
    return seen.truth().get(row).kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private void stay(Client client, Path dir, PrintWriter out)
      throws InterruptedException, ExecutionException {
    URI node = client.endpoints().nodes().getFirst();
    out.printf(
        Locale.ROOT,
        "%nA new exposure now comes every %d s. Ctrl-C ends it and deletes the data.%n"
            + "  web page:  %s/%n"
            + "  listen:    skytile listen --dir %s --where 'outburst > 0.15'%n",
        LIVE_INTERVAL.toSeconds(),
        node,
        dir);
    long lastThatFitsTheCalendar = FIELDS * (30_000L / DAYS_BETWEEN_NIGHTS);
    new Player(
            this::upload, id -> (id - EXPOSURES) * LIVE_INTERVAL.toNanos(), client::save, _ -> {})
        .play(EXPOSURES + 1, lastThatFitsTheCalendar);
  }

  private Upload upload(long id) {
    return Uploads.avro(survey.observe(id).withColumns(), PipelineColumns.ALL);
  }
}
