package skytile.store.replica;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Chooses the peers that the next migration does without. A mismatch says only that this node or
 * one of the peers that it read is wrong, so the search adds each of those in turn, smallest sets
 * first. Once the sound nodes have passed, a wrong one that shuns the other wrong ones knows.
 */
final class Suspects {
  private final SequencedSet<Set<Integer>> untried = new LinkedHashSet<>();
  private Set<Integer> shunned = Set.of();

  Set<Integer> shunned() {
    return shunned;
  }

  /** When all is tried it begins again, since peers may have been proved or emptied meanwhile. */
  void mismatchAmong(SortedSet<Integer> read) {
    for (int peer : read) {
      Set<Integer> more = new TreeSet<>(shunned);
      if (more.add(peer)) {
        untried.add(more);
      }
    }
    shunned = untried.isEmpty() ? Set.of() : untried.removeFirst();
  }
}
