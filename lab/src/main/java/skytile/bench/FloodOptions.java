package skytile.bench;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** How floods are timed. */
public final class FloodOptions {
  @Parameters(
      paramLabel = "FLOOD",
      description = "Such as live-json, replay or cone. By default all.")
  List<String> floods = new ArrayList<>();

  @Option(
      names = "--clients",
      split = ",",
      paramLabel = "N",
      description = "Each flood is timed with each of these numbers of clients.")
  List<Integer> clients = new ArrayList<>(List.of(1, 300));

  @Option(names = "--exposures", paramLabel = "N", description = "How many to time in each flood.")
  int exposures = 7;

  @Option(
      names = "--lead",
      paramLabel = "SECONDS",
      description = "How long a flood runs before its first exposure.")
  double leadSeconds = 2;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description =
          "Multiplies the detections and objects of the ordinary field, the watchlists and the"
              + " catalogs.")
  double scale = 1;
}
