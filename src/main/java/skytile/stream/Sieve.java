package skytile.stream;

import java.util.List;

/**
 * Conditions that the tile owners apply as they list a span. They leave out the alerts that pass
 * none of them, and each subscriber still runs its own filter on the rest.
 *
 * @param serial tells it from this node's other sieves, so that a cache need not hold the texts
 */
record Sieve(long serial, List<String> conditions) {
  /** Leaves nothing out. */
  static final Sieve NONE = new Sieve(0, List.of());
}
