package skytile.serve.feed;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import skytile.mirror.feed.FeedSources;
import skytile.mirror.feed.FeedSources.Ending;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.FileHead;
import skytile.publish.feed.SliceRange;
import skytile.save.ledger.Outlook;
import skytile.wire.Envelope;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.Urls;

/**
 * One HTTP/1.1 connection to an upstream's feed, with pipelined requests. A pooling client would
 * not do, since the mirror chooses the connection for each slice. Any thread may call, and one
 * event loop owns the state. A connection that the upstream closed is made again at the next
 * request.
 */
final class FeedConnection implements FeedSources.Connection {
  /** Several, so that connections are decrypted at once. */
  private static final EventLoopGroup LOOPS =
      new MultiThreadIoEventLoopGroup(
          Runtime.getRuntime().availableProcessors(),
          new DefaultThreadFactory("upstream-loop", true),
          NioIoHandler.newFactory());

  private static final int READ_BYTES = 256 << 10;
  private static final int MAX_NEWS_BYTES = 16 << 20;
  private static final int QUOTED_CHARACTERS = 300;

  private final URI upstream;
  private final SSLContext tls;
  private final EventLoop loop = LOOPS.next();
  private @Nullable Socket socket;
  private volatile Outlook lastOutlook = Outlook.EARLIER;

  FeedConnection(URI upstream, SSLContext tls) {
    this.upstream = upstream;
    this.tls = tls;
  }

  @Override
  public CompletableFuture<FeedNews> news(FeedNews.Poll poll) {
    Outlook known = lastOutlook;
    return get(
        "/news?held=%s&after=%s&waitsAfter=%s&atOnce=%s"
            .formatted(poll.held(), poll.after(), poll.waitsAfter(), poll.atOnce()),
        Map.of(FeedRoutes.KNOWN_OUTLOOK, known.mark()),
        null,
        (head, body) ->
            switch (head.status().code()) {
              case 200 -> {
                FeedNews news =
                    open(FeedNews.class, body)
                        .requireServedRelease()
                        .with(it -> it.completedBy(known));
                lastOutlook = news.outlook().orElse(known);
                yield news;
              }
              case 404 ->
                  throw new Unavailable(
                      "it has no such feed, and may run a release before 4.1: "
                          + refusal(head, body).getMessage());
              default -> throw refusal(head, body);
            });
  }

  @Override
  public CompletableFuture<Ending> slices(SliceRange range, FeedSources.Receiver receiver) {
    return get(
        SliceRoute.target(range),
        Map.of(),
        receiver,
        (head, body) ->
            switch (head.status().code()) {
              case 200 -> new Ending.Sent();
              case SliceRoute.NOT_YET -> new Ending.NotYet();
              case SliceRoute.GONE ->
                  new Ending.Gone(Long.parseLong(head.headers().get(SliceRoute.GONE_THROUGH)));
              default -> throw refusal(head, body);
            });
  }

  private static <T> T open(Class<T> type, byte[] bytes) {
    return Envelope.decode(type, bytes, "the feed")
        .orElseThrow(() -> new Unavailable("its answer is not a feed, or fails its checksum"));
  }

  private static Unavailable refusal(HttpResponse head, byte[] body) {
    return new Unavailable(
        "it answers %s %s"
            .formatted(
                head.status().code(),
                new String(body, 0, Math.min(body.length, QUOTED_CHARACTERS), UTF_8)));
  }

