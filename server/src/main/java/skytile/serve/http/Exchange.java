package skytile.serve.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.limit.GroupAllowance;
import skytile.limit.Origin;
import skytile.world.Futures;

/**
 * One request and its answer, on the event loop. It is over once the answer is sent <em>and</em>
 * the body has ended: the rest of a refused body is read and dropped, because closing on a client
 * that is still sending resets the connection, and it would never see the refusal.
 */
final class Exchange implements Dispatcher.Client {
  /** After malformed framing nothing says where the request ends, so the client gets this long. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  /** Each time that so much more of a refused body has come, its client gets more time. */
  private static final int PROGRESS_BYTES = 1 << 20;

  private final HttpConnection.Server server;
  private final HttpConnection connection;
  private final ChannelHandlerContext context;
  private final HttpRequest request;
  private final Caller caller;
  private final RequestBody body;
  private final ChannelHandlerContext belowCodec;
  private boolean owesContinue;
  private boolean keepsAlive;
  private boolean isForAnyPage;
  private boolean malformed;
  private boolean bodyEnded;
  private boolean answered;
  private boolean sent;
  private long droppedBytes;

  Exchange(
      HttpConnection.Server server,
      HttpConnection connection,
      ChannelHandlerContext context,
      HttpRequest request) {
    this.server = server;
    this.connection = connection;
    this.context = context;
    this.request = request;
    Optional<Origin> group =
        Optional.ofNullable(request.headers().get("Authorization"))
            .flatMap(server.guests().groupOf())
            .map(GroupAllowance::origin);
    caller =
        new Caller(
            context, request.headers().getAll("X-Forwarded-For"), group, server.limits().stall());
    body =
        new RequestBody(
            caller, server.limits().silence(), () -> HttpConnection.onLoop(context, this::invite));
    belowCodec = context.pipeline().context(HttpServerCodec.class);
    owesContinue = HttpUtil.is100ContinueExpected(request);
    keepsAlive = HttpUtil.isKeepAlive(request) && request.protocolVersion().equals(HTTP_1_1);
  }

  void start() {
    try {
      if (request.decoderResult().isFailure()) {
        malformed = true;
        throw refusalOf(request.decoderResult().cause());
      }
      Call call = server.router().route(request, body);
      isForAnyPage = CrossOrigin.allows(call.route());
      server.dispatcher().start(call, this);
    } catch (RuntimeException refusal) {
      send(HttpError.of(refusal).response(), () -> {});
    }
  }

  void receive(HttpContent content) {
    if (content.decoderResult().isFailure()) {
      malformed = true;
      content.release();
      body.discard("the body's chunks are malformed or cut short");
    } else {
      droppedBytes += sent ? content.content().readableBytes() : 0;
      if (droppedBytes >= PROGRESS_BYTES) {
        droppedBytes = 0;
        connection.closeAfter(context, server.limits().idle());
      }
      bodyEnded = content instanceof LastHttpContent;
      body.add(content.content(), bodyEnded);
    }
  }

  void abandon() {
    body.discard("the client closed the connection");
    caller.gone().complete(null);
  }

  boolean hasRoom() {
    return bodyEnded || !body.isFull();
  }

  boolean holdsBody() {
    return !answered;
  }

  boolean isOver() {
    return sent && bodyEnded;
  }

  boolean keepsAlive() {
    return keepsAlive;
  }

