package skytile.mirror;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.StoredHistory;
import skytile.store.CorruptData;
import skytile.store.UnreadableData;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Takes a stopped mirror back to the last exposure that it has in common with its upstream, from
 * its own disk alone. Shards go first and the register last, so it can be killed and run again.
 */
public final class Rewind {
  private static final Logger LOG = LoggerFactory.getLogger(Rewind.class);

  private Rewind() {}

  /**
   * Blocks. An upstream that is only behind is no reason to give anything up.
   *
   * @param upstream gives its digest as of an id; empty if it has not come so far
   * @param setShardsAside moves all of them out of the store, and keeps them
   */
  public static void run(
      World world,
      Mirror.Storage storage,
      LongFunction<Optional<HistoryDigest>> upstream,
      Runnable setShardsAside) {
    MirrorRegister register =
        new MirrorRegister(
            world,
            storage,
            new DiskWrites(world),
            (_, _) -> Futures.unavailable("it is rewinding"));
    long end = register.end().exposureId();
    BadInput.require(
        end == 0 || register.map().isPresent(),
        "this mirror's charter is damaged, so nothing was rewound. Start it once without"
            + " --rewind.");
    // An upstream that is catching up moves between two questions, so none is asked twice.
    Map<Long, Optional<HistoryDigest>> answers = new HashMap<>();
    LongFunction<Optional<HistoryDigest>> theirs =
        id -> answers.computeIfAbsent(id, upstream::apply);
    Fork fork = Fork.of(register, theirs);
    StoredHistory stored = storage.shards().history();
    if (!fork.differs()
        && stored.shards().stream().noneMatch(at -> differs(at, theirs))
        && !register.lostTail().decisions().differFrom(theirs)) {
      LOG.info("the upstream's history does not differ from this mirror's, so nothing is rewound");
      return;
    }
    Lineage common = fork.common();
    BadInput.require(
        !fork.differs() || !fork.isExact() || common.exposureId() > 0,
        "this mirror has no exposure in common with its upstream, so nothing was rewound. Check"
            + " --url, or give another --dir.");
    Lineage vouched = register.lostTail().vouchedThrough(register.store(), stored);
    Lineage ofShards = vouched.exposureId() < common.exposureId() ? vouched : common;
    if (ofShards.exposureId() == 0) {
      LOG.warn("nothing shows what the shards share with the upstream, so they are set aside");
      setShardsAside.run();
    } else {
      // The map names them, since the store leaves out those in a list that it fails to read.
      for (int shard : register.map().orElseThrow().allShards()) {
        rewindOrDrop(world, storage.shards(), shard, ofShards);
      }
    }
    DecisionNames.giveUpAfter(fork.differs() ? common.exposureId() : end, storage.exposures());
    if (fork.differs()) {
      register.store().cutAfter(common.exposureId());
    }
    LOG.info(
        "rewound to exposure {}, from {}", ofShards.exposureId(), Math.max(end, stored.furthest()));
  }

  private static boolean differs(Lineage own, LongFunction<Optional<HistoryDigest>> theirs) {
    return own.digest().isPresent()
        && theirs.apply(own.exposureId()).filter(it -> !it.equals(own.digest().get())).isPresent();
  }

  /** The upstream has all that is to stay, so a shard that twice proves damaged is fetched anew. */
  private static void rewindOrDrop(World world, Store store, int shard, Lineage common) {
    for (int tries = 1; ; tries++) {
      try {
        rewind(world, store, shard, common);
        return;
      } catch (RuntimeException failure) {
        Throwable why = Futures.cause(failure);
        if (!(why instanceof CorruptData || why instanceof UnreadableData)) {
          throw failure;
        }
        if (tries == 2) {
          LOG.warn("shard {} is damaged, and will be fetched again: {}", shard, why.getMessage());
          store.delete(shard);
          return;
        }
      }
    }
  }

  private static void rewind(World world, Store store, int shard, Lineage common) {
    try (ShardStore old = store.open(shard)) {
      if (old.applied() <= common.exposureId()) {
        return;
      }
    }
    ShardCut.run(store, shard, common, world.background());
  }
}
