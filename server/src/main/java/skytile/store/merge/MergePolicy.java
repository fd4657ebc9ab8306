package skytile.store.merge;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import skytile.store.Pace;

/**
 * Which of a shard's levels to merge. A level is the runs of one range of exposures, and a merge
 * always takes the newest levels. While exposures come, it merges only as much as keeps reads
 * cheap. The rest waits for idle time.
 */
final class MergePolicy {
  /**
   * A level is merged with all newer ones once it is no more than this many times their size. Sizes
   * then fall geometrically, so both the number of levels and the rewriting of a byte are
   * logarithmic.
   */
  private static final int IDLE_RATIO = 3;

  /** Being lower, it keeps a night's merges away from the large levels that idle time has left. */
  private static final int BUSY_RATIO = 1;

  /** A backlog lets reads get so many times as deep. */
  private static final int BACKLOG_DEPTHS = 2;

  /** It bounds what the first reads cost when such a replica must stand in for another. */
  private static final int UNREAD_DEPTHS = 8;

  /** It bounds the manifest, and the flush files that a shard keeps alive. */
  static final int MAX_LEVELS = 96;

  /** Fewer sections are not worth a merge of their own, since the next would soon be due. */
  private static final int FEWEST_SECTIONS = 4;

  record Level(long bytes, boolean isSection, boolean isFormat1) {}

  private MergePolicy() {}

  /**
   * The first of the levels to merge, oldest first; or their number if none is due.
   *
   * @param maxDepth how many of the levels that could be merged a live read may have to open
   * @param depthFrom the most levels, from a given one on, that a read of one place must open
   * @param fitsFrom whether the disk has room for a merge from a given level on
   */
  static int firstDue(
      List<Level> levels,
      Pace pace,
      int maxDepth,
      IntUnaryOperator depthFrom,
      IntPredicate fitsFrom) {
    if (pace == Pace.IDLE || levels.stream().anyMatch(Level::isFormat1)) {
      return firstOutgrown(levels, 0, IDLE_RATIO, fitsFrom);
    }
    int first = firstOutgrown(levels, 0, BUSY_RATIO, fitsFrom);
    int bound =
        maxDepth * (pace == Pace.LIVE ? 1 : pace == Pace.BACKLOG ? BACKLOG_DEPTHS : UNREAD_DEPTHS);
    if (levels.size() <= MAX_LEVELS
        && (levels.size() - first <= bound || depthFrom.applyAsInt(first) <= bound)) {
      return levels.size();
    }
    int sections = (int) levels.reversed().stream().takeWhile(Level::isSection).count();
    return sections < FEWEST_SECTIONS
        ? first
        : firstOutgrown(levels, levels.size() - sections, BUSY_RATIO, fitsFrom);
  }

  private static int firstOutgrown(
      List<Level> levels, int oldest, int ratio, IntPredicate fitsFrom) {
    int first = levels.size();
    long newerBytes = 0;
    for (int at = levels.size() - 1; at >= oldest; at--) {
      Level level = levels.get(at);
      if ((level.bytes() <= ratio * newerBytes || level.isSection() || level.isFormat1())
          && fitsFrom.test(at)) {
        first = at;
      }
      newerBytes += level.bytes();
    }
    return first;
  }
}
