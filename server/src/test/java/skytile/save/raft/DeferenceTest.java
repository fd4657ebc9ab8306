package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Voters that are behind stand last, which never leaves a majority without a leader. */
@Execution(ExecutionMode.CONCURRENT)
class DeferenceTest {
  @TempDir Path root;

  /** Between equal logs the lower id would win. */
  @Test
  void aVoterThatIsBehindLeavesTheElectionToAnother() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int former = voters.leader().id();
      int[] others = voters.others(former);
      voters.node(others[0]).log().preferOthersTo(List.of(others[0]));
      voters.stop(former);

      assertThat(voters.leader().id()).isEqualTo(others[1]);
    }
  }

  @Test
  void itLeadsIfOnlyItsLogCanWin() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int former = voters.leader().id();
      int[] others = voters.others(former);
      voters.cut(former, others[1]);
      voters.save("without the other", 10);
      voters.node(others[0]).log().preferOthersTo(List.of(others[0]));
      voters.stop(former);

      assertThat(voters.leader().id()).isEqualTo(others[0]);
      voters.assertNothingLost(others);
    }
  }

  @Test
  void aMajorityOfWhichAllAreBehindElectsOne() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int former = voters.leader().id();
      IntStream.range(0, 3).forEach(id -> voters.node(id).log().preferOthersTo(List.of(0, 1, 2)));
      voters.stop(former);

      voters.assertNothingLost(voters.others(former));
    }
  }

  @Test
  void aLeaderThatLeavesHandsOverToOneThatIsNotBehind() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Voters.Node leaving = voters.leader();
      int[] others = voters.others(leaving.id());
      leaving.log().preferOthersTo(List.of(others[0]));
      voters.changeTo(others);

      assertThat(voters.leader().id()).isEqualTo(others[1]);
    }
  }
}
