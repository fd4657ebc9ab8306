package skytile.verify;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** How often each promise was put to the test, how often it failed, and the first few failures. */
public final class Findings {
  private static final int MAX_EXAMPLES = 5;

  private static final class Tally {
    long checks;
    long failures;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

  /** Counts one check, and returns whether it held. */
  public boolean check(Promise promise, boolean holds, Supplier<String> otherwise) {
    Tally tally = tallies.computeIfAbsent(promise, _ -> new Tally());
    tally.checks++;
    if (!holds && tally.failures++ < MAX_EXAMPLES) {
      tally.examples.add(otherwise.get());
    }
    return holds;
  }

  public Set<Promise> broken() {
    return Set.copyOf(
        tallies.entrySet().stream()
            .filter(each -> each.getValue().failures > 0)
            .map(Map.Entry::getKey)
            .toList());
  }

  public long checks(Promise promise) {
    return tallies.getOrDefault(promise, new Tally()).checks;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      Tally tally = tallies.getOrDefault(promise, new Tally());
      text.append(
          tally.failures > 0
              ? String.format(
                  Locale.ROOT,
                  "BROKEN    %s (%,d of %,d checks)%n",
                  promise.words(),
                  tally.failures,
                  tally.checks)
              : tally.checks > 0
                  ? String.format(
                      Locale.ROOT, "kept      %s (%,d checks)%n", promise.words(), tally.checks)
                  : "untested  %s%n".formatted(promise.words()));
      tally.examples.forEach(example -> text.append("          - %s%n".formatted(example)));
    }
    return text.toString().stripTrailing();
  }
}
