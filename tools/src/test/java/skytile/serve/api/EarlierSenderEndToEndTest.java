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

  @Test
  void anIngestOfRelease3IsRefusedOnceItWouldDropValues(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder.resolve("cluster"), 1)) {
      assertThat(put(cluster, 1, JAVA).status()).isEqualTo(201);
      Answer declared =
          RawClient.send(
              SmallSurvey.port(cluster, 0),
              "POST /v1/admin/columns?add=reliability:float",
              new byte[0],
              "Authorization: Bearer " + cluster.local().adminToken());
      assertThat(declared.status()).isEqualTo(200);
      for (int id = 2; id <= 3; id++) {
        assertRefused(put(cluster, id, JAVA), 409, "Upgrade it");
        assertThat(put(cluster, id, "curl/8").status()).isEqualTo(201);
      }
      for (int id = 1; id <= 3; id++) {
        assertThat(put(cluster, id, JAVA).status()).isEqualTo(200);
      }
    }
  }

  private static Answer put(TestCluster cluster, int id, String agent) throws IOException {
    return RawClient.send(
        SmallSurvey.port(cluster, 0),
        "PUT /v1/exposures/" + id + "?mjd=61409&band=r",
        tableOfRelease3(),
        "Content-Type: application/avro",
        "User-Agent: " + agent,
        "Authorization: Bearer " + cluster.local().ingestToken());
  }

  private static byte[] tableOfRelease3() throws IOException {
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
      file.create(row, out, "skytile exposure".getBytes(US_ASCII));
    }
    return out.toByteArray();
  }
}
