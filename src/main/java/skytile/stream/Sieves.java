package skytile.stream;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives the subscribers who come to a span the same sieve, so that they share one plan, and an
 * alert that several want is fetched once. A latecomer gets a new sieve, without the conditions of
 * the earlier ones. Any thread may use it.
 */
final class Sieves {
  private record Ticket(long first, long last, Share share, String condition) {}

  private final int maxTickets;
  private final LinkedHashMap<Ticket, Sieve> issued = new LinkedHashMap<>();
  private long serial;

  /** Past so many pairs of a span and a condition, it forgets the oldest. */
  Sieves(int maxTickets) {
    this.maxTickets = maxTickets;
  }

  /**
   * A sieve that holds the condition.
   *
   * @param others the conditions of those who are expected to come to this span too
   */
  synchronized Sieve holding(
      String condition, Span span, Share share, Supplier<List<String>> others) {
    Sieve known = issued.get(ticket(span, share, condition));
    if (known != null) {
      return known;
    }
    List<String> conditions =
        Stream.concat(Stream.of(condition), others.get().stream())
            .distinct()
            .filter(each -> !issued.containsKey(ticket(span, share, each)))
            .toList();
    Sieve sieve = new Sieve(++serial, conditions);
    conditions.forEach(each -> issued.put(ticket(span, share, each), sieve));
    while (issued.size() > maxTickets) {
      issued.pollFirstEntry();
    }
    return sieve;
  }

  private static Ticket ticket(Span span, Share share, String condition) {
    return new Ticket(span.first(), span.last(), share, condition);
  }
}
