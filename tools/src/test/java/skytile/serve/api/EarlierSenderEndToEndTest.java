package skytile.serve.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.TestCluster;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;

@Timeout(300)
class EarlierSenderEndToEndTest {
  private static final String JAVA = "Java-http-client/25";
  private static final String OWN_MARKER = "skytile exposure";

  @Test
  void anEarlierIngestIsRefusedAndOtherProgramsAreNot(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder.resolve("cluster"), 1)) {
      assertRefused(put(cluster, JAVA, OWN_MARKER), 409, "Upgrade it");
      assertThat(put(cluster, "skytile", OWN_MARKER).status()).isEqualTo(201);
      assertThat(put(cluster, JAVA, "another writer's").status()).isEqualTo(200);
    }
  }

  private static Answer put(TestCluster cluster, String agent, String marker) throws IOException {
    return RawClient.send(
        SmallSurvey.port(cluster, 0),
        "PUT /v1/exposures/1?mjd=61409&band=r",
        table(marker),
        "Content-Type: application/avro",
        "User-Agent: " + agent,
        "Authorization: Bearer " + cluster.local().ingestToken());
  }

  private static byte[] table(String marker) throws IOException {
    Schema row =
        SchemaBuilder.record("skytile.Row")
            .fields()
            .requiredInt("chip")
            .requiredInt("source")
            .requiredDouble("ra")
            .requiredDouble("dec")
            .requiredFloat("flux")
            .requiredFloat("fluxErr")
            .requiredInt("flags")
            .endRecord();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (var file = new DataFileWriter<>(new GenericDatumWriter<>())) {
      file.create(row, out, marker.getBytes(US_ASCII));
    }
    return out.toByteArray();
  }
}
