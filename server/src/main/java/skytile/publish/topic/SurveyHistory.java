package skytile.publish.topic;

import java.util.concurrent.CompletableFuture;
import skytile.publish.offsets.Ancestry;

/** What topics must know of the ledger. Any thread may call, and the futures are quorum reads. */
public interface SurveyHistory {
  /**
   * Ends only after any topic is closed whose filter reads columns that these forks have lost. It
   * fails as {@code Unavailable} while the place or the time of some fork is unknown here.
   */
  CompletableFuture<Ancestry> ancestry();

  /** Turns false before any exposure of another timeline can be read on this node. */
  boolean isOn(long timeline);

  /** No node has served an exposure past this one. */
  CompletableFuture<Long> lastDecided();

  /**
   * The same, also for the cluster that a mirror follows. It ends once this node has the timelines
   * and topics of that moment, so an offset that is then past the end was never given out.
   */
  CompletableFuture<Long> lastGivenOut();

  /** The last that was decided, as this node has heard. */
  long lastHeard();
}
