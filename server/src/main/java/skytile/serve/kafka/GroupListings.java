package skytile.serve.kafka;

import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import skytile.limit.Holder;
import skytile.limit.Limiter;

/**
 * Has the requests take turns whose answers are as large as what is stored of consumer groups,
 * however small they are themselves. Kafka's coordinator makes those as objects, so their size
 * shows only afterwards. No consumer needs one to read or to commit.
 */
final class GroupListings {
  private static final int AT_ONCE = 2;

  private static final Limiter TURNS = new Limiter("listings of consumer groups", AT_ONCE);

  private GroupListings() {}

  /** Whether the answer may be made only in a turn. */
  static boolean include(KafkaRequest request) {
    return switch (request.body()) {
      case OffsetFetchRequest it -> it.groups().stream().anyMatch(group -> group.topics() == null);
      case DescribeGroupsRequest _, ConsumerGroupDescribeRequest _, ListGroupsRequest _ -> true;
      default -> false;
    };
  }

  /** Blocks, and in the end throws {@code Unavailable}. */
  static Limiter.Permit awaitTurn(Holder client) {
    return TURNS.await(Holder.pinned(client.origin()), 1, 0, KafkaLimits.ROOM_PATIENCE);
  }
}
