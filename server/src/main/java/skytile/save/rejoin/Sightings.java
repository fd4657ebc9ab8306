package skytile.save.rejoin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * What other nodes have shown of their logs, in a call or in an answer. A lone voter needs nobody,
 * so only this tells it of voters that it has forgotten. A sighting stays until the voter has
 * judged it harmless, or has its voters on the disk, however often the log restarts meanwhile. Any
 * thread may use it.
 */
public final class Sightings {
  /** Those that had come by one moment. They are judged by a standing that is taken later. */
  public final class Batch {
    private final List<LogStanding> seen = List.copyOf(latest.values());

    public boolean isEmpty() {
      return seen.isEmpty();
    }

    /** What to tell an operator, if the node takes itself for the only voter and has a rival. */
    public Optional<String> rivalry(LogStanding own) {
      return those(own, it -> Rivalry.between(own, it)).stream()
          .findFirst()
          .map(rival -> new Rivalry(own, rival).advice());
    }

    /** The voters of the logs that may hold entries which a lone voter's lacks. */
    public List<Voter> forgottenBy(LogStanding own) {
      return those(own, it -> Rivalry.between(own, it) || own.log().isBelow(it.log())).stream()
          .flatMap(it -> it.voters().stream())
          .filter(voter -> voter.id() != own.node())
          .toList();
    }

    private List<LogStanding> those(LogStanding own, Predicate<LogStanding> which) {
      return seen.stream()
          .filter(it -> own.isLoneVoter() && !Rivalry.overrules(own, it))
          .filter(which)
          .toList();
    }

    /** Nothing more follows from them. */
    public void settle() {
      seen.forEach(it -> latest.remove(it.node(), it));
    }
  }

  private final Map<Integer, LogStanding> latest = new ConcurrentHashMap<>();

  void note(LogStanding theirs) {
    if (theirs.hasLog()) {
      latest.put(theirs.node(), theirs);
    }
  }

  /** A leader's call shows its descent, and that its log has an entry of its term. */
  public void noteLeader(Voter leader, long term, Descent descent) {
    LogPosition atLeast = new LogPosition(term, 0);
    note(
        new LogStanding(
            leader.id(),
            term,
            atLeast,
            LogPosition.NONE,
            List.of(leader),
            1,
            false,
            false,
            Optional.empty(),
            descent.breaks()));
  }

  public Batch soFar() {
    return new Batch();
  }
}
