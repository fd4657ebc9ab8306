package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.alert.Recipe;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.sky.Ranges;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;

/**
 * However sets overlap, leave gaps or lose pages, each alert is either found once or said to lack.
 */
class LogScanTest {
  private static final int EXPOSURES = 12;
  private static final Charter CHARTER = new Charter(Charter.MAX_TILE_ORDER, 2, 4, 1);

  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsFoundAndWhatLacksMakeUpWhatWasAsked(int seed) {
    StaredShard sky = new StaredShard(new SimulatedDisk(seed), 300, seed);
    Random random = sky.random;
    IntStream.range(0, EXPOSURES).forEach(visit -> sky.visit(60_000 + visit, 4));
    AlertKeys all = sky.alerts(1, EXPOSURES);
    var settings = new HeadLog.Settings(() -> new SimulatedDisk(1), 0);
    var log = new HeadLog(settings, _ -> true, () -> 0, 1 << 26, new ManualClock(), Runnable::run);
    IntStream.range(0, 10).forEach(_ -> addSet(log, sky, all));
    List<HeadLog.Entry> sets = log.find(1, EXPOSURES);

    int foundInAll = 0;
    for (int request = 0; request < 20; request++) {
      List<Integer> shards = someShards(random);
      long first = random.nextInt(1, 6);
      long[] exposures = {first, first + 2, first + random.nextInt(3, 5), first + 7};
      long fromId = all.objectIds()[random.nextInt(50)];
      var scope =
          new ListScope(
              new StreamPart(0, random.nextInt(1, 3)),
              random.nextBoolean() ? List.of() : List.of(fromId, fromId + 15_000_000_000L));
      AlertKeys asked =
          all.where(
                  row ->
                      Ranges.contains(exposures, all.exposureId(row))
                          && scope.holds(all.objectIds()[row]))
              .inShards(CHARTER, shards::contains);

      LogScan.Found found =
          new LogScan(CHARTER, shards, exposures, scope, LogScan.Test.ALL)
              .run(sets, Runnable::run)
              .join();
      HeadLookup looked = HeadLookup.run(sets, asked, CHARTER).join();

      int[] shardOf = asked.shards(CHARTER);
      AlertKeys lacking =
          asked.where(row -> Ranges.contains(found.lacking(shardOf[row]), asked.exposureId(row)));
      assertThat(AlertKeys.merge(List.of(found.keys(), lacking)).alertIds())
          .isEqualTo(asked.alertIds());
      Recipe recipe = sky.reading().recipe();
      var pages = looked.pages().stream().map(it -> HeadPage.of(recipe.schema(), it)).toList();
      AlertKeys inPages = PagedHeads.of(recipe, pages).keys();
      assertThat(AlertKeys.merge(List.of(inPages, looked.lacking())).alertIds())
          .isEqualTo(asked.alertIds());
      assertThat(inPages.size()).isGreaterThanOrEqualTo(found.keys().size());
      foundInAll += found.keys().size();
    }
    assertThat(foundInAll).isPositive();
  }

  private static void addSet(HeadLog log, StaredShard sky, AlertKeys all) {
    Random random = sky.random;
    long first = random.nextInt(1, EXPOSURES + 1);
    long last = Math.min(EXPOSURES, first + random.nextInt(4));
    List<Integer> shards = someShards(random);
    AlertKeys rows =
        all.where(row -> all.exposureId(row) >= first && all.exposureId(row) <= last)
            .inShards(CHARTER, shards::contains);
    List<AlertKeys> pages =
        IntStream.range(0, Math.ceilDiv(rows.size(), 100))
            .mapToObj(page -> rows.between(100 * page, Math.min(rows.size(), 100 * page + 100)))
            .toList();
    Recipe recipe = sky.reading().recipe();
    var set =
        new HeadSet(
            first,
            last,
            new HistoryDigest(7, last),
            recipe.edition(),
            List.of(shards.stream().mapToLong(it -> 1L << it).sum()),
            pages.stream().map(it -> it.bounds(0, it.size())).toList());
    HeadLog.Draft draft =
        log.begin(set, ExposureRecord.of(Exposure.blank(last, 60_000, Band.R, 1), 3));
    for (int page = 0; page < pages.size(); page++) {
      if (random.nextInt(15) == 0) {
        draft.lose(page, new IllegalStateException());
      } else {
        draft.put(page, HeadPage.of(recipe.schema(), sky.reading().walk(pages.get(page), null)));
      }
    }
  }

  private static List<Integer> someShards(Random random) {
    return random.ints(4, 0, CHARTER.shards()).distinct().boxed().toList();
  }
}
