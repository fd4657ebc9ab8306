package skytile.store.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.store.Pace;
import skytile.store.write.Tuning;

/**
 * Ten years of one shard under the merge policy. A night has 1,200 exposures, flushed every 20, of
 * 600 out of 1,900 fields, each seen twice. Every tenth night gives 200 of them to one deep field.
 * Sizes count detections. {@link #main} prints what the test bounds.
 */
class MergePolicyTest {
  private static final int FIELDS = 1900;
  private static final int NIGHTS = 3650;
  private static final int FLUSHES_A_NIGHT = 60;

  private record Level(long size, boolean isSection, BitSet fields) {}

  /**
   * What ten years came to.
   *
   * @param rewrites how often merges wrote a detection
   * @param meanDepth the levels that an exposure's read opens
   * @param largestNightMerge in nights' worth of detections
   * @param largestMerge as a share of the shard at the end
   */
  private record Outcome(
      double rewrites,
      double nightRewrites,
      double meanDepth,
      int worstDepth,
      double largestNightMerge,
      double largestMerge) {}

  private final List<Level> levels = new ArrayList<>();

  @Test
  void tenYearsRewriteLittleKeepReadsShallowAndMergeLittleByNight() {
    Outcome lazy = live(false);
    Outcome eager = new MergePolicyTest().live(true);

    assertThat(lazy.rewrites()).isLessThan(0.7 * eager.rewrites());
    assertThat(lazy.nightRewrites()).isLessThan(0.5);
    assertThat(lazy.meanDepth()).isLessThan(eager.meanDepth() + 0.5);
    assertThat(lazy.worstDepth())
        .isLessThanOrEqualTo(eager.worstDepth() + Tuning.DEFAULT.maxDepth());
  }

  public static void main(String[] args) {
    System.out.println("as it is: " + new MergePolicyTest().live(false));
    System.out.println("as if always idle: " + new MergePolicyTest().live(true));
  }

  private Outcome live(boolean isEager) {
    SplittableRandom random = new SplittableRandom(1);
    long all = 0;
    long byNight = 0;
    long largestByNight = 0;
    long largest = 0;
    long opened = 0;
    int worstDepth = 0;
    for (int night = 0; night < NIGHTS; night++) {
      int first = random.nextInt(FIELDS);
      for (int flush = 0; flush < FLUSHES_A_NIGHT; flush++) {
        BitSet fields = new BitSet();
        boolean isDeep = night % 10 == 0 && flush % 6 == 0;
        int from = isDeep ? 0 : (first + 20 * (flush / 6 * 3 + flush % 3)) % (FIELDS - 20);
        fields.set(from, from + (isDeep ? 1 : 20));
        opened += depth(from, 0);
        worstDepth = Math.max(worstDepth, depth(from, 0));
        levels.add(new Level(20, !isEager, fields));
        long merged = merge(isEager ? Pace.IDLE : Pace.LIVE, fields);
        byNight += merged;
        largestByNight = Math.max(largestByNight, merged);
      }
      long merged = merge(Pace.IDLE, new BitSet());
      all += merged;
      largest = Math.max(largest, Math.max(merged, largestByNight));
    }
    double total = 20.0 * FLUSHES_A_NIGHT * NIGHTS;
    return new Outcome(
        (all + byNight) / total,
        byNight / total,
        (double) opened / FLUSHES_A_NIGHT / NIGHTS,
        worstDepth,
        largestByNight * NIGHTS / total,
        largest / total);
  }

  private int depth(int field, int first) {
    int depth = 0;
    for (Level level : levels.subList(first, levels.size())) {
      depth += level.fields().get(field) ? 1 : 0;
    }
    return depth;
  }

  private long merge(Pace pace, BitSet latest) {
    List<MergePolicy.Level> sizes =
        levels.stream().map(it -> new MergePolicy.Level(it.size(), it.isSection(), false)).toList();
    List<Level> due =
        levels.subList(
            MergePolicy.firstDue(
                sizes,
                pace,
                Tuning.DEFAULT.maxDepth(),
                first -> latest.stream().map(it -> depth(it, first)).max().orElse(0),
                _ -> true),
            levels.size());
    BitSet fields = new BitSet();
    due.forEach(level -> fields.or(level.fields()));
    long size = due.stream().mapToLong(Level::size).sum();
    if (size > 0) {
      due.clear();
      levels.add(new Level(size, false, fields));
    }
    return size;
  }
}
