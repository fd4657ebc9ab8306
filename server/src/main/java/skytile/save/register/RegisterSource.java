package skytile.save.register;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;

/** Where a copy of the register gets its rows. A failure is in the future, and is never thrown. */
public interface RegisterSource {
  /** Asks a voter, or a mirror itself, for {@link #rows}. */
  record GetRegisterRows(long after, Lineage within) implements Request.Saving<List<RegisterRow>> {}

  /** The next rows of a history, up to its end at most: at least one, and about a page at most. */
  CompletableFuture<List<RegisterRow>> rows(long after, Lineage within);

  static RegisterSource from(ReplicaCalls voters) {
    return (after, within) ->
        voters.askVoter(ReplicaCalls.Patience.USUAL, new GetRegisterRows(after, within));
  }
}
