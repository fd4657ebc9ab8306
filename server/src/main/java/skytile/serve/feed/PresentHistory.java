package skytile.serve.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import skytile.cluster.Timeouts;
import skytile.exposure.HistoryDigest;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.LastSaved;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.world.Unavailable;

/**
 * The digests of the cluster, from one upstream that has them. A mirror, or a node that is cut off,
 * may hold a history that was given up. So an upstream counts only as far as a quorum has just
 * vouched for it. Calls block.
 */
public final class PresentHistory {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final HttpUpstream upstream;
  private final String url;
  private final long vouchedThrough;

  private PresentHistory(HttpUpstream upstream, String url) throws IOException {
    this.upstream = upstream;
    this.url = url;
    long saved = upstream.ask(url, "/saved", LastSaved.class).exposureId();
    FeedNews news = news();
    boolean isMirror = news.addresses().isEmpty();
    vouchedThrough = isMirror ? Math.min(saved, provedThrough(news)) : saved;
  }

  /** The first upstream that is fit. Throws {@link Unavailable} if none is. */
  public static PresentHistory among(HttpUpstream upstream) {
    List<String> faults = new ArrayList<>();
    for (String url : upstream.urls()) {
      try {
        return new PresentHistory(upstream, url);
      } catch (IOException e) {
        faults.add(url + ": " + e.getMessage());
      }
    }
    throw new Unavailable(
        "no upstream shows the cluster's present history. " + String.join("; ", faults));
  }

  /** Empty if the cluster has not come so far. */
  public Optional<HistoryDigest> digestAsOf(long exposureId) {
    try {
      return exposureId > vouchedThrough ? Optional.empty() : ownDigest(exposureId);
    } catch (IOException e) {
      throw HttpUpstream.cannotAsk(e);
    }
  }

  /** A mirror passes on a quorum's word before it has that exposure, so it gets time to. */
  private long provedThrough(FeedNews first) throws IOException {
    long askedNanos = System.nanoTime();
    Optional<Lineage> word = recentWord(first);
    while (!holds(word)) {
      if (System.nanoTime() - askedNanos > Timeouts.ANSWER.toNanos()) {
        throw new IOException("it is a mirror that does not hold what the cluster has now");
      }
      LockSupport.parkNanos(PAUSE.toNanos());
      word = word.isPresent() ? word : recentWord(news());
    }
    return word.orElseThrow().exposureId();
  }

  private boolean holds(Optional<Lineage> word) throws IOException {
    return word.isPresent()
        && (word.get().equals(Lineage.NONE)
            || ownDigest(word.get().exposureId()).equals(word.get().digest()));
  }

  private static Optional<Lineage> recentWord(FeedNews news) {
    return news.word()
        .filter(word -> word.ageMillis() < Timeouts.SLOW.toMillis())
        .map(QuorumContact::decided)
        .filter(Lineage::isStamped);
  }

  private FeedNews news() throws IOException {
    return upstream.ask(url, "/news?atOnce=true", FeedNews.class);
  }

  private Optional<HistoryDigest> ownDigest(long exposureId) throws IOException {
    return upstream.ask(url, "/digest/" + exposureId, FeedRoutes.DigestAsOf.class).digest();
  }
}