  private void invite() {
    if (owesContinue) {
      owesContinue = false;
      var _ =
          context.writeAndFlush(new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    connection.advance(context);
  }

  @Override
  public CompletableFuture<Void> showedToken() {
    caller.showedToken();
    return moveTo(server.loops().withToken);
  }

  private CompletableFuture<Void> moveTo(EventLoopGroup loops) {
    return EventLoops.move(context.channel(), loops)
        .thenAccept(
            isOpen -> {
              if (!isOpen) {
                abandon(); // A connection that closes between two loops tells neither.
              }
            });
  }

  @Override
  public void admitted() {
    connection.markBusy(caller);
  }

  @Override
  public void answer(Response response, Runnable done) {
    switch (response) {
      case Response.Whole whole -> HttpConnection.onLoop(context, () -> send(whole, done));
      case Response.Later later -> {
        done.run();
        Futures.listen(
            later.answer(),
            whole -> answer(whole, () -> {}),
            failure -> answer(HttpError.of(failure).response(), () -> {}));
      }
      case Response.Pieces pieces -> {
        moveTo(server.loops().live).join();
        HttpConnection.onLoop(context, () -> sendHead(pieces, done));
      }
      case Response.Streamed streamed -> {
        moveTo(streamed.isLive() ? server.loops().live : server.loops().queries).join();
        HttpConnection.onLoop(context, () -> sendHead(streamed));
        ChunkedBody chunks = new ChunkedBody(belowCodec, caller, streamed.length());
        Futures.whenDone(
            chunks.closed(),
            () -> {
              connection.markIdle();
              done.run();
            });
        try {
          streamed.source().accept(chunks);
        } catch (RuntimeException failure) {
          HttpError _ = HttpError.of(failure);
          chunks.abort();
        }
      }
    }
  }

  private void discardBody() {
    body.discard("the request has been answered");
    answered = true;
    connection.charge(context);
  }

  private void dropBody() {
    discardBody();
    // A client that got no 100 Continue may or may not send its body, so close the connection.
    keepsAlive &= !malformed && (bodyEnded || !owesContinue);
    owesContinue = false;
    // There is room to read again.
    HttpConnection.onLoop(context, () -> connection.advance(context));
  }

  private void send(Response.Whole whole, Runnable done) {
    dropBody();
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HTTP_1_1,
            HttpResponseStatus.valueOf(whole.status()),
            Unpooled.wrappedBuffer(whole.body()));
    HttpUtil.setContentLength(response, whole.body().length);
    setHeaders(response, whole.contentType(), whole.headers());
    sendLast(response, done);
  }

  private void sendHead(Response.Pieces pieces, Runnable done) {
    dropBody();
    HttpResponse head = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setContentLength(head, pieces.length());
    setHeaders(head, pieces.contentType(), pieces.headers());
    var _ = context.write(head);
    sendFrom(0, pieces, done);
  }

  private void sendFrom(int offset, Response.Pieces pieces, Runnable done) {
    if (!context.channel().isActive()) {
      done.run();
    } else if (offset == pieces.length()) {
      sendLast(LastHttpContent.EMPTY_LAST_CONTENT, done);
    } else {
      Futures.listen(
          Futures.attempt(() -> pieces.pieceAt().apply(offset)),
          piece -> HttpConnection.onLoop(context, () -> sendPiece(offset, piece, pieces, done)),
          _ -> {
            caller.evict();
            done.run();
          });
    }
  }

  private void sendPiece(int offset, ByteBuffer piece, Response.Pieces pieces, Runnable done) {
    int next = offset + piece.remaining();
    caller.isAwaited(true);
    connection.closeAfter(context, server.limits().idle());
    context
        .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(piece)))
        .addListener(_ -> sendFrom(next, pieces, done));
  }

  private void sendLast(LastHttpContent response, Runnable done) {
    connection.markIdle();
    caller.isAwaited(true);
    connection.closeAfter(context, malformed ? LINGER : server.limits().idle());
    context
        .writeAndFlush(response)
        .addListener(
            write -> {
              done.run();
              sent = true;
              HttpConnection.onLoop(context, () -> connection.advance(context));
            });
  }

  private void sendHead(Response.Streamed streamed) {
    discardBody();
    keepsAlive = false;
    if (!request.protocolVersion().equals(HTTP_1_1)) {
      String why = "a stream needs HTTP/1.1, whose chunks tell a cut from an end";
      send(new HttpError(505, why).response(), () -> {});
      var _ = context.close();
      return;
    }
    HttpResponse head = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.OK);
    streamed
        .length()
        .ifPresentOrElse(
            bytes -> HttpUtil.setContentLength(head, bytes),
            () -> HttpUtil.setTransferEncodingChunked(head, true));
    // Asks a reverse proxy not to hold alerts back.
    head.headers().set("X-Accel-Buffering", "no");
    setHeaders(head, streamed.contentType(), streamed.headers());
    var _ = context.writeAndFlush(head);
    if (request.method().equals(HttpMethod.HEAD)) {
      var _ = context.close();
    }
    connection.advance(context);
  }

  private void setHeaders(HttpResponse response, String contentType, Map<String, String> own) {
    response
        .headers()
        .set("Content-Type", contentType)
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff");
    if (isForAnyPage) {
      CrossOrigin.HEADERS.forEach(response.headers()::set);
    }
    server.headers().get().forEach(response.headers()::set);
    own.forEach(response.headers()::set);
    HttpUtil.setKeepAlive(response, keepsAlive);
  }

  private static HttpError refusalOf(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          new HttpError(414, "the request line is past " + HttpLimits.MAX_LINE_BYTES + " bytes");
      case TooLongHttpHeaderException _ ->
          new HttpError(
              431,
              "the headers are past %s bytes or %s lines"
                  .formatted(HttpLimits.MAX_HEADER_BYTES, HttpLimits.MAX_HEADERS));
      default -> new HttpError(400, "the request is not valid HTTP/1.1: " + cause.getMessage());
    };
  }
}
