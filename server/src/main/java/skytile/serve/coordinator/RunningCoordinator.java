package skytile.serve.coordinator;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.DirectoryId;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorRuntimeMetrics;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.server.share.persister.NoOpStatePersister;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.SystemTimerReaper;
import skytile.publish.topic.ServedTopic;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.serve.coordinator.CommitCopy.Commit;
import skytile.serve.coordinator.CommitCopy.GroupCommits;
import skytile.world.Futures;

/** Kafka's coordinator with its threads, for one claim. All groups are in its one partition. */
public final class RunningCoordinator implements AutoCloseable {
  static final int MAX_MEMBERS = 1024;

  /** Kafka would judge by the times that it has stored, so {@link GroupAdmission} judges. */
  private static final int NO_EXPIRY_MINUTES = Integer.MAX_VALUE;

  private static final Map<String, Object> SETTINGS =
      Map.of(
          GroupCoordinatorConfig.GROUP_COORDINATOR_NUM_THREADS_CONFIG,
          1,
          GroupCoordinatorConfig.GROUP_COORDINATOR_NUM_BACKGROUND_THREADS_CONFIG,
          1,
          GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG,
          0,
          GroupCoordinatorConfig.OFFSETS_RETENTION_MINUTES_CONFIG,
          NO_EXPIRY_MINUTES,
          GroupCoordinatorConfig.GROUP_MAX_SIZE_CONFIG,
          MAX_MEMBERS,
          GroupCoordinatorConfig.CONSUMER_GROUP_MAX_SIZE_CONFIG,
          MAX_MEMBERS);

  private static final RequestContext OWN_REQUEST =
      ConsumerGroups.contextOf(
          new RequestHeader(ApiKeys.DELETE_GROUPS, (short) 0, "", 0),
          InetAddress.getLoopbackAddress());

  private final Metrics metrics = new Metrics();
  private final CoordinatorLog log;
  private final GroupAdmission admission;
  private final Inheritance inheritance;
  private final SureOffsets sureOffsets = new SureOffsets();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final GroupCoordinator service;
  private List<ServedTopic> told = List.of();
  private long tellings;
  private long tidiedNanos = System.nanoTime();

  /** After each sweep's interval, Kafka drops the groups that have neither members nor offsets. */
  RunningCoordinator(
      CoordinatorLog log, GroupAdmission admission, List<ServedTopic> topics, Duration sweep) {
    this.log = log;
    this.admission = admission;
    inheritance = new Inheritance(log, this::adopt);
    Map<String, Object> settings = new HashMap<>(SETTINGS);
    settings.put(
        GroupCoordinatorConfig.OFFSETS_RETENTION_CHECK_INTERVAL_MS_CONFIG, sweep.toMillis());
    var config = new AdmittedAssignments(settings, admission);
    service =
        new GroupCoordinatorService.Builder(0, config)
            .withWriter(log)
            .withLoader(log)
            .withTime(new ElapsingTime())
            .withTimer(new SystemTimerReaper("group-timer", new SystemTimer("groups")))
            .withCoordinatorRuntimeMetrics(new GroupCoordinatorRuntimeMetrics(metrics))
            .withGroupCoordinatorMetrics(new GroupCoordinatorMetrics())
            .withGroupConfigManager(config.settingsOfGroups())
            .withPersister(new NoOpStatePersister())
            .withAuthorizerPlugin(Optional.empty())
            .withPartitionMetadataClient(new NoShareGroups())
            .build();
    service.startup(() -> 1);
    tell(topics);
    service.onElection(0, 0);
  }

  public GroupCoordinator service() {
    return service;
  }

  /** What a request that may store something must pass first. */
  public GroupAdmission admission() {
    return admission;
  }

  public Inheritance inheritance() {
    return inheritance;
  }

  public SureOffsets sureOffsets() {
    return sureOffsets;
  }

  /** Blocks until that commit may be made, or throws the client's answer. */
  public void admit(OffsetCommitRequestData request) {
    List<Entry> entries = new ArrayList<>();
    for (var topic : request.topics()) {
      for (var it : topic.partitions()) {
        String metadata = Objects.requireNonNullElse(it.committedMetadata(), "");
        var commit = new Commit(topic.name(), it.partitionIndex(), it.committedOffset(), metadata);
        entries.add(GroupEntries.entryOf(request.groupId(), commit, 0));
      }
    }
    admission.admitCommit(request.groupId(), WriteQueue.bytesOf(entries), log.growthBy(entries));
  }

  /** Commits as a tool does, for a group that has no member. Kafka bounds the wait. */
  private void adopt(GroupCommits group) {
    var request = new OffsetCommitRequestData().setGroupId(group.id());
    for (Commit it : group.commits()) {
      var partition =
          new OffsetCommitRequestPartition()
              .setPartitionIndex(it.partition())
              .setCommittedOffset(it.offset())
              .setCommittedMetadata(it.metadata());
      request
          .topics()
          .add(
              new OffsetCommitRequestTopic().setName(it.topic()).setPartitions(List.of(partition)));
    }
    if (service
        .commitOffsets(OWN_REQUEST, request, BufferSupplier.NO_CACHING)
        .join()
        .topics()
        .stream()
        .flatMap(it -> it.partitions().stream())
        .anyMatch(it -> it.errorCode() != Errors.NONE.code())) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
  }

  /** Once an hour, deletes the groups that have long been unused. The next repeats a failure. */
  void tidyNowAndThen() {
    if (System.nanoTime() - tidiedNanos > TimeUnit.HOURS.toNanos(1)) {
      tidiedNanos = System.nanoTime();
      List<String> unused = admission.expired();
      inheritance.passAnHour(unused);
      var _ = delete(unused);
    }
  }

  /** One call for each, since only the first group's offsets could go in several writes. */
  public CompletableFuture<List<DeletableGroupResult>> delete(List<String> groups) {
    return Futures.all(
        groups.stream()
            .map(id -> service.deleteGroups(OWN_REQUEST, List.of(id), BufferSupplier.NO_CACHING))
            .map(one -> one.thenApply(results -> results.iterator().next()))
            .toList());
  }

  void tellIfChanged(List<ServedTopic> topics) {
    if (!topics.equals(told)) {
      // Naming a topic that has gone makes its groups look again, by when it is no longer named.
      Set<String> names = topics.stream().map(ServedTopic::name).collect(Collectors.toSet());
      Stream<ServedTopic> gone = told.stream().filter(it -> !names.contains(it.name()));
      tell(Stream.concat(topics.stream(), gone).toList());
      tell(topics);
    }
  }

  /**
   * Always as a change from nothing. Told of a deletion, Kafka would drop the topic's committed
   * offsets, and those are what makes a group start at the beginning if it is made again.
   */
  private void tell(List<ServedTopic> topics) {
    MetadataDelta delta = new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
    topics.forEach(it -> describe(delta, it));
    // Kafka matches a pattern again only for a higher version.
    service.onMetadataUpdate(delta, delta.apply(new MetadataProvenance(++tellings, 1, 1, true)));
    told = topics;
  }

  private static void describe(MetadataDelta delta, ServedTopic topic) {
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

  /**
   * Is done before any request fails for that reason. Kafka gives those in its queue an error at
   * which clients give up, so no answer may be passed on from then on.
   */
  public CompletableFuture<?> closed() {
    return closed;
  }

  @Override
  public void close() {
    closed.complete(null);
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