  private <T> CompletableFuture<T> get(
      String target,
      Map<String, Object> headers,
      FeedSources.@Nullable Receiver receiver,
      BiFunction<HttpResponse, byte[], T> read) {
    URI url = Urls.below(upstream, FeedRoutes.PATH + target);
    HttpRequest request =
        new DefaultFullHttpRequest(
            HTTP_1_1, HttpMethod.GET, url.getRawPath() + "?" + url.getRawQuery());
    request.headers().set("Host", url.getRawAuthority());
    headers.forEach(request.headers()::set);
    Answer<T> answer = new Answer<>(request, receiver, read);
    loop.execute(
        () -> {
          if (socket == null || socket.isClosed) {
            socket = new Socket();
            socket.connect();
          }
          socket.send(answer);
        });
    return answer.result;
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          if (socket != null) {
            socket.fail(new Unavailable("the connection is closed"));
          }
        });
  }

  /** A request and its answer. The body goes to the receiver if it is a 200's, and else is kept. */
  private static final class Answer<T> {
    final HttpRequest request;
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final BiFunction<HttpResponse, byte[], T> read;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private FeedSources.@Nullable Receiver receiver;
    private @Nullable HttpResponse head;

    Answer(
        HttpRequest request,
        FeedSources.@Nullable Receiver receiver,
        BiFunction<HttpResponse, byte[], T> read) {
      this.request = request;
      this.receiver = receiver;
      this.read = read;
    }

    void begin(HttpResponse response) {
      head = response;
      if (receiver != null && response.status().code() == 200) {
        String file = response.headers().get(SliceRoute.FILE, "");
        receiver.begin(open(FileHead.class, Base64.getDecoder().decode(file)));
      } else {
        receiver = null;
      }
    }

    void take(byte[] bytes) {
      if (receiver != null) {
        receiver.take(bytes);
      } else if (body.size() + bytes.length <= MAX_NEWS_BYTES) {
        body.writeBytes(bytes);
      } else {
        throw new Unavailable("its answer is too long for a feed's");
      }
    }

    void end() {
      result.complete(read.apply(Objects.requireNonNull(head), body.toByteArray()));
    }
  }

  /** One TCP connection. Any failure closes it, and fails all requests that it owes. */
  private final class Socket extends SimpleChannelInboundHandler<HttpObject> {
    private final Deque<Answer<?>> owed = new ArrayDeque<>();
    private @Nullable Channel channel;
    private boolean isConnected;
    private boolean isClosed;

    /** A name is resolved on a thread of its own, since that blocks. */
    void connect() {
      boolean isSecure = upstream.getScheme().equalsIgnoreCase("https");
      int port = upstream.getPort() >= 0 ? upstream.getPort() : isSecure ? 443 : 80;
      String host = upstream.getHost().replaceAll("[\\[\\]]", "");
      Futures.listen(
          CompletableFuture.supplyAsync(
                  () -> new InetSocketAddress(host, port), Thread.ofVirtual()::start)
              .thenAcceptAsync(
                  address -> connect(address, isSecure ? engine(host, port) : null), loop),
          _ -> {},
          why -> loop.execute(() -> fail(why)));
    }

    private SSLEngine engine(String host, int port) {
      SSLEngine engine = tls.createSSLEngine(host, port);
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
      return engine;
    }

    private void connect(InetSocketAddress address, @Nullable SSLEngine engine) {
      if (isClosed) {
        return;
      }
      ChannelFuture connecting =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .option(
                  ChannelOption.RECVBUF_ALLOCATOR,
                  new AdaptiveRecvByteBufAllocator(2048, 16 << 10, READ_BYTES))
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel made) {
                      if (engine != null) {
                        made.pipeline().addLast(new SslHandler(engine));
                      }
                      HttpDecoderConfig decoding =
                          new HttpDecoderConfig().setMaxChunkSize(READ_BYTES);
                      made.pipeline()
                          .addLast(new HttpClientCodec(decoding, false, false), Socket.this);
                    }
                  })
              .connect(address);
      channel = connecting.channel();
      connecting.addListener(
          done -> {
            if (done.isSuccess()) {
              isConnected = true;
              owed.forEach(this::write);
            } else {
              fail(done.cause());
            }
          });
    }

    void send(Answer<?> answer) {
      owed.add(answer);
      if (isConnected) {
        write(answer);
      }
    }

    private void write(Answer<?> answer) {
      var _ = Objects.requireNonNull(channel).writeAndFlush(answer.request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      Answer<?> answer = owed.peekFirst();
      if (answer == null || message.decoderResult().isFailure()) {
        throw new Unavailable("its answer is cut short, or is not HTTP");
      }
      if (message instanceof HttpResponse head) {
        answer.begin(head);
      }
      if (message instanceof HttpContent content && content.content().isReadable()) {
        answer.take(ByteBufUtil.getBytes(content.content()));
      }
      if (message instanceof LastHttpContent) {
        answer.end();
        owed.removeFirst();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(new Unavailable("it closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable why) {
      fail(why);
    }

    /** Only a format that needs an upgrade is more than a passing fault. */
    void fail(Throwable why) {
      isClosed = true;
      RuntimeException failure =
          why instanceof BadInput fatal
              ? fatal
              : new Unavailable(Objects.requireNonNullElse(why.getMessage(), why.toString()));
      while (!owed.isEmpty()) {
        owed.removeFirst().result.completeExceptionally(failure);
      }
      if (channel != null) {
        var _ = channel.close();
      }
    }
  }
}
