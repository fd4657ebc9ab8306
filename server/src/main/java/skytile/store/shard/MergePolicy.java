package skytile.store.shard;

import java.util.List;
import java.util.function.LongPredicate;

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
  private static final int RATIO = 3;

  /** It bounds the manifest, and the flush files that a shard keeps alive. */
  static final int MAX_LEVELS = 96;

  /** Fewer sections are not worth a merge of their own, since the next would soon be due. */
  private static final int FEWEST_SECTIONS = 4;

  record Level(long bytes, boolean isSection, boolean isFormat1) {}

  private MergePolicy() {}

  /**
   * The first of the levels to merge, oldest first; or their number if none is due.
   *
   * @param isTooDeep whether a read of some place must open too many of them
   * @param fits whether the disk has room for a merge of so many bytes
   */
  static int firstDue(List<Level> levels, boolean isIdle, boolean isTooDeep, LongPredicate fits) {
    boolean isPressed = isTooDeep || levels.size() > MAX_LEVELS;
    if (!isIdle && !isPressed && levels.stream().noneMatch(Level::isFormat1)) {
      return levels.size();
    }
    long sections = levels.reversed().stream().takeWhile(Level::isSection).count();
    int oldest =
        !isIdle && isPressed && sections >= FEWEST_SECTIONS ? levels.size() - (int) sections : 0;
    int first = levels.size();
    long newerBytes = 0;
    for (int at = levels.size() - 1; at >= oldest; at--) {
      Level level = levels.get(at);
      if ((level.bytes() <= RATIO * newerBytes || level.isSection() || level.isFormat1())
          && fits.test(level.bytes() + newerBytes)) {
        first = at;
      }
      newerBytes += level.bytes();
    }
    return first;
  }
}
