package skytile.decide;

import java.util.List;
import java.util.Optional;
import skytile.match.MatchSizes;
import skytile.match.OwnerMatching;
import skytile.match.Owners;
import skytile.save.ledger.Ledger;

/**
 * Says where the next exposure is matched. What an uncommitted decision adds is known only where it
 * was matched, so all batches of a pipeline share one venue, and a change waits for their commits.
 * The control thread owns this.
 */
public final class Venues {
  sealed interface Venue {}

  /** Every row is in the seam, and any replicas propose the objects. */
  record AtLeader() implements Venue {}

  record AtOwners(OwnerMatching.Chain chain) implements Venue {}

  record NotYet() implements Venue {}

  /** So few small exposures among large ones cost less at the owners than two changes would. */
  private static final int SMALL_IN_A_ROW = 4;

  /** Of so many tries that fail, one is at the leader, which needs only one replica of a shard. */
  private static final int TRIES = 4;

  private final OwnerMatching matching;
  private final FieldIndex index;
  private final MatchSizes sizes;
  private int smallInARow;
  private int failures;

  public Venues(OwnerMatching matching, FieldIndex index, MatchSizes sizes) {
    this.matching = matching;
    this.index = index;
    this.sizes = sizes;
  }

  Venue next(Ledger ledger, List<Batch> pipeline, long rows) {
    Optional<OwnerMatching.Chain> running =
        pipeline.isEmpty() ? Optional.empty() : pipeline.getLast().chain;
    boolean isWorthIt =
        rows >= sizes.ownersFromRows() || (running.isPresent() && smallInARow < SMALL_IN_A_ROW);
    Optional<Owners> owners =
        isWorthIt && failures % TRIES < TRIES - 1 && index.after(ledger.lastDecided()).isEmpty()
            ? matching.owners(sizes.pieceRows())
            : Optional.empty();
    if (pipeline.isEmpty()) {
      var committed = ledger.register().lineage(ledger.lastDecided());
      return at(owners.map(chosen -> matching.start(committed, ledger.cuts(), chosen)));
    }
    if (running.filter(chain -> chain.isStale(ledger.lastDecided())).isPresent()) {
      return new NotYet();
    }
    return running.map(OwnerMatching.Chain::owners).equals(owners) ? at(running) : new NotYet();
  }

  private static Venue at(Optional<OwnerMatching.Chain> chain) {
    return chain.<Venue>map(AtOwners::new).orElseGet(AtLeader::new);
  }

  void sentToOwners(long rows) {
    smallInARow = rows >= sizes.ownersFromRows() ? 0 : smallInARow + 1;
  }

  void failed() {
    failures++;
  }

  void matched() {
    failures = 0;
  }
}
