package skytile.cli;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.world.BadInput;

@Command(
    name = "go-on",
    description = {
      "Go on without the voter that the log waits for.",
      "Exposures that it alone holds are lost, so bring it back instead if you can."
    })
final class GoOnCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Spec private @Nullable CommandSpec spec;
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--accept-loss", description = "Confirm that saved exposures may be lost.")
  private boolean acceptLoss;

  @Override
  public Integer call() throws InterruptedException {
    if (!acceptLoss) {
      throw new BadInput(
          "this loses any saved exposure that only a silent voter holds. To accept that, add"
              + " --accept-loss");
    }
    try (Client admin = cluster.admin()) {
      Reply reply = admin.post("/v1/admin/go-on", "text/plain", new byte[0], PATIENCE);
      String outcome = reply.succeeded().json().path("outcome").asText();
      Objects.requireNonNull(spec).commandLine().getOut().println(outcome);
      return 0;
    }
  }
}
