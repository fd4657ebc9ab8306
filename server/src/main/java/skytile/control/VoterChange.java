package skytile.control;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.access.CatalogRequests;
import skytile.save.access.FileKeeper;
import skytile.save.files.Receipt;
import skytile.save.ledger.Command;
import skytile.save.ledger.Custody;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.TileReceipts;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Changes the ledger's voters, once a majority of the new ones vouches for every file of theirs
 * above the watermark, and for every catalogue. The receipts that the files were logged with often
 * suffice. Otherwise the new voters are asked to fetch the files. One that is logged meanwhile may
 * then lack its majority, so in a burst this can take until a lull. The control thread owns it.
 */
final class VoterChange {
  private final Scheduler loop;
  private final Peers peers;
  private final LedgerStateMachine stateMachine;
  private final List<Integer> voters;
  private final long filesKept;
  private final long newestCatalog;
  private final List<Receipt> keepers = new ArrayList<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private int awaited;
  private boolean isProposed;

  VoterChange(Scheduler loop, Peers peers, LedgerStateMachine stateMachine, List<Integer> voters) {
    this.loop = loop;
    this.peers = peers;
    this.stateMachine = stateMachine;
    this.voters = voters;
    this.filesKept = stateMachine.ledger().custody().filesLogged();
    this.newestCatalog = newestCatalogNow();
  }

  /** Makes one try, which may end without effect. */
  CompletableFuture<Void> start() {
    if (newestCatalog == 0) {
      return vouch();
    }
    var ask = new CatalogRequests.HoldsCatalogs(newestCatalog);
    return Futures.all(
            voters.stream()
                .map(node -> peers.call(node, ask, Timeouts.ANSWER).exceptionally(_ -> false))
                .toList())
        .thenComposeAsync(
            all ->
                2 * Collections.frequency(all, true) > voters.size()
                    ? vouch()
                    : CompletableFuture.completedFuture(null),
            loop);
  }

  private long newestCatalogNow() {
    return CatalogRequests.newestIn(stateMachine.ledger().declarations());
  }

  private CompletableFuture<Void> vouch() {
    if (!propose()) {
      Custody custody = stateMachine.ledger().custody();
      FileKeeper.KeepFiles keep =
          new FileKeeper.KeepFiles(custody.filesAt(OptionalInt.empty()).toList());
      awaited = voters.size();
      for (Receipt receipt : custody.receiptsOf(voters)) {
        Futures.listen(
            loop,
            peers.call(receipt.node(), keep, Timeouts.ANSWER),
            holdsAll -> answered(receipt, holdsAll),
            _ -> answered(receipt, false));
      }
    }
    return ended;
  }

  private void answered(Receipt receipt, boolean holdsAll) {
    if (holdsAll) {
      keepers.add(receipt);
    }
    if (!isProposed && !propose() && --awaited == 0) {
      ended.complete(null);
    }
  }

  private boolean propose() {
    ClusterMap map = stateMachine.ledger().map().orElseThrow();
    Command.Move move =
        new Command.Move(
            map.withPlacement(voters, map.replicas()),
            TileReceipts.NONE,
            filesKept,
            List.copyOf(keepers));
    isProposed =
        voters.stream().allMatch(node -> map.member(node).isPresent())
            && newestCatalogNow() <= newestCatalog
            && stateMachine.ledger().allows(move);
    if (isProposed) {
      Futures.listen(stateMachine.record(move), ended::complete, ended::completeExceptionally);
    }
    return isProposed;
  }
}
