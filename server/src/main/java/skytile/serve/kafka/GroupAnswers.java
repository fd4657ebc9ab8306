package skytile.serve.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import skytile.publish.topic.FutureWaits;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.serve.coordinator.GroupAdmission;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Answers one request about consumer groups. The coordinator knows a group as {@code LOGIN/ID}, so
 * a client can neither see nor change the groups of another login. All who have none share theirs.
 */
final class GroupAnswers {
  private static final BufferSupplier BUFFERS = BufferSupplier.NO_CACHING;
  private static final int MAX_ID_CHARS = 255;
  private static final int OFFSET_BYTES = 64;

  private final KafkaFront front;
  private final RequestContext context;
  private final String prefix;
  private final CompletableFuture<?> abandoned;
  private final Duration patience;

  GroupAnswers(
      KafkaFront front,
      RequestContext context,
      String login,
      CompletableFuture<?> abandoned,
      Duration patience) {
    this.patience = patience;
    this.front = front;
    this.context = context;
    prefix = login + "/";
    this.abandoned = abandoned;
  }

  ApiMessage answer(KafkaRequest request) {
    try {
      return handle(request);
    } catch (RuntimeException e) {
      if (Futures.cause(e) instanceof ApiException refused) {
        return request.refusal(refused);
      }
      throw e;
    }
  }

  /** Requests are copied before an id is changed, since a refusal is made from the original. */
  private ApiMessage handle(KafkaRequest request) {
    short version = request.version();
    int bytes = request.body().data().size(new ObjectSerializationCache(), version);
    return switch (request.body()) {
      case JoinGroupRequest it -> {
        var own = it.data().duplicate().setGroupId(stored(it.data().groupId()));
        claimed().admission().admitJoin(own.groupId(), bytes);
        yield new JoinGroupResponse(await(groups().joinGroup(context, own, BUFFERS)), version)
            .data();
      }
      case SyncGroupRequest it -> {
        var own = it.data().duplicate().setGroupId(stored(it.data().groupId()));
        claimed().admission().admitWrite(own.groupId(), bytes);
        yield await(groups().syncGroup(context, own, BUFFERS));
      }
      case HeartbeatRequest it -> {
        var own = it.data().duplicate().setGroupId(stored(it.data().groupId()));
        claimed().admission().noteUse(own.groupId());
        yield await(groups().heartbeat(context, own));
      }
      case LeaveGroupRequest it -> {
        var own = it.normalizedData().duplicate().setGroupId(stored(it.data().groupId()));
        yield new LeaveGroupResponse(await(groups().leaveGroup(context, own)), version).data();
      }
      case ConsumerGroupHeartbeatRequest it -> {
        var own = it.data().duplicate().setGroupId(stored(it.data().groupId()));
        GroupAdmission admission = claimed().admission();
        admission.noteUse(own.groupId());
        if (own.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH) {
          admission.admitJoin(own.groupId(), bytes);
        } else if (own.subscribedTopicNames() != null || own.subscribedTopicRegex() != null) {
          admission.admitWrite(own.groupId(), bytes);
        }
        yield await(groups().consumerGroupHeartbeat(context, own));
      }
      case OffsetCommitRequest it -> commit(it.data(), bytes);
      case OffsetFetchRequest it ->
          new OffsetFetchResponse.Builder(committed(it)).build(version).data();
      case ListGroupsRequest it -> list(it);
      case DescribeGroupsRequest it -> {
        var found = await(groups().describeGroups(context, stored(it.data().groups())));
        found.forEach(group -> group.setGroupId(shown(group.groupId())));
        yield new DescribeGroupsResponseData().setGroups(found);
      }
      case ConsumerGroupDescribeRequest it -> {
        var found = await(groups().consumerGroupDescribe(context, stored(it.data().groupIds())));
        found.forEach(group -> group.setGroupId(shown(group.groupId())));
        yield new ConsumerGroupDescribeResponseData().setGroups(found);
      }
      case DeleteGroupsRequest it -> {
        var answer = new DeleteGroupsResponseData();
        await(groups().deleteGroups(context, stored(it.data().groupsNames()), BUFFERS))
            .forEach(one -> answer.results().add(one.duplicate().setGroupId(shown(one.groupId()))));
        yield answer;
      }
      default -> throw new IllegalStateException(request.header().apiKey() + " has no handler");
    };
  }

  /** Only offsets of partitions that exist are stored, which bounds what one group can take. */
  private ApiMessage commit(OffsetCommitRequestData request, int bytes) {
    var answer = OffsetCommitResponse.newBuilder(false);
    var own = request.duplicate().setGroupId(stored(request.groupId()));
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
        topic.partitions().removeIf(it -> front.find(topic.name(), it.partitionIndex()).isEmpty());
      }
    }
    own.topics().removeIf(topic -> topic.partitions().isEmpty());
    if (!own.topics().isEmpty()) {
      // Each offset is stored with the ids of its group and its topic.
      int offsets = own.topics().stream().mapToInt(it -> it.partitions().size()).sum();
      claimed()
          .admission()
          .admitWrite(own.groupId(), bytes + offsets * (OFFSET_BYTES + own.groupId().length()));
      answer.merge(await(groups().commitOffsets(context, own, BUFFERS)));
    }
    return answer.build().data();
  }

  private List<OffsetFetchResponseGroup> committed(OffsetFetchRequest request) {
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
    var own = asked.duplicate().setGroupId(stored(asked.groupId()));
    OffsetFetchResponseGroup found = await(groups().fetchOffsets(context, own, false));
    if (found.errorCode() != Errors.NONE.code()) {
      return OffsetFetchResponse.groupError(asked, Errors.forCode(found.errorCode()), version);
    }
    for (var topic : found.topics()) {
      for (var it : topic.partitions()) {
        it.setCommittedOffset(
            Resumption.ofCommit(front, topic.name(), it.partitionIndex(), it.committedOffset()));
      }
    }
    return found.setGroupId(asked.groupId());
  }

  /** A client asks every node, and joins the answers. */
  private ListGroupsResponseData list(ListGroupsRequest request) {
    if (front.view().get().coordinator() != front.self()) {
      return new ListGroupsResponseData();
    }
    GroupCoordinator groups =
        front
            .groups()
            .coordinator()
            .orElseThrow(Errors.COORDINATOR_LOAD_IN_PROGRESS::exception)
            .service();
    ListGroupsResponseData all = await(groups.listGroups(context, request.data()));
    return all.setGroups(
        all.groups().stream()
            .filter(it -> it.groupId().startsWith(prefix))
            .map(it -> it.setGroupId(shown(it.groupId())))
            .toList());
  }

  private GroupCoordinator groups() {
    return claimed().service();
  }

  private ConsumerGroups.Claimed claimed() {
    return front.groups().coordinator().orElseThrow(Errors.NOT_COORDINATOR::exception);
  }

  private String stored(String id) {
    if (id.isEmpty() || id.length() > MAX_ID_CHARS) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
    return prefix + id;
  }

  private List<String> stored(List<String> ids) {
    return ids.stream().distinct().map(this::stored).toList();
  }

  private String shown(String storedId) {
    return storedId.substring(prefix.length());
  }

  /** A join lasts until the other members have joined too, or their time is up. */
  private <T> T await(CompletableFuture<T> answer) {
    FutureWaits.forAny(List.of(answer, abandoned), patience.toNanos());
    if (!answer.isDone()) {
      throw new Unavailable("the client has gone, or its group has not answered");
    }
    return answer.join();
  }
}
