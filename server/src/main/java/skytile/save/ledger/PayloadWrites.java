package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import skytile.cluster.Duties;
import skytile.cluster.Duty;
import skytile.save.files.FileName;
import skytile.save.files.LocalFiles;
import skytile.save.files.QuorumWrites;
import skytile.world.World;

/** Makes a leader's payloads durable, inline or as files. The control thread owns it. */
public final class PayloadWrites {
  /** Inline payloads live in memory and in snapshots, so their number is bounded. */
  private static final int MAX_HELD_FOR_INLINE = 2 * Ledger.MAX_SLACK_EXPOSURES;

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final LocalFiles files;
  private final QuorumWrites writes;
  private final Duty storing;
  private final int inlineBytes;

  public PayloadWrites(
      World world,
      LedgerStateMachine stateMachine,
      LocalFiles files,
      QuorumWrites writes,
      Duties duties,
      int inlineBytes) {
    this.storing = duties.add(Duty.Kind.LEAD, "store decisions");
    this.world = world;
    this.stateMachine = stateMachine;
    this.files = files;
    this.writes = writes;
    this.inlineBytes = inlineBytes;
  }

  /**
   * On a full disk small rows go as files too, and so are refused like any others. So they do while
   * an entry would be on fewer disks than a file.
   */
  boolean takesInline() {
    return stateMachine.ledger().heldCount() < MAX_HELD_FOR_INLINE
        && !files.room().isAtReserve()
        && !stateMachine.commitsAloneAmongVoters();
  }

  public boolean fitsInline(byte[] bytes) {
    return bytes.length <= inlineBytes;
  }

  /** Stores the decisions of the exposures up to this one. */
  public CompletableFuture<Stored> decisions(long through, byte[] bytes) {
    if (fitsInline(bytes) && takesInline()) {
      return completedFuture(Stored.inline(bytes));
    }
    return store(FileName.Kind.DECISIONS, through, bytes, storing::watch);
  }

  /** Stores rows. A failure is not held against this leader, since the disks may be full. */
  CompletableFuture<Stored> rows(FileName.Kind kind, long highestId, byte[] bytes) {
    return store(kind, highestId, bytes, UnaryOperator.identity());
  }

  private CompletableFuture<Stored> store(
      FileName.Kind kind,
      long lastId,
      byte[] bytes,
      UnaryOperator<CompletableFuture<QuorumWrites.Synced>> watch) {
    return CompletableFuture.supplyAsync(() -> FileName.of(kind, lastId, bytes), world.workers())
        .thenComposeAsync(
            name ->
                watch
                    .apply(
                        writes.write(
                            name, bytes, stateMachine.ledger().voterReceipts(), Optional.empty()))
                    .thenApply(synced -> Stored.inFile(name, bytes.length, synced)),
            world.loop());
  }
}
