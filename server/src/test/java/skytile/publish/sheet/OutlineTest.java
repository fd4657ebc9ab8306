package skytile.publish.sheet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.cluster.Charter;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;
import skytile.publish.range.StreamPoint;
import skytile.sky.AwkwardSky;
import skytile.sky.Cone;
import skytile.sky.Healpix;

class OutlineTest {
  private static final Span.Key SPAN = new Span.Key(1, 3, Recipe.of(2), ListScope.ALL, "");

  private record Row(long objectId, long alertId, int curveBytes) {}

  @Test
  void anyShardingMergesIntoTheStreamsOrderInSheetsThatCanBeListedAlone() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      List<Row> rows = randomRows(random);
      Charter charter = new Charter(random.nextInt(14), 2, random.nextInt(1, 20), 1);
      List<AlertKeys> lists =
          IntStream.range(0, charter.shards())
              .mapToObj(
                  s -> of(rows.stream().filter(r -> charter.shardOf(r.objectId) == s).toList()))
              .toList();
      AlertKeys listing = AlertKeys.merge(lists);
      int sheetRows = random.nextInt(1, 100);
      Outline outline = new Outline(SPAN, listing, sheetRows, 0);

      int next = 0;
      for (int sheet = 0; sheet < outline.sheets(); sheet++) {
        AlertKeys keys = outline.cut(sheet, listing);
        assertThat(keys.size()).isBetween(1, sheetRows);
        assertThat(outline.cut(sheet, list(rows, outline.around(sheet))).alertIds())
            .isEqualTo(keys.alertIds());
        for (int at = 0; at < keys.size(); at++) {
          Row row = rows.get(next++);
          assertThat(keys.alertIds()[at]).isEqualTo(row.alertId);
          assertThat(outline.sheetAt(StreamPoint.at(row.objectId, row.alertId))).isEqualTo(sheet);
          assertThat(StreamPoint.after(row.objectId, row.alertId).rowIn(keys)).isEqualTo(at + 1);
        }
      }
      assertThat(next).isEqualTo(rows.size());
    }
  }

  @Test
  void aListingThatLacksOrChangesAnyRowHasAnotherKeyAndCannotStandIn() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Row> rows = randomRows(random);
      if (rows.size() < 2) {
        continue;
      }
      Outline outline = new Outline(SPAN, of(rows), random.nextInt(1, 100), 0);
      int at = random.nextInt(rows.size());
      Row gone = rows.remove(at);
      if (seed % 3 > 0) {
        rows.add(at, new Row(gone.objectId + seed % 3 - 1, gone.alertId + 2 - seed % 3, 0));
      }
      int sheet = outline.sheetAt(StreamPoint.at(gone.objectId, gone.alertId));
      Outline other = new Outline(SPAN, of(rows), Math.ceilDiv(rows.size(), outline.sheets()), 0);

      assertThatThrownBy(() -> outline.cut(sheet, of(rows)), "seed %d", seed)
          .hasMessageContaining("the same rows");
      assertThat(IntStream.range(0, other.sheets()).mapToObj(other::key))
          .doesNotContain(outline.key(sheet));
    }
  }

  /** A sheet that a filter does not reach is never read, so a field too small loses alerts. */
  @Test
  void aSheetsFieldHoldsAllThatCanJoinItsObjects() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      var place = AwkwardSky.place(random);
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
      Cone field = new Outline(SPAN, of(rows), 100, 0).field(0);
      for (Row row : rows) {
        var seen =
            AwkwardSky.within(Healpix.centre(row.objectId), Filter.ANCHOR_REACH_ARCSEC, random);
        assertThat(field.contains(seen.vector())).as("seed %d", seed).isTrue();
      }
    }
  }

  private static AlertKeys list(List<Row> rows, Span.Key span) {
    return of(
        rows.stream()
            .filter(row -> Ids.exposureOf(row.alertId) >= span.first())
            .filter(row -> Ids.exposureOf(row.alertId) <= span.last())
            .filter(row -> span.scope().holds(row.objectId))
            .toList());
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
