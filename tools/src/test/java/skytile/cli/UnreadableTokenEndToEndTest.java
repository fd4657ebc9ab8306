package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.node.Health;
import skytile.node.TestCluster;

@Timeout(300)
class UnreadableTokenEndToEndTest {
  @TempDir Path dir;

  @Test
  void aNodeThatCannotReadItsIngestTokenSaysSo() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1);
        Client client = cluster.client()) {
      Path token = dir.resolve("node-0/secrets/ingest.token");
      Path aside = Files.move(token, dir.resolve("aside"));
      Reply ready = client.get(Health.READY, "*/*", Duration.ofSeconds(5));
      assertThat(ready.status()).isEqualTo(503);
      assertThat(ready.message()).contains("ingest.token");
      byte[] metrics = client.get("/metrics", "*/*", Duration.ofMinutes(1)).succeeded().body();
      assertThat(new String(metrics, StandardCharsets.UTF_8))
          .contains("\nskytile_uploads_refused 1");

      Files.move(aside, token);
      assertThat(client.get(Health.READY, "*/*", Duration.ofMinutes(1)).status()).isEqualTo(200);
    }
  }
}
