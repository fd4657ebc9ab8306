package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import skytile.save.raft.Voters.Node;

/** Which entries a restarted leader says that nobody has acknowledged. */
@Execution(ExecutionMode.CONCURRENT)
class NewCommitTest {
  @TempDir Path root;

  @Test
  void onlyThoseThatItLeftUncommitted() {
    try (Voters voters = new Voters(root, 3)) {
      voters.save("acknowledged", 10);
      int leader = stopAllWithAnOpenEntry(voters);
      voters.lose(call -> call.kind().equals("Vote") && call.from() != leader);
      voters.start(leader);
      voters.start((leader + 1) % 3);
      voters.assertNothingLost(leader);

      assertThat(voters.node(leader).copy().newCommits())
          .contains("open")
          .doesNotContain("acknowledged");
    }
  }

  @Test
  void noneThatAnotherLeaderCommittedMeanwhile() {
    try (Voters voters = new Voters(root, 3)) {
      int leader = stopAllWithAnOpenEntry(voters);
      voters.start((leader + 1) % 3);
      voters.start((leader + 2) % 3);
      voters.save("later", 10);
      voters.lose(call -> call.kind().equals("Admit")); // so it is let in by its mark
      voters.start(leader);
      voters.assertNothingLost(leader);

      assertThat(voters.node(leader).copy().names()).contains("open");
      assertThat(voters.node(leader).copy().newCommits()).doesNotContain("open");
    }
  }

  /** Every voter holds the entry, and its leader, which this returns, has not heard that. */
  private static int stopAllWithAnOpenEntry(Voters voters) {
    voters.assertNothingLost(0, 1, 2);
    Node leader = voters.leader();
    long before = leader.log().session().orElseThrow().last().index();
    voters.lose(call -> call.kind().equals("Vote"));
    voters.delayReplies(call -> Duration.ofMinutes(call.kind().equals("Entries") ? 1 : 0));
    var _ = voters.append(leader, "open", 10);
    voters.await(
        "the entry to be synced",
        () ->
            IntStream.range(0, 3)
                .allMatch(
                    id ->
                        voters.node(id).log().session().orElseThrow().log().getFlushIndex()
                            > before));
    voters.stop(0, 1, 2);
    voters.delayReplies(_ -> Duration.ZERO);
    voters.lose(_ -> false);
    return leader.id();
  }
}
