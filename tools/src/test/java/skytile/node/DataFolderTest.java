package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.deployment.ClusterFolder;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;

class DataFolderTest {
  @TempDir Path dir;

  @Test
  void aFolderServesOnlyTheNodeThatFirstUsedIt() throws IOException {
    List<Settings> cluster = clusterSharingOneFolder();
    DataFolder.open(cluster.get(0)).close();
    assertThatThrownBy(() -> DataFolder.open(cluster.get(1)))
        .hasMessageContaining("belongs to node 0, not 1");
    assertThatThrownBy(() -> DataFolder.open(clusterSharingOneFolder().get(0)))
        .hasMessageContaining("belongs to cluster " + cluster.get(0).get(Setting.CLUSTER_ID));
    try (var _ = DataFolder.open(cluster.get(0))) {
      assertThatThrownBy(() -> DataFolder.open(cluster.get(0))).hasMessageContaining("in use");
    }
  }

  @Test
  void aLaterFormatIsRefused() throws IOException {
    Settings node = clusterSharingOneFolder().get(0);
    Files.createFile(
        Files.createDirectories(node.path(Setting.DATA_DIR))
            .resolve("skytile-format-9-cluster-" + node.get(Setting.CLUSTER_ID) + "-node-0"));
    assertThatThrownBy(() -> DataFolder.open(node))
        .hasMessageContaining("format 9, and this release reads formats 1 to 8");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void aFolderOfAnEarlierFormatOpensAndIsClosedToItsOldRelease(int format) throws IOException {
    Settings node = clusterSharingOneFolder().get(0);
    Path root = Files.createDirectories(node.path(Setting.DATA_DIR));
    String owner = "-cluster-" + node.get(Setting.CLUSTER_ID) + "-node-0";
    Files.createFile(root.resolve("skytile-format-" + format + owner));
    DataFolder.open(node).close();
    assertThat(root.resolve("skytile-format-8" + owner)).exists();
  }

  private List<Settings> clusterSharingOneFolder() {
    return new ClusterFolder(dir)
        .draft(
            List.of(new Address("127.0.0.1", 7400), new Address("127.0.0.1", 7410)),
            Map.of("data-dir", dir.resolve("data").toString()));
  }
}
