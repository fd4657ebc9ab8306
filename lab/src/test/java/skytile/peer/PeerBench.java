package skytile.peer;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    List<Audience> audiences = options.audiences.stream().map(this::audience).toList();
    BenchOptions load = new BenchOptions();
    new CommandLine(load)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(
            "--seed=" + options.seed, "--scale=" + options.scale, "--history=" + options.history);
    load.validate();
    List<String> lines = new ArrayList<>();
    for (Case which : options.cases.stream().map(Case::named).toList()) {
      run(Bench.past(which, load, 0, 0), audiences).forEach(line -> lines.add(which + " " + line));
    }
    lines.forEach(spec.commandLine().getOut()::println);
    return 0;
  }

  /** A wrong answer ends the run with an exception. */
  private List<String> run(Bench.Past past, List<Audience> audiences) throws Exception {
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
      long id = past.last() + 1;
      peer.rehearse(past.exposure().apply(id));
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
    }
    lines.add("check: all right");
    return lines;
  }

  private List<String> report(Audience audience, List<Timing> timings) {
    double alerts = sum(timings, Check.Outcome::alerts);
    double matches = sum(timings, Check.Outcome::matches);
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
            alerts / timings.size(),
            100 * matches / alerts,
            sum(timings, Check.Outcome::history) / matches,
            sum(timings, Check.Outcome::bytes) / alerts),
        String.format(
            Locale.ROOT,
            "matching: %.3f%% differ from skytile's rule",
            100 * sum(timings, Check.Outcome::differing) / alerts),
        "wait: " + Percentiles.of(timings.stream().mapToDouble(Timing::waitSeconds)).in(" s"),
        "core-seconds: "
            + Percentiles.of(timings.stream().mapToDouble(each -> each.usage().total())).in(""));
  }

  private static double sum(List<Timing> timings, ToDoubleFunction<Check.Outcome> figure) {
    return timings.stream().map(Timing::outcome).mapToDouble(figure).sum();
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
