package skytile.decide;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;

/** Works out decisions, and changes nothing that lasts. The control thread calls it. */
public interface Matcher {
  /**
   * One decision for each of these consecutive exposures, which directly follow that past. Calls
   * come in the order of the batches, and before the pending rulings are made.
   */
  CompletableFuture<List<Decision>> decide(Charter charter, Past past, List<Exposure> exposures);

  /**
   * Completes once the shards that last failed to answer do so. A decision holds memory that
   * uploads need while it waits for them, and this does not.
   */
  CompletableFuture<?> probe(long asOf);
}
