package skytile.mirror.feed;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.FileHead;
import skytile.publish.feed.SliceRange;

/** The nodes, mirrors or relays that give a feed. The control thread calls, and no call blocks. */
public interface FeedSources {
  /**
   * One connection, which is made at its first request. Requests are sent at once and answered in
   * order. None has a time limit, and one fails as {@code Unavailable}.
   */
  interface Connection {
    CompletableFuture<FeedNews> news(FeedNews.Poll poll);

    CompletableFuture<Ending> slices(SliceRange range, Receiver receiver);

    void close();
  }

  /** Takes slices as they come, in order, on any thread. */
  interface Receiver {
    void begin(FileHead head);

    void take(byte[] bytes);
  }

  /** How a request for slices ended. */
  sealed interface Ending {
    record Sent() implements Ending {}

    record NotYet() implements Ending {}

    /** The upstream keeps no files from that exposure up to this id. */
    record Gone(long through) implements Ending {}
  }

  /** All that may be followed. */
  List<String> urls();

  Connection connect(String url);

  /** Hears the nodes that an upstream of this survey names. */
  void learn(String url, List<String> addresses);

  /**
   * Hears which upstreams may be asked for anything else.
   *
   * @param best those that are current and nearest to the cluster, with the first choice first
   * @param others the rest of those that have this survey's charter
   */
  void prefer(List<String> best, List<String> others);
}
