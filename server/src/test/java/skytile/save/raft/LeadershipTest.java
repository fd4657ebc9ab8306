package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.save.log.ReplicatedLog;
import skytile.save.raft.SlowLeaderDetector.Cause;
import skytile.save.raft.Voters.Node;

/** When a leader gives up the lead, and what a change of leader costs. */
@Execution(ExecutionMode.CONCURRENT)
class LeadershipTest {
  @TempDir Path root;

  @Test
  void aLeaderWhoseLinkCarriesHeartbeatsButNoEntriesIsReplaced() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node slow = voters.leader();
      voters.slow(slow.id(), 10_000);
      var _ = voters.append(slow, "stuck", ReplicatedLog.MAX_ENTRY_BYTES);

      voters.await("another leader", () -> voters.leader().id() != slow.id());
      voters.save("large", ReplicatedLog.MAX_ENTRY_BYTES);
      voters.assertNothingLost(voters.others(slow.id()));
    }
  }

  /** A leader that steps down holds this lock, and waits five seconds for its replicators. */
  @Test
  void aReplicatorThatHearsOfAHigherTermDoesNotWaitForTheServersLock() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node old = voters.leader();
      synchronized (old.log().session().orElseThrow().division()) {
        for (int other : voters.others(old.id())) {
          voters.cut(old.id(), other);
        }
        voters.await("another leader", () -> voters.leader().id() != old.id());
        voters.heal();
        int sent = voters.heartbeatsFrom(old.id());
        voters.await("its replicators to go on", () -> voters.heartbeatsFrom(old.id()) > sent + 30);
      }
      voters.assertNothingLost(0, 1, 2);
    }
  }

  /** Ratis frees every cached segment below the least of these, and falls behind with the rest. */
  @Test
  void aFollowerThatIsAwayKeepsNoSegmentInTheLeadersMemory() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(voters.others(voters.leader().id())[0]);
      voters.save("first", 10);
      long last = voters.save("second", 10);

      Session leader = voters.leader().log().session().orElseThrow();
      assertThat(
              LongStream.of(leader.division().getInfo().getFollowerNextIndices())
                  .min()
                  .orElseThrow())
          .isGreaterThanOrEqualTo(last);
    }
  }

  @Test
  void electionsRestartNoLog() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      List<Long> starts = List.of(voters.starts(0), voters.starts(1), voters.starts(2));
      for (int turn = 0; turn < 60; turn++) {
        Node old = voters.leader();
        old.log().handOver((old.id() + 1) % 3).exceptionally(_ -> null).join();
      }
      voters.assertNothingLost(0, 1, 2);

      assertThat(List.of(voters.starts(0), voters.starts(1), voters.starts(2))).isEqualTo(starts);
    }
  }

  /** A vote waits for two syncs, and Ratis drops one that comes after its election's timeout. */
  @Test
  void aLeaderIsElectedThoughTheVoteThatItNeedsComesFromASlowDisk() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int old = voters.leader().id();
      int slow = voters.others(old)[0];
      voters.lose(call -> call.to() == slow && call.kind().equals("Entries"));
      voters.save("not yet on the slow disk", 10);
      voters.delayReplies(
          call -> Duration.ofMillis(call.to() == slow && isBindingVote(call) ? 1500 : 0));
      voters.stop(old);
      voters.lose(_ -> false);

      voters.assertNothingLost(voters.others(old));
    }
  }

  /** As on a real disk, only the first vote in each term is slow. */
  @Test
  void aSlowVoteCostsNoFurtherTermAndNoRestart() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int old = voters.leader().id();
      int slow = voters.others(old)[0];
      int sound = voters.others(old)[1];
      voters.lose(call -> call.to() == slow && call.kind().equals("Entries"));
      voters.save("not yet on the slow disk", 10);
      long starts = voters.starts(sound);
      Set<Long> terms = ConcurrentHashMap.newKeySet();
      voters.delayReplies(
          call ->
              Duration.ofMillis(
                  call.to() == slow && isBindingVote(call) && terms.add(termOf(call)) ? 1500 : 0));
      voters.stop(old);
      voters.lose(_ -> false);

      voters.assertNothingLost(voters.others(old));
      assertThat(terms).hasSize(1);
      assertThat(voters.starts(sound)).isEqualTo(starts);
    }
  }

  private static long termOf(Voters.Call vote) {
    return Protos.parse(RequestVoteRequestProto.parser(), vote.as(RaftCalls.Vote.class).request())
        .getCandidateTerm();
  }

  /** Each new term would void its vote. Its lock is held here, as it is during a slow sync. */
  @Test
  void aVoterWhoseVoteWasSlowDoesNotStandAgainstItsCandidate() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int old = voters.leader().id();
      int slow = voters.others(old)[0];
      voters.lose(call -> call.to() == slow && call.kind().equals("Entries"));
      voters.save("not yet on the slow disk", 10);
      Object lock = voters.node(slow).log().session().orElseThrow().division();
      AtomicInteger votes = new AtomicInteger();
      AtomicInteger lateCandidacies = new AtomicInteger();
      voters.lose(
          call -> {
            if (call.to() == slow && isBindingVote(call)) {
              votes.incrementAndGet();
              hold(lock, Duration.ofMillis(1200));
            } else if (call.from() == slow && call.kind().equals("Vote") && votes.get() > 1) {
              lateCandidacies.incrementAndGet();
            }
            return call.to() == slow && call.from() == old;
          });
      voters.stop(old);

      voters.assertNothingLost(voters.others(old));
      assertThat(votes).hasValueGreaterThan(1);
      assertThat(lateCandidacies).hasValue(0);
    }
  }

  @Test
  void aSlowVoterBacksOneCandidateAndAPromptOneGrowsPatientWithIt() {
    Candidacy slow = new Candidacy();
    Candidacy prompt = new Candidacy();
    for (long term = 1; term <= 6; term++) {
      slow.votedFor(1, term, Duration.ofSeconds(1));
      prompt.votedFor(1, term, Duration.ofMillis(5));
    }
    assertThat(slow.isFruitless()).as("a restart of its log would take long").isFalse();
    assertThat(slow.backsAnotherThan(1)).isFalse();
    assertThat(slow.backsAnotherThan(2)).isTrue();
    assertThat(prompt.isFruitless()).isTrue();
    assertThat(prompt.backsAnotherThan(2)).isFalse();
    slow.leaderElected();
    assertThat(slow.backsAnotherThan(2)).isFalse();
  }

  /** The thread shows whose timer fired, which the time taken would not on a loaded machine. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aVoterWithLongTimeoutsDoesNotWaitForThemOnceItHasHadALeader(int count) {
    try (Voters voters = new Voters(root, count)) {
      int[] all = IntStream.range(0, count).toArray();
      voters.assertNothingLost(all);
      int patient = voters.others(voters.leader().id())[0];
      Session first = voters.node(patient).log().session().orElseThrow();
      IntStream.rangeClosed(1, 6).forEach(more -> first.candidacy().stoodIn(first.term() + more));
      voters.await("the restart", () -> first.ending().isDone());
      voters.assertNothingLost(all);

      Set<String> askers = ConcurrentHashMap.newKeySet();
      voters.lose(
          call -> {
            if (call.from() == patient && call.kind().equals("Vote")) {
              askers.add(Thread.currentThread().getName());
            }
            return call.to() == patient;
          });
      voters.await("the short timer", () -> askers.contains("pre-vote"));
    }
  }

  @Test
  void aFollowerWhoseSyncsAreSlowIsSentManyEntriesForEach() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int slow = voters.others(voters.leader().id())[0];
      voters.lose(call -> call.to() == slow && call.kind().equals("Entries"));
      for (int i = 0; i < 48; i++) {
        voters.save("missed-" + i, 4096);
      }
      List<Integer> counts = new CopyOnWriteArrayList<>();
      voters.lose(
          call -> {
            if (call.to() == slow && call.kind().equals("Entries")) {
              byte[] request = call.as(RaftCalls.Entries.class).request();
              counts.add(
                  Protos.parse(AppendEntriesRequestProto.parser(), request).getEntriesCount());
            }
            return false;
          });
      voters.delayReplies(
          call -> Duration.ofSeconds(call.to() == slow && call.kind().equals("Entries") ? 1 : 0));
      voters.assertNothingLost(0, 1, 2);

      assertThat(counts).anyMatch(count -> count >= 48);
    }
  }

  /** On a full link, replies come in bunches that are further apart than an election's timeout. */
  @ParameterizedTest
  @ValueSource(ints = {2500, 3500})
  void aLeaderKeepsTheLeadWhileTheFollowerThatItNeedsFallsSilentForSeconds(int millis) {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node leader = voters.leader();
      long term = leader.copy().term();
      int[] others = voters.others(leader.id());
      voters.stop(others[0]);
      voters.delayReplies(call -> Duration.ofMillis(call.to() == others[1] ? millis : 0));
      Voters.rest(Duration.ofSeconds(3));
      voters.save("slowly", 10);

      assertThat(voters.leader().copy().term()).isEqualTo(term);
    }
  }

  /** Its heartbeats still arrive, so nobody else would stand. */
  @Test
  void aLeaderThatHearsNobodyConfirmsNothingAndResigns() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node leader = voters.leader();
      int[] others = voters.others(leader.id());
      IntStream.of(others).forEach(other -> voters.cut(other, leader.id()));
      var read = leader.log().confirmLead();
      var write = voters.append(leader, "unheard", 10);

      assertThat(CompletableFuture.allOf(read, write))
          .failsWithin(Duration.ofSeconds(10))
          .withThrowableOfType(ExecutionException.class);
      assertThat(List.of(read, write)).allMatch(CompletableFuture::isCompletedExceptionally);
      voters.assertNothingLost(others);
    }
  }

  @Test
  void aVoterThatIsBehindIsLedForAsLongAsItHearsHeartbeats() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int slow = voters.others(voters.leader().id())[0];
      leaveBehind(voters, slow, 4);

      assertThat(voters.node(slow).log().wasLedWithin(Duration.ofSeconds(15))).isTrue();
      voters.lose(call -> call.to() == slow);
      voters.await("no leader", () -> !voters.node(slow).log().wasLedWithin(Duration.ofSeconds(1)));
    }
  }

  /**
   * A full pipe in the place of the term's new file blocks its writer, and later fails its sync.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTermThatIsSlowToBeWrittenIsWaitedForAndOneThatFailsRestartsTheLog(boolean isCandidate)
      throws Exception {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int leader = voters.leader().id();
      int[] others = voters.others(leader);
      Session session = voters.node(others[0]).log().session().orElseThrow();
      long term = session.term();
      Path pipe = voters.segments(others[0]).getFirst().resolveSibling("raft-meta.tmp");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      boolean endedWhileWriting;
      try (RandomAccessFile full = new RandomAccessFile(pipe.toFile(), "rw")) {
        byte[] capacity = new byte[64 << 10];
        full.write(capacity);
        voters.lose(
            call -> call.kind().equals("Vote") && call.from() == others[isCandidate ? 1 : 0]);
        voters.stop(leader);
        voters.await("a new term", () -> session.term() > term);
        Voters.rest(Duration.ofSeconds(13));
        endedWhileWriting = session.ending().isDone();
        voters.stop(others[1]); // or a later term would be written, and mend it
        full.readFully(capacity);
      }
      assertThat(endedWhileWriting).isFalse();
      voters.await("the restart", session.ending()::isDone);
      voters.lose(_ -> false);
      voters.start(others[1]);
      voters.assertNothingLost(others);
    }
  }

  /** It goes on answering heartbeats. */
  private static void leaveBehind(Voters voters, int slow, int mibs) {
    voters.lose(call -> call.to() == slow && call.kind().equals("Entries"));
    for (int mib = 0; mib < mibs; mib++) {
      voters.save("missed-" + mib, 1 << 20);
    }
  }

  private static void hold(Object lock, Duration time) {
    CompletableFuture<Boolean> held = new CompletableFuture<>();
    Thread.ofPlatform()
        .start(
            () -> {
              synchronized (lock) {
                held.complete(true);
                Voters.rest(time);
              }
            });
    held.join();
  }

  private static boolean isBindingVote(Voters.Call call) {
    return call.kind().equals("Vote")
        && !Protos.parse(RequestVoteRequestProto.parser(), call.as(RaftCalls.Vote.class).request())
            .getPreVote();
  }

  /** Ratis refuses appends during a hand-over, and never ends one whose call failed very fast. */
  @Test
  void handOversToADeadVoterLeaveTheLeaderTakingEntries() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node leader = voters.leader();
      RaftServer.Division ratis = leader.log().session().orElseThrow().division();
      long last = ratis.getRaftLog().getLastCommittedIndex();
      voters.await(
          "the leader to know that both hold all",
          () ->
              LongStream.of(ratis.getInfo().getFollowerMatchIndices()).allMatch(it -> it >= last));
      int dead = voters.others(leader.id())[0];
      voters.stop(dead);
      for (int call = 0; call < 2000; call++) {
        var impatient =
            new TransferLeadershipRequest(
                ClientId.randomId(),
                ratis.getId(),
                ratis.getMemberId().getGroupId(),
                call,
                Protos.id(dead),
                1);
        ratis.getRaftServer().transferLeadershipAsync(impatient).join();
      }

      voters.assertNothingLost(voters.others(dead));
    }
  }

  @Test
  void aDiskThatHangsOrStaysBehindIsBlamedAndOneThatKeepsUpIsNot() {
    SlowLeaderDetector hung = new SlowLeaderDetector();
    assertThat(ticks(25).mapToObj(_ -> hung.leading(5, 6, 5))).contains(Cause.DISK);
    SlowLeaderDetector slow = new SlowLeaderDetector();
    assertThat(ticks(50).mapToObj(tick -> slow.leading(tick / 4, tick / 4 + 1, tick / 4)))
        .contains(Cause.DISK);
    SlowLeaderDetector busy = new SlowLeaderDetector();
    assertThat(ticks(1000).mapToObj(tick -> busy.leading(tick, tick + 1, tick)))
        .containsOnly(Cause.NONE);
  }

  @Test
  void aLongQueueThatIsCommittedBrisklyBlamesNoLink() {
    SlowLeaderDetector slowness = new SlowLeaderDetector();
    assertThat(ticks(1000).mapToObj(tick -> slowness.leading(9000, tick / 4 * 8, tick / 4 * 8)))
        .containsOnly(Cause.NONE);
  }

  @Test
  void whereAllAreSlowAVoterStepsAsideOnceUntilThingsHaveCalmed() {
    SlowLeaderDetector slowness = new SlowLeaderDetector();
    assertThat(ticks(5000).mapToObj(tick -> slowness.leading(9000, tick / 20, tick / 20)))
        .containsOnlyOnce(Cause.LINK);

    IntStream.range(0, 600).forEach(_ -> slowness.idle());
    assertThat(ticks(40).mapToObj(_ -> slowness.leading(9000, 300, 300))).contains(Cause.LINK);
  }

  private static LongStream ticks(int count) {
    return LongStream.range(0, count);
  }
}
