package skytile.store.merge;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import skytile.store.Pace;
import skytile.store.layer.PackedRun;
import skytile.store.migration.runs.PlainRun;

/**
 * Which of a shard's levels to merge. A level is the runs of one range of exposures, and a merge
 * always takes the newest levels. While exposures come, it merges only enough of the night's own
 * levels to keep reads cheap. The rest waits for idle time. See journal/aged-fields.md.
 */
final class MergePolicy {
  /**
   * In idle time, a level is merged with all newer ones once it is no more than about this share of
   * their size. Sizes then grow geometrically, so both the number of levels and the rewriting of a
   * byte are logarithmic.
   */
  private static final double IDLE_RATIO = 0.5;

  /** Fewer levels are not worth rewriting, since the newest seldom hold the same field. */
  private static final int FEWEST_IDLE_LEVELS = 10;

  /** A merge of no more costs less than its syncs, so a small survey keeps its levels few. */
  private static final long SMALL_BYTES = 1 << 20;

  private static final int SMALL_RATIO = 3;

  /** A backlog lets reads get so many times as deep. */
  private static final int BACKLOG_DEPTHS = 2;

  /** It bounds what the first reads cost when such a replica must stand in for another. */
  private static final int UNREAD_DEPTHS = 8;

  /** It bounds the manifest, and the flush files that a shard keeps alive. */
  static final int MAX_LEVELS = 96;

  /** Fewer sections are not worth a merge of their own, since the next would soon be due. */
  private static final int FEWEST_SECTIONS = 4;

  /**
   * @param isTonights whether it has come since the shard was opened, or was last idle
   */
  record Level(long bytes, boolean isSection, int format, boolean isTonights) {}

  private interface Rule {
    /**
     * @param levels that the merge would take, with all sections as one
     */
    boolean isDue(Level level, long newerBytes, int levels);
  }

  private final double idleRatio;
  private final int maxDepth;

  /**
   * Shards grow in step. Each has a ratio of its own, or all would be rewritten on the same day.
   *
   * @param maxDepth how many of the levels that could be merged a live read may have to open
   */
  MergePolicy(int shard, int maxDepth) {
    double goldenRatio = (1 + Math.sqrt(5)) / 2;
    idleRatio = IDLE_RATIO * (0.75 + shard * goldenRatio % 1 / 2);
    this.maxDepth = maxDepth;
  }

  /**
   * The first of the levels to merge, oldest first; or their number if none is due.
   *
   * @param depthFrom the most levels, from a given one on, that a read of one place must open
   * @param fitsFrom whether the disk has room for a merge from a given level on
   */
  int firstDue(List<Level> levels, Pace pace, IntUnaryOperator depthFrom, IntPredicate fitsFrom) {
    int earlier =
        (int) levels.stream().takeWhile(it -> !it.isTonights() && !it.isSection()).count();
    if (pace == Pace.IDLE
        || earlier > MAX_LEVELS / 2
        || levels.stream().anyMatch(it -> it.format() == PlainRun.FORMAT)) {
      return first(levels, 0, this::isDueByDay, fitsFrom);
    }
    Rule byNight = (level, newerBytes, _) -> level.bytes() <= newerBytes;
    int first = first(levels, earlier, byNight, fitsFrom);
    int bound =
        maxDepth * (pace == Pace.LIVE ? 1 : pace == Pace.BACKLOG ? BACKLOG_DEPTHS : UNREAD_DEPTHS);
    if (levels.size() <= MAX_LEVELS
        && (levels.size() - first <= bound || depthFrom.applyAsInt(first) <= bound)) {
      return levels.size();
    }
    int sections = (int) levels.reversed().stream().takeWhile(Level::isSection).count();
    return sections < FEWEST_SECTIONS
        ? first
        : first(levels, levels.size() - sections, byNight, fitsFrom);
  }

  private boolean isDueByDay(Level level, long newerBytes, int levels) {
    if (level.format() < PackedRun.FORMAT) {
      return true;
    }
    return level.bytes() + newerBytes <= SMALL_BYTES
        ? level.bytes() <= SMALL_RATIO * newerBytes
        : levels >= FEWEST_IDLE_LEVELS && level.bytes() <= idleRatio * newerBytes;
  }

  /** A section is always due, since it keeps a flush file alive. */
  private static int first(List<Level> levels, int oldest, Rule rule, IntPredicate fitsFrom) {
    int first = levels.size();
    long newerBytes = 0;
    int taken = 0;
    for (int at = levels.size() - 1; at >= oldest; at--) {
      Level level = levels.get(at);
      taken = level.isSection() ? 1 : taken + 1;
      if ((level.isSection() || rule.isDue(level, newerBytes, taken)) && fitsFrom.test(at)) {
        first = at;
      }
      newerBytes += level.bytes();
    }
    return first;
  }
}
