package skytile.bench;

import static java.util.Objects.requireNonNullElse;
import static skytile.survey.ForVerifier.sent;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import skytile.alert.Recipe;
import skytile.bench.NightRecords.Due;
import skytile.bench.NightRecords.Held;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.deployment.LocalCluster;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.verify.ReceivedAlert;
import skytile.verify.Verifier;
import skytile.world.BadInput;

/**
 * The night of {@code bench}, on a {@link NightTimetable}, for subscribers on one machine or on
 * many whose clocks agree. Checking a night takes longer than receiving it, so each role only
 * writes a record, and {@code judge} brings the records together.
 */
@Command(name = "FarNight")
public final class FarNight {
  private static final long UNIX_NANOS = System.currentTimeMillis() * 1_000_000 - System.nanoTime();

  @Spec private CommandSpec spec;
  @Mixin private final BenchOptions options = new BenchOptions();

  @Mixin private final NightAbsences absences = new NightAbsences();

  @Option(names = "--cadence", description = "Seconds before each crowded exposure.")
  private double cadenceSeconds = 30;

  @Option(names = "--crowded", description = "How many crowded exposures come in a row.")
  private int crowded = 10;

  @Option(names = "--outage", description = "How many exposures an outage holds back.")
  private int heldBack = 40;

  @Option(names = "--record", required = true, description = "The folder of the records.")
  private Path record;

  @Option(names = "--dir", description = "The cluster's folder, as 'cluster plan' wrote it.")
  private Path dir;

