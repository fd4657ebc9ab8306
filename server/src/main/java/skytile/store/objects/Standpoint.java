package skytile.store.objects;

import java.util.function.LongFunction;
import java.util.function.Predicate;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.exposure.Withdrawals;
import skytile.save.ledger.Lineage;

/**
 * The exposure that rows are wanted as of.
 *
 * @param history whether the survey passed through a position, which the shard has reached
 * @param withdrawals gives those up to such an exposure. The walk may lack later ones, which a
 *     stretch that is ahead has obeyed
 */
public record Standpoint(
    Lineage lineage,
    ObjectWalk walk,
    ObjectWalk.Heads heads,
    Predicate<Lineage> history,
    LongFunction<Withdrawals> withdrawals) {
  /** With columns that were declared later too. */
  public Standpoint with(ObjectSchema schema) {
    return new Standpoint(
        lineage,
        new ObjectWalk(schema, walk.withdrawals(), walk.recipes(), walk.asOf()),
        heads,
        history,
        withdrawals);
  }

  long exposureId() {
    return lineage.exposureId();
  }
}
