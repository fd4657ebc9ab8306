package skytile.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import kafka.server.KafkaRaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.bench.Bench;
import skytile.export.ParquetExport;
import skytile.node.settings.Address;
import skytile.node.settings.Settings;

class NodeJvmTest {
  @TempDir Path dir;

  @Test
  void aNodesClassPathHoldsNoBrokerAndNoTool() throws IOException, ClassNotFoundException {
    List<URL> entries = new ArrayList<>();
    for (String entry : ClassPath.ofNode().split(":", -1)) {
      entries.add(Path.of(entry).toUri().toURL());
    }
    try (var node =
        new URLClassLoader(entries.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      assertThat(node.loadClass("skytile.node.NodeMain")).isNotNull();
      for (Class<?> tool : List.of(KafkaRaftServer.class, Bench.class, ParquetExport.class)) {
        assertThat(node.findResource(tool.getName().replace('.', '/') + ".class")).isNull();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:7400 127.0.0.1:7410 127.0.0.1:7420, 16, true, true",
    "127.0.0.1:7400 127.0.0.1:7410 127.0.0.1:7420, 15, true, false",
    "127.0.0.1:7400 127.0.0.1:7410 127.0.0.1:7420, 64, false, false",
    "127.0.0.1:7400 localhost:7410 127.0.0.3:7400, 15, true, false",
    "203.0.113.1:7400 203.0.113.2:7400 203.0.113.3:7400, 6, true, true",
    "203.0.113.1:7400 203.0.113.2:7400 203.0.113.3:7400, 5, true, false"
  })
  void memoryIsTakenAtTheStartOnlyWhereAllOfTheMachinesNodesFit(
      String nodes, long freeGib, String warmUp, boolean taken) {
    List<Address> addresses = Arrays.stream(nodes.split(" ")).map(Address::parse).toList();
    Settings settings =
        new ClusterFolder(dir).draft(addresses, Map.of("warm-up", warmUp)).getFirst();
    assertThat(NodeJvm.command(settings, List.of(), freeGib << 30))
        .filteredOn(List.of("-XX:+AlwaysPreTouch", "-Dskytile.claim-memory=true")::contains)
        .hasSize(taken ? 2 : 0);
  }
}
