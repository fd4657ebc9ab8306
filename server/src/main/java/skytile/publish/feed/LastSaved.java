package skytile.publish.feed;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.SurveyDeclarations;

/**
 * How far the cluster is, by a quorum read.
 *
 * @param columnsMark names all that it has declared. Release 4.0 neither gives it nor passes it on
 * @param timeline the id of its current one
 * @param lastDeclaration its number in that timeline. Release 5.0 gives 0
 */
public record LastSaved(
    long exposureId, Optional<Long> columnsMark, long timeline, long lastDeclaration) {
  /** Asks a cluster's own ledger. */
  public static CompletableFuture<LastSaved> read(LedgerClient ledger) {
    return ledger
        .status()
        .thenCombine(
            ledger.outlook(),
            (status, outlook) ->
                new LastSaved(
                    status.watermarks().lastSaved(),
                    Optional.of(outlook.edition().columnsMark()),
                    outlook.timelines().current().id(),
                    new SurveyDeclarations(outlook.declarations()).last()));
  }
}
