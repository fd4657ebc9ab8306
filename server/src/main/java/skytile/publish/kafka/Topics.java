package skytile.publish.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.Strings;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.BadInput;

/** Makes and inspects topics. One that an operator has made is never reconfigured. */
final class Topics implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Topics.class);
  private static final int REPLICAS = 3;
  private static final int PAUSE_MILLIS = 100;
  private static final int CLOCK_MILLIS = 2000;

  /** Only closed segments are compacted, and every new publisher reads what is left. */
  private static final int POSITION_SEGMENT_BYTES = 1 << 20;

  private KafkaSettings settings;
  private Admin admin;
  private String positionsId = "";

  Topics(KafkaSettings settings) {
    this.settings = settings;
    admin = settings.admin();
  }

  /** Goes on with a new client, which connects meanwhile. No other thread may be using this yet. */
  void reconnect(KafkaSettings other) {
    close();
    settings = other;
    admin = other.admin();
    var _ =
        admin.describeCluster(new DescribeClusterOptions().timeoutMs(KafkaSettings.CALL_MILLIS));
  }

  EndProbe probe() {
    return new EndProbe(settings);
  }

  void providePositions() throws ExecutionException, InterruptedException {
    String name = Positions.TOPIC;
    positionsId = idOf(Objects.requireNonNull(provide(List.of(name)).get(name)));
  }

  /**
   * Makes those of these topics that are missing, checks their settings, and describes them. Any
   * broker may answer, and some hear of a new topic a moment after others.
   */
  Map<String, TopicDescription> provide(List<String> names)
      throws ExecutionException, InterruptedException {
    for (int waited = 0; ; waited += PAUSE_MILLIS) {
      try {
        return provideOnce(names);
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

  private Map<String, TopicDescription> provideOnce(List<String> names)
      throws ExecutionException, InterruptedException {
    Map<String, TopicDescription> described;
    try {
      described = describeAll(names);
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof UnknownTopicOrPartitionException)) {
        throw failure;
      }
      makeMissing(names);
      described = describeAll(names);
    }
    if (names.contains(Positions.TOPIC)) {
      requireLastingPositions(configs(names));
    } else {
      requireLossless(described.values(), configs(names));
      requireServed(described.values(), 0);
    }
    return described;
  }

  private void makeMissing(List<String> names) throws ExecutionException, InterruptedException {
    Set<String> existing = admin.listTopics().names().get();
    Collection<Node> brokers = brokers();
    int replicas = isEmbedded(brokers) ? 1 : Math.min(REPLICAS, brokers.size());
    List<NewTopic> missing =
        names.stream()
            .filter(name -> !existing.contains(name))
            .map(name -> draft(name, replicas))
            .toList();
    admin.createTopics(missing).all().get();
    missing.forEach(made -> LOG.info("made Kafka topic {}, replicas: {}", made.name(), replicas));
  }

  private Map<String, TopicDescription> describeAll(List<String> names)
      throws ExecutionException, InterruptedException {
    Map<String, TopicDescription> described = new HashMap<>();
    for (var topic : describe(names).entrySet()) {
      described.put(topic.getKey(), topic.getValue().get());
    }
    return described;
  }

  static String idOf(TopicDescription topic) {
    return topic.topicId().toString();
  }

  /** Kafka's id of the positions' topic, as it was last provided. */
  String positionsId() {
    return positionsId;
  }

  /** As any one broker knows them. */
  Map<String, KafkaFuture<TopicDescription>> describe(Collection<String> names) {
    return admin
        .describeTopics(
            names,
            new DescribeTopicsOptions()
                .includeAuthorizedOperations(true)
                .timeoutMs(KafkaSettings.CALL_MILLIS))
        .topicNameValues();
  }

  /**
   * Asks the controller about a topic that a broker does not know, by a trial of making it. Where
   * the publisher may not make topics, that broker's word has to do.
   */
  boolean isGone(String name) throws ExecutionException, InterruptedException {
    CreateTopicsOptions trial =
        new CreateTopicsOptions().validateOnly(true).timeoutMs(KafkaSettings.CALL_MILLIS);
    try {
      admin.createTopics(List.of(draft(name, 1)), trial).all().get();
      return true;
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof RetriableException) {
        throw failure;
      }
      return !(failure.getCause() instanceof TopicExistsException);
    }
  }

  /** Whether it looks as brokers make a topic that any client asks for. */
  boolean isBare(TopicDescription topic) throws ExecutionException, InterruptedException {
    return isUnreplicated(topic)
        && !isEmbedded(brokers())
        && ownSettings(config(topic.name())).isEmpty();
  }

  /**
   * Makes each topic sync its writes if it has the settings that an earlier release gave it, which
   * lacked that one. Those releases did not ask for the permission, so it is not required.
   */
  void syncIfMadeEarlier(List<String> names) throws InterruptedException {
    for (var told : configs(names).entrySet()) {
      syncIfMadeEarlier(told.getKey().name(), told.getValue());
    }
  }

  private void syncIfMadeEarlier(String name, KafkaFuture<Config> config)
      throws InterruptedException {
    String key = TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG;
    try {
      Map<String, String> own = ownSettings(config.get());
      Map<String, String> earlier = new HashMap<>(draft(name, 1).configs());
      earlier.keySet().removeAll(List.of(key, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG));
      if (!own.containsKey(key) && own.entrySet().containsAll(earlier.entrySet())) {
        AlterConfigOp set = new AlterConfigOp(new ConfigEntry(key, "1"), AlterConfigOp.OpType.SET);
        admin
            .incrementalAlterConfigs(
                Map.of(resource(name), List.of(set)),
                new AlterConfigsOptions().timeoutMs(KafkaSettings.CALL_MILLIS))
            .all()
            .get();
        LOG.info("topic '{}' now syncs every write", name);
      }
    } catch (ExecutionException failure) {
      LOG.warn("give topic '{}' {}=1, if it lacks that: {}", name, key, failure.getMessage());
    }
  }

  /** Those that do not come from the brokers' defaults. */
  private static Map<String, String> ownSettings(Config config) {
    return config.entries().stream()
        .filter(each -> each.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
        .collect(Collectors.toMap(ConfigEntry::name, each -> String.valueOf(each.value())));
  }

  /** Checks the settings of these topics and of the positions, which one request tells. */
  void requireSafe(Collection<TopicDescription> topics)
      throws ExecutionException, InterruptedException {
    var configs =
        configs(
            Stream.concat(topics.stream().map(TopicDescription::name), Stream.of(Positions.TOPIC))
                .toList());
    requireLossless(topics, configs);
    requireLastingPositions(configs);
  }

  /** Earlier releases did not ask for the permission to see this, so it is not required. */
  private static void requireLastingPositions(Map<ConfigResource, KafkaFuture<Config>> configs)
      throws ExecutionException, InterruptedException {
    try {
      BadInput.require(
          !says(
              Objects.requireNonNull(configs.get(resource(Positions.TOPIC))).get(),
              TopicConfig.CLEANUP_POLICY_CONFIG,
              TopicConfig.CLEANUP_POLICY_DELETE),
          ("topic '%s' forgets old positions, as it does if brokers make it by themselves. Set its"
                  + " %s=compact, and check that it has as many replicas as the other topics")
              .formatted(Positions.TOPIC, TopicConfig.CLEANUP_POLICY_CONFIG));
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof TopicAuthorizationException)) {
        throw failure;
      }
    }
  }

  /** Refuses a topic whose settings let the brokers drop alerts that they have acknowledged. */
  private static void requireLossless(
      Collection<TopicDescription> topics, Map<ConfigResource, KafkaFuture<Config>> configs)
      throws ExecutionException, InterruptedException {
    for (TopicDescription topic : topics) {
      TopicRefused.unless(
          topic.authorizedOperations() == null
              || topic.authorizedOperations().contains(AclOperation.READ),
          topic.name(),
          "the publisher may not check what topic '%s' holds. Allow it Read"
              .formatted(topic.name()));
      Config config;
      try {
        config = Objects.requireNonNull(configs.get(resource(topic.name()))).get();
      } catch (ExecutionException failure) {
        TopicRefused.unless(
            !(failure.getCause() instanceof TopicAuthorizationException),
            topic.name(),
            "the publisher may not check that topic '%s' keeps every alert. Allow it DescribeConfigs"
                .formatted(topic.name()));
        throw failure;
      }
      TopicRefused.unless(
          !says(config, TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT),
          topic.name(),
          "topic '%s' is compacted, which keeps only each object's last alert. Set its %s=delete"
              .formatted(topic.name(), TopicConfig.CLEANUP_POLICY_CONFIG));
      TopicRefused.unless(
          !says(config, TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "true")
              || isUnreplicated(topic),
          topic.name(),
          "topic '%s' may elect an out-of-sync leader, which loses alerts. Set its %s=false"
              .formatted(topic.name(), TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG));
    }
  }

  /** Throws if one of these can take no record for want of brokers, while so many others can. */
  void requireServed(Collection<TopicDescription> topics, int others)
      throws ExecutionException, InterruptedException {
    List<String> unserved = new ArrayList<>();
    for (TopicDescription topic : topics) {
      int fewest =
          topic.partitions().stream()
              .filter(each -> inSync(each) < each.replicas().size())
              .mapToInt(Topics::inSync)
              .min()
              .orElse(-1);
      if (fewest >= 0 && fewest < leastInSync(topic.name())) {
        unserved.add(topic.name());
      }
    }
    if (!unserved.isEmpty() && topics.size() - unserved.size() >= others) {
      throw InDoubt.isUnserved(unserved.getFirst());
    }
  }

  private static int inSync(TopicPartitionInfo partition) {
    return partition.leader() == null || partition.leader().isEmpty() ? 0 : partition.isr().size();
  }

  private int leastInSync(String name) throws ExecutionException, InterruptedException {
    ConfigEntry least = config(name).get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
    return least == null ? 1 : Integer.parseInt(least.value());
  }

  private Config config(String name) throws ExecutionException, InterruptedException {
    return Objects.requireNonNull(configs(List.of(name)).get(resource(name))).get();
  }

  private Map<ConfigResource, KafkaFuture<Config>> configs(List<String> names) {
    return admin
        .describeConfigs(
            names.stream().map(Topics::resource).toList(),
            new DescribeConfigsOptions().timeoutMs(KafkaSettings.CALL_MILLIS))
        .values();
  }

  private static ConfigResource resource(String name) {
    return new ConfigResource(ConfigResource.Type.TOPIC, name);
  }

  private static boolean isUnreplicated(TopicDescription topic) {
    return topic.partitions().stream().allMatch(each -> each.replicas().size() == 1);
  }

  private static boolean isEmbedded(Collection<Node> brokers) {
    return brokers.stream().map(Node::rack).anyMatch(KafkaSettings.EMBEDDED_RACK::equals);
  }

  private static boolean says(Config config, String key, String word) {
    ConfigEntry entry = config.get(key);
    return entry != null && Strings.CI.contains(entry.value(), word);
  }

  /** Stops these clusters' publishers of earlier releases from beginning another exposure. */
  void fenceEarlierReleases(Set<UUID> clusters) throws ExecutionException, InterruptedException {
    for (UUID cluster : clusters) {
      try {
        TransactionalWriters.fence(admin, cluster);
      } catch (ExecutionException failure) {
        if (!cluster.equals(settings.cluster())) {
          throw failure;
        }
        // A deposed leader has this history, and stops by itself.
        LOG.warn("the last publisher is not fenced: {}", failure.getMessage());
      }
    }
  }

  /** The time of the brokers' controller, if the publisher may ask for it. */
  OptionalLong nowMillis() throws InterruptedException {
    try {
      QuorumInfo quorum =
          admin
              .describeMetadataQuorum(new DescribeMetadataQuorumOptions().timeoutMs(CLOCK_MILLIS))
              .quorumInfo()
              .get();
      return quorum.voters().stream()
          .filter(voter -> voter.replicaId() == quorum.leaderId())
          .flatMapToLong(leader -> leader.lastCaughtUpTimestamp().stream())
          .findAny();
    } catch (ExecutionException _) {
      return OptionalLong.empty();
    }
  }

  /** Asks a question of every broker that leads a part of those topics that exist. */
  void reachLeaders() throws ExecutionException, InterruptedException {
    List<TopicDescription> existing = new ArrayList<>();
    List<String> names = new ArrayList<>(List.of(Positions.TOPIC));
    settings.topics().forEach(topic -> names.add(topic.name()));
    for (var topic : describe(names).values()) {
      try {
        existing.add(topic.get());
      } catch (ExecutionException failure) {
        if (!(failure.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw failure;
        }
      }
    }
    var _ = ends(existing);
  }

  /** The oldest offsets of each topic, in the order of its partitions. */
  Map<String, List<Long>> starts(Collection<TopicDescription> topics)
      throws ExecutionException, InterruptedException {
    return offsets(topics, OffsetSpec.earliest()).entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, each -> ToldEnd.offsets(each.getValue())));
  }

  /** Their next offsets. */
  Map<String, List<ToldEnd>> ends(Collection<TopicDescription> topics)
      throws ExecutionException, InterruptedException {
    return offsets(topics, OffsetSpec.latest());
  }

  private Map<String, List<ToldEnd>> offsets(Collection<TopicDescription> topics, OffsetSpec which)
      throws ExecutionException, InterruptedException {
    List<TopicPartition> all =
        topics.stream()
            .flatMap(
                topic ->
                    IntStream.range(0, topic.partitions().size())
                        .mapToObj(partition -> new TopicPartition(topic.name(), partition)))
            .toList();
    ListOffsetsResult told =
        admin.listOffsets(
            all.stream().collect(Collectors.toMap(each -> each, _ -> which)),
            new ListOffsetsOptions().timeoutMs(KafkaSettings.CALL_MILLIS));
    Map<String, List<ToldEnd>> offsets = new HashMap<>();
    for (TopicPartition partition : all) {
      var one = told.partitionResult(partition).get();
      offsets
          .computeIfAbsent(partition.topic(), _ -> new ArrayList<>())
          .add(new ToldEnd(one.offset(), one.leaderEpoch().orElse(-1)));
    }
    return offsets;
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
    // Replicas may lose their power together, and a broker syncs nothing unless it is told to.
    configs.put(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1");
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
