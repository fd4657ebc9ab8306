package skytile.peer;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import skytile.bench.Bench;
import skytile.bench.BenchFilter;
import skytile.bench.BenchOptions;
import skytile.bench.Case;
import skytile.bench.Percentiles;
import skytile.exposure.Exposure;
import skytile.node.Ports;
import skytile.peer.Peer.Timing;

@Command(
    name = "peer-bench",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Times skytile's benchmark load on PostgreSQL with Q3C, feeding Kafka.")
public final class PeerBench implements Callable<Integer> {
  private static final Pattern AUDIENCE = Pattern.compile("([1-9]\\d{0,3})(?:\\+(\\d{1,4}))?");
  private static final int MAX_SPAN_BYTES = 4000;
  private static final int FIELDS_OF_RATE = 4;

  private record Audience(int full, int filtered) {}

  @Mixin private PeerOptions options = new PeerOptions();
  @Spec private CommandSpec spec;

  public static void main(String[] args) {
    System.exit(new CommandLine(new PeerBench()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    require(options.exposures > 0, "--exposures must be at least 1");
    require(options.warmUps >= 0, "--warm-ups cannot be negative");
    require(options.chunk > 0, "--chunk must be at least 1");
    require(
        options.spanBytes > 0 && options.spanBytes <= MAX_SPAN_BYTES,
        "--span-bytes must be from 1 to " + MAX_SPAN_BYTES);
    require(options.fetchers > 0, "--fetchers must be at least 1");
    if (options.cases.contains(Case.RATE.toString())) {
      require(
          options.lanes > 0
              && FIELDS_OF_RATE % options.lanes == 0
              && options.lanes <= options.connections,
          "--lanes must be 1, 2 or 4, and at most --connections");
      require(options.audiences.equals(List.of("1")), "rate takes no --subscribers");
    }
    List<Audience> audiences = options.audiences.stream().map(this::audience).toList();
    BenchOptions load = new BenchOptions();
    new CommandLine(load)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(
            "--seed=" + options.seed,
            "--scale=" + options.scale,
            "--history=" + options.history,
            "--fields=" + FIELDS_OF_RATE);
    load.validate();
    List<String> lines = new ArrayList<>();
    for (Case which : options.cases.stream().map(Case::named).toList()) {
      run(which, Bench.past(which, load, 0, 0), audiences)
          .forEach(line -> lines.add(which + " " + line));
    }
    lines.forEach(spec.commandLine().getOut()::println);
    return 0;
  }

  /** A wrong answer ends the run with an exception. */
  private List<String> run(Case which, Bench.Past past, List<Audience> audiences) throws Exception {
    PrintWriter out = spec.commandLine().getOut();
    int port = options.basePort != null ? options.basePort : Ports.freeBase(1);
    long startNanos = System.nanoTime();
    List<String> lines = new ArrayList<>();
    try (Servers postgres = new Servers(options.scratch);
        Servers kafka = new Servers(options.scratch);
        Database database =
            new Database(
                new Postgres(postgres, port, options.buffersMib),
                options.connections,
                options.spanBytes);
        Brokers brokers = new Brokers(kafka, port + 1, options.brokerMib)) {
      Peer peer = new Peer(options, postgres, kafka, database, brokers, new PeerCatalog());
      peer.load(past);
      out.printf(
          Locale.ROOT, "started and loaded in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
      peer.rehearse(past.exposure().apply(past.last() + 1));
      lines.addAll(which == Case.RATE ? sustain(peer, past) : playSingly(peer, past, audiences));
    }
    lines.add("check: all right");
    return lines;
  }

  private List<String> sustain(Peer peer, Bench.Past past) throws Exception {
    List<Exposure> all =
        LongStream.rangeClosed(past.last() + 1, past.last() + options.warmUps + options.exposures)
            .parallel()
            .mapToObj(past.exposure())
            .toList();
    peer.sustain(all.subList(0, options.warmUps));
    Peer.Run run = peer.sustain(all.subList(options.warmUps, all.size()));
    double alerts = sum(run.outcomes(), Check.Outcome::alerts);
    List<String> lines = new ArrayList<>(describe(new Audience(1, 0), run.outcomes()));
    lines.add(
        String.format(
            Locale.ROOT,
            "delivered: %,.0f alerts a second for %.1f s, in %d lanes",
            alerts / run.seconds(),
            run.seconds(),
            options.lanes));
    lines.add(
        String.format(
            Locale.ROOT,
            "core-seconds: postgres %.1f, kafka %.1f, driver %.1f; %.1f core-us a detection",
            run.usage().postgres(),
            run.usage().kafka(),
            run.usage().driver(),
            1e6 * run.usage().total() / alerts));
    return lines;
  }

  private List<String> playSingly(Peer peer, Bench.Past past, List<Audience> audiences)
      throws Exception {
    PrintWriter out = spec.commandLine().getOut();
    List<String> lines = new ArrayList<>();
    long id = past.last() + 1;
    for (Audience audience : audiences) {
      List<BenchFilter> filters =
          BenchFilter.mix(audience.filtered, past.exposure().apply(id), options.seed);
      out.println(
          "  exposure  handed over s    wait s  committed s   core-s  postgres   kafka  driver");
      List<Timing> timings = new ArrayList<>();
      for (int i = -options.warmUps; i < options.exposures; i++, id++) {
        Timing timing = peer.play(past.exposure().apply(id), audience.full, filters);
        out.printf(
            Locale.ROOT,
            "%10d %14.3f %9.3f %12.3f %8.2f %9.2f %7.2f %7.2f%s%n",
            id,
            timing.handedOverSeconds(),
            timing.waitSeconds(),
            timing.committedSeconds(),
            timing.usage().total(),
            timing.usage().postgres(),
            timing.usage().kafka(),
            timing.usage().driver(),
            i < 0 ? "  warm-up" : "");
        timings.add(timing);
      }
      lines.addAll(report(audience, timings.subList(options.warmUps, timings.size())));
    }
    return lines;
  }

  private List<String> report(Audience audience, List<Timing> timings) {
    List<String> lines =
        new ArrayList<>(describe(audience, timings.stream().map(Timing::outcome).toList()));
    lines.add(
        "wait: " + Percentiles.of(timings.stream().mapToDouble(Timing::waitSeconds)).in(" s"));
    lines.add(
        "core-seconds: "
            + Percentiles.of(timings.stream().mapToDouble(each -> each.usage().total())).in(""));
    return lines;
  }

  private List<String> describe(Audience audience, List<Check.Outcome> outcomes) {
    double alerts = sum(outcomes, Check.Outcome::alerts);
    double matches = sum(outcomes, Check.Outcome::matches);
    return List.of(
        "run: the peer, %s full and %s filtered subscribers, seed %s, %s cores here"
            .formatted(
                audience.full,
                audience.filtered,
                options.seed,
                Runtime.getRuntime().availableProcessors()),
        String.format(
            Locale.ROOT,
            "load: %,.0f alerts an exposure, %.0f%% with a history, of %.0f on average; %,.0f bytes"
                + " each",
            alerts / outcomes.size(),
            100 * matches / alerts,
            sum(outcomes, Check.Outcome::history) / matches,
            sum(outcomes, Check.Outcome::bytes) / alerts),
        String.format(
            Locale.ROOT,
            "matching: %.3f%% differ from skytile's rule",
            100 * sum(outcomes, Check.Outcome::differing) / alerts));
  }

  private static double sum(List<Check.Outcome> outcomes, ToDoubleFunction<Check.Outcome> figure) {
    return outcomes.stream().mapToDouble(figure).sum();
  }

  private Audience audience(String text) {
    Matcher parts = AUDIENCE.matcher(text);
    require(parts.matches(), "--subscribers takes such as 20 or 20+280, not '" + text + "'");
    return new Audience(
        Integer.parseInt(parts.group(1)),
        parts.group(2) == null ? 0 : Integer.parseInt(parts.group(2)));
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }
}
