package skytile.serve.kafka;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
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
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import skytile.serve.coordinator.GroupAdmission;
import skytile.serve.coordinator.RunningCoordinator;
import skytile.world.Futures;

/** Answers one request about consumer groups. */
record GroupAnswers(
    KafkaFront front,
    RequestContext context,
    String login,
    CompletableFuture<?> abandoned,
    Duration patience) {
  private static final BufferSupplier BUFFERS = BufferSupplier.NO_CACHING;

  ApiMessage answer(KafkaRequest request) {
    try {
      return request.body() instanceof ListGroupsRequest it
          ? list(it)
          : withGroupsOr(Errors.NOT_COORDINATOR, groups -> handle(request, groups));
    } catch (RuntimeException e) {
      if (Futures.cause(e) instanceof ApiException refused) {
        return request.refusal(refused);
      }
      throw e;
    }
  }

  /**
   * A restore or a promotion keeps no member. Clients give up if they are told that their group is
   * unknown, and join again if they are told that they are.
   */
  static short toMember(short error) {
    return error == Errors.GROUP_ID_NOT_FOUND.code() ? Errors.UNKNOWN_MEMBER_ID.code() : error;
  }

  /** Requests are copied before an id is changed, since a refusal is made from the original. */
  private ApiMessage handle(KafkaRequest request, LoginsGroups groups) {
    short version = request.version();
    // The header has the client's id, which is stored with a member.
    int bytes =
        request.header().size()
            + request.body().data().size(new ObjectSerializationCache(), version);
    GroupCoordinator service = groups.service();
    GroupAdmission admission = groups.coordinator().admission();
    return switch (request.body()) {
      case JoinGroupRequest it -> {
        var own = it.data().duplicate().setGroupId(groups.used(it.data().groupId()));
        if (JoinGroupRequest.requiresKnownMemberId(own, version)) {
          admission.admitNaming(own.groupId(), request.header().size());
        } else {
          admission.admitJoin(own.groupId(), own.memberId(), bytes);
        }
        var joined = groups.await(service.joinGroup(context, own, BUFFERS));
        yield new JoinGroupResponse(joined, version).data();
      }
      case SyncGroupRequest it -> {
        var own = it.data().duplicate().setGroupId(groups.used(it.data().groupId()));
        admission.admitMembers(own.groupId(), bytes);
        yield groups.await(service.syncGroup(context, own, BUFFERS));
      }
      case HeartbeatRequest it -> {
        var own = it.data().duplicate().setGroupId(groups.used(it.data().groupId()));
        yield groups.await(service.heartbeat(context, own));
      }
      case LeaveGroupRequest it -> {
        var own = it.normalizedData().duplicate().setGroupId(groups.used(it.data().groupId()));
        yield new LeaveGroupResponse(groups.await(service.leaveGroup(context, own)), version)
            .data();
      }
      case ConsumerGroupHeartbeatRequest it -> {
        var own = it.data().duplicate().setGroupId(groups.used(it.data().groupId()));
        boolean joins = own.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
        if (joins) {
          admission.admitJoin(own.groupId(), own.memberId(), bytes);
        } else if (own.memberEpoch() > 0
            && (own.subscribedTopicNames() != null || own.subscribedTopicRegex() != null)) {
          admission.admitMembers(own.groupId(), bytes);
        }
        var beat = groups.await(service.consumerGroupHeartbeat(context, own));
        yield joins ? beat : beat.setErrorCode(toMember(beat.errorCode()));
      }
      case OffsetCommitRequest it -> new CommitAnswers(front, groups).commit(it.data());
      case OffsetFetchRequest it ->
          new OffsetFetchResponse.Builder(new CommitAnswers(front, groups).committed(it))
              .build(version)
              .data();
      case DescribeGroupsRequest it -> {
        var found =
            groups.await(service.describeGroups(context, groups.stored(it.data().groups())));
        found.forEach(group -> group.setGroupId(groups.shown(group.groupId())));
        yield new DescribeGroupsResponseData().setGroups(found);
      }
      case ConsumerGroupDescribeRequest it -> {
        List<String> ids = groups.stored(it.data().groupIds());
        var found = groups.await(service.consumerGroupDescribe(context, ids));
        found.forEach(group -> group.setGroupId(groups.shown(group.groupId())));
        yield new ConsumerGroupDescribeResponseData().setGroups(found);
      }
      case DeleteGroupsRequest it -> delete(groups, groups.stored(it.data().groupsNames()));
      default -> throw new IllegalStateException(request.header().apiKey() + " has no handler");
    };
  }

  private DeleteGroupsResponseData delete(LoginsGroups groups, List<String> ids) {
    var answer = new DeleteGroupsResponseData();
    groups.await(groups.coordinator().delete(ids)).stream()
        .map(one -> one.duplicate().setGroupId(groups.shown(one.groupId())))
        .forEach(answer.results()::add);
    return answer;
  }

  /** A client asks every node, and joins the answers. */
  private ListGroupsResponseData list(ListGroupsRequest request) {
    if (front.view().get().coordinator() != front.self()) {
      return new ListGroupsResponseData();
    }
    return withGroupsOr(Errors.COORDINATOR_LOAD_IN_PROGRESS, groups -> list(request, groups));
  }

  private ListGroupsResponseData list(ListGroupsRequest request, LoginsGroups groups) {
    ListGroupsResponseData all = groups.await(groups.service().listGroups(context, request.data()));
    return all.setGroups(
        all.groups().stream()
            .filter(it -> groups.lists(it.groupId()))
            .map(it -> it.setGroupId(groups.shown(it.groupId())))
            .toList());
  }

  /** The refusal is for when no coordinator runs here from the work's start to its end. */
  private <T> T withGroupsOr(Errors refusal, Function<LoginsGroups, T> work) {
    RunningCoordinator coordinator = front.groups().coordinator().orElseThrow(refusal::exception);
    try {
      T answer = work.apply(new LoginsGroups(coordinator, context, login, abandoned, patience));
      if (!coordinator.closed().isDone()) {
        return answer;
      }
    } catch (RuntimeException e) {
      if (!coordinator.closed().isDone()) {
        throw e;
      }
    }
    throw refusal.exception();
  }
}
