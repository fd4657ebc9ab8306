package skytile.owner;

import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skytile.alert.Recipe;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.ExposureRecord;
import skytile.save.access.DecidedExposures;
import skytile.save.access.LedgerClient;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Makes the states of a stare that nobody takes, so that its first subscribers do not wait for
 * them. It works on one shard at a time, and only while no exposure comes, so it takes nothing from
 * a backlog. The control thread owns it.
 */
public final class Primer {
  private static final Duration PAUSE = Duration.ofMillis(300);

  private final Scheduler loop;
  private final LedgerClient ledger;
  private final ReplicaCalls replicas;
  private final AlertSource source;
  private final Function<ExposureRecord, CompletableFuture<Recipe>> recipes;
  private @Nullable ExposureRecord newest;

  public Primer(
      Scheduler loop,
      LedgerClient ledger,
      ReplicaCalls replicas,
      AlertSource source,
      Function<ExposureRecord, CompletableFuture<Recipe>> recipes) {
    this.loop = loop;
    this.ledger = ledger;
    this.replicas = replicas;
    this.source = source;
    this.recipes = recipes;
  }

  /** Call it whenever an exposure may have been decided. */
  public void advance() {
    DecidedExposures decided = ledger.decided();
    ExposureRecord before = newest;
    ExposureRecord last = decided.next(decided.last() - 1).orElse(null);
    newest = last;
    if (last != null
        && before != null
        && before.id() < last.id()
        && before.footprint().cone().contains(last.footprint().cone().centre())) {
      loop.schedule(PAUSE, () -> begin(last));
    }
  }

  private void begin(ExposureRecord exposure) {
    if (isWanted(exposure)) {
      ledger.map().ifPresent(known -> prime(exposure, replicas.shardsAskedFirst(known).iterator()));
    }
  }

  private void prime(ExposureRecord exposure, Iterator<Integer> shards) {
    if (shards.hasNext() && isWanted(exposure)) {
      int shard = shards.next();
      Futures.listen(
          loop,
          recipes.apply(exposure).thenCompose(it -> source.prime(shard, exposure.id(), it)),
          _ -> prime(exposure, shards),
          _ -> {});
    }
  }

  private boolean isWanted(ExposureRecord exposure) {
    return ledger.lastWatermarks().lastSaved() <= exposure.id()
        && ledger.decided().last() == exposure.id()
        && source.isUnasked();
  }
}
