package skytile.serve.feed;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
      connection
          .closeFuture()
          .addListener(
              _ -> {
                open.remove(connection);
                added.closed.complete(null);
              });
      follower = added;
    }
    follower.held = held;
  }

  private final class Follower implements Subscribers.Reading {
    private final Caller caller;
    private final long openedNanos = System.nanoTime();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile long held;

    Follower(Caller caller) {
      this.caller = caller;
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
