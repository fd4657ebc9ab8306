package skytile.mirror;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import skytile.save.access.Lapse;
import skytile.save.ledger.AlertCounts;

/** A mirror's lapses since it started. Past their bound the oldest two become one. */
final class Lapses {
  static final int MAX = 64;

  private final List<Lapse> lapses = new ArrayList<>();

  /** Notes exposures that have come, and how long ago the mirror last knew that it lacked none. */
  synchronized void arrived(long after, long through, Duration age) {
    if (age.compareTo(AlertCounts.PROMISE) > 0) {
      Lapse lapse = new Lapse(after, through, age.toMillis() / 1e3);
      boolean goesOn = !lapses.isEmpty() && lapses.getLast().through() == after;
      lapses.add(goesOn ? lapses.removeLast().and(lapse) : lapse);
      if (lapses.size() > MAX) {
        lapses.addFirst(lapses.removeFirst().and(lapses.removeFirst()));
      }
    }
  }

  synchronized List<Lapse> all() {
    return List.copyOf(lapses);
  }
}
