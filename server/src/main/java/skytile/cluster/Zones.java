package skytile.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How votes fall among the members' zones. An entry or a file counts once a majority of the voters
 * has it, so it is in two zones as long as none has most of the votes.
 */
public record Zones(List<Member> members) {
  /** One zone's part of all the votes. */
  public record Share(String zone, long votes, int allVotes) {
    public boolean isMost() {
      return 2 * votes > allVotes;
    }

    /** Whether the other zones are no majority. */
    public boolean isNeeded() {
      return 2 * votes >= allVotes;
    }
  }

  /** Among the members that may vote. A node without a zone is one by itself. */
  public boolean areThreeOrMore() {
    return members.stream().filter(Member::holdsTiles).map(Member::place).distinct().count() >= 3;
  }

  /** Empty if none of these voters has a zone. */
  public Optional<Share> largestShare(List<Integer> voters) {
    return members.stream()
        .filter(member -> voters.contains(member.id()) && !member.zone().isEmpty())
        .collect(groupingBy(Member::zone, TreeMap::new, counting()))
        .entrySet()
        .stream()
        .map(zone -> new Share(zone.getKey(), zone.getValue(), voters.size()))
        .max(Comparator.comparingLong(Share::votes));
  }

  /** Whether these votes lie in three zones or more, and yet most of them in one. */
  public boolean oneOfThreeHasMost(List<Integer> voters) {
    Zones theirs =
        new Zones(
            members.stream().filter(it -> it.holdsTiles() && voters.contains(it.id())).toList());
    return theirs.areThreeOrMore() && !theirs.spread(voters);
  }

  /** Whether no zone has most of these votes. */
  public boolean spread(List<Integer> voters) {
    return largestShare(voters).filter(Share::isMost).isEmpty();
  }
}
