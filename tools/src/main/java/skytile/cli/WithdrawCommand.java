package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.exposure.Chips;
import skytile.exposure.Rider;

@Command(
    name = "withdraw",
    description = {
      "Withdraw a bad exposure, or some of its chips, for ever.",
      "From the next exposure on, alerts mark its detections, and leave them out of summaries,"
          + " scores and limits. No earlier alert changes. It needs the admin token."
    })
final class WithdrawCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "EXPOSURE", description = "The id of a saved exposure.")
  private long exposureId;

  @Option(
      names = "--chips",
      paramLabel = "LIST",
      description = "Only these chips, such as 0-3,7. More can be withdrawn later.")
  private @Nullable String chips;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "What was wrong, in up to 1,000 characters. It is public.")
  private String reason = "";

  @Option(
      names = "--even-if-empty",
      description = "Accept chips of which none has a detection or coverage.")
  private boolean evenIfEmpty;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws InterruptedException {
    List<Integer> some =
        chips == null ? List.of() : Chips.parse("--chips", chips).stream().boxed().toList();
    JsonNode answer = cluster.order(target(exposureId, some, reason, evenIfEmpty));
    for (JsonNode order : answer.path("withdrawn").path("orders")) {
      JsonNode since = order.path("since");
      out()
          .printf(
              "Exposure %s%s is withdrawn from %s on: %s%n",
              exposureId,
              order.path("chips").isNull() ? "" : ", chips " + list(order.path("chips")) + ",",
              since.isNull() ? "the next exposure" : "exposure " + since,
              order.path("reason"));
    }
    if (!answer.path("emptyChips").isEmpty()) {
      out()
          .println(
              "It has no detection and no coverage on chips " + list(answer.path("emptyChips")));
    }
    return 0;
  }

  /** The request for an order. With no chips, it is of them all. */
  static String target(long exposureId, List<Integer> chips, String reason, boolean evenIfEmpty) {
    return "/v1/admin/withdrawals/%s?evenIfEmpty=%s&reason=%s%s"
        .formatted(
            exposureId,
            evenIfEmpty,
            URLEncoder.encode(Rider.Withdrawal.checkedReason(reason), UTF_8),
            chips.isEmpty() ? "" : "&chips=" + Chips.format(chips));
  }

  private static String list(JsonNode chips) {
    return Chips.format(chips.valueStream().map(JsonNode::asInt).toList());
  }
}
