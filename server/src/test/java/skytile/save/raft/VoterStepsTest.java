package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Member;
import skytile.cluster.Zones;
import skytile.save.rejoin.Voter;

/** Sets of nodes are bit masks here. */
class VoterStepsTest {
  private static final int NODES = 9;

  @Test
  void theStepsKeepALiveMajorityAndSpreadVotesWhereverAnyOrderWould() {
    Random random = new Random(1);
    int spreadWays = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      List<Member> members =
          IntStream.range(0, NODES)
              .mapToObj(id -> new Member(id, "host", 10 * id, "zone" + random.nextInt(3), true))
              .toList();
      Zones zones = new Zones(members);
      IntPredicate isSpread =
          set -> set != 0 && zones.spread(voters(members, set).stream().map(Voter::id).toList());
      int now = random.nextInt(1, 1 << NODES);
      int wanted = random.nextInt(1, 1 << NODES);
      int dead = now & random.nextInt() & random.nextInt();
      IntPredicate works = set -> 2 * Integer.bitCount(set & ~dead) > Integer.bitCount(set);
      if (!works.test(now) || !works.test(wanted)) {
        continue;
      }
      boolean canStaySpread = hasWay(now, wanted, isSpread.and(works));
      spreadWays += canStaySpread ? 1 : 0;
      VoterSteps steps = new VoterSteps();
      for (int left = Integer.bitCount(now ^ wanted); left > 0; left--) {
        int next =
            steps
                .next(
                    voters(members, now),
                    voters(members, wanted),
                    zones,
                    it -> 60_000L * ((dead >> it.id()) & 1))
                .stream()
                .mapToInt(it -> 1 << it.id())
                .sum();
        assertThat(Integer.bitCount(now ^ next)).as("trial %s", trial).isOne();
        assertThat(works.test(next)).as("a majority in trial %s", trial).isTrue();
        assertThat(isSpread.test(next) || !canStaySpread).as("spread in trial %s", trial).isTrue();
        now = next;
      }
      assertThat(now).isEqualTo(wanted);
    }
    assertThat(spreadWays).isGreaterThan(1000);
  }

  private static boolean hasWay(int from, int to, IntPredicate isGood) {
    return isGood.test(from)
        && (from == to
            || IntStream.range(0, NODES)
                .map(node -> (1 << node) & (from ^ to))
                .anyMatch(bit -> bit != 0 && hasWay(from ^ bit, to, isGood)));
  }

  private static List<Voter> voters(List<Member> members, int set) {
    return members.stream().filter(it -> ((set >> it.id()) & 1) == 1).map(Voter::of).toList();
  }
}
