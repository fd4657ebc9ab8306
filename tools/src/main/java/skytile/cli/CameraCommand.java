package skytile.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "camera",
    description = {
      "Declare the camera, so that no exposure is saved short by mistake, and chips can be sent one"
          + " by one.",
      "It replaces the last declaration, and needs the admin token. With no option, it prints that."
    })
final class CameraCommand extends Subcommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--chips",
      paramLabel = "LIST",
      description = "Its chips, such as 0-199 or 0-3,7.")
  private Optional<String> chips = Optional.empty();

  @Option(names = "--coverage", description = "Each exposure also waits for its coverage.")
  private boolean coverage;

  @Option(
      names = "--deadline",
      paramLabel = "SECONDS",
      description = "Save an exposure without its other chips once none has come for this long.")
  private Optional<Double> deadlineSeconds = Optional.empty();

  @Option(
      names = "--at-least",
      paramLabel = "N",
      description = "The chips that it needs for that. By default, all but a tenth or all but one.")
  private Optional<Integer> atLeast = Optional.empty();

  @Option(
      names = "--one-table",
      description = "A chip without rows in an exposure's single table was only quiet.")
  private boolean oneTable;

  @Option(names = "--remove", description = "Declare that the survey has no fixed camera.")
  private boolean remove;

  @Override
  public Integer call() throws InterruptedException {
    Map<String, String> given = new LinkedHashMap<>();
    chips.ifPresent(it -> given.put("chips", it));
    deadlineSeconds.ifPresent(it -> given.put("deadline", it.toString()));
    atLeast.ifPresent(it -> given.put("atLeast", it.toString()));
    Map.of("coverage", coverage, "oneTable", oneTable, "remove", remove).entrySet().stream()
        .filter(Map.Entry::getValue)
        .forEach(flag -> given.put(flag.getKey(), "true"));
    print(given.isEmpty() ? cluster.declared("camera") : cluster.declare("camera", given));
    return 0;
  }

  private void print(JsonNode camera) {
    if (camera.isNull()) {
      out().println("No camera is declared.");
      return;
    }
    out()
        .printf(
            "Each exposure needs the chips %s%s.%n",
            camera.path("chips").asText(),
            camera.path("coverage").asBoolean() ? ", and coverage" : "");
    if (camera.hasNonNull("deadlineSeconds")) {
      out()
          .printf(
              "With at least %s of them, it is saved once none has come for %s s.%n",
              camera.path("atLeast"), camera.path("deadlineSeconds"));
    }
    if (camera.path("oneTable").asBoolean()) {
      out().println("A chip without rows in a single table was only quiet.");
    }
  }
}
