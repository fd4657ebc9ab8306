package skytile.serve.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.node.TestCluster;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;
import skytile.table.input.UploadReader;
import skytile.world.Await;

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

  @Test
  void chipsOfRelease50WaitForItsUpgradeOnlyBesideOwnFluxesThatAreConverted(@TempDir Path folder)
      throws Exception {
    Path home = folder.resolve("cluster");
    try (TestCluster cluster = TestCluster.start(home, 1);
        Client client = cluster.client()) {
      CommandRun.succeeding(home, "camera", "--chips=0-1");
      CommandRun.succeeding(home, "columns", "add", "tFlux:float");
      CommandRun.succeeding(home, "units", "flux=nJy");
      var worker = sendChip(client, 1, Upload.CSV, csv("tFlux"));
      assertThat(putAsRelease50(cluster, 1).status()).isIn(200, 201);
      assertThat(worker.join()).isInstanceOf(Outcome.Saved.class);

      CommandRun.succeeding(home, "camera", "--chips=0-1", "--deadline=600");
      worker = sendChip(client, 2, Upload.CSV, csv("tFlux[uJy]"));
      assertRefused(putAsRelease50(cluster, 2), 503, "chips 0 come from a skytile before");
      CommandRun.succeeding(home, "camera", "--chips=0-1", "--deadline=0.1");
      Await.until(
          "the deadline is long past",
          () -> client.status().json().path("waiting").path(0).path("seconds").asDouble() > 3);
      assertThat(client.status().json().path("waiting").toString()).contains("Upgrade it");
      assertThat(client.status().lastSaved()).isEqualTo(1);

      var upgraded = sendChip(client, 2, Upload.AVRO, ownTable());
      assertThat(List.of(upgraded.join(), worker.join()))
          .hasOnlyElementsOfType(Outcome.Saved.class);
    }
  }

  private static byte[] csv(String ownTitle) {
    return "ra,dec,flux,fluxErr,%s\n1,1,1,1,7\n".formatted(ownTitle).getBytes(US_ASCII);
  }

  /** Chip 0, as any release's watcher writes it. */
  private static byte[] ownTable() {
    List<Column> columns = List.of(new Column("tFlux", Column.Type.FLOAT, false));
    var part =
        new UploadReader.Part(OptionalInt.of(0), UploadFormat.CSV, ByteBuffer.wrap(csv("tFlux")));
    Heading any = new Heading(1, 61_409, Band.R, List.of());
    Exposure rows = UploadReader.read(any, List.of(part), Optional.empty(), columns, 10).whole();
    return ExposureWriter.write(UploadFormat.AVRO, rows, columns, 0, rows.size());
  }

  /** A table in CSV is chip 1, and the other is chip 0. */
  private static CompletableFuture<Outcome> sendChip(
      Client client, int id, String type, byte[] table) {
    Upload upload =
        new Upload(id, 61_409 + id, "r", type, table).ofChips(type.equals(Upload.CSV) ? "1" : "0");
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return client.save(upload, Duration.ofMinutes(2));
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private static Answer putAsRelease50(TestCluster cluster, int id) throws IOException {
    return RawClient.send(
        SmallSurvey.port(cluster, 0),
        "PUT /v1/exposures/%s/chips/0?mjd=%s&band=r".formatted(id, 61_409 + id),
        ownTable(),
        "Content-Type: application/avro",
        "User-Agent: skytile",
        "Authorization: Bearer " + cluster.local().ingestToken());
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
