package skytile.publish.stream;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import skytile.owner.ListScope;
import skytile.owner.StreamPart;
import skytile.publish.chunk.KnownSheet;
import skytile.publish.range.Selection;
import skytile.save.access.LedgerClient;

/**
 * Chooses how much of an exposure is listed for a stream, from what the node's live streams take.
 * No choice changes what a stream is sent. Any thread may use it.
 */
final class Scopes {
  /** With more parts than this on a node, one listing for all is cheaper than one for each. */
  private static final int MOST_PARTS = 16;

  /** Of histories. */
  private record Taker(StreamPart part, boolean isFiltered) {}

  private final LedgerClient ledger;
  private final Map<StreamPart, Integer> liveParts = new HashMap<>();
  private final Map<Taker, Integer> liveTakers = new HashMap<>();
  private volatile int liveFilters;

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
    Taker taker = new Taker(selection.share(), selection.filter().isPresent());
    liveTakers.merge(taker, selection.history() ? change : 0, Integer::sum);
    liveTakers.remove(taker, 0);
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

  /** The rows of a sheet whose histories live streams will take, as far as that is known. */
  IntPredicate takenOf(KnownSheet sheet) {
    List<Taker> takers;
    synchronized (this) {
      takers =
          liveTakers.keySet().stream()
              .map(it -> new Taker(inSurvey(it.part), it.isFiltered))
              .toList();
    }
    boolean isAnyUnfiltered = takers.stream().anyMatch(it -> !it.isFiltered);
    BitSet passed = sheet.passed();
    long[] objectIds = sheet.keys().objectIds();
    return row -> {
      if (takers.size() > MOST_PARTS) {
        return passed.get(row) || isAnyUnfiltered;
      }
      for (Taker taker : takers) {
        if ((!taker.isFiltered || passed.get(row)) && taker.part.holds(objectIds[row])) {
          return true;
        }
      }
      return false;
    };
  }

  boolean hasLiveFilters() {
    return liveFilters > 0;
  }

  int liveFilters() {
    return liveFilters;
  }
}
