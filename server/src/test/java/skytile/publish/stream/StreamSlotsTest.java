package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.filter.Exclusion;
import skytile.filter.Filter;
import skytile.filter.Watchlist;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.limit.StreamLimits;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.world.Unavailable;

class StreamSlotsTest {
  private static final Selection ALL =
      new Selection(Selection.Bounds.between(1, 1), StreamPart.WHOLE, Optional.empty(), true);

  private final StreamLimits limits = StreamLimits.at(1024);
  private final StreamSlots slots = new StreamSlots(limits);

  @Test
  void theStreamsOfOneConnectionAreOneReplayUntilTheLastHasCaughtUp() {
    Holder consumer = connection();
    List<StreamSlots.Slot> partitions =
        Stream.generate(() -> slots.enter(ALL, true, consumer)).limit(8).toList();
    for (int others = 1; others < limits.replays(); others++) {
      slots.enter(ALL, true, connection());
    }

    partitions.getFirst().leave();
    partitions.subList(1, 7).forEach(StreamSlots.Slot::caughtUp);
    assertThatThrownBy(() -> slots.enter(ALL, true, connection())).isInstanceOf(Unavailable.class);

    partitions.getLast().caughtUp();
    slots.enter(ALL, true, connection());
  }

  @Test
  void identicalListsCountOnceForAsLongAsAnyStreamHasThem() {
    Filter sample = list(0);
    StreamSlots small = new StreamSlots(withRoom(sample.memoryBytes() * 5 / 2));
    SplittableRandom random = new SplittableRandom(1);
    List<Map.Entry<Integer, StreamSlots.Slot>> open = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      if (!open.isEmpty() && random.nextInt(5) < 2) {
        open.remove(random.nextInt(open.size())).getValue().leave();
        continue;
      }
      int kind = random.nextInt(4);
      Watchlist list = list(kind);
      Selection selection = of(random.nextBoolean() ? list : new Exclusion(list));
      Set<Integer> held = open.stream().map(Map.Entry::getKey).collect(Collectors.toSet());
      if (held.contains(kind) || held.size() < 2) {
        open.add(Map.entry(kind, small.enter(selection, false, connection())));
      } else {
        assertThatThrownBy(() -> small.enter(selection, false, connection()))
            .isInstanceOf(Unavailable.class);
      }
    }
  }

  private StreamLimits withRoom(long filterBytes) {
    return new StreamLimits(1000, 1, filterBytes, 1, 1, limits.live(), limits.replay());
  }

  private static Selection of(Filter filter) {
    return new Selection(ALL.bounds(), ALL.share(), Optional.of(filter), true);
  }

  private static Watchlist list(int kind) {
    return Watchlist.read(
        IntStream.range(0, 300)
            .mapToObj(ra -> ra + "," + (10 + kind) + ",1")
            .collect(Collectors.joining("\n", "ra,dec,radius\n", "\n"))
            .getBytes(StandardCharsets.UTF_8));
  }

  private static Holder connection() {
    return Holder.pinned(new Origin("client", ""));
  }
}
