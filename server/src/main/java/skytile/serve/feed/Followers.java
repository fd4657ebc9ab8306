package skytile.serve.feed;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import skytile.limit.Origin;
import skytile.save.access.LedgerClient;
import skytile.serve.api.Subscribers;
import skytile.serve.http.Caller;

/**
 * The open connections that poll for news, which is one for each mirror that follows this sender.
 * They are counted, and shown to the operator among the subscribers. Any thread may call.
 */
final class Followers {
  private final Subscribers subscribers;
  private final LedgerClient ledger;
  private final Map<Channel, Follower> open = new ConcurrentHashMap<>();

  Followers(Subscribers subscribers, LedgerClient ledger) {
    this.subscribers = subscribers;
    this.ledger = ledger;
  }

  int count() {
    return open.size();
  }

  /**
   * Notes a poll, or throws if the operator allows its client no further stream.
   *
   * @param held the last exposure that the mirror holds
   */
  void polled(Caller caller, long held) {
    subscribers.requireNotBarred(caller); // a proxy may use one connection for many
    Channel connection = caller.connection();
    Follower follower = open.get(connection);
    if (follower == null) {
      Follower added = new Follower(caller);
      subscribers.add(caller, "", added);
      open.put(connection, added);
      connection.closeFuture().addListener(added);
      follower = added;
    }
    follower.held = held;
  }

  /**
   * Notes a request for slices. A mirror never sends one on its connection for news, so this is one
   * that a proxy has put to other use, and it would count the same mirror twice.
   */
  void pulled(Caller caller) {
    subscribers.requireNotBarred(caller);
    Follower earlier = open.get(caller.connection());
    if (earlier != null) {
      caller.connection().closeFuture().removeListener(earlier);
      earlier.forget();
    }
  }

  /** Only their address tells whose slices these are, so mirrors that share one share a count. */
  void sent(Origin to, long bytes) {
    open.values().stream()
        .filter(follower -> follower.caller.origin().equals(to))
        .forEach(follower -> follower.caller.sent(bytes));
  }

  private final class Follower implements Subscribers.Reading, ChannelFutureListener {
    private final Caller caller;
    private final long openedNanos = System.nanoTime();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile long held;

    Follower(Caller caller) {
      this.caller = caller;
    }

    @Override
    public void operationComplete(ChannelFuture connectionClosed) {
      forget();
    }

    void forget() {
      open.remove(caller.connection(), this);
      closed.complete(null);
    }

    @Override
    public String state() {
      return "feed";
    }

    @Override
    public long completeThrough() {
      return held;
    }

    @Override
    public Duration lag() {
      long ageNanos = ledger.arrivals().ageOfFirstAfter(held).toNanos();
      return Duration.ofNanos(Math.min(ageNanos, System.nanoTime() - openedNanos));
    }

    @Override
    public void close() {
      caller.evict();
    }

    @Override
    public CompletableFuture<?> closed() {
      return closed;
    }
  }
}
