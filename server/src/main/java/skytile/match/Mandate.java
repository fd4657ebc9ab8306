package skytile.match;

import java.util.List;
import skytile.exposure.Footprint;
import skytile.save.ledger.Lineage;

/**
 * Which exposure is to be matched, by whom, and on what history.
 *
 * @param committed every owner's shards must hold this
 * @param after the exposure just before, committed or not
 * @param overlapping those past {@code committed} that may change what this one reads. The same
 *     owners match them
 * @param recipe whose rule decides. A leader of 4.1 sends 0, which has the rule of its recipes
 */
public record Mandate(
    Turn turn,
    Owners owners,
    Lineage committed,
    long after,
    List<Earlier> overlapping,
    int recipe) {
  /** An exposure that the shards may not have yet. */
  public record Earlier(Turn turn, Footprint footprint) {}
}
