package skytile.bench;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skytile.world.BadInput;

/** How failovers are timed. */
public final class FailoverOptions {
  @Option(names = "--exposures", paramLabel = "N", description = "How many to send and time.")
  int exposures = 12;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies the detections and objects of the crowded field.")
  double scale = 1;

  @Option(
      names = "--on",
      split = ",",
      paramLabel = "NODE",
      description =
          "The nodes that get subscribers, by their place among the URLs. By default all.")
  List<Integer> on = new ArrayList<>();

  @Option(names = "--light", description = "Subscribe to alerts without their histories.")
  boolean light;

  @Option(
      names = "--python",
      paramLabel = "FILE",
      description =
          "A Python with pyarrow, which then subscribes too. Run this in the repository's root.")
  @Nullable Path python;

  @Option(
      names = "--kill",
      paramLabel = "leader|other",
      description = "Kill a local node in every second exposure, each time a little later.")
  BenchOptions.@Nullable Victim kill;

  @Option(names = "--pause", paramLabel = "leader|other", description = "The same, but freeze it.")
  BenchOptions.@Nullable Victim pause;

  @Option(
      names = "--kafka",
      description =
          "Time Kafka's consumers in the ordinary field, and fail past the manual's pauses.")
  public boolean kafka;

  Optional<BenchOptions.Victim> victim() {
    return Optional.ofNullable(kill == null ? pause : kill);
  }

  void check(int nodes, boolean isLocal) {
    BadInput.require(victim().isEmpty() || isLocal, "--kill and --pause need --dir");
    BadInput.require(kill == null || pause == null, "give --kill or --pause, not both");
    BadInput.require(exposures >= 2, "--exposures must be at least 2");
    BadInput.require(scale >= 0.001 && scale <= 3, "--scale must be from 0.001 to 3");
    BadInput.require(
        on.stream().allMatch(node -> node >= 0 && node < nodes),
        "--on takes nodes from 0 to " + (nodes - 1));
  }
}
