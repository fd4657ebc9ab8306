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
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.bench.Bench;
import skytile.bench.BenchOptions;
import skytile.bench.Case;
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
  private static final Duration FIRST_COPY = Duration.ofHours(1);

  @Parameters(
      paramLabel = "CASE",
      description =
          "ordinary, crowded, deep, year-ten, fan-out, backlog, sustained, night, slow-readers,"
              + " json, returning or object-replay.")
  private List<String> cases = new ArrayList<>(List.of("ordinary"));

  @Mixin private BenchOptions options = new BenchOptions();

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Without --dir or --url: the nodes of a new cluster.")
  private int nodes = 3;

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
      showDefaultValue = Visibility.NEVER,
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
    PrintWriter out = out();
    List<Bench.Result> results = new ArrayList<>();
    for (Case each : chosen) {
      results.add(cluster.isGiven() ? onGiven(each, out) : onNew(each, out));
      out.println();
    }
    results.forEach(result -> result.lines().forEach(out::println));
    return results.stream().allMatch(Bench.Result::right) ? 0 : 1;
  }

  private Bench.Result onGiven(Case which, PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    Optional<LocalCluster> local =
        cluster.dir().isEmpty()
            ? Optional.empty()
            : Optional.of(LocalCluster.open(cluster.dir().get(), LocalCluster.Lifetime.UNLIMITED));
    try (Client client = cluster.client()) {
      return run(which, client, local, out);
    }
  }

  private Bench.Result onNew(Case which, PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    out.printf("%s: starting %s nodes%n", which, nodes);
    try (ScratchCluster own = new ScratchCluster(scratch, nodes, settings.values);
        Client client = own.client()) {
      return run(which, client, Optional.of(own.local()), out);
    }
  }

  private Bench.Result run(Case which, Client client, Optional<LocalCluster> local, PrintWriter out)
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
        return new Bench(which, options, client, Optional.of(mirror.client()), local, out)
            .counting(mirror.process().toHandle())
            .run();
      } finally {
        PathUtils.deleteDirectory(folder);
      }
    }
    if (mirrorUrls.isEmpty()) {
      return new Bench(which, options, client, Optional.empty(), local, out).run();
    }
    try (Client mirrors = new Client(new Endpoints(mirrorUrls, Optional.empty(), ca))) {
      return new Bench(which, options, client, Optional.of(mirrors), local, out).run();
    }
  }
}
