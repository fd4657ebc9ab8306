package skytile.serve.kafka;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestContext;
import skytile.publish.offsets.Ancestry;
import skytile.publish.offsets.StandIns;
import skytile.save.consumers.GroupDoubt;

/** What a group with no commit is told, which after a fork may be one that was forgotten. */
final class ForgottenGroups {
  /** It is at or below the start of every topic. */
  private static final long BEGINNING = 0;

  /**
   * The clients that fetch at one of the {@link StandIns} before they ask for an end. One that
   * checks its commit against the ends first would go to the true end, and skip.
   */
  private static final Pattern FETCHES_FIRST =
      Pattern.compile("^(apache-kafka-java |confluent-kafka-)|rdkafka");

  private ForgottenGroups() {}

  /**
   * By topic. A consumer that assigns its own partitions is told the beginning, since its program
   * may choose that by itself when there is no commit.
   */
  static ToLongFunction<String> startOf(
      String group, OffsetFetchResponseGroup found, KafkaFront front, LoginsGroups groups) {
    Optional<GroupDoubt> doubt = groups.coordinator().inheritance().doubtAbout(group);
    if (doubt.isEmpty() || !lacksACommit(found)) {
      return _ -> OffsetFetchResponse.INVALID_OFFSET;
    }
    if (!fetchesFirst(groups.context()) || !mayHaveMembers(group, groups)) {
      return _ -> BEGINNING;
    }
    Ancestry ancestry = groups.await(front.topics().ancestry());
    long exposureId = doubt.get().beganAfter(group);
    return name ->
        front
            .topics()
            .find(name)
            .map(topic -> topic.standIn(ancestry, exposureId).orElse(BEGINNING))
            .orElse(BEGINNING);
  }

  private static boolean lacksACommit(OffsetFetchResponseGroup found) {
    return found.topics().stream()
        .flatMap(it -> it.partitions().stream())
        .anyMatch(it -> it.committedOffset() < 0);
  }

  /** Each of the two calls knows the groups of one protocol. */
  private static boolean mayHaveMembers(String group, LoginsGroups groups) {
    List<String> ids = List.of(group);
    var classic = groups.await(groups.service().describeGroups(groups.context(), ids)).getFirst();
    var modern =
        groups.await(groups.service().consumerGroupDescribe(groups.context(), ids)).getFirst();
    return !classic.members().isEmpty()
        || !modern.members().isEmpty()
        || Stream.of(classic.errorCode(), modern.errorCode())
            .map(Errors::forCode)
            .anyMatch(it -> it != Errors.NONE && it != Errors.GROUP_ID_NOT_FOUND);
  }

  /** kafka-python names its software only to the node that it asks first. */
  private static boolean fetchesFirst(RequestContext request) {
    ClientInformation client = request.clientInformation;
    return FETCHES_FIRST.matcher(client.softwareName() + " " + client.softwareVersion()).find()
        || request.clientId().startsWith("kafka-python-");
  }
}
