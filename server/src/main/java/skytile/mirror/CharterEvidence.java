package skytile.mirror;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import skytile.cluster.Charter;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.RowQuery;
import skytile.store.shard.CorruptData;
import skytile.store.shard.Region;
import skytile.store.shard.ShardStore;
import skytile.world.Unavailable;

/**
 * What a mirror's data shows of a charter that it has lost. Under another charter its objects would
 * be looked for in the wrong shards, and no digest would tell.
 */
final class CharterEvidence {
  private static final int SHARDS_READ = 32;
  private static final int OBJECTS_READ = 4096;

  private CharterEvidence() {}

  /** Blocks, and gives a test of charters. What cannot be read is no evidence. */
  static Predicate<Charter> read(Mirror.Storage storage) {
    List<Predicate<Charter>> tests = new ArrayList<>();
    ifReadable(
        () ->
            storage
                .register()
                .exposures(RowQuery.between(0, Long.MAX_VALUE, 1))
                .forEach(
                    first ->
                        tests.add(
                            charter ->
                                HistoryDigest.origin(charter.matchRadiusArcsec())
                                    .then(first.exposure())
                                    .equals(first.digest()))));
    for (int shard : storage.shards().shards()) {
      if (tests.size() <= SHARDS_READ) {
        ifReadable(
            () -> {
              try (ShardStore store = storage.shards().open(shard)) {
                long[] ids = store.anchors(new long[] {0, Region.VISITS}, OBJECTS_READ);
                if (ids.length > 0) {
                  tests.add(it -> Arrays.stream(ids).allMatch(id -> it.shardOf(id) == shard));
                }
              }
            });
      }
    }
    return charter -> tests.stream().allMatch(test -> test.test(charter));
  }

  private static void ifReadable(Runnable read) {
    try {
      read.run();
    } catch (UncheckedIOException | CorruptData | Unavailable _) {
      // The register and the shards mend their own damage once the charter is known.
    }
  }
}
