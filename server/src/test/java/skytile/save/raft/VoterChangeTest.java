package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.save.raft.Voters.Call;
import skytile.save.raft.Voters.Node;
import skytile.save.rejoin.Voter;

/** Changes of the voters that meet another fault. */
@Execution(ExecutionMode.CONCURRENT)
class VoterChangeTest {
  @TempDir Path root;

  /** Ratis's new leader goes on to the new voters without waiting for the old ones to agree. */
  @Test
  void aLeaderElectedDuringAReplacementAcknowledgesNothingThatTheOldVotersCanForget() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node leader = voters.leader();
      int[] old = voters.others(leader.id());
      voters.start(3);
      voters.lose(
          call ->
              call.kind().equals("Entries")
                  ? call.to() != 3 && beginsAChange(call)
                  : call.kind().equals("Vote") && call.from() != leader.id());
      var _ = leader.log().setVoters(Voters.members(leader.id(), old[0], 3));
      voters.await("the change to begin", () -> isChanging(leader));
      long term = session(leader).term();
      var _ = session(leader).leadership().handOver(null);
      voters.await(
          "the newcomer to hold an entry of the next term",
          () -> voters.node(3).log().session().filter(it -> it.last().term() > term).isPresent());
      for (int tries = 0; tries < 10; tries++) {
        voters
            .append(leader, "doubtful" + tries, 10)
            .orTimeout(200, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> -1L)
            .join();
        Voters.rest(Duration.ofMillis(100));
      }
      voters.stop(leader.id(), 3);
      voters.lose(_ -> false);

