package skytile.match;

import java.util.List;
import java.util.Optional;
import skytile.cluster.Charter;
import skytile.cluster.Request;
import skytile.save.files.Home;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Payload;

/**
 * Asks for the decisions of consecutive exposures.
 *
 * @param key names this one try of the batch, and is never used again
 * @param committed the tiles are read as this exposure left them
 * @param earlier the batches between that and this one, but for those that lie far from it
 * @param home where the matcher should store the decisions, so that they never pass the leader
 */
public record MatchBatch(
    long key,
    Charter charter,
    long committed,
    List<Earlier> earlier,
    List<Rows> exposures,
    Optional<Home> home)
    implements Request.Saving<MatchOutcome> {
  /**
   * A batch that the tiles may not have yet, and the node that matches it.
   *
   * @param canGuess whether it can likely tell what it adds here before its own turn has come
   */
  public record Earlier(long key, int node, boolean canGuess) {}

  /** An exposure, and the recipe whose rule decides it. */
  public record Rows(long id, int detections, Payload payload, int recipe) {
    public static Rows of(HeldExposure held) {
      var saved = held.exposure();
      return new Rows(saved.id(), saved.detections(), held.detections(), saved.recipe());
    }
  }

  public long detections() {
    return exposures.stream().mapToLong(Rows::detections).sum();
  }
}
