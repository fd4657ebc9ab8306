package skytile.faults;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The minute, for a mirror that is dealt faults. Its clock stands while a fault lasts, and runs
 * while the mirror recovers. For one thread.
 */
final class FaultyMinute {
  private record Span(Instant from, Instant until) {
    Duration within(Instant first, Instant last) {
      Duration shared =
          Duration.between(from.isAfter(first) ? from : first, until.isBefore(last) ? until : last);
      return shared.isNegative() ? Duration.ZERO : shared;
    }
  }

  private static final Duration MINUTE = Duration.ofSeconds(60);

  private final List<Span> faults = new ArrayList<>();
  private Instant observed;

  FaultyMinute(Instant start) {
    observed = start;
  }

  /** Says whether there has been a fault since the last call. */
  void observe(Instant now, boolean isFaulty) {
    if (isFaulty) {
      faults.add(new Span(observed, now));
    }
    observed = now;
  }

  /**
   * Takes the time of each exposure's last alert. An exposure without any is the stream's fault.
   */
  List<String> mistakes(List<Observatory.Receipt> receipts, Map<Long, Instant> arrivals) {
    List<String> late = new ArrayList<>();
    for (Observatory.Receipt receipt : receipts) {
      Instant arrived = arrivals.getOrDefault(receipt.exposureId(), receipt.saved());
      Duration wait =
          faults.stream()
              .map(fault -> fault.within(receipt.saved(), arrived))
              .reduce(Duration.between(receipt.saved(), arrived), Duration::minus);
      if (wait.compareTo(MINUTE) > 0) {
        late.add(
            "exposure %s waited %s s outside faults"
                .formatted(receipt.exposureId(), wait.toSeconds()));
      }
    }
    return late;
  }
}
