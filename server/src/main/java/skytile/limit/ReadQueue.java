package skytile.limit;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/**
 * The order in which alerts are read for streams. The caller does the locking.
 *
 * <p>Most of the work goes to whoever is furthest back, replays last. What is read for that one is
 * still in the spool when those just ahead have their turn. With fair shares alone, a scattered
 * crowd would want more sheets at once than the spool holds, and each would be read many times.
 *
 * <p>The rest is shared equally among clients, wherever they are. So nobody's streams, however many
 * or far back, keep another's from going on.
 */
public final class ReadQueue<T> {
  /** While both want it, the rear gets so many times the work that is shared among clients. */
  private static final int SHARES_OF_THE_REAR = 3;

  /** A turn that has waited for a dead node must not count against its side for long. */
  private static final long MOST_COST = 1L << 32;

  private static final long PRESUMED_COST = 1L << 26;

  /** Whose work it is, and where in the survey. */
  public record Position(Origin client, boolean isReplay, long exposureId, int sheet) {}

  private record Ticket<T>(T work, Position position, long cost, long due, long number) {}

  private final int sharesOfTheRear;
  private final Map<T, Ticket<T>> tickets = new HashMap<>();

  private final NavigableSet<Ticket<T>> fromTheRear =
      new TreeSet<>(
          comparing((Ticket<T> it) -> it.position.isReplay)
              .thenComparingLong(it -> it.position.exposureId)
              .thenComparingInt(it -> it.position.sheet)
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
  public ReadQueue() {
    this(SHARES_OF_THE_REAR);
  }

  private ReadQueue(int sharesOfTheRear) {
    this.sharesOfTheRear = sharesOfTheRear;
  }

  /** Makes one that only shares the work among clients, for streams that are all on time. */
  public static <T> ReadQueue<T> byClient() {
    return new ReadQueue<>(0);
  }

  /**
   * How many wait that may soon want what the last turn reads. None do if that went to a client out
   * of the order of positions.
   */
  public int followersOfLastTurn() {
    return wasShared && sharesOfTheRear > 0 ? 0 : tickets.size();
  }

  public boolean isEmpty() {
    return tickets.isEmpty();
  }

  /**
   * Does nothing if that work waits already.
   *
   * @param cost in bytes, or in nanoseconds, which are about as dear
   */
  public void add(T work, Position position, long cost) {
    if (tickets.containsKey(work)) {
      return;
    }
    var atAddress = waiting.computeIfAbsent(position.client.address(), _ -> new HashMap<>());
    long rivals = (long) atAddress.merge(position.client, 1, Integer::sum) * atAddress.size();
    Ticket<T> ticket = new Ticket<>(work, position, cost, fairCost + cost * rivals, ++numbers);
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
    Origin client = ticket.position.client;
    Objects.requireNonNull(waiting.get(client.address()))
        .computeIfPresent(client, (_, count) -> count > 1 ? count - 1 : null);
    waiting.remove(client.address(), Map.of());
  }

  /** Takes out the work whose turn it is. Some must be waiting. */
  public T next() {
    wasShared = owedCost > 0 || sharesOfTheRear == 0;
    Ticket<T> ticket = (wasShared ? fairly : fromTheRear).first();
    fairCost += wasShared ? Math.ceilDiv(ticket.cost, waiting.size()) : 0;
    owedCost += wasShared ? -sharesOfTheRear * ticket.cost : ticket.cost;
    remove(ticket.work);
    return ticket.work;
  }

  /**
   * Gives what adds to the cost of the last turn, for a caller who learns of that when it ends, and
   * then calls it once. A shared turn counts as dear meanwhile, or several misses would begin
   * before the first was charged.
   */
  public LongConsumer chargerOfLastTurn() {
    long factor = wasShared ? -sharesOfTheRear : 1;
    long presumed = wasShared ? PRESUMED_COST : 0;
    owedCost += factor * presumed;
    return cost -> owedCost += factor * (Math.min(cost, MOST_COST) - presumed);
  }
}
