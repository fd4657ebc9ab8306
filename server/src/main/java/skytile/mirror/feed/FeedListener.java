package skytile.mirror.feed;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.publish.feed.FeedNews;
import skytile.save.access.QuorumContact;
import skytile.sky.Pointing;

/**
 * Takes what a {@link FeedReader} brings, on the control thread. Exposures come in order, and one
 * step at a time. A step that fails as {@code Unavailable} or {@code Wire.Malformed} is made again
 * with another copy. Any other failure stops the process.
 */
public interface FeedListener {
  /** The last exposure that it holds. */
  long last();

  /** It has the waits of the exposures up to this one. */
  long waitsThrough();

  /** Comes before anything else that an upstream says. */
  CompletableFuture<Void> meet(Charter charter);

  /** Takes an upstream's word from a quorum, which is at most as old as it says. */
  void hear(QuorumContact word);

  /** Takes the outlook and the level of news that was sent no earlier than that. */
  void expect(FeedNews news, long sentNanos);

  /** Hears what is wrong with an upstream. Others may be well. */
  void trouble(String why);

  void pointed(Pointing pointing);

  void waits(List<FeedNews.Wait> waits);

  /** Takes the next exposure's rows, unchecked and perhaps before it is decided. */
  CompletableFuture<Void> rows(ExposureRecord exposure, byte[] file);

  /** Takes the decision of the exposure whose rows came last, as {@code DecisionOffsets}. */
  CompletableFuture<Void> decided(DecidedExposure exposure, byte[] file);

  /** Takes the next exposures, whose files no upstream has. */
  CompletableFuture<Void> listed(List<DecidedExposure> exposures);
}
