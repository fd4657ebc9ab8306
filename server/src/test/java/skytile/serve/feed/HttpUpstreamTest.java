package skytile.serve.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.save.ledger.Lineage;
import skytile.store.replica.ShardPages;
import skytile.world.FolderDisk;

class HttpUpstreamTest {
  /** Half of the time for which a preferred upstream may hold a page. */
  private static final int PATIENCE_MILLIS = 30_000;

  @Test
  void aPageThatAFrozenUpstreamHoldsIsAskedOfTheNext(@TempDir Path folder) throws Exception {
    HttpUpstream upstream =
        new HttpUpstream(List.of(), SSLContext.getDefault(), new FolderDisk(folder));
    try (ServerSocket frozen = listen();
        ServerSocket next = listen()) {
      upstream.prefer(url(frozen));
      var _ =
          upstream
              .pages(_ -> completedFuture(Lineage.NONE))
              .visits(new ShardPages.CopyVisits(7, 9, 1, 100));
      try (Socket held = frozen.accept()) {
        String request = requestLine(held);
        upstream.prefer(url(next));
        try (Socket again = next.accept()) {
          assertThat(requestLine(again)).isEqualTo(request).contains("visits/7");
        }
      }
    }
  }

  private static ServerSocket listen() throws IOException {
    ServerSocket server = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
    server.setSoTimeout(PATIENCE_MILLIS);
    return server;
  }

  private static Optional<String> url(ServerSocket server) {
    return Optional.of("http://127.0.0.1:" + server.getLocalPort());
  }

  private static String requestLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)).readLine();
  }
}
