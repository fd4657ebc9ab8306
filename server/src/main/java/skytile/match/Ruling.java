package skytile.match;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.association.Verdicts;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;

/**
 * The verdicts on consecutive exposures. Later batches wait only for what those add to the objects,
 * and the log only for the decisions, so of the last exposure each is worked out when it is asked
 * for. One thread at a time uses it.
 */
final class Ruling {
  private final List<Exposure> exposures = new ArrayList<>();
  private final List<Decision> decisions = new ArrayList<>();

  /**
   * The exposures' additions. Neighbours of a like size are merged, so there are few to search, and
   * a row is merged only a few times.
   */
  private final List<KnownObjects> added = new ArrayList<>();

  // The last verdicts, until that has been taken from them.
  private Optional<Verdicts> withDecision = Optional.empty();
  private Optional<Verdicts> withAdditions = Optional.empty();

  void add(Association exposure, Verdicts verdicts) {
    takeDecision();
    takeAdditions();
    exposures.add(exposure.exposure());
    withDecision = Optional.of(verdicts);
    withAdditions = Optional.of(verdicts);
  }

  /** What the exposures add to the objects. */
  KnownObjects added() {
    takeAdditions();
    while (added.size() > 1) {
      mergeLastTwo();
    }
    return added.getFirst();
  }

  /** The same, by a slower way that holds only the rows and their decisions. */
  Supplier<KnownObjects> addedLater() {
    List<Exposure> rows = exposures;
    List<Decision> decided = decisions();
    return () ->
        IntStream.range(0, rows.size())
            .mapToObj(at -> KnownObjects.addedBy(rows.get(at), decided.get(at)))
            .reduce(KnownObjects.NONE, KnownObjects::plus);
  }

  /** The same within an area. */
  KnownObjects addedWithin(SearchArea area) {
    takeAdditions();
    return added.stream().map(area::select).reduce(KnownObjects.NONE, KnownObjects::plus);
  }

  List<Decision> decisions() {
    takeDecision();
    return decisions;
  }

  MatchedBatch packed() {
    return MatchedBatch.of(exposures, decisions());
  }

  private void takeDecision() {
    withDecision.map(Verdicts::decision).ifPresent(decisions::add);
    withDecision = Optional.empty();
  }

  private void takeAdditions() {
    withAdditions.map(Verdicts::added).ifPresent(added::add);
    withAdditions = Optional.empty();
    while (added.size() > 1 && added.get(added.size() - 2).size() <= 2 * added.getLast().size()) {
      mergeLastTwo();
    }
  }

  private void mergeLastTwo() {
    added.add(added.removeLast().plus(added.removeLast()));
  }
}