  @Option(names = "--url", split = ",", description = "Some of its nodes, or a mirror.")
  private List<URI> urls;

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return new CommandLine(new FarNight()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  private Client client() {
    Endpoints all = Endpoints.ofDirectory(dir);
    return new Client(urls == null ? all : new Endpoints(urls, all.token(), all.ca()));
  }

  private int count() {
    return Case.NIGHT.exposures(options);
  }

  static int fields(BenchOptions options) {
    return requireNonNullElse(options.fields, 20);
  }

  private NightTimetable timetable() {
    NightTimetable timetable =
        new NightTimetable(count(), crowded, heldBack, options.intervalSeconds, cadenceSeconds);
    BadInput.require(
        crowded >= 0
            && crowded <= count()
            && (heldBack == 0
                || (heldBack > 0 && timetable.firstAfterOutage() < timetable.firstCrowded())),
        "%s exposures have no room for that --crowded and --outage".formatted(count()));
    return timetable;
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }

  private NumberedWorkload night() {
    Night night =
        new Night(
            options.seed,
            options.scaled(Night.DETECTIONS),
            fields(options),
            options.pastVisits,
            timetable()::isCrowded);
    return new NumberedWorkload(
        options.seed, 0, SimulatedSurvey.FIRST_MJD, true, BenchColumns.NONE, night);
  }

  /** Number 0, or the first {@code --full}, take everything. The others have filters. */
  private List<SubscriberChoice> choices(NumberedWorkload night) {
    int filtered = options.filtered == null ? Case.NIGHT.filtered : options.filtered;
    return SubscriberChoice.mix(
        Math.max(1, requireNonNullElse(options.full, 1)),
        List.of(),
        filtered,
        night.exposure(night.lastOfPast() + 1),
        options.seed);
  }

  @Command(description = "Ingests the nights before.")
  void past() throws Exception {
    NumberedWorkload night = night();
    try (Client client = client()) {
      new Player(night::upload, client::save)
          .play(client.status().lastSaved() + 1, night.lastOfPast());
    }
  }

  @Command(description = "Sends the night, and announces each pointing. Start it last.")
  void send() throws Exception {
    Optional<Processes> processes =
        options.cold || options.victim().isPresent()
            ? Optional.of(new Processes(LocalCluster.open(dir, LocalCluster.Lifetime.UNLIMITED)))
            : Optional.empty();
    try (Client client = client()) {
      write(
          "saved", new NightSender(client, night(), timetable(), options, processes, out()).send());
    }
  }

  @Command(description = "Runs the subscribers FROM to UNTIL, of a cluster or a mirror.")
  void hold(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "FROM") int from,
      @Parameters(paramLabel = "UNTIL") int until)
      throws Exception {
    NumberedWorkload night = night();
    long first = night.lastOfPast() + 1;
    List<SubscriberChoice> mine = choices(night).subList(from, until + 1);
    try (Client client = client();
        Audience audience =
            new Audience(
                client,
                client.endpoints().nodes(),
                from,
                mine,
                first,
                first + count() - 1,
                (subscriber, index) -> absences.prepare(subscriber, from + index, first))) {
      audience.awaitConnected();
      out().println("connected");
      try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
        Runnable report =
            () ->
                out()
                    .printf(
                        Locale.ROOT,
                        "%tT at %s%n",
                        System.currentTimeMillis(),
                        audience.positions());
        var _ = timer.scheduleAtFixedRate(report, 10, 10, TimeUnit.SECONDS);
        awaitSaved(client, first + Math.min(absences.backAt(), count() - 1));
        absences.end();
        awaitSaved(client, first + count() - 1);
        audience.awaitEnd();
      } finally {
        List<Held> held = new ArrayList<>();
        for (StreamTally got : audience.stop()) {
          long[] alerts = got.counts();
          long[] millis = LongStream.of(alerts).map(it -> millis(got.nanosAt(it))).toArray();
          held.add(new Held(from + held.size(), got.sum(), alerts, millis));
        }
        write("held-" + name, held);
      }
    }
  }

  private static void awaitSaved(Client client, long exposureId) throws InterruptedException {
    while (client.status().lastSaved() < exposureId) {
      Thread.sleep(500);
    }
  }

  @Command(
      description = "Puts the alerts of every Nth exposure, and the peak, through the verifier.")
  int verify(@Parameters(paramLabel = "N") int every) throws Exception {
    NumberedWorkload night = night();
    Verifier verifier = Checker.knowing(night, night.lastOfPast(), 2);
    try (Client client = client()) {
      for (int slot = 0; slot < count(); slot++) {
        long id = night.lastOfPast() + 1 + slot;
        if (slot % every == 0 || slot == timetable().peak()) {
          verifier.saved(sent(night.exposure(id)), Recipe.NEWEST);
          new Replay(client, verifier, 0).read(id, _ -> {});
          verifier.forget(id);
          out().println(id + " broken: " + verifier.findings().broken());
        } else {
          verifier.savedAsHistory(sent(night.exposure(id)), Recipe.NEWEST);
        }
      }
    }
    out().println(verifier.findings());
    return verifier.findings().broken().isEmpty() ? 0 : 1;
  }

  @Command(
      description =
          "Works out what each subscriber is due, from a replay. Any cluster that has the same"
              + " night will do, since alerts are the same everywhere.")
  void due() throws Exception {
    NumberedWorkload night = night();
    List<SubscriberChoice> choices = choices(night);
    List<StreamTally> tallies = choices.stream().map(_ -> new StreamTally()).toList();
    long[][] counts = new long[choices.size()][count() + 1];
    try (Client client = client()) {
      Iterator<List<Replay.Checked>> exposures =
          LongStream.rangeClosed(night.lastOfPast() + 1, night.lastOfPast() + count())
              .boxed()
              .gather(Gatherers.mapConcurrent(3, id -> replay(client, id)))
              .iterator();
      for (int slot = 1; slot <= count(); slot++) {
        List<Replay.Checked> alerts = exposures.next();
        IntStream.range(0, choices.size())
            .parallel()
            .forEach(i -> Checker.add(choices.get(i), alerts, List.of(), tallies.get(i)));
        for (int i = 0; i < choices.size(); i++) {
          counts[i][slot] = tallies.get(i).sum().alerts();
        }
      }
    }
    write(
        "due",
        IntStream.range(0, choices.size())
            .mapToObj(i -> new Due(tallies.get(i).sum(), counts[i]))
            .toList());
  }

  /** The filters need no history, so only the light alerts are decoded. */
  private static List<Replay.Checked> replay(Client client, long id) {
    Subscription whole = Subscription.range(id, id);
    List<StreamEvent.Alert> alerts = all(client, whole);
    List<ReceivedAlert> seen = ReceivedAlert.of(all(client, whole.with("history", false)));
    return IntStream.range(0, alerts.size())
        .mapToObj(i -> new Replay.Checked(seen.get(i), alerts.get(i).bytes()))
        .toList();
  }

  private static List<StreamEvent.Alert> all(Client client, Subscription wanted) {
    List<StreamEvent.Alert> all = new ArrayList<>();
    try (AlertStream stream = client.alerts(wanted)) {
      for (var some = stream.nextAlerts(); !some.isEmpty(); some = stream.nextAlerts()) {
        all.addAll(some);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return all;
  }

  @Command(description = "Checks the named records of 'hold', and prints their waits.")
  int judge(@Parameters(paramLabel = "NAME", arity = "1..*") List<String> names)
      throws IOException {
    return new NightRecords(record).judge(names, timetable(), out()) ? 0 : 1;
  }

  /** As Unix time. */
  static long millis(long nanoTime) {
    return (nanoTime + UNIX_NANOS) / 1_000_000;
  }

  private void write(String name, Object value) throws IOException {
    new NightRecords(record).write(name, value);
  }
}
