package skytile.deployment;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import skytile.node.Health;
import skytile.world.Unavailable;

/** Waits for nodes to pass a route of {@link Health}, and fails at once if a process ends. */
final class Polling {
  static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(50);

  private Polling() {}

  static void await(List<LocalNode> some, String route) throws IOException, InterruptedException {
    Map<Integer, String> late = poll(some, route, PATIENCE, Map::isEmpty);
    if (!late.isEmpty()) {
      throw new Unavailable(
          "gave up on these nodes after %s s: %s".formatted(PATIENCE.toSeconds(), late));
    }
  }

  /**
   * Asks until those that fail need no more waiting for, or time is up, and returns why those fail,
   * by id.
   */
  static Map<Integer, String> poll(
      List<LocalNode> some, String route, Duration patience, Predicate<Map<Integer, String>> isOver)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    Map<Integer, String> late = new TreeMap<>();
    some.forEach(node -> late.put(node.settings().nodeId(), "not asked"));
    while (true) {

      for (LocalNode node : some) {
        node.requireAlive();
        int id = node.settings().nodeId();
        if (late.containsKey(id)) {
          node.probe(route).ifPresentOrElse(why -> late.put(id, why), () -> late.remove(id));
        }
      }
      if (isOver.test(late) || System.nanoTime() - deadline > 0) {
        return late;
      }
      Thread.sleep(POLL);
    }
  }
}
