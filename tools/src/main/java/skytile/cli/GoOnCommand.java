package skytile.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.cluster.GivenUp;
import skytile.world.BadInput;
import skytile.world.Unavailable;

@Command(
    name = "go-on",
    description = {
      "Go on without the voter that the log waits for, or without lost exposure files.",
      "Exposures that it alone holds are lost, so bring it back instead if you can."
    })
final class GoOnCommand extends Subcommand implements Callable<Integer> {
  /** The order waits for a reading of the whole log. */
  private static final Duration ORDER_PATIENCE = Duration.ofMinutes(10);

  /** It outlasts a node that is silent or cut off, so that the others are asked too. */
  private static final Duration STATUS_PATIENCE = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(500);

  /** A node that cannot accept the log stops within a second of hearing from its leader. */
  private static final int GOOD_POLLS = 4;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--accept-loss", description = "Confirm that saved exposures may be lost.")
  private boolean acceptLoss;

  @Option(
      names = "--without",
      paramLabel = "NODE",
      split = ",",
      description = "The ids of the silent nodes that are given up. Each must be named.")
  private List<Integer> without = List.of();

  @Mixin private ReopenOption reopen = new ReopenOption();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long the cluster may take to work again. Default: ${DEFAULT-VALUE}.")
  private int waitSeconds = 30;

  @Override
  public Integer call() throws InterruptedException {
    if (!acceptLoss) {
      throw new BadInput(
          "this loses any saved exposure that only a silent voter holds. To accept that, add"
              + " --accept-loss, and name each silent voter with --without");
    }
    try (Client admin = cluster.admin()) {
      Reply reply =
          admin.postToOne(
              "/v1/admin/go-on"
                  + (without.isEmpty() ? "" : "?without=" + new GivenUp(without).asList()),
              Duration.ofSeconds(waitSeconds),
              ORDER_PATIENCE);
      if (!reply.isFinal()) {
        throw new Unavailable(
            "the order may or may not be carried out, so see `skytile status`: "
                + reply
                + "."
                + reopenAdvice());
      }
      String outcome = reply.succeeded().json().path("outcome").asText();
      JsonNode status = awaitWorking(admin, outcome);
      out().println(outcome + "; the last saved exposure is " + status.path("lastSaved"));
      if (reopen.isGiven) {
        out().println(ReopenCommand.reopen(cluster));
        status = admin.json("/v1/status");
      } else if (status.path("awaitsReopen").asBoolean()) {
        out().println(ReopenOption.CLOSED);
      }
      status.path("problems").forEach(problem -> out().println(problem.asText()));
      return 0;
    }
  }

  private String reopenAdvice() {
    return reopen.isGiven ? " The survey is not reopened: run `skytile reopen` once it works." : "";
  }

  /**
   * The status, once it has shown a majority and a replica of every tile several times in a row.
   */
  private JsonNode awaitWorking(Client admin, String outcome) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    for (int good = 0; ; Thread.sleep(POLL)) {
      Reply reply = admin.get("/v1/status", "application/json", STATUS_PATIENCE);
      boolean led = reply.status() == 200;
      good = led && reply.json().path("tiles").path("unavailable").asInt() == 0 ? good + 1 : 0;
      if (good == GOOD_POLLS) {
        return reply.json();
      }
      if (good == 0 && System.nanoTime() - deadlineNanos > 0) {
        throw new Unavailable(
            ("the order was given (%s), but after %s s %s. See `skytile status`, and the log of any"
                        + " node that has stopped.")
                    .formatted(
                        outcome,
                        waitSeconds,
                        led
                            ? "some tiles have no replica that serves"
                            : "there is still no majority")
                + reopenAdvice());
      }
    }
  }
}
