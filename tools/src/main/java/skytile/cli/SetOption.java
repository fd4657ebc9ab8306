package skytile.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** Settings for all of a cluster's nodes. */
final class SetOption {
  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "A setting for every node, such as tile-order, match-radius-arcsec, replicas,"
              + " max-backlog-exposures or kafka. All are in docs/reference/settings.md.")
  Map<String, String> values = new LinkedHashMap<>();
}
