package skytile.serve.backup;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.save.access.ClusterLedger;
import skytile.save.ledger.Lineage;
import skytile.store.CorruptData;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Holds shards that were loaded offline against the cluster's register, before they are first used.
 * Each machine loads by itself, so one may have been given other exposures than the one that
 * founded the cluster. Shards that hold the start of the register are right, and merely behind; any
 * others stop the node. A load cannot always know its digest, so shards that pass are stamped here,
 * unless release 1 loaded them. Orders that only this machine was given are handed to the cluster.
 */
public final class LoadCheck {
  /** Asks which founders hold tiles, by that node's settings. */
  public record GetHolders() implements Request<List<Integer>> {}

  private static final Logger LOG = LoggerFactory.getLogger(LoadCheck.class);
  private static final int PAGE = 1000;
  private static final int MOST_FAILURES = 60;
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

  private final World world;
  private final Peers peers;
  private final ClusterLedger ledger;
  private final Disk folder;
  private final BackupContents loaded;
  private final CompletableFuture<Void> passed = new CompletableFuture<>();
  private int failures;

  private LoadCheck(
      World world, Peers peers, ClusterLedger ledger, Disk folder, BackupContents loaded) {
    this.peers = peers;
    this.world = world;
    this.ledger = ledger;
    this.folder = folder;
    this.loaded = loaded;
  }

  public static List<Integer> holdersAmong(List<Member> founders) {
    return founders.stream().filter(Member::holdsTiles).map(Member::id).sorted().toList();
  }

  /** Completes once the shards in the folder may be used: at once, if they were checked before. */
  public static CompletableFuture<Void> start(
      World world, Peers peers, ClusterLedger ledger, List<Member> founders, Disk folder) {
    peers.handle(GetHolders.class, _ -> CompletableFuture.completedFuture(holdersAmong(founders)));
    return BackupContents.read(folder)
        .map(
            loaded -> {
              LoadCheck check = new LoadCheck(world, peers, ledger, folder, loaded);
              world.loop().execute(() -> check.compareFrom(0));
              return check.passed;
            })
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  private void compareFrom(int row) {
    List<ExposureRecord> mine = loaded.register();
    int count = Math.min(PAGE, mine.size() - row);
    long fromId = row == 0 ? loaded.fromId() : mine.get(row - 1).id() + 1;
    Futures.listen(
        world.loop(),
        ledger
            .freshMap()
            .thenCombine(
                ledger.freshDecided(),
                (map, decided) -> loaded.fits(map.charter()) && decided >= loaded.through())
            .thenCombine(
                ledger.digestAsOf(loaded.lineage().exposureId(), loaded.lineage()),
                (fits, digest) -> fits && digest.isPresent())
            .thenCombine(
                ledger.exposures(fromId, 0, count),
                (fits, theirs) ->
                    fits && identities(theirs).equals(identities(mine.subList(row, row + count)))),
        same -> goOn(same, row + count),
        _ -> world.loop().schedule(PAUSE, () -> compareFrom(row)));
  }

  private static List<?> identities(List<ExposureRecord> rows) {
    return rows.stream().map(row -> List.of(row.id(), row.hash(), row.recipe())).toList();
  }

  private void goOn(boolean same, int row) {
    if (!same) {
      throw new BadInput(
          "this node was loaded with other exposures or settings than the cluster was founded with."
              + " Load it again from the same input as the first nodes, or delete its 'shards'"
              + " folder, and it will copy them from its peers.");
    }
    if (row < loaded.register().size()) {
      compareFrom(row);
      return;
    }
    reconcile();
  }

  private void reconcile() {
    Futures.listen(
        world.loop(),
        ledger
            .freshMap()
            .thenCompose(
                _ -> new LoadedOrders(ledger, loaded).handOn().thenCompose(_ -> compareHolders())),
        _ -> finish(),
        failure -> {
          if (failure instanceof BadInput refusal) {
            throw new BadInput(
                "this node was loaded unlike the one that founded the cluster: "
                    + refusal.getMessage()
                    + ". Move its data away, and load it again with the same input and settings as"
                    + " that one.");
          }
          world.loop().schedule(PAUSE, this::reconcile);
        });
  }

  private CompletableFuture<Void> compareHolders() {
    if (loaded.holders().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return ledger
        .ownStatus()
        .thenComposeAsync(
            status -> peers.call(status.leader(), new GetHolders(), Timeouts.ANSWER), world.loop())
        .thenAccept(
            theirs ->
                BadInput.require(
                    theirs.equals(loaded.holders()),
                    "it divided the shards among the nodes %s, and the leader's settings have %s, so some may be on no node"
                        .formatted(loaded.holders(), theirs)));
  }

  /** A later load may replace shards that lie beside the contents, so that file goes first. */
  private void finish() {
    Futures.listen(
        world.loop(),
        ledger
            .digestAsOf(loaded.through())
            .thenAcceptAsync(
                digest -> {
                  if (loaded.register().stream().noneMatch(row -> row.recipe() == 1)) {
                    stamp(Lineage.of(loaded.through(), digest.orElseThrow()));
                  }
                  folder.delete(BackupContents.FILE);
                  folder.delete(BackupContents.COMMITS_FILE);
                  folder.syncFolder();
                },
                world.background()),
        _ -> passed.complete(null),
        failure -> {
          LOG.warn("the loaded shards cannot be used yet: {}", failure.toString());
          world.loop().schedule(PAUSE_AFTER_FAILURE, this::finish);
        });
  }

  private void stamp(Lineage lineage) {
    Store store = new SegmentStore(folder);
    for (int shard : store.shards()) {
      try (ShardStore open = store.open(shard)) {
        if (open.syncedLineage().equals(Lineage.unstamped(lineage.exposureId()))) {
          open.append(List.of(), lineage);
          open.flush();
        }
      } catch (CorruptData | UncheckedIOException e) {
        // Nothing else can stamp it, so an error that may pass is given time to.
        if (e instanceof UncheckedIOException && ++failures < MOST_FAILURES) {
          throw e;
        }
        LOG.warn("shard {} must be copied from a peer: {}", shard, e.getMessage());
      }
    }
  }
}
