package skytile.save.rejoin;

import java.util.List;
import java.util.stream.Stream;

/**
 * The breaks that a log has been through. A break is a point where the log went on without proof
 * that it held all that was committed. Terms cannot order two logs that broke apart unknown to each
 * other, but their descents tell that they did.
 *
 * <p>Raft's calls pass only between voters of one descent, and a voter records a descent before it
 * answers in it. So once a majority has been through a break, no log that missed it can gather one.
 */
public record Descent(List<Break> breaks) {
  public static final Descent UNBROKEN = new Descent(List.of());

  /**
   * One break.
   *
   * @param id random, and never 0
   * @param from the end of the log that went on
   * @param term no entry before the break has a later one, and each that follows it has
   * @param ordered by an operator, who accepted a loss. Otherwise a lone voter took its folder at
   *     its word
   */
  public record Break(long id, LogPosition from, long term, boolean ordered) {}

  /** All the breaks of both. */
  public Descent and(List<Break> more) {
    return new Descent(Stream.concat(breaks.stream(), more.stream()).distinct().toList());
  }

  public boolean includes(Descent other) {
    return breaks.containsAll(other.breaks);
  }

  /**
   * Whether a log of this descent, which ends there, has merely missed what the other went through.
   * A log that reaches past the point where a lone voter broke shows that that voter had forgotten.
   */
  public boolean leadsTo(Descent later, LogPosition end) {
    return later.includes(this)
        && later.beyond(this).allMatch(it -> it.ordered() || !it.from().isBelow(end));
  }

  /** Whether an operator accepted a loss that the other knows nothing of. */
  boolean hasOrderBeyond(Descent other) {
    return beyond(other).anyMatch(Break::ordered);
  }

  /** The id of the last break that an operator ordered, or 0. */
  public long lastOrder() {
    return breaks.stream().filter(Break::ordered).mapToLong(Break::id).reduce(0, (_, id) -> id);
  }

  /** How many breaks no operator ordered. */
  public int reboots() {
    return (int) breaks.stream().filter(it -> !it.ordered()).count();
  }

  boolean hasBeenThrough(long id) {
    return id == 0 || breaks.stream().anyMatch(it -> it.id() == id);
  }

  /** Without the breaks after which a log that ends there has had no entry. */
  Descent writtenBy(LogPosition end) {
    return new Descent(breaks.stream().filter(it -> it.term() < end.term()).toList());
  }

  private Stream<Break> beyond(Descent other) {
    return breaks.stream().filter(it -> !other.breaks.contains(it));
  }
}
