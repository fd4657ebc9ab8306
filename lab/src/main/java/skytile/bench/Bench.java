package skytile.bench;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.deployment.LocalCluster;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.survey.Announcer;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.telescope.Uploads;
import skytile.verify.Verifier;
import skytile.world.BadInput;

/** One case on one cluster: load its past, time its exposures, check them, and report. */
public final class Bench {
  private static final double DEFAULT_RADIUS_ARCSEC = 2;

  /** The lines to print last, and whether all that was received was right. */
  public record Result(List<String> lines, boolean right) {}

  private final Case which;
  private final BenchOptions options;
  private final Client client;
  private final Optional<Client> mirror;
  private final Optional<Processes> processes;
  private final PrintWriter out;

  /**
   * Prepares to run.
   *
   * @param mirror what the subscribers read, in place of the cluster
   */
  public Bench(
      Case which,
      BenchOptions options,
      Client client,
      Optional<Client> mirror,
      Optional<LocalCluster> local,
      PrintWriter out) {
    this.which = which;
    this.options = options;
    this.client = client;
    this.mirror = mirror;
    this.processes = local.map(Processes::new);
    this.out = out;
    if (local.isEmpty() && (options.cold || options.victim().isPresent())) {
      throw new BadInput("--cold, --kill and --pause need a cluster on this machine");
    }
    BadInput.require(
        options.pace.columns == 0 || (which.isStare() && local.isPresent()),
        "--columns is for paced and rate, with a cluster on this machine");
    if (which.isStare()) {
      requireFitForAStare(which, options);
    } else if (which.compareTo(Case.NIGHT) > 0
        && (options.clients > 1 || options.victim().isPresent())) {
      throw new BadInput(which + " takes no --clients, --kill or --pause");
    }
    BadInput.require(
        which != Case.SCATTERED || (local.isPresent() && options.intervalSeconds > 0),
        which + " needs a cluster on this machine, and an --interval above 0");
    if ((which == Case.OBJECT_REPLAY || which == Case.SCAN) && options.backlog > 0) {
      throw new BadInput(which + " takes no --backlog");
    }
    int runs = options.warmUps + which.exposures(options);
    if (which == Case.OBJECT_REPLAY && options.replayVisits() < runs * ObjectReplay.ALERTS) {
      throw new BadInput("--visits must be at least " + runs * ObjectReplay.ALERTS);
    }
    if (options.victim().isPresent() && client.endpoints().nodes().size() < 3) {
      throw new BadInput("--kill and --pause need at least 3 nodes");
    }
  }

  private static void requireFitForAStare(Case which, BenchOptions options) {
    BadInput.require(
        options.clients == 1 && options.pause == null && !options.lookUps,
        which + " takes no --clients, --pause or --look-ups");
    BadInput.require(
        which.stareFields(options) <= Stare.MAX_FIELDS
            && requireNonNullElse(options.filtered, 0) <= SubscriberPopulation.MAX_FILTERED,
        "%s takes at most %s --fields and %s --filtered"
            .formatted(which, Stare.MAX_FIELDS, SubscriberPopulation.MAX_FILTERED));
  }

  /** Has this start any node again, as the build and on the cores that it had. */
  public Bench on(Rig rig) {
    processes.ifPresent(all -> all.restartBy(rig));
    return this;
  }

  /** Counts the processor time of a mirror on this machine too. */
  public Bench counting(ProcessHandle mirrorProcess) {
    processes.ifPresent(all -> all.watch(mirrorProcess));
    return this;
  }

