package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.node.TestCluster;
import skytile.telescope.Uploads;
import skytile.world.LongRun;

@LongRun
@Timeout(600)
class UnevenZonesEndToEndTest {
  @Test
  void suchAClusterIsNotPlanned(@TempDir Path folder) {
    CommandRun plan = CommandRun.of("cluster plan --set zones=a,b,c,c,c s0 s1 s2 s3 s4", folder);

    assertThat(plan.status()).isNotZero();
    assertThat(plan.text()).contains("zone c would have 3 of the 5 votes");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void whatIsAcknowledgedOutlivesAnyOneSite(@TempDir Path folder) throws Exception {
    try (TestCluster cluster =
            TestCluster.startInUnevenZones(folder.resolve("cluster"), Map.of("memory-mib", "512"));
        Client client = cluster.client()) {
      assertThat(save(client, 1)).isInstanceOf(Outcome.Saved.class);
      cluster.kill(0);
      cluster.kill(1);
      assertThat(save(client, 2))
          .as("acknowledged by one of three sites")
          .isNotInstanceOf(Outcome.Saved.class);
    }
  }

  private static Outcome save(Client client, long id) throws InterruptedException {
    return client.save(Uploads.avro(Exposure.blank(id, 61_409, Band.R, 0)), Duration.ofMinutes(2));
  }
}
