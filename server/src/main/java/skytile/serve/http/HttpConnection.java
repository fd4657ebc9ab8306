package skytile.serve.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.Origin;
import skytile.world.Unavailable;

/**
 * One client's requests, taken one at a time. All of it runs on the connection's event loop. The
 * socket is read whenever there is room, also during a stream, so that a close is seen at once.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** What all of a server's connections share. */
  record Server(
      Router router,
      Dispatcher dispatcher,
      Connections connections,
      EventLoops loops,
      Supplier<Map<String, String>> headers,
      HttpLimits limits,
      Guests guests) {}

  private final Server server;
  private final HeldInput input;
  private final ArrayDeque<Object> unread = new ArrayDeque<>();
  private @Nullable Exchange current;
  private @Nullable Future<?> deadline;

  /** The client of the request in progress, if there is one. Any thread may read it. */
  private volatile Optional<Holder> atWork = Optional.empty();

  private volatile long idleSinceNanos = System.nanoTime();

  HttpConnection(Server server, HeldInput input) {
    this.server = server;
    this.input = input;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    try {
      Limiter.Permit permit = server.connections().open().take(new Socket(context), 1);
      context
          .channel()
          .closeFuture()
          .addListener(
              _ -> {
                permit.close();
                input.release();
              });
      closeAfter(context, server.limits().idle());
    } catch (Unavailable full) {
      Caller.cut(context);
    }
  }

  void markBusy(Caller caller) {
    atWork = Optional.of(caller);
  }

  /** Keeps only the socket's permit, for another protocol's handler. */
  void leaveTo(Holder other) {
    atWork = Optional.of(other);
    keepOpen();
    input.release();
  }

  void markIdle() {
    idleSinceNanos = System.nanoTime();
    atWork = Optional.empty();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    unread.add(message);
    input.queued(message);
    if (unread.size() > HttpLimits.MAX_PIPELINED) {
      var _ = context.close();
    }
    advance(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    charge(context);
    context.fireChannelReadComplete();
  }

  /** A request with a token is charged nothing, and so is never refused for others' input. */
  void charge(ChannelHandlerContext context) {
    Socket socket = new Socket(context);
    try {
      if (socket.state() == Holder.State.PINNED || !context.channel().isActive()) {
        input.release();
      } else {
        input.charge(socket, atWork.isPresent() && current != null && current.holdsBody());
      }
    } catch (Unavailable full) {
      Caller.cut(context);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    keepOpen();
    unread.forEach(ReferenceCountUtil::release);
    unread.clear();
    if (current != null) {
      current.abandon();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing the connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  /** Processes queued input until it must wait. Called after every change of state. */
  void advance(ChannelHandlerContext context) {
    while (context.channel().isActive()) {
      if (current != null && current.isOver()) {
        if (!current.keepsAlive()) {
          var _ = context.close();
          return;
        }
        current = null;
        closeAfter(context, server.limits().idle());
      } else if (current == null && unread.peek() instanceof HttpRequest request) {
        input.taken(unread.remove());
        keepOpen();
        current = new Exchange(server, this, context, request);
        current.start();
      } else if (current != null && unread.peek() instanceof HttpContent content) {
        input.taken(unread.remove());
        current.receive(content);
      } else {
        boolean hasRoom = unread.isEmpty() && (current == null || current.hasRoom());
        context.channel().config().setAutoRead(hasRoom);
        return;
      }
    }
  }

  /** Runs a task on the event loop, unless the server has stopped and closed everything. */
  static void onLoop(ChannelHandlerContext context, Runnable task) {
    try {
      context.executor().execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("the server stopped before a request was answered", e);
    }
  }

  void closeAfter(ChannelHandlerContext context, Duration time) {
    keepOpen();
    if (context.channel().isActive()) {
      deadline =
          context
              .executor()
              .schedule(
                  () -> {
                    var _ = context.close();
                  },
                  time.toNanos(),
                  TimeUnit.NANOSECONDS);
    }
  }

  private void keepOpen() {
    if (deadline != null) {
      deadline.cancel(false);
    }
  }

  /** The connection, as the bounds on connections and their input see it. */
  private final class Socket implements Holder {
    private final Origin origin;
    private final ChannelHandlerContext context;

    Socket(ChannelHandlerContext context) {
      origin = new Origin(Caller.addressOf(context.channel()), "");
      this.context = context;
    }

    @Override
    public Origin origin() {
      return origin;
    }

    @Override
    public State state() {
      return atWork.map(Holder::state).orElse(State.IDLE);
    }

    @Override
    public long waitedNanos() {
      return atWork.map(Holder::waitedNanos).orElse(System.nanoTime() - idleSinceNanos);
    }

    @Override
    public void evict() {
      Caller.cut(context);
    }
  }
}
