package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import skytile.node.settings.Settings;

/** Names one node's settings file. */
final class SettingsOption {
  @Option(
      names = "--settings",
      required = true,
      paramLabel = "FILE",
      description = "The node's settings, as 'cluster plan' wrote them.")
  private Path file = Path.of("");

  Settings read() throws IOException {
    return Settings.read(file);
  }
}
