package skytile.publish.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.Strings;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.BadInput;

/** Makes and inspects topics. One that exists already is never reconfigured. */
final class Topics implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Topics.class);
  private static final int REPLICAS = 3;
  private static final int PAUSE_MILLIS = 100;

  /** Only closed segments are compacted, and every new publisher reads what is left. */
  private static final int POSITION_SEGMENT_BYTES = 1 << 20;

  private final KafkaSettings settings;
  private final Admin admin;

  Topics(KafkaSettings settings) {
    this.settings = settings;
    admin = settings.admin();
  }

  /**
   * Makes the topics that are missing, and describes those for alerts. Any broker may answer, and
   * some hear of a new topic a moment after others.
   */
  Collection<TopicDescription> provide() throws ExecutionException, InterruptedException {
    for (int waited = 0; ; waited += PAUSE_MILLIS) {
      try {
        return provideOnce();
      } catch (ExecutionException failure) {
        boolean isStale =
            failure.getCause() instanceof UnknownTopicOrPartitionException
                || failure.getCause() instanceof TopicExistsException;
        if (!isStale || waited >= KafkaSettings.CALL_MILLIS) {
          throw failure;
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }

  private Collection<TopicDescription> provideOnce()
      throws ExecutionException, InterruptedException {
    List<String> names = settings.topics().stream().map(Topic::name).toList();
    Set<String> existing = admin.listTopics().names().get();
    Collection<Node> brokers = brokers();
    boolean isEmbedded =
        brokers.stream().map(Node::rack).anyMatch(KafkaSettings.EMBEDDED_RACK::equals);
    int replicas = isEmbedded ? 1 : Math.min(REPLICAS, brokers.size());
    List<NewTopic> missing =
        Stream.concat(names.stream(), Stream.of(Positions.TOPIC))
            .filter(name -> !existing.contains(name))
            .map(name -> draft(name, replicas))
            .toList();
    admin.createTopics(missing).all().get();
    missing.forEach(made -> LOG.info("made Kafka topic {}, replicas: {}", made.name(), replicas));
    Collection<TopicDescription> described =
        admin.describeTopics(names).allTopicNames().get().values();
    requireLossless(described);
    return described;
  }

  /** Refuses a topic whose settings let the brokers drop alerts that they have acknowledged. */
  private void requireLossless(Collection<TopicDescription> topics)
      throws ExecutionException, InterruptedException {
    var configs = admin.describeConfigs(topics.stream().map(Topics::resource).toList()).values();
    for (TopicDescription topic : topics) {
      Config config;
      try {
        config = Objects.requireNonNull(configs.get(resource(topic))).get();
      } catch (ExecutionException failure) {
        BadInput.require(
            !(failure.getCause() instanceof TopicAuthorizationException),
            "the publisher may not check that topic '%s' keeps every alert. Allow it DescribeConfigs"
                .formatted(topic.name()));
        throw failure;
      }
      BadInput.require(
          !says(config, TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT),
          "topic '%s' is compacted, which keeps only each object's last alert. Set its %s=delete"
              .formatted(topic.name(), TopicConfig.CLEANUP_POLICY_CONFIG));
      BadInput.require(
          !says(config, TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "true")
              || topic.partitions().stream().allMatch(each -> each.replicas().size() == 1),
          "topic '%s' may elect an out-of-sync leader, which loses alerts. Set its %s=false"
              .formatted(topic.name(), TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG));
    }
  }

  private static ConfigResource resource(TopicDescription topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
  }

  private static boolean says(Config config, String key, String word) {
    ConfigEntry entry = config.get(key);
    return entry != null && Strings.CI.contains(entry.value(), word);
  }

  /** Stops these clusters' publishers from storing another position. */
  void fence(Collection<UUID> clusters) throws ExecutionException, InterruptedException {
    admin
        .fenceProducers(clusters.stream().map(KafkaSettings::transactionalId).toList())
        .all()
        .get();
  }

  /** When the publisher's open transaction began, by the brokers' clock. */
  OptionalLong transactionStartMillis() throws ExecutionException, InterruptedException {
    String id = KafkaSettings.transactionalId(settings.cluster());
    try {
      TransactionDescription told = admin.describeTransactions(List.of(id)).description(id).get();
      return told.state() == TransactionState.ONGOING
          ? told.transactionStartTimeMs()
          : OptionalLong.empty();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof UnsupportedVersionException) {
        return OptionalLong.empty(); // before Kafka 3
      }
      throw failure;
    }
  }

  /** Kafka's id of the topic that now has this name. */
  CompletableFuture<String> idOf(String name) {
    return admin
        .describeTopics(List.of(name))
        .allTopicNames()
        .toCompletionStage()
        .toCompletableFuture()
        .thenApply(found -> Objects.requireNonNull(found.get(name)).topicId().toString());
  }

  /** Whether nothing has ever been written to it. */
  boolean isEmpty(TopicDescription topic) throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetSpec> asked =
        topic.partitions().stream()
            .map(each -> new TopicPartition(topic.name(), each.partition()))
            .collect(Collectors.toMap(each -> each, _ -> OffsetSpec.latest()));
    return admin.listOffsets(asked).all().get().values().stream()
        .allMatch(end -> end.offset() == 0);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /** Those that are down count too, or a topic made in an outage would stay short of replicas. */
  private Collection<Node> brokers() throws ExecutionException, InterruptedException {
    try {
      DescribeClusterOptions all = new DescribeClusterOptions().includeFencedBrokers(true);
      return admin.describeCluster(all).nodes().get();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof UnsupportedVersionException) {
        return admin.describeCluster().nodes().get(); // all that Kafka 3 tells
      }
      throw failure;
    }
  }

  private NewTopic draft(String name, int replicas) {
    Map<String, String> configs = new HashMap<>();
    configs.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, String.valueOf(Math.min(2, replicas)));
    configs.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    if (name.equals(Positions.TOPIC)) {
      configs.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);
      configs.put(TopicConfig.SEGMENT_BYTES_CONFIG, String.valueOf(POSITION_SEGMENT_BYTES));
      return new NewTopic(name, 1, (short) replicas).configs(configs);
    }
    // Brokers that compact by default would keep only each object's last alert.
    configs.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
    configs.put(
        TopicConfig.MAX_MESSAGE_BYTES_CONFIG, String.valueOf(KafkaSettings.MAX_RECORD_BYTES));
    return new NewTopic(name, settings.partitions(), (short) replicas).configs(configs);
  }
}
