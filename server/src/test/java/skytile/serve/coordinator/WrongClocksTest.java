package skytile.serve.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.junit.jupiter.api.Test;
import skytile.limit.MemoryShare;
import skytile.save.consumers.CoordinatorState;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.world.Await;

/** A coordinator loads what one with another clock has stored. */
class WrongClocksTest {
  private static final RequestContext CONTEXT =
      ConsumerGroups.contextOf(
          new RequestHeader(ApiKeys.CONSUMER_GROUP_HEARTBEAT, (short) 1, "test", 0),
          InetAddress.getLoopbackAddress());

  private final CoordinatorState store = new CoordinatorState();
  private CoordinatorLog log;

  /** To a clock that is 90 days ahead, today's commits look the same. */
  @Test
  void aSweepKeepsCommitsThatWereMadeIn1970() throws Exception {
    Entry commit = GroupEntries.entryOf("/old", new CommitCopy.Commit("alerts", 0, 7, ""), 5000);
    store.put(List.of(commit, assignmentOf("/unused", 0).getFirst()));

    try (var _ = start(Duration.ofMillis(20))) {
      Await.until("a sweep", () -> write() && store.whole().entries().size() < 2);
    }

    assertThat(store.whole().entries()).containsExactly(commit);
  }

  @Test
  void aGroupIsAssignedAtOnceThoughItsLastAssignmentLiesInTheFuture() throws Exception {
    store.put(assignmentOf("/g", System.currentTimeMillis() + Duration.ofDays(1).toMillis()));
    var join =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId("/g")
            .setMemberId("member")
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of("alerts"))
            .setTopicPartitions(List.of());
    List<CompletableFuture<ConsumerGroupHeartbeatResponseData>> answers = new ArrayList<>();

    try (var running = start(Duration.ofDays(1))) {
      do {
        answers.add(running.service().consumerGroupHeartbeat(CONTEXT, join));
        Await.until("an answer", () -> write() && answers.getLast().isDone());
      } while (answers.getLast().join().errorCode() == Errors.COORDINATOR_LOAD_IN_PROGRESS.code()
          || answers.getLast().join().errorCode() == Errors.NOT_COORDINATOR.code());
    }

    assertThat(answers.getLast().join().memberEpoch()).isGreaterThan(5);
  }

  private RunningCoordinator start(Duration sweep) {
    GroupAdmission admission = new GroupAdmission(System::nanoTime, MemoryShare.DEFAULT_MIB);
    log = new CoordinatorLog(store.whole(), Long.MAX_VALUE, admission);
    return new RunningCoordinator(log, admission, List.of(), sweep);
  }

  private boolean write() {
    while (log.hasQueued().isDone()) {
      store.apply(log.nextWrite());
      log.stored();
    }
    return true;
  }

  /** Of a group at epoch 5 that has no member. */
  private static List<Entry> assignmentOf(String group, long millis) {
    var serde = new GroupCoordinatorRecordSerde();
    List<CoordinatorRecord> records =
        List.of(
            GroupCoordinatorRecordHelpers.newConsumerGroupEpochRecord(group, 5, 0),
            GroupCoordinatorRecordHelpers.newConsumerGroupTargetAssignmentMetadataRecord(
                group, 5, millis));
    return records.stream()
        .map(it -> new Entry(serde.serializeKey(it), Optional.of(serde.serializeValue(it))))
        .toList();
  }
}
