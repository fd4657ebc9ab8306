package skytile.serve.kafka;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Works a consumer group's lag out as {@code kafka-consumer-groups} does. */
final class GroupLag {
  private GroupLag() {}

  /** Of each partition to which it has committed. */
  static List<Long> of(Admin admin, String group) throws ExecutionException, InterruptedException {
    var committed = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
    var ends =
        admin
            .listOffsets(
                committed.keySet().stream()
                    .collect(Collectors.toMap(it -> it, _ -> OffsetSpec.latest())))
            .all()
            .get();
    return committed.entrySet().stream()
        .map(it -> ends.get(it.getKey()).offset() - it.getValue().offset())
        .toList();
  }
}
