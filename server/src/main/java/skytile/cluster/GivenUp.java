package skytile.cluster;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.world.BadInput;

/**
 * The nodes whose data an operator has agreed to lose. A node that hangs looks just like one that
 * is dead, so silence alone never gives a node up. A named node that answers loses nothing.
 */
public record GivenUp(List<Integer> nodes) {
  public static final GivenUp NOBODY = new GivenUp(List.of());

  private static final Pattern ID = Pattern.compile("[0-9]{1,9}");

  public GivenUp {
    nodes = nodes.stream().distinct().sorted().toList();
  }

  public static GivenUp of(Integer... nodes) {
    return new GivenUp(List.of(nodes));
  }

  /** Reads ids with commas between them. */
  public static GivenUp parse(String text) {
    List<String> ids = Stream.of(text.split(",", -1)).map(String::strip).toList();
    BadInput.require(
        ids.stream().allMatch(ID.asMatchPredicate()),
        "without takes the ids of nodes, such as 2 or 0,3, and not '" + text + "'");
    return new GivenUp(ids.stream().map(Integer::valueOf).toList());
  }

  /** Why the order may not pass over these silent nodes; empty if it names them all. */
  public Optional<String> refusal(Collection<Integer> silent) {
    GivenUp unnamed = new GivenUp(silent.stream().filter(it -> !nodes.contains(it)).toList());
    return unnamed.nodes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("%s did not answer, and may hold the last copy of a saved exposure, so nothing was"
                    + " done. A node that hangs looks like a dead one: look at its machine, and"
                    + " bring it back if you can. To give up what it holds, add --without %s")
                .formatted(unnamed.inWords(), new GivenUp(List.copyOf(silent)).asList()));
  }

  /** As {@link #parse} reads it. */
  public String asList() {
    return nodes.stream().map(String::valueOf).collect(joining(","));
  }

  public String inWords() {
    return nodes.isEmpty()
        ? "no node"
        : nodes.stream().map(node -> "node " + node).collect(joining(" and "));
  }
}
