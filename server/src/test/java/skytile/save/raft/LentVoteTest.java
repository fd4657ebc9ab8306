package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LentVoteTest {
  /** Raft's term is read before it moves, so it is no help here. */
  @Test
  void noTermsVoteGoesToTwoCandidates() {
    int lent = 0;
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      LentVote vote = new LentVote();
      Map<Long, Integer> winners = new HashMap<>();
      for (int step = 0; step < 20; step++) {
        long term = 1L + step / 4 + random.nextInt(3);
        int candidate = random.nextInt(3);
        if (candidate == 0 ? vote.keep(term) : vote.lend(candidate, term, 0)) {
          assertThat(winners.computeIfAbsent(term, _ -> candidate)).isEqualTo(candidate);
          lent += Math.min(candidate, 1);
        }
      }
    }
    assertThat(lent).isGreaterThan(1000);
  }

  /** Raft may refuse the later candidate, and stay in the earlier term. */
  @Test
  void aTermStaysLentWhenALaterOneIsLentToo() {
    LentVote vote = new LentVote();
    assertThat(vote.lend(3, 6, 5)).isTrue();
    assertThat(vote.lend(4, 8, 6)).isTrue();
    assertThat(vote.isLent(6)).isTrue();
    assertThat(vote.isLent(7)).isFalse();
  }

  @Test
  void aTermThatRaftHasReachedIsNotLent() {
    LentVote vote = new LentVote();
    assertThat(vote.lend(3, 5, 5)).isFalse();
    assertThat(vote.lend(3, 6, 5)).isTrue();
    assertThat(vote.lend(3, 6, 6)).isTrue();
  }
}
