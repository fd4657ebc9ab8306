package skytile.serve.kafka;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import skytile.serve.kafka.BrokerView.Broker;

/** When a node last ceased to be live. One thread tells it the views, and any thread may ask. */
public final class Departures {
  private final LongSupplier nanos;
  private Set<Integer> away = Set.of();
  private volatile OptionalLong lastNanos = OptionalLong.empty();

  public Departures(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Call it once requests are answered from this view. */
  void hear(BrokerView view) {
    Set<Integer> next =
        view.brokers().stream()
            .filter(it -> !it.isLive())
            .map(Broker::id)
            .collect(Collectors.toSet());
    if (!away.containsAll(next)) {
      lastNanos = OptionalLong.of(nowNanos());
    }
    away = next;
  }

  long nowNanos() {
    return nanos.getAsLong();
  }

  /** Whether the moment that long after the last departure has come, and lies after the given. */
  boolean hasComeSince(Duration delay, long sinceNanos) {
    return lastNanos.stream()
        .map(last -> last + delay.toNanos())
        .anyMatch(due -> due - sinceNanos > 0 && nowNanos() - due >= 0);
  }
}
