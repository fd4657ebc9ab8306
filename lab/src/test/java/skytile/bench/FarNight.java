package skytile.bench;

import static skytile.survey.ForVerifier.sent;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.alert.Recipe;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.survey.Announcer;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.verify.ReceivedAlert;
import skytile.verify.Verifier;

/**
 * The night of {@code bench}, with ten crowded exposures in a row at the survey's cadence, for
 * subscribers on many machines whose clocks agree. Checking a night takes longer than receiving it,
 * so each role only writes a record, and {@code judge} brings the records together.
 */
@Command(name = "FarNight")
public final class FarNight {
  private static final int CROWDED = 10;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long UNIX_NANOS = System.currentTimeMillis() * 1_000_000 - System.nanoTime();

  /** What a subscriber got: how many alerts it held at each Unix time, in milliseconds. */
  record Held(int subscriber, StreamTally.Sum sum, long[] alerts, long[] millis) {
    long millisAt(long count) {
      int at = Arrays.binarySearch(alerts, count);
      return millis[at >= 0 ? at : -at - 1];
    }
  }

  /** What a subscriber should get: how many alerts before each exposure, and after the last. */
  record Due(StreamTally.Sum sum, long[] alerts) {}

  @Mixin private final BenchOptions options = new BenchOptions();

  @Option(names = "--cadence", description = "Seconds before each crowded exposure.")
  private double cadenceSeconds = 30;

  @Option(names = "--record", required = true, description = "The folder of the records.")
  private Path record;

  @Option(names = "--dir", description = "The cluster's folder, as 'cluster plan' wrote it.")
  private Path dir;

  @Option(names = "--url", split = ",", description = "Some of its nodes, or a mirror.")
  private List<URI> urls;

  public static void main(String[] args) {
    System.exit(new CommandLine(new FarNight()).execute(args));
  }

  private Client client() {
    Endpoints all = Endpoints.ofDirectory(dir);
    return new Client(urls == null ? all : new Endpoints(urls, all.token(), all.ca()));
  }

  private int count() {
    return Case.NIGHT.exposures(options);
  }

  private boolean isCrowded(long slot) {
    return slot >= count() / 2 && slot < count() / 2 + CROWDED;
  }

  private NumberedWorkload night() {
    Night night =
        new Night(
            options.seed,
            options.scaled(Night.DETECTIONS),
            options.fields,
            options.pastVisits,
            this::isCrowded);
    return new NumberedWorkload(
        options.seed, 0, SimulatedSurvey.FIRST_MJD, 0, true, BenchColumns.NONE, night);
  }

  /** Number 0 takes everything, and the others have filters. */
  private List<SubscriberChoice> choices(NumberedWorkload night) {
    int filtered = options.filtered == null ? Case.NIGHT.filtered : options.filtered;
    return SubscriberChoice.mix(
        1, List.of(), filtered, night.exposure(night.lastOfPast() + 1), options.seed);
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
    NumberedWorkload night = night();
    long first = night.lastOfPast() + 1;
    long[] savedMillis = new long[count()];
    try (Client client = client()) {
      Announcer announcer = new Announcer(client, night::pointing);
      new Player(
              night::upload,
              id -> (long) (1e9 * secondsUntil(id - first)),
              client::save,
              saved -> {
                savedMillis[(int) (saved.exposureId() - first)] = millis(saved.savedNanos());
                System.out.println("saved " + saved.exposureId());
                announcer.announce(saved.exposureId() + 1);
              })
          .play(first, first + count() - 1);
    }
    write("saved", savedMillis);
  }

  /** The exposure after the last crowded one also waits a whole cadence. */
  private double secondsUntil(long slot) {
    return LongStream.rangeClosed(1, slot)
        .mapToDouble(
            it -> isCrowded(it) || isCrowded(it - 1) ? cadenceSeconds : options.intervalSeconds)
        .sum();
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
                client, client.endpoints().nodes(), from, mine, first, first + count() - 1)) {
      audience.awaitConnected();
      System.out.println("connected");
      while (client.status().lastSaved() < first + count() - 1) {
        Thread.sleep(2000);
      }
      List<Held> held = new ArrayList<>();
      for (StreamTally got : audience.awaitEnd()) {
        long[] alerts = got.counts();
        long[] millis = LongStream.of(alerts).map(it -> millis(got.nanosAt(it))).toArray();
        held.add(new Held(from + held.size(), got.sum(), alerts, millis));
      }
      write("held-" + name, held);
    }
  }

  @Command(description = "Puts the alerts of every Nth exposure through the verifier.")
  int verify(@Parameters(paramLabel = "N") int every) throws Exception {
    NumberedWorkload night = night();
    Verifier verifier = Checker.knowing(night, night.lastOfPast(), 2);
    try (Client client = client()) {
      for (int slot = 0; slot < count(); slot++) {
        long id = night.lastOfPast() + 1 + slot;
        if (slot % every == 0) {
          verifier.saved(sent(night.exposure(id)), Recipe.NEWEST);
          new Replay(client, verifier, 0).read(id, _ -> {});
          verifier.forget(id);
          System.out.println(id + " broken: " + verifier.findings().broken());
        } else {
          verifier.savedAsHistory(sent(night.exposure(id)), Recipe.NEWEST);
        }
      }
    }
    System.out.println(verifier.findings());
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
    long[] saved = read("saved", long[].class);
    Due[] due = read("due", Due[].class);
    double[] waits = new double[count()];
    for (String name : names) {
      for (Held held : read("held-" + name, Held[].class)) {
        Due mine = due[held.subscriber];
        if (!held.sum.equals(mine.sum)) {
          System.out.println("WRONG: " + name + " got " + held.sum + ", and not " + mine.sum);
          return 1;
        }
        for (int slot = 0; slot < count(); slot++) {
          long alerts = mine.alerts[slot + 1] - mine.alerts[slot];
          if (alerts > 0) {
            long at = held.millisAt(mine.alerts[slot] + Percentiles.ninetyNinePercent(alerts));
            waits[slot] = Math.max(waits[slot], (at - saved[slot]) / 1e3);
          }
        }
      }
    }
    Files.write(
        record.resolve("waits.txt"), Arrays.stream(waits).mapToObj(String::valueOf).toList());
    report("the night", waits, _ -> true);
    report("crowded", waits, this::isCrowded);
    report("ordinary", waits, slot -> !isCrowded(slot));
    System.out.println("all right: " + due[0].sum + " in the whole stream");
    return 0;
  }

  private static void report(String what, double[] waits, LongPredicate slots) {
    IntStream chosen = IntStream.range(0, waits.length).filter(slots::test);
    System.out.println(what + ": " + Percentiles.of(chosen.mapToDouble(i -> waits[i])).in(" s"));
  }

  private static long millis(long nanoTime) {
    return (nanoTime + UNIX_NANOS) / 1_000_000;
  }

  private void write(String name, Object value) throws IOException {
    Path file = Files.createDirectories(record).resolve(name + ".json.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      JSON.writeValue(out, value);
    }
  }

  private <T> T read(String name, Class<T> type) throws IOException {
    Path file = record.resolve(name + ".json.gz");
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return JSON.readValue(in, type);
    }
  }
}
