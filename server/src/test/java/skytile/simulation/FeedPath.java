package skytile.simulation;

import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.FileHead;
import skytile.publish.feed.SliceRange;
import skytile.store.replica.ShardRuns;

/** What the way from its upstreams does to a mirror's feed. Upstreams go by their numbers. */
final class FeedPath {
  record Copy(FileHead head, byte[] bytes) {}

  interface Tamperer {
    Copy apply(int upstream, SliceRange range, Copy copy);
  }

  /** These send each piece of a file only after seconds, though their news comes in time. */
  final Set<Integer> trickling = new HashSet<>();

  /** The caches before these answer with the last file that passed, unless the name has a tag. */
  final Set<Integer> stale = new HashSet<>();

  long oneWayNanos = 5 * MILLI;
  boolean isCut;

  /** What each piece of a file takes, and each page of light curves, one page at a time. */
  long pieceNanos;

  long pageNanos;

  /** The exposures whose files are deleted just before they are asked for. */
  LongPredicate isGone = _ -> false;

  /** The shares of the pieces of files that come seconds late, and that never come. */
  double lateShare;

  double lostShare;

  /** How many mirrors each sender counts. */
  int mirrors = 1;

  boolean forgetsWindows;

  /** If it is there, it takes every request for light curves, and none is answered. */
  Optional<List<ShardRuns.OfferRuns>> heldOffers = Optional.empty();

  /** The shards of all requests for offers. */
  int shardsAsked;

  /** Sees each request for an offer, and may narrow it, as a busy upstream does. */
  UnaryOperator<ShardRuns.OfferRuns> offering = UnaryOperator.identity();

  /** Every offer comes too late, as on a very narrow link. */
  boolean losesOffers;

  /** The upstream offers no runs, as one of release 3. */
  boolean hasOnlyPages;

  final Set<Integer> connectedTo = new HashSet<>();
  int connectionsMade;
  int sentSlices;
  int emptyAnswers;
  UnaryOperator<FeedNews> tamperNews = UnaryOperator.identity();
  Tamperer tamperFile = (_, _, copy) -> copy;

  private final Timeline timeline;
  private final Map<SliceRange.Kind, Copy> lastPassed = new EnumMap<>(SliceRange.Kind.class);

  FeedPath(Timeline timeline) {
    this.timeline = timeline;
  }

  void heal() {
    isCut = false;
    lateShare = 0;
    lostShare = 0;
    trickling.clear();
    stale.clear();
  }

  Optional<Copy> staleCopy(int upstream, SliceRange range) {
    return Optional.ofNullable(lastPassed.get(range.kind()))
        .filter(_ -> stale.contains(upstream) && range.tag().isEmpty());
  }

  Copy passed(int upstream, SliceRange range, Copy copy) {
    lastPassed.put(range.kind(), copy);
    return tamperFile.apply(upstream, range, copy);
  }

  boolean losesPiece() {
    return timeline.random.nextDouble() < lostShare;
  }

  long delayOfPiece(int upstream) {
    return trickling.contains(upstream) || timeline.random.nextDouble() < lateShare
        ? 4 * SECOND
        : pieceNanos;
  }
}
