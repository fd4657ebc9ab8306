package skytile.serve.kafka;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SyncGroupRequest;
import skytile.world.BadInput;

/** A decoded request, of a kind and a version that is served. */
record KafkaRequest(RequestHeader header, AbstractRequest body) {
  private record Versions(int first, int last) {}

  /**
   * The library refuses an array of more elements than there are bytes left, so understating those
   * bounds every array before it is read. Its keyed arrays take quadratic time if keys repeat.
   */
  private static final class ShortArrays extends ByteBufferAccessor {
    ShortArrays(ByteBuffer bytes) {
      super(bytes);
    }

    @Override
    public int remaining() {
      return Math.min(super.remaining(), KafkaLimits.MAX_ELEMENTS);
    }
  }

  /** What the objects of one element of an array take, beside their bytes. */
  private static final int ELEMENT_BYTES = 512;

  private static final Map<ApiKeys, Versions> SERVED = new EnumMap<>(ApiKeys.class);

  static {
    // It is always refused. But unless it is listed, librdkafka silently reads nothing.
    serve(ApiKeys.PRODUCE, 3, 7);
    serve(ApiKeys.FETCH, 4, 12);
    serve(ApiKeys.LIST_OFFSETS, 1, 6);
    serve(ApiKeys.METADATA, 0, 12);
    serve(ApiKeys.API_VERSIONS, 0, 4);

    serve(ApiKeys.SASL_HANDSHAKE, 0, 1);
    serve(ApiKeys.SASL_AUTHENTICATE, 0, 2);
    serve(ApiKeys.FIND_COORDINATOR, 0, 4);
    serve(ApiKeys.JOIN_GROUP, 0, 9);
    serve(ApiKeys.SYNC_GROUP, 0, 5);
    serve(ApiKeys.HEARTBEAT, 0, 4);
    serve(ApiKeys.LEAVE_GROUP, 0, 5);
    serve(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 0, 1);
    serve(ApiKeys.OFFSET_COMMIT, 2, 9);
    serve(ApiKeys.OFFSET_FETCH, 1, 9);
    serve(ApiKeys.LIST_GROUPS, 0, 5);
    serve(ApiKeys.DESCRIBE_GROUPS, 0, 5);
    serve(ApiKeys.CONSUMER_GROUP_DESCRIBE, 0, 1);
    serve(ApiKeys.DELETE_GROUPS, 0, 2);
    serve(ApiKeys.DESCRIBE_CONFIGS, 1, 4);
    serve(ApiKeys.DESCRIBE_ACLS, 1, 3);
  }

  private static void serve(ApiKeys key, int first, int last) {
    SERVED.put(key, new Versions(first, last));
  }

  static void prepare() {
    SERVED.keySet().forEach(key -> key.messageType.newResponse());
  }

  /** Throws {@link BadInput} for any other bytes. */
  static KafkaRequest decode(ByteBuffer bytes) {
    try {
      RequestHeader header = RequestHeader.parse(bytes);
      if (isServed(header)) {
        var body = new ShortArrays(bytes);
        return new KafkaRequest(
            header,
            AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), body).request);
      }
      // A newer client must be told which versions to fall back to, in the oldest form.
      BadInput.require(
          header.apiKey() == ApiKeys.API_VERSIONS,
          "version %s of %s is not served".formatted(header.apiVersion(), header.apiKey()));
      return new KafkaRequest(
          header, new ApiVersionsRequest(new ApiVersionsRequestData(), (short) 0));
    } catch (RuntimeException e) {
      throw new BadInput("a request cannot be read: " + e.getMessage());
    }
  }

  private static boolean isServed(RequestHeader header) {
    Versions served = SERVED.get(header.apiKey());
    return served != null
        && header.apiVersion() >= served.first
        && header.apiVersion() <= served.last;
  }

  short version() {
    return body.version();
  }

  /**
   * What it takes in memory, with its copies, if it waits for the other members of its group. Under
   * the bound for any request, those who came first would keep the rest out.
   */
  OptionalLong bytesWhileWaiting(int sentBytes) {
    Collection<? extends Message> elements;
    switch (body) {
      case JoinGroupRequest it -> elements = it.data().protocols();
      case SyncGroupRequest it -> elements = it.data().assignments();
      default -> {
        return OptionalLong.empty();
      }
    }
    long objects =
        Stream.concat(Stream.of(header.data(), body.data()), elements.stream())
            .mapToLong(it -> 1L + it.unknownTaggedFields().size())
            .sum();
    return OptionalLong.of(4L * sentBytes + ELEMENT_BYTES * objects);
  }

  /** The names of the topics whose records, offsets or settings it is about. */
  Stream<String> topics() {
    return switch (body) {
      case FetchRequest it -> it.data().topics().stream().map(topic -> topic.topic());
      case ListOffsetsRequest it -> it.topics().stream().map(topic -> topic.name());
      case OffsetCommitRequest it -> it.data().topics().stream().map(topic -> topic.name());
      case DescribeConfigsRequest it ->
          it.data().resources().stream()
              .filter(asked -> asked.resourceType() == ConfigResource.Type.TOPIC.id())
              .map(asked -> asked.resourceName());
      default -> Stream.empty();
    };
  }

  /** The answer if this is a request for the versions. */
  ApiVersionsResponseData versions() {
    var answer = new ApiVersionsResponseData();
    SERVED.forEach(
        (key, served) ->
            answer
                .apiKeys()
                .add(
                    new ApiVersionsResponseData.ApiVersion()
                        .setApiKey(key.id)
                        .setMinVersion((short) served.first)
                        .setMaxVersion((short) served.last)));
    return answer.setErrorCode(
        (isServed(header) ? Errors.NONE : Errors.UNSUPPORTED_VERSION).code());
  }

  /** The answer that fails all of it. */
  ApiMessage refusal(Throwable why) {
    return body.getErrorResponse(0, why).data();
  }
}
