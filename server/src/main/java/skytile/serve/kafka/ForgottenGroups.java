package skytile.serve.kafka;

import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.network.ClientInformation;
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

  /** By topic. A group needs no member for it, since a consumer may assign its own partitions. */
  static ToLongFunction<String> startOf(
      String group, OffsetFetchResponseGroup found, KafkaFront front, LoginsGroups groups) {
    Optional<GroupDoubt> doubt = groups.coordinator().inheritance().doubtAbout(group);
    if (doubt.isEmpty() || !lacksACommit(found)) {
      return _ -> OffsetFetchResponse.INVALID_OFFSET;
    }
    if (!fetchesFirst(groups.context())) {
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

  /** kafka-python names its software only to the node that it asks first. */
  private static boolean fetchesFirst(RequestContext request) {
    ClientInformation client = request.clientInformation;
    return FETCHES_FIRST.matcher(client.softwareName() + " " + client.softwareVersion()).find()
        || request.clientId().startsWith("kafka-python-");
  }
}
