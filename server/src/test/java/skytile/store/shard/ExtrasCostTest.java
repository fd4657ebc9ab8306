package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Curve;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Exposure;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.LightCurves;
import skytile.exposure.Slice;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.index.SideIndex;
import skytile.store.read.Layers;
import skytile.store.write.Tuning;
import skytile.world.SimulatedDisk;

/** What a survey's own columns cost the reads that do not want them, and those that do. */
class ExtrasCostTest {
  private static final int OBJECTS = 600;
  private static final int VISITS = 40;
  private static final long[] FIELD = LongStream.range(0, OBJECTS).toArray();
  private static final long[] WHOLE_SKY = {0, Long.MAX_VALUE};

  /** A merged field, and one more visit in memory. */
  private record Field(SimulatedDisk disk, ShardStore shard) {
    static Field with(int floats, boolean inHistories) {
      SimulatedDisk disk = new SimulatedDisk(1);
      ShardStore shard = new SegmentStore(disk).open(0);
      for (int id = 1; id <= VISITS; id++) {
        shard.append(List.of(visit(id, floats, inHistories)), ModelShard.at(id));
      }
      shard.flush();
      shard.append(List.of(visit(VISITS + 1, floats, inHistories)), ModelShard.at(VISITS + 1));
      shard.anchors(WHOLE_SKY, 1);
      return new Field(disk, shard);
    }

    /** The bytes that are read, and how often the disk is asked. */
    long[] costOf(Consumer<ShardStore> read) {
      long[] before = {disk.readBytes(), disk.reads()};
      read.accept(shard);
      return new long[] {disk.readBytes() - before[0], disk.reads() - before[1]};
    }
  }

  private static Slice visit(long id, int floats, boolean inHistories) {
    SplittableRandom random = new SplittableRandom(id);
    Exposure rows = Exposure.blank(id, 61_000.0 + id, Band.R, OBJECTS);
    Arrays.setAll(rows.keys(), row -> row);
    Arrays.setAll(rows.ra(), _ -> random.nextDouble(45, 45.0001));
    ExtrasBuffer extras = new ExtrasBuffer();
    Column column = new Column("own", Column.Type.FLOAT, inHistories);
    for (int row = 0; row < OBJECTS; row++) {
      for (int number = 0; number < floats; number++) {
        extras.put(row, number, column, Float.floatToIntBits(random.nextFloat()));
      }
    }
    return ModelShard.slice(rows.with(extras.build()), FIELD, new byte[OBJECTS]);
  }

  private static void liveAlerts(ShardStore shard, boolean withHistory) {
    LentCurves.read(shard, FIELD, VISITS + 1, new ExtrasWanted(VISITS + 1, withHistory), _ -> true);
  }

  @Test
  void columnsThatAReadDoesNotWantCostItOnlyTheirPlacesInTheLeaves() {
    Field plain = Field.with(0, false);
    Field others = Field.with(100, false);
    Field histories = Field.with(10, true);
    assertThat(others.disk().usedBytes()).isGreaterThan(10 * plain.disk().usedBytes());
    assertAlike(plain, others, shard -> liveAlerts(shard, true));
    for (Field field : List.of(others, histories)) {
      assertAlike(plain, field, shard -> liveAlerts(shard, false));
      assertAlike(plain, field, shard -> shard.objects(WHOLE_SKY, VISITS + 1));
    }
  }

  private static void assertAlike(Field plain, Field other, Consumer<ShardStore> read) {
    long[] expected = plain.costOf(read);
    long[] actual = other.costOf(read);
    long places = 2L * SideIndex.Place.BYTES * Math.ceilDiv(OBJECTS, Tuning.DEFAULT.leafEntries());
    assertThat(actual[0]).isPositive().isLessThanOrEqualTo(expected[0] + places);
    assertThat(actual[1]).isEqualTo(expected[1]);
  }

  @Test
  void aPageAndTheMemoryCountTheirExtras() {
    ShardStore shard = Field.with(100, false).shard();
    assertThat(shard.unflushedBytes()).isGreaterThan(400L * OBJECTS);
    ShardStore.Page page = shard.page(Region.ofExposures(0, VISITS), CurvePosition.at(0), OBJECTS);
    assertThat(page.curves().size())
        .isBetween(Layers.PAGE_BYTES / 2, Layers.PAGE_BYTES * 102 / 100);
    assertThat(shard.detections(0, 0, VISITS, 30).matches().size()).isEqualTo(30);
  }

  @Test
  void aPageOfOneColumnUnpacksNoOther() {
    ShardStore shard = Field.with(100, true).shard();
    var all =
        DetectionLayout.of(Collections.nCopies(100, new Column("own", Column.Type.FLOAT, true)));
    LightCurves whole = shard.detections(7, 0, VISITS + 1, 100, all.wantedOfPage());
    for (int index = 0; index < all.size(); index++) {
      DetectionLayout one = all.only(index);
      LightCurves page = shard.detections(7, 0, VISITS + 1, 100, one.wantedOfPage());
      assertThat(one.records(page, 0)).isEqualTo(one.records(whole, 0));
      assertThat(page.extras().bytes()).hasSize((VISITS + 1) * (2 + Float.BYTES));
    }
  }

  @Test
  void aCurveThatWantsMoreThanWasReadFailsAndShowsNoNulls() {
    ShardStore shard = Field.with(1, false).shard();
    Curve curve = new Curve(true, 0);
    curve.startObject(VISITS, VISITS);
    assertThatThrownBy(
            () ->
                LentCurves.read(
                    shard, FIELD, VISITS, ExtrasWanted.OF_HISTORIES, it -> it.read(0, curve)))
        .hasMessageContaining("a read asks for the columns that it uses");
  }
}
