package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalCluster;

/** Names the folder that a cluster was set up in. */
final class FolderOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path dir = Path.of("");

  ClusterFolder get() {
    return new ClusterFolder(dir);
  }

  LocalCluster local() throws IOException {
    return LocalCluster.open(dir, LocalCluster.Lifetime.UNLIMITED);
  }
}
