package skytile.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skytile.bench.FloodBench;
import skytile.bench.FloodFixtures;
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
      return new FloodBench(options, client, new Operator(), out()).run() ? 0 : 1;
    }
  }

  private final class Operator implements FloodFixtures.Operator {
    @Override
    public Client client() {
      return cluster.admin();
    }

    @Override
    public void addCatalog(String name, Path table) throws IOException, InterruptedException {
      CatalogCommand catalogs = new CatalogCommand();
      new CommandLine(catalogs).setOut(new PrintWriter(Writer.nullWriter())).setErr(err());
      catalogs.add(name, table, cluster, new CatalogCommand.TableOptions());
    }
  }
}
