package skytile.serve.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cluster.Charter;
import skytile.exposure.HistoryDigest;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.LastSaved;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.wire.Envelope;
import skytile.world.FolderDisk;
import skytile.world.Unavailable;

/** The cluster has saved two exposures. A stale upstream has six of another history. */
class PresentHistoryTest {
  private static final int PRESENT = 1;
  private static final int GIVEN_UP = 2;
  private static final int SAVED = 2;

  /** One without a word has no quorum to ask, and one without addresses is a mirror. */
  private record Sender(
      int history, long last, Optional<QuorumContact> word, List<String> addresses) {
    Optional<Record> answer(String path) {
      if (path.endsWith("/saved")) {
        return word.map(_ -> new LastSaved(SAVED, Optional.empty(), 0, 0));
      }
      if (path.endsWith("/news")) {
        Charter charter = new Charter(6, 1, 4, 1);
        FeedNews.Waits waits = new FeedNews.Waits(List.of(), 0);
        return Optional.of(
            new FeedNews(
                charter,
                addresses,
                word,
                0,
                last,
                List.of(),
                waits,
                List.of(),
                1,
                0,
                Optional.empty(),
                Optional.empty()));
      }
      long id = Long.parseLong(path.substring(path.lastIndexOf('/') + 1));
      return Optional.of(
          new FeedRoutes.DigestAsOf(Optional.of(digest(history, id)).filter(_ -> id <= last)));
    }
  }

  private static final Sender NODE = new Sender(PRESENT, SAVED, word(PRESENT, 1), List.of("a:1"));

  private final List<HttpServer> servers = new ArrayList<>();
  @TempDir Path folder;

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void anUpstreamThatIsBehindIsNotOverruledByALaterOne() throws Exception {
    assertTellsThePresent(judge(NODE, new Sender(GIVEN_UP, 6, Optional.empty(), List.of())));
  }

  @Test
  void aMirrorOrANodeThatReachesNoQuorumIsPassedOver() throws Exception {
    assertTellsThePresent(
        judge(
            new Sender(GIVEN_UP, 6, Optional.empty(), List.of()),
            new Sender(GIVEN_UP, 6, Optional.empty(), List.of("b:1")),
            NODE));
  }

  @Test
  void aMirrorThatFollowsTheClusterCountsAsFarAsTheClusterHasCome() throws Exception {
    assertTellsThePresent(judge(new Sender(PRESENT, 6, word(PRESENT, 1000), List.of())));
  }

  @Test
  void withOnlyStaleMirrorsThereIsNoJudge() {
    assertThatThrownBy(
            () ->
                judge(
                    new Sender(GIVEN_UP, 6, word(PRESENT, 1000), List.of()),
                    new Sender(GIVEN_UP, 6, word(GIVEN_UP, 60_000), List.of())))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("does not hold what the cluster has now");
  }

  private static void assertTellsThePresent(PresentHistory judge) {
    assertThat(judge.digestAsOf(SAVED)).contains(digest(PRESENT, SAVED));
    assertThat(judge.digestAsOf(SAVED + 1)).isEmpty();
  }

  private PresentHistory judge(Sender... senders) throws Exception {
    List<URI> urls = new ArrayList<>();
    for (Sender sender : senders) {
      InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
      HttpServer server = HttpServer.create(address, 0, "/", call -> serve(sender, call));
      servers.add(server);
      server.start();
      urls.add(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    }
    return PresentHistory.among(
        new HttpUpstream(urls, SSLContext.getDefault(), new FolderDisk(folder)));
  }

  private static void serve(Sender sender, HttpExchange call) throws IOException {
    try (call) {
      Optional<byte[]> body = sender.answer(call.getRequestURI().getPath()).map(Envelope::encode);
      call.sendResponseHeaders(body.isPresent() ? 200 : 503, 0);
      call.getResponseBody().write(body.orElse(new byte[0]));
    }
  }

  private static Optional<QuorumContact> word(int history, long ageMillis) {
    return Optional.of(new QuorumContact(Lineage.of(SAVED, digest(history, SAVED)), ageMillis));
  }

  private static HistoryDigest digest(int history, long id) {
    return new HistoryDigest(history, id);
  }
}
