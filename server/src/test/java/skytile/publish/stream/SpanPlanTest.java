package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.owner.AlertKeys;
import skytile.sky.AwkwardSky;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Position;

class SpanPlanTest {
  private static final int CHUNK_BYTES = 20_000;

  private record Row(long objectId, long alertId, int curveBytes) {}

  @Test
  void anyShardingMergesIntoTheStreamsOrderInBoundedChunks() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      List<Row> rows = randomRows(random);
      Charter charter = new Charter(random.nextInt(14), 2, random.nextInt(1, 20), 1);
      List<AlertKeys> lists =
          IntStream.range(0, charter.shards())
              .mapToObj(
                  s -> of(rows.stream().filter(r -> charter.shardOf(r.objectId) == s).toList()))
              .toList();
      SpanPlan plan = SpanPlan.merge(lists, CHUNK_BYTES);
      assertThat(plan.size()).isEqualTo(rows.size());
      for (int position = 0; position < rows.size(); position++) {
        int index = plan.indexOf(position);
        AlertKeys chunk = plan.keys(index);
        Row row = rows.get(position);
        assertThat(chunk.alertIds()[position - plan.startOf(index)]).isEqualTo(row.alertId);
        assertThat(costOfObjects(chunk) <= CHUNK_BYTES || firstRows(chunk).count() == 1).isTrue();
        assertThat(plan.positionAfter(row.objectId, row.alertId)).isEqualTo(position + 1);
      }
    }
  }

  @Test
  void aPileUpIsCutByItsBytesButItsLightAlertsReadTheHistoryOnce() {
    List<AlertKeys> twins =
        List.of(
            of(IntStream.range(0, 3000).mapToObj(i -> new Row(5, 1L << 28 | i, 900_000)).toList()));
    SpanPlan plan = SpanPlan.merge(twins, CHUNK_BYTES);
    assertThat(plan.indexOf(2999)).isZero();
    Rows rows = new Rows(new Chunk(plan.keys(0), 1, true), plan.keys(0).all());
    for (long alertId : twins.getFirst().alertIds()) {
      assertThat(rows.splitOff(CHUNK_BYTES).chunk.keys().alertIds()).containsExactly(alertId);
    }
    assertThat(rows.wanted.cardinality()).isZero();
  }

  /** A chunk that a filter does not reach is never read, so a field too small loses alerts. */
  @Test
  void aChunksFieldHoldsAllThatCanJoinItsObjects() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Position place = AwkwardSky.place(random);
      double spreadArcsec = Math.pow(10, random.nextDouble(-1, 5.5));
      List<Row> rows =
          Stream.generate(() -> AwkwardSky.within(place, spreadArcsec, random))
              .limit(random.nextInt(1, 30))
              .map(
                  at ->
                      new Row(
                          Healpix.index(Healpix.MAX_ORDER, at.raDeg(), at.decDeg()), 1L << 28, 0))
              .sorted(Comparator.comparingLong(Row::objectId))
              .toList();
      Cone field = SpanPlan.merge(List.of(of(rows)), CHUNK_BYTES).field(0);
      for (Row row : rows) {
        Position seen =
            AwkwardSky.within(Healpix.centre(row.objectId), Filter.ANCHOR_REACH_ARCSEC, random);
        assertThat(field.contains(seen.vector())).as("seed %d", seed).isTrue();
      }
    }
  }

  /** What is read for its scalar fields: an object's neighbouring alerts share one history. */
  private static long costOfObjects(AlertKeys chunk) {
    return firstRows(chunk).mapToLong(chunk::cost).sum();
  }

  private static IntStream firstRows(AlertKeys chunk) {
    long[] ids = chunk.objectIds();
    return IntStream.range(0, ids.length).filter(row -> row == 0 || ids[row - 1] != ids[row]);
  }

  private static List<Row> randomRows(Random random) {
    long[] objects = random.longs(60, 0, 1L << random.nextInt(30, 61)).toArray();
    List<Row> rows = new ArrayList<>();
    for (int key = random.nextInt(400); key > 0; key--) {
      rows.add(
          new Row(
              objects[random.nextInt(objects.length)],
              Ids.alertId(random.nextInt(1, 4), key),
              random.nextInt(1 << random.nextInt(16))));
    }
    rows.sort(
        Comparator.comparingLong((Row row) -> Ids.exposureOf(row.alertId))
            .thenComparingLong(Row::objectId)
            .thenComparingLong(Row::alertId));
    return rows;
  }

  private static AlertKeys of(List<Row> rows) {
    return new AlertKeys(
        rows.stream().mapToLong(Row::objectId).toArray(),
        rows.stream().mapToLong(Row::alertId).toArray(),
        rows.stream().mapToInt(Row::curveBytes).toArray());
  }
}
