package skytile.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "reopen",
    description = {
      "Let new exposures in again after a restore, a promotion or a go-on.",
      "First send all lost exposures that you can again, with their receipts: from then on their"
          + " ids may get other alerts. It needs the admin token."
    })
final class ReopenCommand extends Subcommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws InterruptedException {
    out().println(reopen(cluster));
    return 0;
  }

  /** Says what was done. */
  static String reopen(ClusterOptions cluster) throws InterruptedException {
    JsonNode answer = cluster.order("/v1/admin/reopen");
    return "The survey %s, on timeline %s."
        .formatted(
            answer.path("wasClosed").asBoolean() ? "is open again" : "was open already",
            answer.path("timeline").asText());
  }
}
