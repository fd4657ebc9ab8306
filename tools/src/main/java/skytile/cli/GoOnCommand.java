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
  private static final String RESENT =
      "A lost exposure that an earlier release decided can get other alert bytes, under the same"
          + " alert ids, if it is sent again.";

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

  @Mixin private LastLostOption lastLost = new LastLostOption();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long the cluster may take to work again. Default: ${DEFAULT-VALUE}.")
  private int waitSeconds = 30;

  @Override
  public Integer call() throws InterruptedException {
    if (!acceptLoss) {
      throw new BadInput(
          "this loses any saved exposure that only a silent voter holds. "
              + RESENT
              + " To accept that, add --accept-loss, and name each silent voter with --without");
    }
    long lastLostId = lastLost.id();
    err().println(RESENT);
    try (Client admin = cluster.admin()) {
      Reply reply = order(admin);
      if (!reply.isFinal()) {
        throw new Unavailable(
            "the order may or may not be carried out, so see `skytile status`: "
                + reply
                + "."
                + lastLostAdvice());
      }
      String outcome = reply.succeeded().json().path("outcome").asText();
      JsonNode status = awaitWorking(admin, outcome);
      out().println(outcome + "; the last saved exposure is " + status.path("lastSaved"));
      if (lastLostId > 0) {
        stateLastLost(admin, lastLostId);
      }
      status.path("problems").forEach(problem -> out().println(problem.asText()));
      return 0;
    }
  }

  /**
   * A node of release 3 would give up silent voters unnamed, so it never gets an order that it
   * takes.
   */
  private Reply order(Client admin) throws InterruptedException {
    String named = "without=" + new GivenUp(without).asList();
    Reply reply = post(admin, "lastLost=" + lastLost.id() + (without.isEmpty() ? "" : "&" + named));
    if (reply.isOfUnknownParameter() && !without.isEmpty()) {
      reply = post(admin, named);
    }
    BadInput.require(
        !reply.isOfUnknownParameter(),
        "the nodes that answer run an earlier release, so nothing was done. Use that release's"
            + " go-on");
    return reply;
  }

  private Reply post(Client admin, String query) throws InterruptedException {
    return admin.postToOne(
        "/v1/admin/go-on?" + query, Duration.ofSeconds(waitSeconds), ORDER_PATIENCE);
  }

  private String lastLostAdvice() {
    return lastLost.id() == 0
        ? ""
        : " To make sure that --last-lost is recorded, POST to /v1/admin/last-lost/%s once the cluster works."
            .formatted(lastLost.id());
  }

  /** The node does this too, but may be stopped first, or be of release 4.0. */
  private void stateLastLost(Client admin, long id) throws InterruptedException {
    Reply reply = admin.post("/v1/admin/last-lost/" + id, STATUS_PATIENCE);
    if (reply.status() != 200) {
      throw new Unavailable(
          "the order is carried out, but not its --last-lost: " + reply + "." + lastLostAdvice());
    }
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
                + lastLostAdvice());
      }
    }
  }
}
