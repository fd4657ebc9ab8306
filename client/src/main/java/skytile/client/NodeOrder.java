package skytile.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The node that a reader is on, and the order in which it tries the others. Readers mostly share
 * one list, so each draws an order of its own when it leaves a node, or all would meet again on the
 * next one. It is not safe for several threads.
 *
 * @param <T> what names a node
 */
public final class NodeOrder<T> {
  /** Longer than it takes to find that several near nodes all trickle. */
  private static final Duration SHUNNED = Duration.ofMinutes(2);

  private final Map<T, Long> leftNanos = new HashMap<>();

  /** The present node comes first, and the one that was left last. */
  private final List<T> nodes;

  /** Begins in the list's own order, at this place modulo its length. */
  public NodeOrder(List<T> listed, int first) {
    nodes = new ArrayList<>(listed);
    Collections.rotate(nodes, -Math.floorMod(first, nodes.size()));
  }

  public T current() {
    return nodes.getFirst();
  }

  /** Those that come next, up to so many. */
  List<T> others(int most) {
    return List.copyOf(nodes.subList(1, Math.min(nodes.size(), 1 + most)));
  }

  /**
   * For the first of a row of failures. The moves that follow it try every node once in a round.
   * Those that it has lately left come last, or it could go to and fro between two bad ones.
   *
   * @return how many it has not lately left
   */
  public int drawOthers(RandomGenerator random, long nowNanos) {
    leftNanos.values().removeIf(nanos -> nowNanos - nanos > SHUNNED.toNanos());
    leftNanos.put(current(), nowNanos);
    List<T> others = nodes.subList(1, nodes.size());
    Collections.shuffle(others, random);
    others.sort(Comparator.comparing(leftNanos::containsKey));
    return nodes.size() - leftNanos.size();
  }

  public void moveOn() {
    Collections.rotate(nodes, -1);
  }

  /** Those that it passes over keep their turns. */
  void moveTo(T other) {
    moveOn();
    nodes.remove(other);
    nodes.addFirst(other);
  }
}
