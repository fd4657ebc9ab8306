package skytile.telescope;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds where a name's own count left off, if each band or target has a counter of its own. */
final class Series {
  private static final Pattern WORD = Pattern.compile("[\\p{L}0-9]+");

  private Series() {}

  /**
   * The highest number between two at which a series of this name ended. Its last name shares words
   * with this one that no later name has, and nothing has counted on from it, as something would
   * have if all shared one counter.
   */
  static Optional<Long> endBetween(
      long from,
      long to,
      List<String> sent,
      String name,
      Function<String, Optional<MatchResult>> counterIn) {
    Set<String> own =
        counterIn.apply(name).stream().flatMap(it -> words(name, it)).collect(Collectors.toSet());
    Set<Set<String>> sharedLater = new HashSet<>();
    Map<Long, Integer> uses = new HashMap<>();
    Set<Long> ends = new HashSet<>();
    for (String earlier : sent.reversed()) {
      Optional<MatchResult> counter = counterIn.apply(earlier);
      if (counter.isPresent()) {
        long number = Counters.valueOf(counter.get());
        uses.merge(number, 1, Integer::sum);
        Set<String> shared =
            words(earlier, counter.get()).filter(own::contains).collect(Collectors.toSet());
        if (sharedLater.stream().noneMatch(later -> later.containsAll(shared))) {
          sharedLater.add(shared);
          ends.add(number);
        }
      }
    }
    return ends.stream()
        .filter(end -> from < end && end < to)
        .filter(end -> uses.getOrDefault(end, 0) > uses.getOrDefault(end + 1, 0))
        .max(Long::compare);
  }

  private static Stream<String> words(String name, MatchResult counter) {
    String rest = name.substring(0, counter.start()) + " " + name.substring(counter.end());
    return WORD.matcher(rest).results().map(MatchResult::group);
  }
}
