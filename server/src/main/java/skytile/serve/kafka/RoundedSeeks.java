package skytile.serve.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import skytile.publish.offsets.OffsetPlace;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.offsets.RoundedOffsets;
import skytile.publish.offsets.SafeEnds;

/**
 * One connection's fetches at offsets that a double may have rounded up. A client drops records
 * from before the offset that it has asked for, so only a refusal can take it back to those.
 */
final class RoundedSeeks {
  private final Runnable makeRoom;

  /** Those of its positions that look rounded, but to which this connection has led it. */
  private final Map<TopicPartition, Long> exact = new HashMap<>();

  /** It makes room before each entry, which may throw {@code Unavailable}. */
  RoundedSeeks(Runnable makeRoom) {
    this.makeRoom = makeRoom;
  }

  /** Hears of the offset at which the client is to fetch next. */
  void reached(TopicPartition partition, long offset) {
    if (RoundedOffsets.lowestMeant(offset) == offset) {
      exact.remove(partition);
    } else {
      makeRoom.run();
      exact.put(partition, offset);
    }
  }

  /** Empty unless a fetch at this offset, which is in range, must be refused. */
  Optional<SafeEnds> ofRefused(PartitionOffsets offsets, TopicPartition partition, long offset) {
    long meant = RoundedOffsets.lowestMeant(offset);
    if (meant == offset
        || exact.getOrDefault(partition, meant) == offset
        || offsets.find(partition.partition(), meant) instanceof OffsetPlace.InGap) {
      return Optional.empty();
    }
    reached(partition, meant);
    return Optional.of(new SafeEnds(meant, meant));
  }

  int size() {
    return exact.size();
  }

  void clear() {
    exact.clear();
  }
}
