package skytile.matching;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Each source's commonest object, and each object's commonest source. Ties go to the first. */
final class MainObjects {
  record Match(long source, long object) {}

  private final Map<Match, Integer> counts = new LinkedHashMap<>();
  private final Map<Long, Match> ofSource;
  private final Map<Long, Match> ofObject;

  MainObjects(List<Match> matches) {
    matches.forEach(match -> counts.merge(match, 1, Integer::sum));
    ofSource = commonest(Match::source);
    ofObject = commonest(Match::object);
  }

  /** Whether it is outside its source's main object. */
  boolean isSplit(Match match) {
    return !match.equals(ofSource.get(match.source));
  }

  /** Whether its object is mostly another source's. */
  boolean isMerged(Match match) {
    return !match.equals(ofObject.get(match.object));
  }

  long sourceOf(long object) {
    return Objects.requireNonNull(ofObject.get(object)).source;
  }

  private Map<Long, Match> commonest(Function<Match, Long> of) {
    Map<Long, Match> best = new HashMap<>();
    counts.forEach(
        (match, count) ->
            best.merge(
                of.apply(match), match, (a, b) -> count > counts.getOrDefault(a, 0) ? b : a));
    return best;
  }
}
