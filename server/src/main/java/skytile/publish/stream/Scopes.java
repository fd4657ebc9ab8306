package skytile.publish.stream;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import skytile.owner.ListScope;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.save.access.LedgerClient;

/**
 * Chooses how much of an exposure is listed for a stream, from what the node's live streams take.
 * No choice changes what a stream is sent. Any thread may use it.
 */
final class Scopes {
  /** With more parts than this on a node, one listing for all is cheaper than one for each. */
  private static final int MOST_PARTS = 16;

  private final LedgerClient ledger;
  private final Map<StreamPart, Integer> liveParts = new HashMap<>();
  private int openFilters;
  private int liveFilters;
  private int liveWithEveryHistory;

  /** That of the survey's first exposure; 0 until it is known. */
  private volatile int firstRecipe;

  Scopes(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** Notes that a stream has become live, with 1, or has ceased to be, with -1. */
  synchronized void count(Selection selection, int change) {
    liveParts.merge(selection.share(), change, Integer::sum);
    liveParts.remove(selection.share(), 0);
    liveFilters += selection.filter().isPresent() ? change : 0;
    liveWithEveryHistory += selection.filter().isEmpty() && selection.history() ? change : 0;
  }

  /** Whether {@link #inSurvey} can tell which objects a part has. */
  boolean knowsParts() {
    return firstRecipe > 0;
  }

  /** Finds out how the survey divides its objects. It must have an exposure. */
  CompletableFuture<?> learnParts() {
    return ledger.exposures(1, 0, 1).thenAccept(first -> firstRecipe = first.getFirst().recipe());
  }

  StreamPart inSurvey(StreamPart asked) {
    return asked.inSurveyFrom(firstRecipe);
  }

  synchronized ListScope of(StreamPart part, List<Long> patch, boolean isLive) {
    boolean isAllListed = liveParts.containsKey(StreamPart.WHOLE) || liveParts.size() > MOST_PARTS;
    return isLive && isAllListed ? ListScope.ALL : new ListScope(part, patch);
  }

  /** Whether a live stream takes all histories, at least of its part. */
  synchronized boolean hasLiveWithEveryHistory() {
    return liveWithEveryHistory > 0;
  }

  /** Notes that a stream has been opened, with 1, or has stopped, with -1. */
  synchronized void countOpen(Selection selection, int change) {
    openFilters += selection.filter().isPresent() ? change : 0;
  }

  /** Whether filters may soon want what is read for a stream that is live, or one that is not. */
  synchronized boolean hasFiltersNear(boolean isLive) {
    return openFilters > (isLive ? 0 : liveFilters);
  }

  synchronized boolean hasLiveFilters() {
    return liveFilters > 0;
  }
}
