package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log whose voters are a long round trip apart. */
@Execution(ExecutionMode.CONCURRENT)
class FarVotersTest {
  private static final Duration TRIP = Duration.ofMillis(400);

  @TempDir Path root;

  /** With one call at a time, the median would be one trip and a half. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void anEntryDoesNotWaitForTheReplyToTheOneBefore(int count) {
    try (Voters voters = new Voters(root, count)) {
      voters.assertNothingLost(voters.others(-1));
      Voters.Node leader = voters.leader();
      voters.delayReplies(_ -> TRIP);

      assertThat(medianOf(number -> voters.append(leader, "entry " + number, 300)))
          .isBetween(TRIP, TRIP.multipliedBy(13).dividedBy(10));
      voters.assertNothingLost(voters.others(-1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void twoSitesGoOnOnceTheLeadersIsLost(int count) {
    try (Voters voters = new Voters(root, count)) {
      voters.assertNothingLost(voters.others(-1));
      voters.spread(Duration.ofMillis(150));
      Voters.Node leader = voters.leader();
      for (int number = 0; number < 100; number++) {
        var _ = voters.append(leader, "entry " + number, 300);
        Voters.rest(Duration.ofMillis(number % 10));
      }
      voters.stop(IntStream.range(0, count).filter(id -> id % 3 == leader.id() % 3).toArray());

      voters.assertNothingLost(voters.others(-1));
    }
  }

  @Test
  void aNewLeadersFirstCallFitsAVoterThatMissedTheLastEntries() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int leader = voters.leader().id();
      int behind = voters.others(leader)[0];
      int heir = voters.others(leader)[1];
      List<Integer> entriesOfCalls = new CopyOnWriteArrayList<>();
      voters.lose(
          call -> {
            boolean hasEntries = call.to() == behind && call.kind().equals("Entries");
            if (hasEntries && call.from() == heir) {
              byte[] request = call.as(RaftCalls.Entries.class).request();
              entriesOfCalls.add(
                  Protos.parse(AppendEntriesRequestProto.parser(), request).getEntriesCount());
            }
            return hasEntries && call.from() == leader;
          });
      voters.save("first", 300);
      voters.save("second", 300);
      voters.stop(leader);

      voters.assertNothingLost(behind, heir);
      assertThat(entriesOfCalls.getFirst()).isGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void aLeaderWhoseEntriesEachTakeOneLongTripIsNotSlow() {
    assertThat(verdicts(3)).containsOnly(SlowLeaderDetector.Cause.NONE);
    assertThat(verdicts(10)).contains(SlowLeaderDetector.Cause.LINK);
  }

  /** An entry is synced every twenty ticks, and committed so many later. */
  private static List<SlowLeaderDetector.Cause> verdicts(int ticksToCommit) {
    SlowLeaderDetector detector = new SlowLeaderDetector();
    List<SlowLeaderDetector.Cause> verdicts = new ArrayList<>();
    for (long tick = 20; tick < 5000; tick++) {
      long committed = (tick - ticksToCommit) / 20;
      verdicts.add(detector.leading(tick / 20, committed, committed));
    }
    return verdicts;
  }

  private static Duration medianOf(IntFunction<CompletableFuture<?>> step) {
    List<CompletableFuture<Duration>> times = new ArrayList<>();
    for (int number = 0; number < 41; number++) {
      long startNanos = System.nanoTime();
      times.add(
          step.apply(number).thenApply(_ -> Duration.ofNanos(System.nanoTime() - startNanos)));
      Voters.rest(Duration.ofMillis(50));
    }
    return times.stream().map(CompletableFuture::join).sorted().toList().get(times.size() / 2);
  }
}
