package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.world.BadInput;

@Command(
    name = "skip",
    description = {
      "Give up an exposure that will not come, so that those after it are saved.",
      "It can then never be saved itself. It needs the admin token."
    })
final class SkipCommand extends Subcommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "ID", arity = "0..1", description = "The exposure's id.")
  private Optional<Long> exposure = Optional.empty();

  @Option(
      names = "--watcher",
      paramLabel = "HOST:FOLDER",
      description =
          "In place of an exposure, give up the chips of a watcher that is away, until it is back.")
  private Optional<String> watcher = Optional.empty();

  @Option(
      names = "--previous",
      paramLabel = "ID",
      description = "The exposure that it would have followed, if that is not its id less one.")
  private Optional<Long> previous = Optional.empty();

  @Option(names = "--cancel", description = "Take the order back, if no later exposure is saved.")
  private boolean cancel;

  @Override
  public Integer call() throws InterruptedException {
    if (watcher.isEmpty()) {
      skip(exposure.orElseThrow(() -> new BadInput("give an exposure's id, or --watcher")));
      return 0;
    }
    BadInput.require(
        exposure.isEmpty() && previous.isEmpty() && !cancel,
        "--watcher takes no id, --previous or --cancel; to take it back, start the watcher");
    cluster.order("/v1/admin/skip-watcher?folder=" + URLEncoder.encode(watcher.get(), UTF_8));
    out().printf("No deadline waits for the watcher of %s until it is back.%n", watcher.get());
    return 0;
  }

  private void skip(long id) throws InterruptedException {
    JsonNode answer =
        cluster.order(
            "/v1/admin/skip/%s?cancel=%s%s"
                .formatted(id, cancel, previous.map(it -> "&previous=" + it).orElse("")));
    long follows = answer.required("follows").asLong();
    long lastSaved = answer.required("lastSaved").asLong();
    if (cancel) {
      out()
          .printf(
              lastSaved > id
                  ? "Exposure %s can no longer be saved, since a later one is.%n"
                  : "Exposure %s is not skipped.%n",
              id);
    } else if (follows > lastSaved) {
      out()
          .printf(
              "Exposure %1$s is skipped. The next now waits for exposure %2$s, and the last saved"
                  + " is %3$s. If %1$s was to follow another, say so with --previous.%n",
              id, follows, lastSaved);
    } else {
      out().printf("Exposure %s is skipped.%n", id);
    }
  }
}
