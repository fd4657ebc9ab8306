package skytile.serve.kafka;

import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import skytile.publish.topic.ServedTopic;
import skytile.serve.kafka.BrokerView.Broker;

/** Tells one request of the nodes and the topics, from one view. No request makes a topic. */
final class MetadataAnswers {
  /** What a topic takes as objects and in the answer, without its name and partitions. */
  private static final int TOPIC_BYTES = 256;

  /** The most that a partition takes in the answer, in any version. */
  private static final int PARTITION_BYTES = 34;

  private final KafkaFront front;
  private final BrokerView view;

  MetadataAnswers(KafkaFront front, BrokerView view) {
    this.front = front;
    this.view = view;
  }

  FindCoordinatorResponseData coordinator(FindCoordinatorRequest request) {
    Node node =
        view.brokers().stream()
            .filter(it -> it.id() == view.coordinator())
            .map(it -> new Node(it.id(), it.host(), it.port()))
            .findAny()
            .orElse(Node.noNode());
    Errors error = node.isEmpty() ? Errors.COORDINATOR_NOT_AVAILABLE : Errors.NONE;
    if (request.data().keyType() != FindCoordinatorRequest.CoordinatorType.GROUP.id()) {
      error = Errors.INVALID_REQUEST;
    }
    if (request.version() < FindCoordinatorRequest.MIN_BATCHED_VERSION) {
      return FindCoordinatorResponse.prepareOldResponse(error, node).data();
    }
    var answer = new FindCoordinatorResponseData();
    for (String key : request.data().coordinatorKeys()) {
      answer
          .coordinators()
          .add(FindCoordinatorResponse.prepareCoordinatorResponse(error, key, node));
    }
    return answer;
  }

  /** It makes room first, since a request of a few bytes may ask for megabytes. */
  MetadataResponseData metadata(MetadataRequest request, KafkaAnswer room) {
    List<MetadataRequestTopic> asked = request.isAllTopics() ? List.of() : request.data().topics();
    front.catchUpUnlessKnown(asked.stream().map(this::find));
    // Each topic is described once, however often it is named.
    List<ServedTopic> known =
        request.isAllTopics()
            ? List.copyOf(front.topics().all())
            : asked.stream().flatMap(it -> find(it).stream()).distinct().toList();
    List<MetadataRequestTopic> missing =
        asked.stream().filter(it -> find(it).isEmpty()).distinct().toList();
    room.awaitRoom(known.stream().mapToLong(MetadataAnswers::mostBytes).sum());
    var answer =
        new MetadataResponseData()
            .setClusterId(view.clusterId())
            .setControllerId(view.coordinator());
    for (Broker node : view.live()) {
      answer
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(node.id())
                  .setHost(node.host())
                  .setPort(node.port()));
    }
    known.forEach(topic -> answer.topics().add(describe(topic)));
    missing.forEach(it -> answer.topics().add(unknown(it)));
    return answer;
  }

  private static long mostBytes(ServedTopic topic) {
    return TOPIC_BYTES + topic.name().length() + (long) PARTITION_BYTES * topic.partitions();
  }

  private Optional<ServedTopic> find(MetadataRequestTopic asked) {
    return asked.topicId().equals(Uuid.ZERO_UUID)
        ? Optional.ofNullable(asked.name()).flatMap(front.topics()::find)
        : front.topics().find(KafkaFront.idOf(asked.topicId()));
  }

  private static MetadataResponseTopic unknown(MetadataRequestTopic asked) {
    boolean isByName = asked.topicId().equals(Uuid.ZERO_UUID);
    return new MetadataResponseTopic()
        .setName(asked.name() == null ? "" : asked.name())
        .setTopicId(asked.topicId())
        .setErrorCode(
            (isByName ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.UNKNOWN_TOPIC_ID).code());
  }

  private MetadataResponseTopic describe(ServedTopic topic) {
    return new MetadataResponseTopic()
        .setName(topic.name())
        .setTopicId(KafkaFront.idOf(topic))
        .setPartitions(new Partitions(topic));
  }

  /** Makes each as it is written, so that they take no heap together. */
  private final class Partitions extends AbstractList<MetadataResponsePartition> {
    private final ServedTopic topic;

    Partitions(ServedTopic topic) {
      this.topic = topic;
    }

    @Override
    public int size() {
      return topic.partitions();
    }

    @Override
    public MetadataResponsePartition get(int partition) {
      int leader = view.leaderOf(topic, partition);
      return new MetadataResponsePartition()
          .setPartitionIndex(partition)
          .setLeaderId(leader)
          .setReplicaNodes(List.of(leader))
          .setIsrNodes(List.of(leader));
    }
  }
}
