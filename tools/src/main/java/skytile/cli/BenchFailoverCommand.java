package skytile.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skytile.bench.FailoverBench;
import skytile.bench.FailoverOptions;
import skytile.bench.KafkaPauseBench;
import skytile.client.Client;

@Command(
    name = "bench-failover",
    description = {
      "Times what a failed node costs the Java and Python clients, also those that read from it.",
      "It fills a new cluster with the crowded field. Fail a node meanwhile, or give --kill."
    })
final class BenchFailoverCommand extends Subcommand implements Callable<Integer> {
  @Mixin private FailoverOptions options = new FailoverOptions();
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (Client client = cluster.client()) {
      boolean isKept =
          options.kafka
              ? new KafkaPauseBench(options, client, cluster.local(), out()).run()
              : new FailoverBench(options, client, cluster.local(), out()).run();
      return isKept ? 0 : 1;
    }
  }
}
