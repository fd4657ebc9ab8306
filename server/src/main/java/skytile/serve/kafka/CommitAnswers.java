package skytile.serve.kafka;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import skytile.serve.coordinator.CommitCopy.Commit;

/** Answers one request that stores or reads a group's committed offsets. */
record CommitAnswers(KafkaFront front, LoginsGroups groups) {
  /** A wider commit is stored in turns, so that others come between them. */
  private static final int OFFSETS_AT_ONCE = 1024;

  /** Only offsets of partitions that exist are stored, which bounds what one group can take. */
  OffsetCommitResponseData commit(OffsetCommitRequestData request) {
    var answer = OffsetCommitResponse.newBuilder(false);
    // An old client may name a retention, which would count by the time of day.
    var own =
        request
            .duplicate()
            .setGroupId(groups.used(request.groupId()))
            .setRetentionTimeMs(OffsetCommitRequest.DEFAULT_RETENTION_TIME);
    for (OffsetCommitRequestTopic topic : own.topics()) {
      List<OffsetCommitRequestPartition> unknown =
          topic.partitions().stream()
              .filter(it -> front.find(topic.name(), it.partitionIndex()).isEmpty())
              .toList();
      if (!unknown.isEmpty()) {
        answer.addPartitions(
            topic.topicId(),
            topic.name(),
            unknown,
            OffsetCommitRequestPartition::partitionIndex,
            Errors.UNKNOWN_TOPIC_OR_PARTITION);
        topic.partitions().removeAll(new HashSet<>(unknown));
      }
    }
    own.topics().removeIf(topic -> topic.partitions().isEmpty());
    if (!own.topics().isEmpty()) {
      groups.coordinator().admit(own);
      for (List<OffsetCommitRequestTopic> turn : inTurns(own.topics())) {
        answer.merge(store(own.setTopics(turn)));
      }
    }
    return answer.build().data();
  }

  private static List<List<OffsetCommitRequestTopic>> inTurns(List<OffsetCommitRequestTopic> all) {
    List<List<OffsetCommitRequestTopic>> turns = new ArrayList<>();
    int offsets = OFFSETS_AT_ONCE;
    for (OffsetCommitRequestTopic topic : all) {
      if (offsets >= OFFSETS_AT_ONCE) {
        turns.add(new ArrayList<>());
        offsets = 0;
      }
      turns.getLast().add(topic);
      offsets += topic.partitions().size();
    }
    return turns;
  }

  private OffsetCommitResponseData store(OffsetCommitRequestData request) {
    OffsetCommitResponseData answer =
        groups.await(
            groups
                .service()
                .commitOffsets(groups.context(), request.duplicate(), BufferSupplier.NO_CACHING));
    answer.topics().stream()
        .flatMap(it -> it.partitions().stream())
        .forEach(it -> it.setErrorCode(GroupAnswers.toMember(it.errorCode())));
    if (new OffsetCommitResponse(answer).errorCounts().keySet().equals(Set.of(Errors.NONE))) {
      noteStored(request);
    }
    return answer;
  }

  private void noteStored(OffsetCommitRequestData request) {
    for (var topic : request.topics()) {
      for (var it : topic.partitions()) {
        var commit = new Commit(topic.name(), it.partitionIndex(), it.committedOffset(), "");
        groups.coordinator().sureOffsets().note(request.groupId(), request.memberId(), commit);
      }
    }
  }

  List<OffsetFetchResponseGroup> committed(OffsetFetchRequest request) {
    List<OffsetFetchRequestGroup> asked = request.groups();
    requireNoRepeat(asked.stream().map(OffsetFetchRequestGroup::groupId));
    for (OffsetFetchRequestGroup group : asked) {
      if (group.topics() != null) {
        requireNoRepeat(
            group.topics().stream()
                .flatMap(
                    it ->
                        it.partitionIndexes().stream()
                            .map(at -> new TopicPartition(it.name(), at))));
      }
    }
    return asked.stream().map(group -> committed(group, request.version())).toList();
  }

  /** With repeats, a small request could ask for an answer far larger than all that is stored. */
  private static void requireNoRepeat(Stream<?> asked) {
    if (!asked.allMatch(new HashSet<Object>()::add)) {
      throw Errors.INVALID_REQUEST.exception();
    }
  }

  private OffsetFetchResponseGroup committed(OffsetFetchRequestGroup asked, short version) {
    var own = asked.duplicate().setGroupId(groups.used(asked.groupId()));
    OffsetFetchResponseGroup found =
        groups.await(groups.service().fetchOffsets(groups.context(), own, false));
    if (found.errorCode() != Errors.NONE.code()) {
      return OffsetFetchResponse.groupError(asked, Errors.forCode(found.errorCode()), version);
    }
    boolean mayBeForgotten = groups.coordinator().inheritance().mayHaveForgotten(own.groupId());
    for (var topic : found.topics()) {
      for (var it : topic.partitions()) {
        if (it.committedOffset() >= 0) {
          it.setCommittedOffset(
              resumptionOf(own.groupId(), topic.name(), it.partitionIndex(), it.committedOffset()));
        } else {
          it.setCommittedOffset(
              mayBeForgotten
                  ? Resumption.ofForgotten(front, topic.name(), it.partitionIndex())
                  : OffsetFetchResponse.INVALID_OFFSET);
        }
      }
    }
    return found.setGroupId(asked.groupId());
  }

  private long resumptionOf(String group, String topic, int partition, long committed) {
    long sure = groups.coordinator().sureOffsets().of(group, topic, partition, committed);
    return Resumption.ofCommit(front, topic, partition, sure);
  }
}
