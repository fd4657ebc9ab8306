package skytile.serve.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.save.access.ClusterLedger;
import skytile.save.chips.ChipRequests.CopySenders;
import skytile.save.chips.ChipRequests.KnownSenders;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.serve.http.Call;

/** Reads a cluster's commits from its leader's ledger, which needs no coordinator to run. */
public final class LoggedCommits implements Supplier<Optional<CommitCopy>> {
  /** A quorum read, so it has every commit that was answered before. */
  public record GetCommits() implements Request.Query<StoredCommits> {}

  /** The store's offsets and sealed groups, and the timeline that the survey then had. */
  public record StoredCommits(long timeline, List<Entry> entries) {}

  private final ClusterLedger ledger;

  /** Also answers the other nodes, whenever this one leads. */
  public LoggedCommits(Peers peers, LedgerStateMachine log, ClusterLedger ledger) {
    this.ledger = ledger;
    peers.handleOnLoop(
        GetCommits.class, _ -> log.whenCurrent(() -> completedFuture(read(log.ledger()))));
  }

  /** Blocks. It is empty while a member runs release 5.0. */
  @Override
  public Optional<CommitCopy> get() {
    if (!Call.await(ledger.allHave(FeatureLevel.CORRECTIONS))) {
      return Optional.empty();
    }
    StoredCommits stored = Call.await(ledger.askLeader(new GetCommits()));
    KnownSenders senders = Call.await(ledger.askLeader(new CopySenders()));
    return Optional.of(CommitCopy.of(stored.timeline(), stored.entries()).with(senders));
  }

  private static StoredCommits read(Ledger ledger) {
    return new StoredCommits(
        ledger.timelines().current().id(),
        ledger.consumers().whole().entries().stream()
            .filter(it -> GroupEntries.isOffset(it) || GroupEntries.isSealed(it))
            .toList());
  }
}
