package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.bench.ObjectsBench;
import skytile.bench.Rig;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.deployment.LocalCluster;
import skytile.world.BadInput;

@Command(
    name = "bench-objects",
    description = "Fills a new cluster with objects, and times queries on them.")
final class BenchObjectsCommand extends Subcommand implements Callable<Integer> {
  @Option(names = "--objects", paramLabel = "N", description = "About how many.")
  private long objects = 12_000_000;

  @Option(
      names = "--shape",
      paramLabel = "NODESxCORES",
      description = "The new cluster's nodes, and the cores that each is pinned to, or 0.")
  private String shape = "3x0";

  @Mixin private SetOption settings = new SetOption();

  @Option(names = "--scratch", paramLabel = "DIR", description = "Where its data goes.")
  private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Use this running cluster instead, which is empty or was filled by the same command.")
  private @Nullable Path dir;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (dir != null) {
      BadInput.require(settings.values.isEmpty(), "a cluster that is given takes no --set");
      return run(LocalCluster.open(dir, LocalCluster.Lifetime.UNLIMITED));
    }
    BadInput.require(
        shape.matches("[1-9]\\d{0,3}x\\d{1,4}"), "a --shape is like 3x8, not " + shape);
    String[] sizes = shape.split("x", -1);
    try (Rig rig =
        new Rig(
            scratch, Optional.empty(), Integer.parseInt(sizes[0]), Integer.parseInt(sizes[1]))) {
      return run(rig.found(settings.values));
    }
  }

  private int run(LocalCluster cluster)
      throws IOException, InterruptedException, ExecutionException {
    try (Client client = new Client(Endpoints.ofDirectory(cluster.dir()))) {
      return new ObjectsBench(objects, client, cluster, out()).run() ? 0 : 1;
    }
  }
}
