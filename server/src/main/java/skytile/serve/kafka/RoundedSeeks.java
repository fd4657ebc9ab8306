package skytile.serve.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.network.ClientInformation;
import skytile.publish.offsets.OffsetPlace;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.offsets.RoundedOffsets;
import skytile.publish.offsets.SafeEnds;

/**
 * One connection's fetches at offsets that a double may have rounded up. A client drops records
 * from before the offset that it has asked for, so only a refusal can take it back to those.
 *
 * <p>That would stop an exact program which resets nothing, and it sends the same fetch. So it is
 * only for a client that says it is JavaScript's, in which no program can seek exactly.
 */
final class RoundedSeeks {
  private static final String ROUNDING_SOFTWARE = "confluent-kafka-javascript";

  private final Runnable makeRoom;

  /** Those of its positions that look rounded, but to which this connection has led it. */
  private final Map<TopicPartition, Long> exact = new HashMap<>();

  private boolean isRounding;

  /** It makes room before each entry, which may throw {@code Unavailable}. */
  RoundedSeeks(Runnable makeRoom) {
    this.makeRoom = makeRoom;
  }

  /** Comes before each request. */
  void begin(ClientInformation client) {
    isRounding = client.softwareName().equals(ROUNDING_SOFTWARE);
  }

  /** Hears of the offset at which the client is to fetch next. */
  void reached(TopicPartition partition, long offset) {
    if (lowestMeant(offset) == offset) {
      exact.remove(partition);
    } else {
      makeRoom.run();
      exact.put(partition, offset);
    }
  }

  /** Empty unless a fetch at this offset, which is in range, must be refused. */
  Optional<SafeEnds> ofRefused(PartitionOffsets offsets, TopicPartition partition, long offset) {
    long meant = lowestMeant(offset);
    if (meant == offset
        || exact.getOrDefault(partition, meant) == offset
        || offsets.find(partition.partition(), meant) instanceof OffsetPlace.InGap) {
      return Optional.empty();
    }
    reached(partition, meant);
    return Optional.of(new SafeEnds(meant, meant));
  }

  private long lowestMeant(long offset) {
    return isRounding ? RoundedOffsets.lowestMeant(offset) : offset;
  }

  int size() {
    return exact.size();
  }

  void clear() {
    exact.clear();
  }
}
