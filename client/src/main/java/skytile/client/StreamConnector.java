package skytile.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import skytile.world.BadInput;

/** Makes one subscription's requests. Safe for any number of threads. */
record StreamConnector(
    HttpClient http,
    UntrustedNodes untrusted,
    NodeWatch watch,
    Subscription subscription,
    Optional<String> groupToken) {
  /** One answer that has begun. */
  record Opened(HttpHeaders headers, WatchedInput body, Container container)
      implements BlockSource {
    @Override
    public Schema alertSchema() {
      return container.alertSchema();
    }

    @Override
    public List<StreamEvent> nextBlock() throws IOException {
      List<StreamEvent> block = container.nextBlock();
      if (block.isEmpty()) {
        throw new IOException("it ended before its last mark, as it may behind a proxy");
      }
      return block;
    }

    @Override
    public void close() {
      body.close();
    }
  }

  /** The survey has yet to reach the position, as after a restore. */
  static final class SurveyBehind extends IOException {
    SurveyBehind(String message) {
      super(message);
    }
  }

  /** Empty for a node of release 4.1. */
  static String timelineIn(HttpHeaders head) {
    return head.firstValue("Skytile-Timeline").orElse("");
  }

  /**
   * Asks for a stream.
   *
   * @param onHead hears the headers of a 200, even if the body is then cut at once
   * @throws BadInput if the node refuses, and any other would too
   */
  Opened open(URI node, String target, Consumer<HttpHeaders> onHead)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = NodeRequests.to(http, node, target);
    groupToken
        .filter(_ -> !TokenGuard.crossesANetworkInTheClear(node))
        .ifPresent(token -> request.header("Authorization", "Bearer " + token));
    subscription
        .body()
        .ifPresent(
            multipart ->
                request
                    .header("Content-Type", multipart.contentType())
                    .POST(HttpRequest.BodyPublishers.ofByteArray(multipart.bytes())));
    if (subscription.uploadTime().isPositive()) {
      // Only a node that has just answered is given the time for an upload.
      ping(node, subscription.silence());
    }
    HttpResponse<InputStream> response =
        await(
            request.build(),
            HttpResponse.BodyHandlers.ofInputStream(),
            subscription.silence().plus(subscription.uploadTime()));
    untrusted.replied();
    WatchedInput body = new WatchedInput(response.body(), subscription.silence(), watch);
    try {
      if (response.statusCode() != 200) {
        Reply reply =
            new Reply(node, response.statusCode(), response.headers(), body.readAllBytes());
        if (reply.isFinal() && reply.status() != 429 && !isTooOldForItsDigest(reply)) {
          throw new BadInput(reply.message());
        }
        if (reply.headers().firstValue("Skytile-Behind").isPresent()) {
          throw new SurveyBehind(reply.message());
        }
        throw new IOException(reply.status() + " " + reply.message());
      }
      onHead.accept(response.headers());
      return new Opened(response.headers(), body, new Container(body));
    } catch (IOException | RuntimeException failure) {
      body.close();
      throw failure;
    }
  }

  /** A mirror of release 5.0 refuses a sound digest that names catalogues, and others take it. */
  private static boolean isTooOldForItsDigest(Reply reply) {
    return reply.status() == 400
        && reply.message().matches("digest '\\d+-\\p{XDigit}{32}\\.\\p{XDigit}{16}' is not one .*");
  }

  /** How long the node takes to answer the least request. Its connection is kept for the next. */
  Duration ping(URI node, Duration limit) throws IOException, InterruptedException {
    HttpRequest request = NodeRequests.to(http, node, "/healthz").build();
    long startNanos = System.nanoTime();
    await(request, HttpResponse.BodyHandlers.discarding(), limit);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** A request's own timeout will not do: from JDK 26 on, it bounds a streamed body too. */
  private <T> HttpResponse<T> await(
      HttpRequest request, HttpResponse.BodyHandler<T> body, Duration limit)
      throws IOException, InterruptedException {
    var response = http.sendAsync(request, body);
    long sinceNanos = System.nanoTime();
    try {
      do {
        try {
          return response.get(NodeWatch.POLL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          // It is time to look at the node again.
        }
      } while (System.nanoTime() - sinceNanos < limit.toNanos()
          && !watch.callsForAMove(sinceNanos));
      response.cancel(true);
      throw new IOException("it did not answer in time");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      response.cancel(true);
      throw e;
    }
  }
}
