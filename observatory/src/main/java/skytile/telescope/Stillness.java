package skytile.telescope;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * How long nothing has come for each arrival, by the watcher's own clock, since files' times are
 * another machine's. A restart begins each wait anew. For one thread.
 */
final class Stillness {
  /** How an arrival looked, and since when. */
  private record Look(long fingerprint, long sinceNanos) {}

  private final LongSupplier nanoTime;
  private final Map<String, Look> looks = new HashMap<>();
  private long listedNanos;

  Stillness(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** A file that comes after this may be in no arrival, so later time proves no silence. */
  void beginListing() {
    listedNanos = nanoTime.getAsLong();
  }

  void keepOnly(List<Arrival> arrivals) {
    looks.keySet().retainAll(arrivals.stream().map(Arrival::name).collect(Collectors.toSet()));
  }

  /** Returns a number that changes with any of its tables and seals, finished or not. */
  long lookAt(Arrival arrival) throws IOException {
    long fingerprint = Arrival.fingerprint(arrival.allThatMatters());
    long now = nanoTime.getAsLong();
    Look before = looks.get(arrival.name());
    long since = before != null && before.fingerprint == fingerprint ? before.sinceNanos : now;
    looks.put(arrival.name(), new Look(fingerprint, since));
    return fingerprint;
  }

  /** As of the last listing, for an arrival that was looked at since. */
  Duration of(Arrival arrival) {
    Look look = looks.get(arrival.name());
    return Duration.ofNanos(look == null ? 0 : Math.max(0, listedNanos - look.sinceNanos));
  }
}
