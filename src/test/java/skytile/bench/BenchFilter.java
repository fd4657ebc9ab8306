package skytile.bench;

import java.util.List;
import java.util.function.Predicate;
import skytile.exposure.Exposure;
import skytile.verify.Seen;

/** The benchmark's filters, for the peer's benchmark to use the same. */
public record BenchFilter(String where, Predicate<Seen> selects) {
  public static List<BenchFilter> mix(int count, Exposure sample, long seed) {
    return Interest.mix(0, 0, count, sample, seed).stream()
        .map(Interest.Filter.class::cast)
        .map(filter -> new BenchFilter(filter.where(), filter.condition()))
        .toList();
  }
}