      voters.assertNothingLost(old);
    }
  }

  @Test
  void twoDeadVotersOfFiveAreReplacedAtOnce() {
    try (Voters voters = new Voters(root, 5)) {
      voters.assertNothingLost(0, 1, 2, 3, 4);
      voters.stop(3, 4);
      voters.start(5);
      voters.start(6);

      change(voters, 0, 1, 2, 5, 6);
    }
  }

  /** Were a live one to leave first, the rest would have no majority. */
  @Test
  void deadVotersLeaveBeforeLiveOnes() {
    try (Voters voters = new Voters(root, 5)) {
      voters.assertNothingLost(0, 1, 2, 3, 4);
      voters.stop(3, 4);

      change(voters, voters.others(voters.leader().id())[0]);
    }
  }

  /** Ratis forgets every change of the voters after a call's first entry, though it keeps them. */
  @Test
  void entriesThatComeAgainLeaveALaterChangeInForce() {
    try (Voters voters = new Voters(root, 5)) {
      voters.assertNothingLost(0, 1, 2, 3, 4);
      Node leader = voters.leader();
      int[] others = voters.others(leader.id());
      Node follower = voters.node(others[0]);
      List<Call> delivered = new CopyOnWriteArrayList<>();
      voters.lose(
          call ->
              call.kind().equals("Entries")
                  && !(call.to() == follower.id() && delivered.add(call)));
      long before = session(follower).last().index();
      var _ = voters.append(leader, "uncommitted", 10);
      voters.await("the entry", () -> session(follower).last().index() > before);
      List<Call> earlier = List.copyOf(delivered);
      var _ = leader.log().setVoters(Voters.members(leader.id(), others[0], others[1], others[2]));
      voters.await("the change", () -> session(follower).last().index() > before + 1);

      earlier.forEach(voters::repeat);

      assertThat(isChanging(follower)).isTrue();
    }
  }

  /** The leader dies, and the other three are a majority of the four only with the newcomer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewcomerThatMissedItsPromotionVotes(boolean restarts) {
    try (Voters voters = new Voters(root, 3)) {
      addUnawares(voters, 3);
      voters.stop(voters.leader().id());
      if (restarts) {
        voters.stop(3);
        voters.start(3);
      }
      voters.lose(_ -> false);

      voters.assertNothingLost(voters.others(-1));
    }
  }

  @Test
  void aNewcomerThatMissedItsPromotionElectsALaterNewcomer() {
    try (Voters voters = new Voters(root, 3)) {
      addUnawares(voters, 3);
      voters.start(4);
      voters.changeTo(0, 1, 2, 3, 4);
      voters.assertNothingLost(0, 1, 2, 4);
      int leader = voters.leader().id();
      voters.stop(leader, (leader + 1) % 3);
      voters.lose(call -> call.kind().equals("Vote") && call.from() != 4);

      voters.assertNothingLost(voters.others(-1));
    }
  }

  @Test
  void aNewcomerThatRestartsWithinItsChangeStands() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.start(3);
      int leader = haltWithinChange(voters, 0, 1, 2, 3);
      voters.stop(leader, 3);
      voters.lose(call -> call.kind().equals("Vote") && call.from() != 3);
      voters.start(3);

      voters.assertNothingLost(voters.others(-1));
    }
  }

  /** The two that stay are no majority of the old four. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatIsLeavingVotesUntilTheChangeIsOver(boolean restarts) {
    try (Voters voters = new Voters(root, 4)) {
      voters.assertNothingLost(0, 1, 2, 3);
      int leaver = voters.others(voters.leader().id())[0];
      int leader = haltWithinChange(voters, voters.others(leaver));
      voters.lose(call -> call.kind().equals("Vote") || call.from() == leader);
      voters.stop(leader);
      if (restarts) {
        voters.stop(leaver);
        voters.start(leaver);
      }
      voters.assertNoLeader();
      voters.lose(_ -> false);

      voters.assertNothingLost(voters.others(leaver));
    }
  }

  /** It could not stand with that log, and would refuse the others its vote. */
  @Test
  void aVoterThatIsLeavingNeverHasTheLongestLog() {
    try (Voters voters = new Voters(root, 4)) {
      voters.assertNothingLost(0, 1, 2, 3);
      Node leader = voters.leader();
      int leaver = voters.others(leader.id())[0];
      voters.lose(call -> call.to() != leaver && beginsAChange(call));
      var _ = leader.log().setVoters(Voters.members(voters.others(leaver)));
      voters.await("the change to begin", () -> isChanging(leader));
      Voters.rest(Duration.ofMillis(500));
      voters.stop(leader.id());
      voters.lose(_ -> false);

      voters.assertNothingLost(voters.others(leaver));
    }
  }

  @Test
  void aLeaderThatIsLeavingNeverHasTheLongestLog() {
    try (Voters voters = new Voters(root, 4)) {
      voters.assertNothingLost(0, 1, 2, 3);
      int leaver = voters.leader().id();
      voters.stop(haltWithinChange(voters, voters.others(leaver)));
      if (voters.node(leaver) == null) {
        voters.stop(voters.others(leaver)[0]);
        voters.start(leaver);
      }
      voters.lose(_ -> false);

      voters.assertNothingLost(voters.others(leaver));
    }
  }

  /** No majority holds anything without it, and the first entries do not name it. */
  @Test
  void aVoterThatTheMajorityNeedsIsSentWhatCameBeforeItJoined() {
    try (Voters voters = new Voters(root, 1)) {
      voters.start(1);
      change(voters, 0, 1);
      voters.stop(1);
      voters.wipe(1);
      voters.start(1);

      voters.assertNothingLost(0, 1);
    }
  }

  /** The log's first entries name only the node that the cluster grew from. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aVoterThatIsRefilledOnlyAsFarAsTheLoneFoundersEntriesVotes(int refilled) {
    try (Voters voters = new Voters(root, 1)) {
      for (int entry = 0; entry < 6; entry++) {
        voters.save("alone " + entry, 400_000);
      }
      voters.start(1);
      voters.start(2);
      change(voters, 0, 1, 2);
      voters.stop(refilled);
      voters.wipe(refilled);
      voters.save("without it", 10);
      voters.lose(call -> call.to() == refilled && beginsAChange(call));
      Node node = voters.start(refilled);
      voters.await(
          "the first entries",
          () -> node.log().session().filter(it -> it.last().index() > 1).isPresent());
      voters.stop(voters.leader().id());
      voters.lose(_ -> false);

      voters.assertNothingLost(voters.others(-1));
    }
  }

  /** The seed picks each change, how much of it reaches each node, and who restarts. */
  @ParameterizedTest
  @MethodSource("skytile.save.raft.RandomFaultsTest#seeds")
  void aMajorityGoesOnWhereverInAChangeItsLeaderDies(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    try (Voters voters = new Voters(root, 4)) {
      voters.start(4);
      int[] present = {0, 1, 2, 3};
      for (int round = 0; round < 4; round++) {
        voters.assertNothingLost(present);
        int[] wanted = withOneChange(present, random);
        int[] reach = random.ints(5, 0, 3).toArray();
        voters.lose(
            call ->
                (reach[call.to()] == 0 && beginsAChange(call))
                    || (reach[call.to()] == 1 && endsAChange(call, wanted)));
        for (int tries = 2 + random.nextInt(8); tries > 0; tries--) {
          var _ = voters.leading().map(leader -> leader.log().setVoters(Voters.members(wanted)));
          Voters.rest(Duration.ofMillis(100));
        }
        int dead = voters.leading().map(Node::id).orElse(present[0]);
        int[] restarting =
            Arrays.stream(voters.others(dead)).filter(_ -> random.nextInt(3) == 0).toArray();
        voters.stop(dead);
        voters.stop(restarting);
        voters.lose(_ -> false);
        Arrays.stream(restarting).forEach(voters::start);

        voters.save("round " + round, 10);
        voters.start(dead);
        voters.changeTo(wanted);
        present = wanted;
      }
      voters.assertNothingLost(present);
    }
  }

  /** Three to five of the nodes 0 to 4, so that the old and the new can each spare one. */
  private static int[] withOneChange(int[] present, Random random) {
    int changed = random.nextInt(5);
    int[] wanted =
        IntStream.range(0, 5)
            .filter(id -> (Arrays.binarySearch(present, id) >= 0) != (id == changed))
            .toArray();
    return wanted.length >= 3 ? wanted : withOneChange(present, random);
  }

  /** Makes the newcomer the fourth voter, and cuts it off just before it would hear of that. */
  private static void addUnawares(Voters voters, int newcomer) {
    voters.assertNothingLost(0, 1, 2);
    voters.start(newcomer);
    voters.lose(
        call ->
            call.to() == newcomer
                && (beginsAChange(call)
                    || Optional.ofNullable(voters.node(call.from()))
                        .filter(from -> from.log().voters().contains(newcomer))
                        .isPresent()));
    voters.changeTo(0, 1, 2, newcomer);
    voters.assertNothingLost(0, 1, 2);
  }

  /** Leaves the entry that ends the change with its leader alone, and says which node that is. */
  private static int haltWithinChange(Voters voters, int... ids) {
    voters.lose(call -> endsAChange(call, ids));
    voters.await(
        "the followers to be within the change",
        () -> {
          Node leader = voters.leader();
          var _ = leader.log().setVoters(Voters.members(ids));
          return leader.log().voters().size() == ids.length
              && !isChanging(leader)
              && Arrays.stream(ids)
                  .allMatch(id -> id == leader.id() || isChanging(voters.node(id)));
        });
    return voters.leader().id();
  }

  private static void change(Voters voters, int... ids) {
    voters.changeTo(ids);
    voters.assertNothingLost(ids);
    assertThat(Protos.voters(session(voters.leader()).division().getRaftConf()))
        .map(Voter::id)
        .containsExactly(Arrays.stream(ids).boxed().toArray(Integer[]::new));
  }

  static boolean beginsAChange(Call call) {
    return carries(call, conf -> conf.getOldPeersCount() > 0);
  }

  private static boolean endsAChange(Call call, int[] ids) {
    return carries(
        call, conf -> conf.getOldPeersCount() == 0 && conf.getPeersCount() == ids.length);
  }

  private static boolean carries(Call call, Predicate<RaftConfigurationProto> voters) {
    return call.kind().equals("Entries")
        && Protos.parse(
                AppendEntriesRequestProto.parser(), call.as(RaftCalls.Entries.class).request())
            .getEntriesList()
            .stream()
            .anyMatch(entry -> voters.test(entry.getConfigurationEntry()));
  }

  private static boolean isChanging(Node node) {
    return node.log()
        .session()
        .filter(it -> !it.division().getRaftConf().getPreviousPeers().isEmpty())
        .isPresent();
  }

  private static Session session(Node node) {
    return node.log().session().orElseThrow();
  }

  /** The two are a majority, though the one has never heard of the other. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aVoterThatMissedAReplacementElectsTheNewcomer(boolean restarts, boolean hasLaterTerm)
      throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      if (restarts) {
        voters.stop(1);
      } else {
        voters.lose(call -> call.from() == 1 || call.to() == 1);
      }
      voters.start(3);
      voters.assertNothingLost(0, 2);
      voters.changeTo(1, 2, 3);
      voters.assertNothingLost(2, 3);
      voters.stop(0, 2, 3);
      voters.lose(_ -> false);
      voters.start(3);
      if (hasLaterTerm) {
        for (Path file : Voters.files(voters.folder(1))) {
          if (file.endsWith("raft-meta")) {
            Files.writeString(file, "term=500\nvotedFor=1\n");
          }
        }
      }
      if (restarts) {
        voters.start(1);
      }

      voters.assertNothingLost(1, 3);
    }
  }
}
