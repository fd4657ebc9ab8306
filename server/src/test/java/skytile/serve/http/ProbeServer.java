package skytile.serve.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import skytile.cluster.security.Tokens;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** A server whose routes show what reached them. */
public final class ProbeServer implements AutoCloseable {
  static final int MAX_BODY_BYTES = 4 << 20;
  static final int LARGE_ANSWER_BYTES = 24 << 20;

  final BlockingQueue<ChunkedBody> streams = new LinkedBlockingQueue<>();
  final BlockingQueue<Caller> callers = new LinkedBlockingQueue<>();
  public final String ingestHeader;
  final String adminHeader;
  public final int port;
  private final HttpServer server;
  private final BodyReader bodies = new BodyReader(MAX_BODY_BYTES, MAX_BODY_BYTES);

  public ProbeServer(Path folder, HttpLimits limits, Route... more) throws IOException {
    Tokens tokens = Tokens.create(folder);
    ingestHeader = "Authorization: Bearer " + tokens.current(Tokens.Role.INGEST);
    adminHeader = "Authorization: Bearer " + tokens.current(Tokens.Role.ADMIN);
    List<Route> own =
        List.of(
            Route.get("/echo/{id}", ProbeServer::echo).taking("n", "x", "on"),
            Route.get("/vital", _ -> Response.json(200, true)).asVital(),
            Route.get("/large", _ -> Response.of("a/b", new byte[LARGE_ANSWER_BYTES])),
            Route.get(
                "/stream",
                call -> {
                  callers.add(call.caller());
                  return new Response.Streamed("a/b", Map.of(), streams::add);
                }),
            Route.get("/pieces/{good}", ProbeServer::pieces),
            Route.get(
                "/away",
                _ -> {
                  throw new Unavailable("no majority");
                }),
            Route.of("PUT", "/bytes", this::bytes).withBody().needing(Route.Access.INGEST),
            Route.of("POST", "/parts", this::parts).withBody());
    List<Route> routes = Stream.concat(own.stream(), Stream.of(more)).toList();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new HttpServer(address, Optional.empty(), tokens, routes, Map::of, limits);
    port = server.port();
  }

  private static Response echo(Call call) {
    Query query = call.query();
    return Response.json(
        200,
        List.of(
            call.pathWhole("id", 1, 99),
            query.whole("n", 0, 9),
            query.decimal("x", -90, 90),
            query.flag("on"),
            Double.NaN));
  }

  /** The ten digits, a piece each, of which only the first so many can be read. */
  private static Response pieces(Call call) {
    long good = call.pathWhole("good", 0, 10);
    return new Response.Pieces(
        "a/b",
        Map.of(),
        10,
        offset ->
            offset < good
                ? CompletableFuture.supplyAsync(
                    () -> ByteBuffer.wrap(new byte[] {(byte) ('0' + offset)}))
                : Futures.unavailable("the disk fails"));
  }

  private Response bytes(Call call) {
    try (BodyReader.Body upload = bodies.open(call, 0)) {
      return Response.of("a/b", upload.bytes());
    }
  }

  private Response parts(Call call) {
    try (BodyReader.Body upload = bodies.open(call, 0)) {
      return Response.of("a/b", Bodies.multipart(upload.parts(8)));
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