  public Result run() throws IOException, InterruptedException, ExecutionException {
    NumberedWorkload script = script();
    long lastSaved = client.status().lastSaved();
    long lastLoaded = Math.max(lastSaved, script.lastOfPast());
    int count = which.exposures(options);
    int backlog = which == Case.RATE && options.backlog == 0 ? count : options.backlog;
    long firstId = lastLoaded + backlog + 1;

    if (which == Case.OBJECT_REPLAY) {
      load(script, lastSaved, firstId - 1);
      return reported(new ObjectReplay(client, script, processes).run(options.warmUps, count));
    }
    if (which == Case.SCAN) {
      load(script, lastSaved, lastLoaded);
      return reported(
          new ScanRun(options, mirror.orElse(client), processes, out)
              .run(script.firstOfWorkload(), lastLoaded, options.warmUps + count));
    }
    double radiusArcsec = processes.map(Processes::matchRadiusArcsec).orElse(DEFAULT_RADIUS_ARCSEC);
    long lastKnown = which.isFollowed() && options.pace.verified == 0 ? 0 : firstId - 1;
    FutureTask<Verifier> reference =
        new FutureTask<>(() -> Checker.knowing(script, lastKnown, radiusArcsec));
    // It is worked out while the cluster loads, and never while a clock runs. Several clients must
    // be ready at the same moment, so they leave it for afterwards.
    Thread meanwhile =
        Thread.ofPlatform()
            .name("reference")
            .daemon()
            .start(options.clients == 1 ? reference : () -> {});
    load(script, lastSaved, lastLoaded);
    List<String> besideLines = new ArrayList<>();
    if (which.isAged() && processes.isPresent()) {
      processes.get().awaitMerges();
    }
    meanwhile.join();
    if (backlog > 0) {
      besideLines.add(new Backlog(client, script, processes).drain(lastLoaded + 1, firstId - 1));
    }
    Client readers = mirror.orElse(client);
    RoundRunner.awaitPublished(readers, firstId - 1);
    if (options.cold && (which == Case.NIGHT || which == Case.BACKLOG)) {
      processes.orElseThrow().restartAll();
    }
    if (which == Case.SCATTERED) {
      return reported(
          new ScatteredRun(options, script, client, readers, processes.orElseThrow(), out)
              .run(firstId, count, reference.get()));
    }
    if (which.isStare()) {
      Result result =
          new PacedRun(which, options, script, client, readers, processes, out)
              .run(firstId, count, reference.get());
      List<String> lines = new ArrayList<>(result.lines());
      lines.addAll(1, besideLines);
      processes.flatMap(Processes::memory).ifPresent(memory -> lines.add("memory: " + memory));
      return reported(new Result(lines, result.right()));
    }
    int full = requireNonNullElse(options.full, which.full);
    int filtered = requireNonNullElse(options.filtered, which.filtered);
    List<SubscriberChoice> all =
        SubscriberChoice.adapt(
            SubscriberChoice.mix(
                full,
                SubscriberChoice.Part.allOf(options.parts, client),
                filtered,
                script.exposure(firstId),
                options.seed),
            which,
            options,
            firstId + options.warmUps,
            count);
    List<SubscriberChoice> interests =
        IntStream.range(0, all.size())
            .filter(i -> i % options.clients == options.client)
            .mapToObj(all::get)
            .toList();
    if (interests.isEmpty()) {
      throw new BadInput("this client has no subscriber to time");
    }

    out.printf("%s: timing %s exposures%n", which, count);
    Schedule programme =
        new Schedule(
            which,
            script,
            options,
            new RoundRunner(
                client,
                readers,
                processes,
                options,
                interests,
                new Announcer(client, script::pointing)));
    List<Round> rounds;
    try (LookUps lookUps = options.lookUps ? new LookUps(readers, script) : null) {
      rounds = programme.play(firstId, count);
      besideLines.addAll(lookUps == null ? List.of() : lookUps.finish());
    }

    out.printf("%s: checking what was received%n", which);

    reference.run();
    Verifier verifier = reference.get();
    int node = options.client * readers.endpoints().nodes().size() / options.clients;
    List<Timing> timings = check(rounds, new Checker(readers, script, interests, verifier, node));
    out.println(verifier.findings());

    List<String> lines = new ArrayList<>();
    lines.add(
        "run: %s nodes, %s full and %s filtered subscribers%s, seed %s, %s cores here"
            .formatted(
                client.endpoints().nodes().size(),
                full,
                filtered,
                options.conditions() + mirror.map(_ -> ", through a mirror").orElse(""),
                options.seed,
                Runtime.getRuntime().availableProcessors()));
    lines.add(
        Figures.load(
            timings, interests.stream().filter(SubscriberChoice.Filter.class::isInstance).count()));
    lines.addAll(Figures.figures(which, options, timings, count));
    processes.flatMap(Processes::memory).ifPresent(memory -> lines.add("memory: " + memory));
    lines.addAll(besideLines);
    if (which.hasOneKindOfWait()
        && processes.isPresent()
        && full + options.parts > 0
        && options.clients == 1) {
      Timing middle = timings.get(count / 2);
      // What the filters and the parts take counts as so many more whole streams.
      int streams =
          full
              + Math.min(1, options.parts)
              + Math.round((float) middle.selected() / middle.detections());
      int sockets = full > 0 ? streams : options.parts;
      double floor = 0.99 * PlainSockets.seconds(sockets, middle.bytes() * streams / sockets);
      lines.add(
          String.format(
              Locale.ROOT,
              "plain sockets: %.3f s for 99%% of the same bytes; the median wait is %.2f times"
                  + " that",
              floor,
              Figures.waits(timings).median() / floor));
      lines.addAll(WaitTimeline.lines(timings, processes.get().folder(), floor));
    }
    return reported(new Result(lines, verifier.findings().broken().isEmpty()));
  }

