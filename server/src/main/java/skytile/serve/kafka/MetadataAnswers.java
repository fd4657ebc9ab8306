package skytile.serve.kafka;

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

  MetadataResponseData metadata(MetadataRequest request) {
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
    if (request.isAllTopics()) {
      front.topics().all().forEach(topic -> answer.topics().add(describe(topic)));
    } else {
      // Each topic is described once, or a small request could ask for a huge answer.
      List<MetadataRequestTopic> asked = request.data().topics();
      front.catchUpUnlessKnown(asked.stream().map(this::find));
      asked.stream()
          .flatMap(it -> find(it).stream())
          .distinct()
          .forEach(topic -> answer.topics().add(describe(topic)));
      asked.stream()
          .filter(it -> find(it).isEmpty())
          .distinct()
          .forEach(it -> answer.topics().add(unknown(it)));
    }
    return answer;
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
    var described =
        new MetadataResponseTopic().setName(topic.name()).setTopicId(KafkaFront.idOf(topic));
    for (int partition = 0; partition < topic.partitions(); partition++) {
      int leader = view.leaderOf(topic, partition);
      described
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setPartitionIndex(partition)
                  .setLeaderId(leader)
                  .setReplicaNodes(List.of(leader))
                  .setIsrNodes(List.of(leader)));
    }
    return described;
  }
}
