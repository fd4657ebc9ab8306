package skytile.limit;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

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
public final class Rota<T> {
  /** While both want it, the rear gets so many times the work that is shared among clients. */
  private static final int SHARES_OF_THE_REAR = 3;

  /** Whose work it is, and where in the survey. */
  public record Place(Origin client, boolean isReplay, long exposureId, int sheet) {}

  private record Ticket<T>(T work, Place place, boolean isLast, long cost, long due, long number) {}

  private final int sharesOfTheRear;
  private final Map<T, Ticket<T>> tickets = new HashMap<>();

  private final NavigableSet<Ticket<T>> fromTheRear =
      new TreeSet<>(
          comparing((Ticket<T> it) -> it.place.isReplay)
              .thenComparingLong(it -> it.place.exposureId)
              .thenComparingInt(it -> it.place.sheet)
              .thenComparing(it -> it.isLast)
              .thenComparingLong(it -> it.number));

  private final NavigableSet<Ticket<T>> fairly =
      new TreeSet<>(comparingLong((Ticket<T> it) -> it.due).thenComparingLong(it -> it.number));

  /** How many tickets wait, by address and then by client. */
  private final Map<String, Map<Origin, Integer>> waiting = new HashMap<>();

  /** The work that an address would have had of the shared part, had it always been waiting. */
  private long fairCost;

  /** While this is positive, it is the clients' turn. */
  private long owedCost;

  /** Whether the last turn was the clients'. */
  private boolean wasShared;

  private long numbers;

  /** Makes one in which the rear goes first. */
  public Rota() {
    this(SHARES_OF_THE_REAR);
  }

  private Rota(int sharesOfTheRear) {
    this.sharesOfTheRear = sharesOfTheRear;
  }

  /** Makes one that only shares the work among clients, for streams that are all on time. */
  public static <T> Rota<T> byClient() {
    return new Rota<>(0);
  }

  public boolean isEmpty() {
    return tickets.isEmpty();
  }

  /**
   * Does nothing if that work waits already.
   *
   * @param cost in any unit in which the least work has thousands
   */
  public void add(T work, Place place, long cost) {
    add(work, place, false, cost);
  }

  /** The same for work that other work at its place may make needless. */
  public void addLast(T work, Place place, long cost) {
    add(work, place, true, cost);
  }

  private void add(T work, Place place, boolean isLast, long cost) {
    if (tickets.containsKey(work)) {
      return;
    }
    var atAddress = waiting.computeIfAbsent(place.client.address(), _ -> new HashMap<>());
    long rivals = (long) atAddress.merge(place.client, 1, Integer::sum) * atAddress.size();
    Ticket<T> ticket = new Ticket<>(work, place, isLast, cost, fairCost + cost * rivals, ++numbers);
    tickets.put(work, ticket);
    fromTheRear.add(ticket);
    fairly.add(ticket);
  }

  /** Does nothing if that work does not wait. */
  public void remove(T work) {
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
  public T next() {
    wasShared = owedCost > 0 || sharesOfTheRear == 0;
    Ticket<T> ticket = (wasShared ? fairly : fromTheRear).first();
    fairCost += wasShared ? Math.ceilDiv(ticket.cost, waiting.size()) : 0;
    charge(ticket.cost);
    remove(ticket.work);
    return ticket.work;
  }

  /** Adds to the cost of the last turn. */
  public void charge(long cost) {
    owedCost += wasShared ? -sharesOfTheRear * cost : cost;
  }
}
