package skytile.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skytile.bench.FloodBench;
import skytile.bench.FloodOptions;
import skytile.client.Client;

@Command(
    name = "bench-floods",
    description = {
      "Times the telescope and a live subscriber while others flood each public route in turn.",
      "It fills a new cluster with the ordinary field. Run it on cores that the nodes do not use."
    })
final class BenchFloodsCommand extends Subcommand implements Callable<Integer> {
  @Mixin private FloodOptions options = new FloodOptions();
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (Client client = cluster.client()) {
      return new FloodBench(options, client, out()).run() ? 0 : 1;
    }
  }
}
