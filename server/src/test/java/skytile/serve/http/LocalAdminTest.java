package skytile.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.cluster.security.Tokens;
import skytile.limit.Limiter;

/** The admin routes of a mirror that serves plain HTTP to a network. */
@Timeout(60)
class LocalAdminTest {
  private record Answered(CompletableFuture<Response> response) implements Dispatcher.Client {
    @Override
    public CompletableFuture<Void> showedToken() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void admitted() {}

    @Override
    public void answer(Response given, Runnable done) {
      response.complete(given);
    }
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, 200", "::1, 200", "192.0.2.1, 403"})
  void theTokenIsTakenOnlyOverLoopback(String from, int status, @TempDir Path folder)
      throws Exception {
    Tokens tokens = Tokens.create(folder);
    EmbeddedChannel channel =
        new EmbeddedChannel(new ChannelInboundHandlerAdapter()) {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral(from), 1);
          }
        };
    Duration time = Duration.ofSeconds(1);
    Caller caller =
        new Caller(channel.pipeline().firstContext(), List.of("127.0.0.1"), Optional.empty(), time);
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/admin");
    request.headers().set("Authorization", "Bearer " + tokens.current(Tokens.Role.ADMIN));
    Route route =
        Route.get("/admin", _ -> Response.json(200, true)).needing(Route.Access.LOCAL_ADMIN);
    Answered client = new Answered(new CompletableFuture<>());
    try (Dispatcher dispatcher =
        new Dispatcher(tokens, HttpLimits.DEFAULT, new Limiter("tests", 1))) {
      dispatcher.start(
          new Router(List.of(route)).route(request, new RequestBody(caller, time, () -> {})),
          client);
      assertThat(((Response.Whole) client.response().get()).status()).isEqualTo(status);
    }
  }
}
