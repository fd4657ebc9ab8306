package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.publish.topic.TopicDefinition;

/** A client may hear of a topic from one node before the next one that it asks has heard. */
class NewTopicTest {
  private static final int VERSION = 4;
  private static final TopicDefinition ALERTS = TopicDefinition.ALERTS;
  private static final TopicDefinition NEW =
      new TopicDefinition("new", 1, ALERTS.origin(), Optional.empty(), true, ALERTS.format());

  static List<ApiMessage> requests() {
    FetchRequestData fetch = KafkaServerTest.fetch(1).setMaxWaitMs(0);
    fetch.topics().getFirst().setTopic(NEW.name());
    var start = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    var listed = new ListOffsetsTopic().setName(NEW.name()).setPartitions(List.of(start));
    var committed =
        new OffsetCommitRequestTopic()
            .setName(NEW.name())
            .setPartitions(List.of(new OffsetCommitRequestPartition()));
    var described =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(NEW.name());
    return List.of(
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestTopic().setName(NEW.name()))),
        fetch,
        new ListOffsetsRequestData().setTopics(List.of(listed)),
        new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(committed)),
        new DescribeConfigsRequestData().setResources(List.of(described)));
  }

  @ParameterizedTest
  @MethodSource("requests")
  void aTopicIsCalledUnknownOnlyIfItIsNotDeclared(ApiMessage request) throws IOException {
    MadeUpSurvey survey = new MadeUpSurvey();
    try (var fronts = new TestFronts(1, survey, survey, TestFronts::usualLimits);
        var client = new RawKafkaClient(fronts.port(0))) {
      assertThat(isCalledUnknown(client, request)).isTrue();

      fronts.declareUnheard(ALERTS, NEW);

      assertThat(isCalledUnknown(client, request)).isFalse();
    }
  }

  private static boolean isCalledUnknown(RawKafkaClient client, ApiMessage request)
      throws IOException {
    client.send(RawKafkaClient.bytesOf(request, VERSION));
    return AbstractResponse.parseResponse(client.receive(), RawKafkaClient.header(request, VERSION))
        .errorCounts()
        .containsKey(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }
}
