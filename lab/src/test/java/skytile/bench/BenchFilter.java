package skytile.bench;

import java.util.List;
import java.util.function.Predicate;
import skytile.exposure.Exposure;
import skytile.verify.ReceivedAlert;

/** The benchmark's filters, for the peer's benchmark to use the same. */
public record BenchFilter(String where, Predicate<ReceivedAlert> selects) {
  public static List<BenchFilter> mix(int count, Exposure sample, long seed) {
    return SubscriberChoice.mix(0, List.of(), count, sample, seed).stream()
        .map(SubscriberChoice.Filter.class::cast)
        .map(filter -> new BenchFilter(filter.where(), filter.condition()))
        .toList();
  }
}
