package skytile.serve.coordinator;

import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.DirectoryId;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorRuntimeMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.server.share.persister.NoOpStatePersister;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.SystemTimerReaper;
import skytile.publish.topic.ServedTopic;

/** Kafka's coordinator with its threads, for one claim. All groups are in its one partition. */
final class RunningCoordinator implements AutoCloseable {
  /** A group that has had no member for this long loses its offsets. */
  private static final Duration RETENTION = Duration.ofDays(90);

  private static final int MAX_MEMBERS = 1024;

  private static final Map<String, Object> SETTINGS =
      Map.of(
          GroupCoordinatorConfig.GROUP_COORDINATOR_NUM_THREADS_CONFIG,
          1,
          GroupCoordinatorConfig.GROUP_COORDINATOR_NUM_BACKGROUND_THREADS_CONFIG,
          1,
          GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG,
          0,
          GroupCoordinatorConfig.OFFSETS_RETENTION_MINUTES_CONFIG,
          (int) RETENTION.toMinutes(),
          GroupCoordinatorConfig.GROUP_MAX_SIZE_CONFIG,
          MAX_MEMBERS,
          GroupCoordinatorConfig.CONSUMER_GROUP_MAX_SIZE_CONFIG,
          MAX_MEMBERS);

  private static final RequestContext OWN_REQUEST =
      ConsumerGroups.contextOf(
          new RequestHeader(ApiKeys.DELETE_GROUPS, (short) 0, "", 0),
          InetAddress.getLoopbackAddress());

  private final Metrics metrics = new Metrics();
  private final GroupCoordinator service;
  private List<ServedTopic> told = List.of();
  private long deletedNanos = System.nanoTime();

  RunningCoordinator(CoordinatorLog log, List<ServedTopic> topics) {
    GroupCoordinatorConfig config = GroupCoordinatorConfig.fromProps(SETTINGS);
    service =
        new GroupCoordinatorService.Builder(0, config)
            .withWriter(log)
            .withLoader(log)
            .withTime(Time.SYSTEM)
            .withTimer(new SystemTimerReaper("group-timer", new SystemTimer("groups")))
            .withCoordinatorRuntimeMetrics(new GroupCoordinatorRuntimeMetrics(metrics))
            .withGroupCoordinatorMetrics(new GroupCoordinatorMetrics())
            .withGroupConfigManager(
                new GroupConfigManager(config, ShareGroupConfig.fromProps(Map.of())))
            .withPersister(new NoOpStatePersister())
            .withAuthorizerPlugin(Optional.empty())
            .withPartitionMetadataClient(new NoShareGroups())
            .build();
    service.startup(() -> 1);
    tell(topics);
    service.onElection(0, 0);
  }

  GroupCoordinator service() {
    return service;
  }

  /** Once an hour, deletes those of the given groups that have no member. */
  void deleteNowAndThen(Supplier<List<String>> groups) {
    if (System.nanoTime() - deletedNanos > TimeUnit.HOURS.toNanos(1)) {
      deletedNanos = System.nanoTime();
      // One at a time, since the records of one call must fit in one write. The next hour repeats a
      // failure.
      for (String id : groups.get()) {
        var _ = service.deleteGroups(OWN_REQUEST, List.of(id), BufferSupplier.NO_CACHING);
      }
    }
  }

  void tellIfChanged(List<ServedTopic> topics) {
    if (!topics.equals(told)) {
      tell(topics);
    }
  }

  /**
   * Always as a change from nothing. Told of a deletion, Kafka would drop the topic's committed
   * offsets, and those are what makes a group start at the beginning if it is made again.
   */
  private void tell(List<ServedTopic> topics) {
    MetadataDelta delta = new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
    for (ServedTopic topic : topics) {
      Uuid id = new Uuid(topic.id().getMostSignificantBits(), topic.id().getLeastSignificantBits());
      delta.replay(new TopicRecord().setName(topic.name()).setTopicId(id));
      for (int partition = 0; partition < topic.partitions(); partition++) {
        delta.replay(
            new PartitionRecord()
                .setTopicId(id)
                .setPartitionId(partition)
                .setReplicas(List.of(0))
                .setIsr(List.of(0))
                .setDirectories(List.of(DirectoryId.UNASSIGNED)));
      }
    }
    service.onMetadataUpdate(delta, delta.apply(new MetadataProvenance(1, 1, 1, true)));
    told = topics;
  }

  /** Fails every request that waits, so that its client looks for the next coordinator. */
  @Override
  public void close() {
    service.shutdown();
    metrics.close();
  }

  /** Only share groups ask it, and no request of theirs is served. */
  private static final class NoShareGroups implements PartitionMetadataClient {
    @Override
    public Map<TopicPartition, CompletableFuture<OffsetResponse>> listLatestOffsets(
        Set<TopicPartition> partitions) {
      return Map.of();
    }

    @Override
    public void close() {}
  }
}
