package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.RandomColumns;
import skytile.exposure.Withdrawals;
import skytile.filter.Where;
import skytile.store.read.OpenCurves;
import skytile.world.SimulatedDisk;

/** A pile-up that is read in pages only for its columns, none of which a listing counts. */
class WideCurvesTest {
  private static final List<Column> COLUMNS =
      IntStream.range(0, Column.MAX_COUNT)
          .mapToObj(it -> new Column("own" + it, Column.Type.LONG, false))
          .toList();

  private final Reading inTurn;
  private final AlertKeys pile;

  WideCurvesTest() {
    StaredShard shard = new StaredShard(new SimulatedDisk(1), 1, 1);
    Map<Integer, Long> row =
        IntStream.range(0, COLUMNS.size())
            .boxed()
            .collect(Collectors.toMap(it -> it, it -> Long.MAX_VALUE - it));
    shard.pile = 3000;
    shard.filling =
        it -> it.with(RandomColumns.extras(COLUMNS, Collections.nCopies(it.size(), row)));
    shard.visit(61_000, 1000);
    Recipe recipe = Recipe.of(new Edition(Recipe.NEWEST, COLUMNS));
    inTurn = new Reading(shard.store, recipe, LastLimits.NONE, Withdrawals.NONE);
    pile = shard.alerts(1, 1);
  }

  @Test
  void noWalkReadsItWithoutATurn() {
    AlertKeys one = pile.where(row -> row == 0).measuredAs(inTurn.recipe().schema().history());
    Reading atOnce = inTurn.withoutPages();

    assertThat(one.longestCurveBytes()).isBetween(1, OpenCurves.HELD_CURVE_BYTES / 4);
    assertThatThrownBy(() -> atOnce.walk(one, null)).isInstanceOf(Reading.TooLong.class);
    assertThatThrownBy(() -> atOnce.walkWhole(one))
        .isInstanceOfSatisfying(
            Reading.TooLong.class,
            it -> assertThat(it.bytes).isGreaterThan(OpenCurves.HELD_CURVE_BYTES));
    assertThat(inTurn.walk(one, null).size()).isOne();
  }

  @Test
  void aScreenAsksForATurnAndThenLosesNoAlert() {
    Where filter = Where.parse("isPrimary OR NOT isPrimary", COLUMNS);
    ShardScan scan =
        new ShardScan(filter, inTurn.recipe(), new long[] {1, 2}, ListScope.ALL, new AtomicLong());
    int turns = 0;
    Optional<AlertKeys> found = Optional.empty();
    while (found.isEmpty()) {
      boolean hasTurn = scan.nextCurveBytes() > OpenCurves.HELD_CURVE_BYTES;
      turns += hasTurn ? 1 : 0;
      found = scan.step(hasTurn ? inTurn : inTurn.withoutPages());
    }

    assertThat(turns).isOne();
    assertThat(found).contains(pile);
  }
}
