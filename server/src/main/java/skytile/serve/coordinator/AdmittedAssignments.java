package skytile.serve.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.coordinator.group.GroupConfig;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;
import org.apache.kafka.coordinator.group.api.assignor.GroupAssignment;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;

/**
 * Kafka's settings, with assignors that first pass {@link GroupAdmission}. In the new protocol the
 * coordinator assigns at any heartbeat, so no request shows what it will store. A refusal here
 * comes before any record is made, and fails only that request.
 */
final class AdmittedAssignments extends GroupCoordinatorConfig {
  private final GroupAdmission admission;
  private volatile String group = GroupEntries.NOBODY;

  AdmittedAssignments(Map<String, Object> settings, GroupAdmission admission) {
    super(new AbstractConfig(CONFIG_DEF, settings));
    this.admission = admission;
  }

  /**
   * The coordinator must use these. Kafka tells an assignor no group's id, but its one thread looks
   * up that group's settings just before.
   */
  GroupConfigManager settingsOfGroups() {
    return new GroupConfigManager(this, ShareGroupConfig.fromProps(Map.of())) {
      @Override
      public Optional<GroupConfig> groupConfig(String id) {
        group = id;
        return super.groupConfig(id);
      }
    };
  }

  @Override
  public List<ConsumerGroupPartitionAssignor> consumerGroupAssignors() {
    return super.consumerGroupAssignors().stream().map(this::admitted).toList();
  }

  private ConsumerGroupPartitionAssignor admitted(ConsumerGroupPartitionAssignor assignor) {
    return new ConsumerGroupPartitionAssignor() {
      @Override
      public String name() {
        return assignor.name();
      }

      @Override
      public GroupAssignment assign(GroupSpec members, SubscribedTopicDescriber topics) {
        long more = subscribedPartitions(members, topics) - assignedPartitions(members);
        admission.admitAssignment(group, more);
        return assignor.assign(members, topics);
      }
    };
  }

  private static long subscribedPartitions(GroupSpec members, SubscribedTopicDescriber topics) {
    return members.memberIds().stream()
        .flatMap(it -> members.memberSubscription(it).subscribedTopicIds().stream())
        .distinct()
        .mapToLong(topics::numPartitions)
        .sum();
  }

  private static long assignedPartitions(GroupSpec members) {
    return members.memberIds().stream()
        .flatMap(it -> members.memberAssignment(it).partitions().values().stream())
        .mapToLong(Set::size)
        .sum();
  }
}
