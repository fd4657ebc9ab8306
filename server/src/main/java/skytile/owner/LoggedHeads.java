package skytile.owner;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.save.access.LedgerClient;
import skytile.store.replica.Shards;
import skytile.world.Scheduler;

/**
 * A node's head log, as its readers see it: it waits for heads that are about to be made, and has
 * those made again that are missing and would be kept. Any thread may use it.
 */
public final class LoggedHeads {
  /** How much an asker needs an exposure's heads, which decides whether they are made for it. */
  enum Need {
    /** It wants some rows, and the rest may never be read. */
    SOME,
    /** It goes through all of these shards' alerts. */
    ALL
  }

  /** The sets of one exposure. */
  record Found(DecidedExposure exposure, List<HeadSet> sets) {}

  private final HeadLog log;
  private final Shards shards;
  private final AlertSource source;
  private final HeadMaker live;

  /** Its jobs walk, and give way to live work, so no live reader waits for one to begin. */
  private final HeadMaker behind;

  private final HeadFollower follower;

  public LoggedHeads(
      Scheduler loop,
      LedgerClient ledger,
      ReplicaCalls replicas,
      Shards shards,
      AlertSource source,
      HeadLog log,
      Function<ExposureRecord, CompletableFuture<Recipe>> recipes) {
    this.log = log;
    this.shards = shards;
    this.source = source;
    live = new HeadMaker(log, shards, ledger, source, recipes, true);
    behind = new HeadMaker(log, shards, ledger, source, recipes, false);
    follower = new HeadFollower(loop, ledger, replicas, shards, log, live, behind);
  }

  /** What the log has of an exposure that some shards have applied. It blocks. */
  CompletableFuture<Optional<Found>> find(
      long exposureId, List<Integer> asked, Need need, boolean isLive) {
    // In this order, since an exposure passes from each to the next.
    boolean isNew = follower.awaits(exposureId) || live.isAwaited(exposureId);
    Optional<DecidedExposure> registered =
        isNew || need == Need.ALL || log.mayHave(exposureId)
            ? HeadMaker.registered(shards, exposureId)
            : Optional.empty();
    if (registered.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    DecidedExposure exposure = registered.get();
    CompletableFuture<Void> begun = live.begun(exposureId);
    Found found = new Found(exposure, log.find(exposure));
    if (HeadSet.lacking(found.sets, asked).isEmpty()) {
      return CompletableFuture.completedFuture(Optional.of(found));
    }
    Executor pool = source.poolForAll(isLive);
    return begun
        .thenComposeAsync(_ -> makeLacking(exposure, asked, need, isLive), pool)
        .thenApplyAsync(_ -> Optional.of(new Found(exposure, log.find(exposure))), pool);
  }

  private CompletableFuture<Void> makeLacking(
      DecidedExposure exposure, List<Integer> asked, Need need, boolean isLive) {
    boolean isNew = follower.awaits(exposure.id());
    CompletableFuture<Void> begun = live.begun(exposure.id());
    List<Integer> lacking = HeadSet.lacking(log.find(exposure), asked);
    if (lacking.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (isLive ? isNew || need == Need.ALL : isNew && need == Need.ALL) {
      return follower.hurry(exposure.id(), need == Need.ALL ? lacking : List.of()).begun();
    }
    if (need == Need.ALL && begun.isDone() && wouldKeep(exposure)) {
      return behind.make(exposure.id(), follower.ownedAnd(lacking)).begun();
    }
    return begun;
  }

  /** The follower tells the log of the last exposure only once a new one has come. */
  private boolean wouldKeep(DecidedExposure exposure) {
    HeadMaker.registered(shards, shards.register().end().exposureId())
        .ifPresent(last -> log.noteLast(last.exposure()));
    return log.wouldKeep(exposure.exposure());
  }

  /** As {@link HeadLog#page}. */
  CompletableFuture<Optional<HeadPage>> page(
      Found of, AlertSchema schema, HeadSet set, int index, long mostBytes) {
    return log.page(of.exposure, schema, set, index, mostBytes);
  }
}
