package skytile.mirror;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.RowQuery;
import skytile.store.CorruptData;
import skytile.store.Region;
import skytile.store.replica.Tiling;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Unavailable;

/**
 * What a mirror's data shows of a charter that it has lost. Under another charter its objects would
 * be looked for in the wrong shards, and no digest would tell.
 */
final class CharterEvidence {
  private static final int SHARDS_READ = 32;
  private static final int OBJECTS_READ = 4096;

  private CharterEvidence() {}

  /**
   * Blocks, and gives a test of charters. Damage is no evidence. But shards that fail to be read
   * may come back, and be served, so it throws unless most of them could be read.
   */
  static Predicate<Charter> read(Mirror.Storage storage) {
    List<Predicate<Charter>> tests = new ArrayList<>();
    List<UncheckedIOException> failures = new ArrayList<>();
    Store store = storage.shards();
    readShards(store, store.shards(), tests, failures);
    if (tests.isEmpty() && failures.isEmpty()) {
      // The store leaves out the shards of a list that it fails to read, and opening one shows it.
      readShards(store, IntStream.range(0, SHARDS_READ).boxed().toList(), tests, failures);
    }
    if (tests.size() < failures.size()) {
      throw new UncheckedIOException(
          "this mirror has lost its charter, and cannot read the shards that a new one must fit."
              + " Nothing was deleted. Start it again once the disk works: "
              + failures.getFirst().getMessage(),
          failures.getFirst().getCause());
    }
    readRadius(storage, tests);
    tests.add(Tiling.of(store));
    return charter -> tests.stream().allMatch(test -> test.test(charter));
  }

  private static void readShards(
      Store store,
      List<Integer> shards,
      List<Predicate<Charter>> tests,
      List<UncheckedIOException> failures) {
    for (int shard : shards) {
      if (tests.size() < SHARDS_READ) {
        try (ShardStore open = store.open(shard)) {
          long[] ids = open.anchors(new long[] {0, Region.VISITS}, OBJECTS_READ);
          if (ids.length > 0) {
            tests.add(it -> Arrays.stream(ids).allMatch(id -> it.shardOf(id) == shard));
          }
        } catch (UncheckedIOException e) {
          failures.add(e);
        } catch (CorruptData | Unavailable _) {
          // It is mended once the charter is known.
        }
      }
    }
  }

  private static void readRadius(Mirror.Storage storage, List<Predicate<Charter>> tests) {
    try {
      for (DecidedExposure first :
          storage.register().exposures(RowQuery.between(0, Long.MAX_VALUE, 1))) {
        tests.add(
            charter ->
                HistoryDigest.origin(charter.matchRadiusArcsec())
                    .then(first.exposure())
                    .equals(first.digest()));
      }
    } catch (UncheckedIOException | CorruptData | Unavailable _) {
      // Another radius gives other digests, so the upstream's first word would stop the mirror.
    }
  }
}
