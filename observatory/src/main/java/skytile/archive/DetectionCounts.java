package skytile.archive;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import skytile.exposure.Visit;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.CorruptData;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.world.Futures;

/** Holds the detections that a survey's shards list for each exposure against its register. */
public final class DetectionCounts {
  private DetectionCounts() {}

  /** Reads the visits of all shards, and throws {@link CorruptData} at the first that differs. */
  public static void require(SurveySnapshot survey) {
    Map<Long, Long> counts = new ConcurrentHashMap<>();
    ShardCopy.Source source = survey.pages();
    long through = survey.contents().through();
    try (var threads = Executors.newFixedThreadPool(source.copiesAtOnce())) {
      Futures.all(
              survey.allShards().stream()
                  .map(
                      shard ->
                          CompletableFuture.runAsync(
                              () -> count(source, shard, through, counts), threads))
                  .toList())
          .join();
    }
    survey.forEachRow(
        row -> {
          requireSame(
              row.id(), counts.getOrDefault(row.id(), 0L), row.head().exposure().detections());
          counts.remove(row.id());
        });
    counts.forEach((id, count) -> requireSame(id, count, 0));
  }

  private static void count(
      ShardCopy.Source source, int shard, long through, Map<Long, Long> counts) {
    for (long from = 1; from <= through; ) {
      List<Visit> page =
          source
              .visits(new ShardPages.CopyVisits(shard, through, from, ShardCopy.FULL_VISITS))
              .join()
              .visits();
      page.forEach(visit -> counts.merge(visit.exposureId(), (long) visit.size(), Long::sum));
      from = (page.isEmpty() ? through : page.getLast().exposureId()) + 1;
    }
    source.release(List.of(shard));
  }

  private static void requireSame(long exposureId, long inShards, long inRegister) {
    if (inShards != inRegister) {
      throw new CorruptData(
          "this backup's shards have %s detections of exposure %s, and its register says %s"
              .formatted(inShards, exposureId, inRegister));
    }
  }
}
