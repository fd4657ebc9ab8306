package skytile.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.UnaryOperator;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.bench.Bench;
import skytile.bench.BenchOptions;
import skytile.bench.Case;
import skytile.bench.Rig;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalMirror;
import skytile.world.BadInput;

@Command(
    name = "bench",
    description = {
      "Times exposures from upload to subscribers, and checks what those got.",
      "Each case gets a new cluster of its own, unless --dir or --url names one."
    })
final class BenchCommand extends Subcommand implements Callable<Integer> {
  private static final String THIS = "this";
  private static final Duration FIRST_COPY = Duration.ofHours(1);

  @Parameters(
      paramLabel = "CASE",
      description =
          "ordinary, crowded, deep, year-ten, aged,"
              + " fan-out, backlog, sustained, night, slow-readers,"
              + " json, returning, object-replay, scan, paced, rate or scattered.")
  private List<String> cases = new ArrayList<>(List.of("ordinary"));

  @Mixin private BenchOptions options = new BenchOptions();

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Without --dir or --url: the nodes of a new cluster.")
  private int nodes = 3;

  @Option(
      names = "--shape",
      split = ",",
      paramLabel = "NODESxCORES",
      description =
          "In place of --nodes: pin each node to cores of its own, as in 3x8, and the subscribers"
              + " to the rest. Each case is run on each shape.")
  private List<String> shapes = new ArrayList<>();

  @Option(
      names = "--build",
      split = ",",
      paramLabel = "LAUNCHER",
      description =
          "Run each case on a new cluster of each of these: the skytile launcher of another"
              + " release or checkout, or the word 'this'.")
  private List<String> builds = new ArrayList<>();

  @Option(
      names = "--round-trip",
      paramLabel = "MILLISECONDS",
      description = "A delay between the nodes of a new cluster. Release 4 ignores it.")
  private double roundTripMillis;

  @Mixin private SetOption settings = new SetOption();

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where a new cluster's data goes. It should be on a real disk.")
  private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--mirror",
      description = "Start a mirror on this machine, and have the subscribers read from it.")
  private boolean startsMirror;

  @Option(
      names = "--mirror-url",
      split = ",",
      paramLabel = "URL",
      description = "Have them read from these running mirrors of the cluster.")
  private List<URI> mirrorUrls = new ArrayList<>();

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    options.validate();
    List<Case> chosen = cases.stream().map(Case::named).toList();
    if (cluster.isGiven() && (chosen.size() > 1 || !settings.values.isEmpty())) {
      throw new BadInput("a cluster that is given takes one case at a time, and no --set");
    }
    BadInput.require(
        mirrorUrls.isEmpty() || (cluster.isGiven() && !startsMirror),
        "--mirror-url needs the cluster that it mirrors, by --dir or --url, and no --mirror");
    BadInput.require(
        !cluster.isGiven() || (shapes.isEmpty() && builds.isEmpty() && roundTripMillis == 0),
        "--shape, --build and --round-trip have no effect with --dir or --url");
    BadInput.require(
        roundTripMillis >= 0 && roundTripMillis <= 1000, "--round-trip must be from 0 to 1000");
    for (String shape : shapes) {
      BadInput.require(
          shape.matches("[1-9]\\d{0,3}x[1-9]\\d{0,3}"), "a --shape is like 3x8, not " + shape);
    }
    for (String build : builds) {
      BadInput.require(
          build.equals(THIS) || Files.isExecutable(Path.of(build)),
          "--build names no launcher: " + build);
      BadInput.require(
          build.equals(THIS) || !startsMirror, "--mirror is of this build, so it takes no other");
    }
    PrintWriter out = out();
    List<Bench.Result> results = new ArrayList<>();
    for (Case each : chosen) {
      for (String shape : shapes.isEmpty() ? List.of("") : shapes) {
        for (String build : builds.isEmpty() ? List.of(THIS) : builds) {
          results.add(cluster.isGiven() ? onGiven(each, out) : onNew(each, shape, build, out));
          out.println();
        }
      }
    }
    results.forEach(result -> result.lines().forEach(out::println));
    return results.stream().allMatch(Bench.Result::right) ? 0 : 1;
  }

  private Bench.Result onGiven(Case which, PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    try (Client client = cluster.client()) {
      return run(which, client, cluster.local(), UnaryOperator.identity(), out);
    }
  }

  private Bench.Result onNew(Case which, String shape, String build, PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    String[] sizes = (shape.isEmpty() ? nodes + "x0" : shape).split("x", -1);
    String label = (shape + (builds.isEmpty() ? "" : " " + build)).strip();
    Optional<Path> launcher =
        build.equals(THIS) ? Optional.empty() : Optional.of(Path.of(build).toAbsolutePath());
    out.printf("%s: starting %s nodes%s%n", which, sizes[0], label.isEmpty() ? "" : ", " + label);
    try (Rig rig =
        new Rig(scratch, launcher, Integer.parseInt(sizes[0]), Integer.parseInt(sizes[1]))) {
      LocalCluster local =
          rig.found(
              which.settings(settings.values), Duration.ofNanos((long) (roundTripMillis * 1e6)));
      try (Client client = rig.client()) {
        Bench.Result result = run(which, client, Optional.of(local), bench -> bench.on(rig), out);
        return label.isEmpty()
            ? result
            : new Bench.Result(
                result.lines().stream().map(line -> "[" + label + "] " + line).toList(),
                result.right());
      }
    }
  }

  private Bench.Result run(
      Case which,
      Client client,
      Optional<LocalCluster> local,
      UnaryOperator<Bench> placed,
      PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    Optional<Path> ca = client.endpoints().ca();
    if (startsMirror) {
      Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "skytile-mirror-");
      try (LocalMirror mirror = new LocalMirror(folder.resolve("mirror"))) {
        out.printf("%s: starting a mirror%n", which);
        mirror.start(
            client.endpoints().nodes(),
            ca.stream().map(file -> "--ca=" + file).toArray(String[]::new));
        mirror.awaitReady(FIRST_COPY);
        return placed
            .apply(new Bench(which, options, client, Optional.of(mirror.client()), local, out))
            .counting(mirror.process().toHandle())
            .run();
      } finally {
        PathUtils.deleteDirectory(folder);
      }
    }
    if (mirrorUrls.isEmpty()) {
      return placed.apply(new Bench(which, options, client, Optional.empty(), local, out)).run();
    }
    try (Client mirrors = new Client(new Endpoints(mirrorUrls, Optional.empty(), ca))) {
      return new Bench(which, options, client, Optional.of(mirrors), local, out).run();
    }
  }
}
