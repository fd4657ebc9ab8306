package skytile.serve.kafka;

import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Deals a topic's partitions evenly to the nodes, so that a group's member has its own on several,
 * and {@linkplain StaleView hears} from one if another fails. Assignors give a member a run of
 * partitions, or every n-th, so no order that repeats will do. It anneals one by swaps, from a
 * fixed seed. Every node must get the same outcome, in any release.
 */
final class Spread {
  /** It looks after groups up to this size, and larger ones that divide the partitions. */
  private static final int USUAL_MEMBERS = 8;

  /** A sticky assignor leaves a member any part of what it had, often from a group this small. */
  private static final int FEW_MEMBERS = 4;

  private static final int RUN_COST = 90;
  private static final int LIKELY_GROUP_COST = 36;
  private static final int UNEVEN_GROUP_COST = 12;
  private static final int SWAPS = 50_000;

  /** Of the equal orders for 8 partitions on 3 nodes, its own suits the new protocol's assignor. */
  private static final long SEED = 2;

  private record Shape(int partitions, int nodes) {}

  private static final Map<Shape, Spread> KNOWN = new ConcurrentHashMap<>();

  private final int[] places;
  private final int[] groupSizes;

  private Spread(Shape shape) {
    int count = shape.partitions();
    places = IntStream.range(0, count).map(it -> it % shape.nodes()).toArray();
    groupSizes =
        IntStream.rangeClosed(2, count / 2)
            .filter(it -> it <= USUAL_MEMBERS || count % it == 0)
            .toArray();
    var random = new Random(SEED);
    for (int left = SWAPS; left > -SWAPS / 10; left--) {
      double slack = random.nextDouble() * random.nextDouble() * RUN_COST * left / SWAPS;
      swapUnlessWorse(random.nextInt(count), random.nextInt(count), Math.max(0, slack));
    }
  }

  /** The partition's place among the nodes, from 0. */
  static int placeOf(int partition, int partitions, int nodes) {
    return KNOWN.computeIfAbsent(new Shape(partitions, nodes), Spread::new).places[partition];
  }

  private void swapUnlessWorse(int one, int other, double slack) {
    if (places[one] != places[other]) {
      int before = costOf(one) + costOf(other);
      swap(one, other);
      if (costOf(one) + costOf(other) > before + slack) {
        swap(one, other);
      }
    }
  }

  private void swap(int one, int other) {
    int place = places[one];
    places[one] = places[other];
    places[other] = place;
  }

  /** Weighs the members that would have this partition, and none on another node. */
  private int costOf(int partition) {
    int cost = RUN_COST * companionsAt(partition, 1);
    for (int members : groupSizes) {
      if (isShareOnOneNode(partition, members)) {
        boolean isLikely = members <= FEW_MEMBERS || places.length % members == 0;
        cost += isLikely ? LIKELY_GROUP_COST : UNEVEN_GROUP_COST;
      }
      cost += members <= FEW_MEMBERS ? members * companionsAt(partition, members) : 0;
    }
    return cost;
  }

  private int companionsAt(int partition, int distance) {
    int below = partition - distance;
    int above = partition + distance;
    return (below >= 0 && places[below] == places[partition] ? 1 : 0)
        + (above < places.length && places[above] == places[partition] ? 1 : 0);
  }

  private boolean isShareOnOneNode(int partition, int members) {
    for (int other = partition % members; other < places.length; other += members) {
      if (places[other] != places[partition]) {
        return false;
      }
    }
    return true;
  }
}
