package skytile.save.rejoin;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Two nodes whose logs went on apart, so that either may hold entries which the other lacks. */
record Rivalry(LogStanding one, LogStanding other) {

  static Optional<Rivalry> among(List<LogStanding> all, Function<LogStanding, Descent> descent) {
    List<LogStanding> broken =
        all.stream().filter(it -> !descent.apply(it).equals(Descent.UNBROKEN)).toList();
    return broken.stream()
        .flatMap(one -> all.stream().map(other -> new Rivalry(one, other)))
        .filter(pair -> pair.holds(descent))
        .findFirst();
  }

  static boolean between(LogStanding one, LogStanding other) {
    return new Rivalry(one, other).holds(LogStanding::descent);
  }

  /**
   * Whether the follower's entries were given up, provided that the leader can commit. That proves
   * its go-on the last, since a later one would have taken one of its majority. A lone voter's
   * majority proves nothing.
   */
  static boolean overrules(LogStanding leader, LogStanding follower) {
    return leader.descent().hasOrderBeyond(follower.descent())
        && !(leader.isLoneVoter() && follower.descent().hasOrderBeyond(leader.descent()));
  }

  private boolean holds(Function<LogStanding, Descent> descent) {
    return !descent.apply(one).leadsTo(descent.apply(other), end(one))
        && !descent.apply(other).leadsTo(descent.apply(one), end(other));
  }

  /** A node that has lost the record of its starts has lost that of its breaks, too. */
  private static LogPosition end(LogStanding it) {
    return it.starts() == 0 ? LogPosition.NONE : it.log();
  }

  /** For an operator. */
  String advice() {
    return ("the log has two histories: %s, and %s. Each may hold saved exposures that the other"
            + " lacks, and both are kept. Stop the nodes of the one to give up, move their 'log'"
            + " and 'shards' folders away, and start them again.")
        .formatted(describe(one), describe(other));
  }

  private static String describe(LogStanding it) {
    return "node %s holds %s, with the voters %s"
        .formatted(it.node(), it.log(), it.voters().stream().map(Voter::id).toList());
  }
}
