package skytile.publish.stream;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import skytile.limit.Holder;
import skytile.limit.Origin;

/**
 * The line of those who {@linkplain Holder#takesTurns take turns}, and have found every replay
 * taken. They are told of no limit, and a replay may last for days, so they cannot wait for one to
 * end. One thread at a time may use it.
 */
final class ReplayTurns {
  static final Duration TURN = Duration.ofSeconds(2);

  /** One that has not asked for this long loses its place. After a turn's time, it is passed. */
  static final Duration PLACE_KEPT = Duration.ofSeconds(30);

  /**
   * One client's replay.
   *
   * @param hasAdvanced whether it takes turns, and has finished an exposure in this one
   */
  record Running(Holder client, long sinceNanos, boolean hasAdvanced) {}

  private final LongSupplier nanos;

  /** When each has last asked, in the order in which they first did. */
  private final Map<Holder, Long> line = new LinkedHashMap<>();

  private long sweptNanos;

  ReplayTurns(LongSupplier nanos) {
    this.nanos = nanos;
    sweptNanos = nanos.getAsLong();
  }

  /** Puts one that was refused in line, and names who must give way if its turn has come. */
  Optional<Holder> ask(Holder client, List<Running> running) {
    if (hasPassed(TURN, sweptNanos)) {
      line.values().removeIf(asked -> hasPassed(PLACE_KEPT, asked));
      sweptNanos = nanos.getAsLong();
    }
    line.put(client, nanos.getAsLong());
    Map<Origin, Long> held =
        running.stream().collect(groupingBy(it -> it.client.origin(), counting()));
    long own = held.getOrDefault(client.origin(), 0L);
    List<Running> over =
        running.stream()
            .filter(it -> it.hasAdvanced && hasPassed(TURN, it.sinceNanos))
            .filter(it -> held.getOrDefault(it.client.origin(), 0L) >= own)
            .toList();
    boolean isNext =
        line.entrySet().stream()
            .filter(it -> !hasPassed(TURN, it.getValue()))
            .limit(over.size())
            .anyMatch(it -> it.getKey().equals(client));
    return over.stream()
        .filter(_ -> isNext)
        .max(comparingLong(it -> nanos.getAsLong() - it.sinceNanos))
        .map(Running::client);
  }

  /** Takes it out of the line, and gives the time. */
  long begin(Holder client) {
    line.remove(client);
    return nanos.getAsLong();
  }

  private boolean hasPassed(Duration time, long sinceNanos) {
    return nanos.getAsLong() - sinceNanos >= time.toNanos();
  }
}
