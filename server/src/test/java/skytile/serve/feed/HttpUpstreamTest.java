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
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.HistoryDigest;
import skytile.publish.feed.LastSaved;
import skytile.save.ledger.Lineage;
import skytile.serve.backup.BackupRoutes;
import skytile.store.replica.ShardPages;
import skytile.wire.Envelope;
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
      upstream.prefer(List.of(url(frozen)), List.of());
      var _ =
          upstream
              .pages(_ -> completedFuture(Lineage.NONE))
              .visits(new ShardPages.CopyVisits(7, 9, 1, 100));
      try (Socket held = frozen.accept()) {
        String request = requestLine(held);
        upstream.prefer(List.of(url(next)), List.of());
        try (Socket again = next.accept()) {
          assertThat(requestLine(again)).isEqualTo(request).contains("visits/7");
        }
      }
    }
  }

  /** The first has good news all along, and so stays preferred. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nContent-Length: 99999\r\n\r\nthe first drops",
        "HTTP/1.1 503 Behind\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
      })
  void aCopyLeavesAnUpstreamThatTricklesOrLacksTheData(String answer, @TempDir Path folder)
      throws Exception {
    HttpUpstream upstream =
        new HttpUpstream(List.of(), SSLContext.getDefault(), new FolderDisk(folder));
    HistoryDigest history = new HistoryDigest(1, 2);
    Lineage asOf = Lineage.of(9, history);
    var pages = upstream.pages(_ -> completedFuture(asOf));
    var page = new BackupRoutes.Visits(history, new ShardPages.VisitPage(asOf, List.of()));
    try (ServerSocket useless = listen();
        ServerSocket sound = listen()) {
      upstream.prefer(List.of(url(useless)), List.of(url(sound)));
      var first = pages.visits(new ShardPages.CopyVisits(7, 9, 1, 100));
      try (Socket held = useless.accept()) {
        assertThat(requestLine(held)).contains("visits/7");
        held.getOutputStream().write(answer.getBytes(US_ASCII));
        answer(sound, page);
        assertThat(first).succeedsWithin(Duration.ofMillis(PATIENCE_MILLIS));
      }

      upstream.prefer(List.of(url(useless)), List.of(url(sound)));
      var second = pages.visits(new ShardPages.CopyVisits(8, 9, 1, 100));
      answer(sound, page);
      assertThat(second).succeedsWithin(Duration.ofMillis(PATIENCE_MILLIS));
    }
  }

  /** Two mirrors that each ask only the other would wait for each other without end. */
  @Test
  void aQuestionThatASiblingHoldsIsAlsoAskedOfTheCluster(@TempDir Path folder) throws Exception {
    HttpUpstream upstream =
        new HttpUpstream(List.of(), SSLContext.getDefault(), new FolderDisk(folder));
    try (ServerSocket sibling = listen();
        ServerSocket cluster = listen()) {
      upstream.prefer(List.of(url(sibling), url(cluster)), List.of());
      CompletableFuture<Long> saved = upstream.lastSaved().thenApply(LastSaved::exposureId);
      answer(cluster, new LastSaved(42, Optional.empty(), 0, 0));

      assertThat(saved).succeedsWithin(Duration.ofMillis(PATIENCE_MILLIS)).isEqualTo(42L);
    }
  }

  private static void answer(ServerSocket server, Record value) throws IOException {
    try (Socket socket = server.accept()) {
      assertThat(requestLine(socket)).startsWith("GET");
      byte[] body = Envelope.encode(value);
      String head = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: " + body.length;
      socket.getOutputStream().write((head + "\r\n\r\n").getBytes(US_ASCII));
      socket.getOutputStream().write(body);
    }
  }

  private static ServerSocket listen() throws IOException {
    ServerSocket server = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
    server.setSoTimeout(PATIENCE_MILLIS);
    return server;
  }

  private static String url(ServerSocket server) {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  private static String requestLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)).readLine();
  }
}
