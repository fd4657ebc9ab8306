package skytile.decide;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.save.ledger.Lineage;

/**
 * The history that a batch is decided after.
 *
 * @param committed the log has the decisions up to here, so the tiles have them or soon will
 * @param pending the batches after that, oldest first. No tile may append them yet
 */
public record Past(Lineage committed, List<Pending> pending) {
  /**
   * A batch that is not committed.
   *
   * @param end known only once its exposures are saved, which may be after its ruling
   */
  public record Pending(
      long through, CompletableFuture<Ruling> ruling, CompletableFuture<Lineage> end) {}
}
