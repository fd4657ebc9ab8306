package skytile.decide;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.association.KnownObjects;
import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;

/** Consecutive exposures, and a decision for each. Any thread may use it. */
public final class Ruling {
  private final List<Exposure> exposures;
  private final List<Decision> decisions;
  private final List<DecisionHash> hashes;
  private @Nullable KnownObjects added;

  Ruling(List<Exposure> exposures, List<Decision> decisions) {
    this.exposures = exposures;
    this.decisions = decisions;
    this.hashes =
        IntStream.range(0, exposures.size())
            .mapToObj(i -> DecisionHash.of(exposures.get(i), decisions.get(i)))
            .toList();
  }

  List<Exposure> exposures() {
    return exposures;
  }

  List<Decision> decisions() {
    return decisions;
  }

  List<DecisionHash> hashes() {
    return hashes;
  }

  /** What they add to the objects. The first call works that out. */
  synchronized KnownObjects added() {
    if (added == null) {
      added =
          KnownObjects.sum(
              IntStream.range(0, exposures.size())
                  .mapToObj(i -> KnownObjects.addedBy(exposures.get(i), decisions.get(i)))
                  .toList());
    }
    return added;
  }
}
