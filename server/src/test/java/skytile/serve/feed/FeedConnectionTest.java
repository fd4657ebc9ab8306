package skytile.serve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.client.Endpoints;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.cluster.security.Tls;
import skytile.cluster.security.Tokens;
import skytile.publish.feed.FeedNews;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.HttpServer;

class FeedConnectionTest {
  /** The server has no routes, and its certificate names the first address alone. */
  @ParameterizedTest
  @CsvSource({"127.0.0.1, it has no such feed", "127.0.0.2, No subject alternative names matching"})
  void aTrustedCertificateCountsOnlyForTheHostsThatItNames(
      String host, String outcome, @TempDir Path folder) throws Exception {
    NodeIdentity identity = Authority.create(folder).issue(0, List.of(), folder);
    SslContext https = Tls.https(identity.certificate(), identity.key());
    try (HttpServer server =
        new HttpServer(
            new InetSocketAddress(host, 0),
            Optional.of(_ -> https),
            Tokens.create(folder),
            List.of(),
            Map::of,
            HttpLimits.DEFAULT)) {
      URI url = URI.create("https://" + host + ":" + server.port());
      FeedConnection connection =
          new FeedConnection(
              url, new Endpoints(List.of(url), Optional.empty(), Optional.of(identity.ca())).tls());

      assertThat(connection.news(new FeedNews.Poll(0, 0, 0, true)))
          .failsWithin(Duration.ofSeconds(30))
          .withThrowableThat()
          .withMessageContaining(outcome);
      connection.close();
    }
  }
}
