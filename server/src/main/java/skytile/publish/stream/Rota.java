package skytile.publish.stream;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import skytile.limit.Origin;

/**
 * The order of all work for streams that are behind. The caller does the locking.
 *
 * <p>Most of it goes to whoever is furthest back, replays last. That one catches up with the next,
 * and from there they share what is built. With fair shares alone, streams that are apart would
 * stay apart, and a crowd of them would cost too much ever to catch up.
 *
 * <p>The rest is shared equally among clients, wherever they are. So nobody's streams, however many
 * or far back, keep another's from going on.
 */
final class Rota<T> {
  /** While both want it, the rear gets so many times the work that is shared among clients. */
  private static final int SHARES_OF_THE_REAR = 3;

  /** Whose work it is, and where in the survey. */
  record Place(Origin client, boolean isReplay, long exposureId, int sheet) {}

  private record Ticket<T>(T work, Place place, long cost, long due, long number) {}

  private final Map<T, Ticket<T>> tickets = new HashMap<>();

  private final NavigableSet<Ticket<T>> fromTheRear =
      new TreeSet<>(
          comparing((Ticket<T> it) -> it.place.isReplay)
              .thenComparingLong(it -> it.place.exposureId)
              .thenComparingInt(it -> it.place.sheet)
              .thenComparingLong(it -> it.number));

  private final NavigableSet<Ticket<T>> fairly =
      new TreeSet<>(comparingLong((Ticket<T> it) -> it.due).thenComparingLong(it -> it.number));

  /** How many tickets wait, by address and then by client. */
  private final Map<String, Map<Origin, Integer>> waiting = new HashMap<>();

  /** The work that an address would have had of the shared part, had it always been waiting. */
  private long fairCost;

  /** While this is positive, it is the clients' turn. */
  private long owedCost;

  private long numbers;

  boolean isEmpty() {
    return tickets.isEmpty();
  }

  /**
   * Does nothing if that work waits already.
   *
   * @param cost in any unit in which the least work has thousands
   */
  void add(T work, Place place, long cost) {
    if (tickets.containsKey(work)) {
      return;
    }
    var atAddress = waiting.computeIfAbsent(place.client.address(), _ -> new HashMap<>());
    long rivals = (long) atAddress.merge(place.client, 1, Integer::sum) * atAddress.size();
    Ticket<T> ticket = new Ticket<>(work, place, cost, fairCost + cost * rivals, ++numbers);
    tickets.put(work, ticket);
    fromTheRear.add(ticket);
    fairly.add(ticket);
  }

  /** Does nothing if that work does not wait. */
  void remove(T work) {
    Ticket<T> ticket = tickets.remove(work);
    if (ticket == null) {
      return;
    }
    fromTheRear.remove(ticket);
    fairly.remove(ticket);
    Origin client = ticket.place.client;
    Objects.requireNonNull(waiting.get(client.address()))
        .computeIfPresent(client, (_, count) -> count > 1 ? count - 1 : null);
    waiting.remove(client.address(), Map.of());
  }

  /** Takes out the work whose turn it is. Some must be waiting. */
  T next() {
    Ticket<T> ticket;
    if (owedCost > 0) {
      ticket = fairly.first();
      owedCost -= SHARES_OF_THE_REAR * ticket.cost;
      fairCost += Math.ceilDiv(ticket.cost, waiting.size());
    } else {
      ticket = fromTheRear.first();
      owedCost += ticket.cost;
    }
    remove(ticket.work);
    return ticket.work;
  }
}
