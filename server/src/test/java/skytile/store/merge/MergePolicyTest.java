package skytile.store.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.store.Pace;
import skytile.store.layer.PackedRun;
import skytile.store.write.Tuning;

/**
 * Ten years of one shard under the merge policy. A night has 1,200 exposures, flushed every 20, of
 * 600 out of 1,900 fields, each seen twice. Every tenth night gives 200 of them to one deep field.
 * Sizes count bytes, as if each detection took as many in every level. {@link #main} prints what
 * the test bounds.
 */
class MergePolicyTest {
  private static final int FIELDS = 1900;
  private static final int NIGHTS = 3650;
  private static final int FLUSHES_A_NIGHT = 60;
  private static final long FLUSH_BYTES = 20L * 40_000 * 40 / 256;
  private static final double TOTAL_BYTES = (double) FLUSH_BYTES * FLUSHES_A_NIGHT * NIGHTS;
  private static final int SHARDS = 8;

  private record Level(long size, boolean isSection, boolean isTonights, BitSet fields) {}

  /**
   * What ten years came to.
   *
   * @param rewrites how often merges wrote a detection
   * @param meanDepth the levels that an exposure's read opens
   * @param largestNightMerge in nights' worth of detections
   * @param byDay the bytes that each day merged
   */
  private record Outcome(
      double rewrites,
      double nightRewrites,
      double meanDepth,
      int worstDepth,
      double largestNightMerge,
      List<Long> byDay) {}

  private final List<Level> levels = new ArrayList<>();

  private int shard;

  @Test
  void tenYearsRewriteLittleKeepReadsShallowAndSpreadLargeMergesOverTheDays() {
    List<Outcome> shards = tenYears();

    assertThat(shards.stream().mapToDouble(Outcome::rewrites).average().orElseThrow())
        .isLessThan(5.6);
    assertThat(shards)
        .allSatisfy(
            shard -> {
              assertThat(shard.nightRewrites()).isLessThan(0.5);
              assertThat(shard.largestNightMerge()).isLessThan(1);
              assertThat(shard.meanDepth()).isLessThan(8);
              assertThat(shard.worstDepth()).isLessThan(24);
            });
    assertThat(busiestDay(shards)).isLessThan(1.5 / SHARDS);
  }

  @Test
  void aShardThatIsRestartedAgainAndAgainAndNeverIdleKeepsItsLevelsBounded() {
    for (int restart = 0; restart < 1000; restart++) {
      levels.add(new Level(10 * FLUSH_BYTES, false, true, new BitSet()));
      endNight();
      merge(Pace.LIVE, new BitSet());
      assertThat(levels).hasSizeLessThan(MergePolicy.MAX_LEVELS);
    }
  }

  public static void main(String[] args) {
    List<Outcome> shards = tenYears();
    shards.forEach(it -> System.out.println(it.toString().replaceFirst(", byDay.*", "]")));
    System.out.println(
        "the busiest day rewrites this share of the last day's store: " + busiestDay(shards));
  }

  private static List<Outcome> tenYears() {
    return IntStream.range(0, SHARDS)
        .parallel()
        .mapToObj(shard -> new MergePolicyTest().live(shard))
        .toList();
  }

  private static double busiestDay(List<Outcome> shards) {
    return IntStream.range(0, NIGHTS)
            .mapToDouble(
                day -> shards.stream().mapToLong(it -> it.byDay().get(day)).average().orElseThrow())
            .max()
            .orElseThrow()
        / TOTAL_BYTES;
  }

  private Outcome live(int number) {
    shard = number;
    SplittableRandom random = new SplittableRandom(1);
    long all = 0;
    long byNight = 0;
    long largestByNight = 0;
    List<Long> byDay = new ArrayList<>();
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
        levels.add(new Level(FLUSH_BYTES, true, true, fields));
        long merged = merge(Pace.LIVE, fields);
        byNight += merged;
        largestByNight = Math.max(largestByNight, merged);
      }
      long merged = merge(Pace.IDLE, new BitSet());
      all += merged;
      byDay.add(merged);
      endNight();
    }

    return new Outcome(
        (all + byNight) / TOTAL_BYTES,
        byNight / TOTAL_BYTES,
        (double) opened / FLUSHES_A_NIGHT / NIGHTS,
        worstDepth,
        largestByNight * NIGHTS / TOTAL_BYTES,
        byDay);
  }

  private void endNight() {
    levels.replaceAll(it -> new Level(it.size(), false, false, it.fields()));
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
        levels.stream()
            .map(
                it ->
                    new MergePolicy.Level(
                        it.size(), it.isSection(), PackedRun.FORMAT, it.isTonights()))
            .toList();
    List<Level> due =
        levels.subList(
            new MergePolicy(shard, Tuning.DEFAULT.maxDepth())
                .firstDue(
                    sizes,
                    pace,
                    first -> latest.stream().map(it -> depth(it, first)).max().orElse(0),
                    _ -> true),
            levels.size());
    BitSet fields = new BitSet();
    due.forEach(level -> fields.or(level.fields()));
    long size = due.stream().mapToLong(Level::size).sum();
    if (size > 0) {
      due.clear();
      levels.add(new Level(size, false, pace != Pace.IDLE, fields));
    }
    return size;
  }
}
