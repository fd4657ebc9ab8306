package skytile.serve.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.filter.Watchlist;
import skytile.node.TestCluster;
import skytile.world.LongRun;

@LongRun
class FilterFloodEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void manyTinyBodiesThatUnpackToTheLargestWatchlistStopNothing(@TempDir Path dir)
      throws Exception {
    byte[] tiny = watchlistOfZeros();
    assertThat(tiny.length).isLessThan(16 << 10);
    try (TestCluster cluster = TestCluster.start(dir, 1);
        Client client = cluster.client();
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      URI alerts = client.endpoints().nodes().getFirst().resolve("/v1/alerts");
      HttpRequest post =
          HttpRequest.newBuilder(alerts)
              .timeout(PATIENCE)
              .header("Content-Type", "multipart/form-data; boundary=cut")
              .POST(HttpRequest.BodyPublishers.ofByteArray(tiny))
              .build();
      List<CompletableFuture<Integer>> statuses =
          Stream.generate(
                  () ->
                      http.sendAsync(post, HttpResponse.BodyHandlers.ofInputStream())
                          .thenApply(FilterFloodEndToEndTest::hangUp))
              .limit(100)
              .toList();
      byte[] rows = "ra,dec,flux,fluxErr\n1,2,3,4\n".getBytes(US_ASCII);
      assertThat(client.save(new Upload(1, 60_000, "r", "text/csv", rows), PATIENCE))
          .isInstanceOf(Outcome.Saved.class);
      assertThat(statuses.stream().map(CompletableFuture::join)).contains(200).isSubsetOf(200, 503);
      assertThat(client.status().lastSaved()).isEqualTo(1);
    }
  }

  private static int hangUp(HttpResponse<InputStream> response) {
    try (InputStream _ = response.body()) {
      return response.statusCode();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static byte[] watchlistOfZeros() throws IOException {
    Schema schema =
        SchemaBuilder.record("Target")
            .fields()
            .requiredDouble("ra")
            .requiredDouble("dec")
            .requiredDouble("radius")
            .endRecord();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.writeBytes(
        "--cut\r\nContent-Disposition: form-data; name=watchlist\r\n\r\n".getBytes(US_ASCII));
    try (DataFileWriter<Object> file = new DataFileWriter<>(new GenericDatumWriter<>())) {
      file.setCodec(CodecFactory.zstandardCodec(1)).setSyncInterval(8 << 20).create(schema, body);
      for (int row = 0; row < Watchlist.MAX_POSITIONS; row++) {
        file.appendEncoded(ByteBuffer.allocate(3 * Double.BYTES));
      }
    }
    body.writeBytes("\r\n--cut--\r\n".getBytes(US_ASCII));
    return body.toByteArray();
  }
}
