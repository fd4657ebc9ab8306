package skytile.serve.coordinator;

import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import skytile.save.consumers.CoordinatorState.Entry;

/**
 * Stored records, as a new coordinator is given them. Another coordinator's times and versions mean
 * nothing to it, so each that Kafka would compare with its own is cleared.
 */
final class LoadedRecords {
  /**
   * The longest session of a classic member that is loaded, until it joins again. One that has gone
   * holds up its group for that long under each new coordinator. Stock clients call every 3 s.
   */
  private static final int SESSION_MILLIS = 10_000;

  private LoadedRecords() {}

  static CoordinatorRecord of(Entry entry) {
    CoordinatorRecord record = GroupEntries.recordOf(entry);
    switch (record.value().message()) {
      case GroupMetadataValue group ->
          // A static member that comes back takes its own place, so nobody waits for it.
          group.members().stream()
              .filter(it -> it.groupInstanceId() == null)
              .forEach(it -> it.setSessionTimeout(Math.min(it.sessionTimeout(), SESSION_MILLIS)));
      case OffsetCommitValue it -> it.setExpireTimestamp(OffsetCommitRequest.DEFAULT_TIMESTAMP);
      case ConsumerGroupTargetAssignmentMetadataValue it -> it.setAssignmentTimestamp(0);
      case ConsumerGroupRegularExpressionValue it -> it.setVersion(0).setTimestamp(0);
      default -> {}
    }
    return record;
  }
}
