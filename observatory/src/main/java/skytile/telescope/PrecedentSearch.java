package skytile.telescope;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import skytile.telescope.Deliveries.Delivery;

/**
 * Reads saved arrivals again, newest first, for the {@link WidestTables} that a log of 4.0 or
 * earlier lacks. Each is read at most once. For one thread.
 */
final class PrecedentSearch {
  private final SentLog sent;
  private final Deliveries deliveries;
  private final Deque<Arrival> unread = new ArrayDeque<>();

  PrecedentSearch(SentLog sent, Deliveries deliveries) {
    this.sent = sent;
    this.deliveries = deliveries;
  }

  /** The newest is read at once, since it may show that a table which seems whole has siblings. */
  void startFrom(List<Arrival> all) throws IOException, InterruptedException {
    unread.clear();
    all.stream()
        .filter(sent::has)
        .sorted(Comparator.comparingLong(sent::idOf))
        .forEach(unread::add);
    if (sent.precedents.widestByLayout().isEmpty()) {
      goOnFor(Duration.ZERO);
    }
  }

  /** Reads at least one, if any is left, and returns whether that brought news. */
  boolean goOnFor(Duration time) throws IOException, InterruptedException {
    if (unread.isEmpty()) {
      return false;
    }
    var before = Map.copyOf(sent.precedents.widestByLayout());
    long endNanos = System.nanoTime() + time.toNanos();
    do {
      Arrival saved = unread.getLast();
      try (Delivery delivery =
          deliveries.readToCompare(saved, saved.without(sent.choiceFor(saved).chips()))) {
        delivery.learn();
      } catch (Hold | IOException itShowsNothing) {
        // An earlier one may.
      }
      unread.removeLast();
    } while (!unread.isEmpty() && System.nanoTime() - endNanos < 0);
    return !before.equals(sent.precedents.widestByLayout());
  }
}
