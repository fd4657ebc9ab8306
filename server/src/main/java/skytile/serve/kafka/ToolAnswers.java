package skytile.serve.kafka;

import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import skytile.world.BadInput;

/** Answers what Kafka's tools and MirrorMaker ask of a broker, and a node does not have. */
final class ToolAnswers {
  /** For a record's key and header, and its batch. */
  private static final int FRAMING_BYTES = 64 << 10;

  private ToolAnswers() {}

  /** A topic has two settings, which MirrorMaker then gives its copy. */
  static DescribeConfigsResponseData configs(
      DescribeConfigsRequestData request, KafkaFront front, KafkaLimits limits) {
    var answer = new DescribeConfigsResponseData();
    for (var asked : request.resources()) {
      boolean isTopic = asked.resourceType() == ConfigResource.Type.TOPIC.id();
      boolean isUnknown = isTopic && front.topics().find(asked.resourceName()).isEmpty();
      answer
          .results()
          .add(
              new DescribeConfigsResponseData.DescribeConfigsResult()
                  .setResourceType(asked.resourceType())
                  .setResourceName(asked.resourceName())
                  .setConfigs(isTopic && !isUnknown ? settings(limits) : List.of())
                  .setErrorCode(
                      (isUnknown ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NONE).code()));
    }
    return answer;
  }

  /**
   * By default brokers refuse a record of over a megabyte, and one from the future, as those of a
   * simulated survey are.
   */
  private static List<DescribeConfigsResourceResult> settings(KafkaLimits limits) {
    return List.of(
        setting(TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG, Long.MAX_VALUE, ConfigType.LONG),
        setting(
            TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
            limits.maxAlertBytes() + FRAMING_BYTES,
            ConfigType.INT));
  }

  private static DescribeConfigsResourceResult setting(String name, long value, ConfigType type) {
    return new DescribeConfigsResourceResult()
        .setName(name)
        .setValue(Long.toString(value))
        .setConfigSource(DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id())
        .setConfigType(type.id());
  }

  /** As a broker without an authorizer does, which MirrorMaker takes calmly. */
  static DescribeAclsResponseData acls() {
    return new DescribeAclsResponseData()
        .setErrorCode(Errors.SECURITY_DISABLED.code())
        .setErrorMessage("anybody may read every topic, and nobody may write");
  }

  static ProduceResponseData refuse(ProduceRequestData request) {
    BadInput.require(request.acks() != 0, "a producer that reads no answer cannot be refused");
    var answer = new ProduceResponseData();
    for (var topic : request.topicData()) {
      var ofTopic = new ProduceResponseData.TopicProduceResponse().setName(topic.name());
      for (var partition : topic.partitionData()) {
        ofTopic
            .partitionResponses()
            .add(
                new ProduceResponseData.PartitionProduceResponse()
                    .setIndex(partition.index())
                    .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
      }
      answer.responses().add(ofTopic);
    }
    return answer;
  }
}
