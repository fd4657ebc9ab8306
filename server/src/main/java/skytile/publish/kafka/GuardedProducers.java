package skytile.publish.kafka;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerInterceptors;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Makes Kafka's own producers, which never have the brokers make a topic. That of alerts has a
 * {@link GapGuard} between it and the network. Only a constructor that is not public takes the
 * network, so another version of the library may need changes here.
 */
final class GuardedProducers {
  private GuardedProducers() {}

  static Producer<byte[], byte[]> ofAlerts(
      ProducerConfig config, KnownEnds ends, Runnable onThrottled) {
    return of(
        config, "alerts", network -> guarded(network, new GapGuard(network, ends, onThrottled)));
  }

  static Producer<byte[], byte[]> ofPositions(ProducerConfig config) {
    return of(config, "positions", network -> network);
  }

  /** Asks who leads these topics, or the first record of each would wait for that in its turn. */
  static void connectAhead(Producer<byte[], byte[]> producer, Collection<String> topics) {
    for (String topic : topics) {
      Thread.ofVirtual()
          .name("kafka-connect")
          .start(
              () -> {
                try {
                  var _ = producer.partitionsFor(topic);
                } catch (KafkaException _) {
                  // Its first record meets the same trouble, if that lasts.
                }
              });
    }
  }

  private static Producer<byte[], byte[]> of(
      ProducerConfig config, String what, UnaryOperator<KafkaClient> guard) {
    List<String> brokers = config.getList(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG);
    LogContext log = new LogContext("[Producer of " + what + "] ");
    ApiVersions versions = new ApiVersions();
    ProducerMetadata metadata =
        new ProducerMetadata(
            config.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
            config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
            config.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
            config.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
            log,
            new ClusterResourceListeners()) {
          @Override
          public synchronized MetadataRequest.Builder newMetadataRequestBuilder() {
            return makingNoTopic(super.newMetadataRequestBuilder());
          }

          @Override
          public synchronized MetadataRequest.Builder newMetadataRequestBuilderForNewTopics() {
            return makingNoTopic(super.newMetadataRequestBuilderForNewTopics());
          }
        };
    ClientUtils.maybeBootstrapMetadataSynchronously(config, brokers, metadata);
    KafkaClient network =
        ClientUtils.createNetworkClient(
            config,
            brokers,
            new Metrics(),
            "producer",
            log,
            versions,
            Time.SYSTEM,
            config.getInt(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION),
            metadata,
            null,
            null);
    try {
      return producer(config, metadata, guard.apply(network), versions);
    } catch (ReflectiveOperationException failure) {
      Utils.closeQuietly(network, "the producer's network");
      throw ExceptionUtils.asRuntimeException(
          Objects.requireNonNullElse(failure.getCause(), failure));
    }
  }

  private static MetadataRequest.Builder makingNoTopic(MetadataRequest.Builder request) {
    return new MetadataRequest.Builder(request.topics(), false);
  }

  @SuppressWarnings("unchecked") // The config names serializers of bytes.
  private static Producer<byte[], byte[]> producer(
      ProducerConfig config, ProducerMetadata metadata, KafkaClient network, ApiVersions versions)
      throws ReflectiveOperationException {
    Constructor<?> withNetwork =
        KafkaProducer.class.getDeclaredConstructor(
            ProducerConfig.class,
            Serializer.class,
            Serializer.class,
            ProducerMetadata.class,
            KafkaClient.class,
            ProducerInterceptors.class,
            ApiVersions.class,
            Time.class);
    withNetwork.setAccessible(true);
    return (Producer<byte[], byte[]>)
        withNetwork.newInstance(config, null, null, metadata, network, null, versions, Time.SYSTEM);
  }

  private static KafkaClient guarded(KafkaClient network, GapGuard guard) {
    InvocationHandler calls =
        (_, method, given) -> {
          try {
            return switch (method.getName()) {
              case "send" -> {
                guard.send((ClientRequest) given[0], (long) given[1]);
                yield null;
              }
              case "poll" -> guard.poll((long) given[0], (long) given[1]);
              default -> method.invoke(network, given);
            };
          } catch (InvocationTargetException thrown) {
            throw thrown.getTargetException();
          }
        };
    return (KafkaClient)
        Proxy.newProxyInstance(
            KafkaClient.class.getClassLoader(), new Class<?>[] {KafkaClient.class}, calls);
  }
}
