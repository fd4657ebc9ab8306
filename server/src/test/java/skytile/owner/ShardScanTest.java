package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import skytile.alert.AlertColumns;
import skytile.alert.HeadReader;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Edition;
import skytile.exposure.RandomColumns;
import skytile.exposure.Withdrawals;
import skytile.filter.Where;
import skytile.sky.Ranges;
import skytile.world.SimulatedDisk;

class ShardScanTest {
  private static final int VISITS = 130;

  /** It has more rows than a round, histories that get states, and blocks of packed columns. */
  @Test
  void aScanOverRunsAndMemoryFindsWhatTheFilterPassesOfAllHeads() {
    StaredShard shard = new StaredShard(new SimulatedDisk(1), 1150, 1);
    RandomColumns columns = new RandomColumns(3).declare(6);
    shard.filling = it -> it.with(columns.extras(columns.values(it.size())));
    for (int visit = 1; visit <= VISITS; visit++) {
      shard.visit(61_000 + 0.7 * visit, 30);
      if (visit == 100 || visit == 120) {
        shard.flushAndMerge();
      }
    }
    Recipe recipe = Recipe.of(new Edition(Recipe.NEWEST, columns.declared()));
    Reading reading = new Reading(shard.store, recipe, LastLimits.NONE, Withdrawals.NONE);
    AlertKeys all = shard.alerts(1, VISITS);
    byte[] heads = reading.walk(all, null).heads();
    AlertColumns fields = HeadReader.decode(recipe.schema(), heads, all.size());
    long[] exposures = {3, 40, 42, 43, 45, VISITS};
    Map<Boolean, String> bySide = new HashMap<>();
    columns.declared().forEach(it -> bySide.put(it.history(), it.name()));

    for (String text :
        List.of(
            "flux > 3000 OR flux IS NULL",
            "nHistory % 7 = 3 AND flux % 9.5 < 1",
            "snr > 12 AND (rise30 > 1200 OR NOT isPrimary)",
            bySide.get(true) + " IS NULL AND " + bySide.get(false) + " IS NOT NULL")) {
      Where filter = Where.parse(text, columns.declared());
      BitSet passing = filter.passing(fields);
      AtomicLong counted = new AtomicLong();
      ShardScan scan = new ShardScan(filter, recipe, exposures, ListScope.ALL, counted);

      int longestWalk = 0;
      Optional<AlertKeys> end = Optional.empty();
      for (; end.isEmpty(); end = scan.step(reading)) {
        longestWalk = Math.max(longestWalk, scan.nextCurveBytes());
      }
      AlertKeys found = end.get();

      AlertKeys wanted =
          all.where(row -> passing.get(row) && Ranges.contains(exposures, all.exposureId(row)));
      assertThat(found.alertIds()).as(text).isNotEmpty().isEqualTo(wanted.alertIds());
      assertThat(found.objectIds()).isEqualTo(wanted.objectIds());
      assertThat(counted).hasValue(wanted.size());
      if (text.contains("rise30")) {
        assertThat(longestWalk).isGreaterThanOrEqualTo(found.longestCurveBytes());
      } else {
        assertThat(longestWalk).isZero();
      }
    }
  }
}
