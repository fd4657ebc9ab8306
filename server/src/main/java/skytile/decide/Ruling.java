package skytile.decide;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.association.KnownObjects;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.match.Matched;

/** Consecutive exposures, and a decision for each. Any thread may use it. */
final class Ruling {
  private final List<Exposure> exposures;
  private final List<Decision> decisions;
  private @Nullable KnownObjects added;

  Ruling(List<Exposure> exposures, List<Decision> decisions) {
    this.exposures = exposures;
    this.decisions = decisions;
  }

  List<Matched> packed() {
    return IntStream.range(0, exposures.size())
        .mapToObj(i -> Matched.of(exposures.get(i), decisions.get(i)))
        .toList();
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