  private Result reported(Result result) {
    List<String> lines = new ArrayList<>(result.lines());
    boolean right = result.right();
    lines.add(right ? "check: all right" : "check: WRONG, so these figures mean nothing");
    return new Result(lines.stream().map(line -> which + " " + line).toList(), right);
  }

  private NumberedWorkload script() throws InterruptedException {
    long lastSaved = client.status().lastSaved();
    long after = options.afterExposure();
    if (after > lastSaved || (options.afterExposure == null && lastSaved > 0)) {
      throw new BadInput(
          "the cluster holds exposures up to %s, and the benchmark's would stay in it for ever; if that is fine, give --after-exposure %s"
              .formatted(lastSaved, lastSaved));
    }
    return script(which, options, after == 0 ? 0 : client.exposures(after).getFirst().mjd());
  }

  /** The exposures that a case starts from, up to the id {@code last}. */
  public record Past(long last, LongFunction<Exposure> exposure) {
    /** Sends what the cluster lacks of it, and gives the last id that is then published. */
    long fill(Client client) throws IOException, InterruptedException, ExecutionException {
      long saved = client.status().lastSaved();
      long through = Math.max(saved, last);
      // The cluster refuses the first, which is a repeat, if it holds anything else.
      new Player(id -> Uploads.avro(exposure.apply(id)), client::save)
          .play(Math.max(1, saved), through);
      RoundRunner.awaitPublished(client, through);
      return through;
    }
  }

  /** For loading offline, after the exposure with this id and time. */
  public static Past past(Case which, BenchOptions options, long after, double afterMjd) {
    options.afterExposure = after;
    NumberedWorkload script = script(which, options, afterMjd);
    return new Past(script.lastOfPast(), script::exposure);
  }

  private static NumberedWorkload script(Case which, BenchOptions options, double afterMjd) {
    long after = options.afterExposure();
    double firstMjd = after == 0 ? SimulatedSurvey.FIRST_MJD : afterMjd + 1;

    return new NumberedWorkload(
        options.seed,
        after,
        firstMjd,
        !options.noCoverage,
        BenchColumns.of(options.pace.columns, options.pace.historyColumns),
        which.workload(options));
  }

  /** Returns once the last is published. */
  private void load(NumberedWorkload script, long lastSaved, long last)
      throws IOException, InterruptedException, ExecutionException {
    out.printf("%s: loading %s%n", which, script.workload().describe());
    long startNanos = System.nanoTime();
    if (!script.columns().all().isEmpty()) {
      declare(script.columns().all());
    }
    if (options.client == 0) {
      Player player = new Player(script::upload, client::save);
      if (lastSaved > script.afterExposure()) {
        // The cluster refuses this repeat if what it holds is another benchmark's.
        player.play(lastSaved, lastSaved);
      }
      long next = lastSaved + 1;
      for (long id = next; id < last && processes.isPresent(); id++) {
        if (script.endsNight(id)) {
          player.play(next, id);
          next = id + 1;
          RoundRunner.awaitPublished(client, id);
          processes.get().awaitMerges();
        }
      }
      player.play(next, last);
    } else {
      while (client.status().lastSaved() < last) {
        Thread.sleep(100);
      }
    }
    RoundRunner.awaitPublished(client, last);
    out.printf(
        Locale.ROOT,
        "%s: loaded %d exposures in %.1f s%n",
        which,
        last - lastSaved,
        (System.nanoTime() - startNanos) / 1e9);
  }

  private void declare(List<Column> columns) throws InterruptedException {
    try (Client admin =
        new Client(client.endpoints().withToken(processes.orElseThrow().adminToken()))) {
      Reply reply = admin.post("/v1/admin/columns?add=" + Column.format(columns), Player.PATIENCE);
      BadInput.require(
          reply.status() == 200, "the cluster does not take the columns: " + reply.json());
    }
  }

  private List<Timing> check(List<Round> rounds, Checker checker)
      throws InterruptedException, ExecutionException {
    List<Timing> timings = new ArrayList<>();
    for (Round round : rounds) {
      timings.addAll(checker.check(round));
    }
    out.println(Figures.HEADING);
    timings.forEach(timing -> out.println(Figures.row(timing, options.client == 0)));
    return timings.stream().filter(timing -> !timing.round().warmUp()).toList();
  }
}
