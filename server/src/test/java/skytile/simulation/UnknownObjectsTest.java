package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.ByShard;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Exposure;
import skytile.publish.lookup.CurveBatches;
import skytile.publish.lookup.TileLookups.ListObjects;
import skytile.save.ledger.Admission;

/** Reads as of an exposure that the shards have passed, as on a mirror where one shard lags. */
class UnknownObjectsTest {
  @Test
  void anObjectThatALaterExposureFoundedIsUnknown() {
    try (Drill drill = new Drill(3, it -> it.first.charter().shards() > 2)) {
      for (int id = 1; id <= 4; id++) {
        Exposure sky = Drill.allSky(id);
        Arrays.setAll(sky.dec(), row -> sky.dec()[row] + sky.id() / 100.0);
        assertThat(drill.ask(node -> node.ledger().save(sky, sky.id() - 1, false)))
            .isInstanceOf(Admission.Saved.class);
      }
      // In memory, and then on disk.
      for (int seconds : List.of(2, 300)) {
        drill.rest(seconds);
        for (int asOf = 1; asOf <= 3; asOf++) {
          long[] known = objects(drill, asOf);
          long[] later =
              LongStream.of(objects(drill, 4))
                  .filter(id -> Arrays.binarySearch(known, id) < 0)
                  .toArray();
          assertThat(known).hasSize(3000 * asOf);
          assertThat(unknownAmong(drill, asOf, known)).isEqualTo(OptionalLong.empty());
          for (int at = 0; at < later.length; at += 1000) {
            long[] asked =
                LongStream.concat(LongStream.of(known), LongStream.of(later[at]))
                    .sorted()
                    .toArray();
            assertThat(unknownAmong(drill, asOf, asked)).isEqualTo(OptionalLong.of(later[at]));
          }
        }
      }
    }
  }

  private static Object unknownAmong(Drill drill, long asOf, long[] ids) {
    return drill.ask(
        node ->
            new CurveBatches(
                    drill.site.first.charter(), node.replicas(), asOf, DetectionLayout.CORE)
                .firstUnknown(ids));
  }

  private static long[] objects(Drill drill, long asOf) {
    long[] sky = {0, 12L << 58};
    return (long[])
        drill.ask(
            node ->
                node.replicas()
                    .ask(
                        drill.site.first.allShards(),
                        some -> new ListObjects(some, asOf, sky, 20_000))
                    .thenApply(
                        replies ->
                            ByShard.join(replies).stream()
                                .flatMapToLong(LongStream::of)
                                .sorted()
                                .toArray()));
  }
}
