package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

  private static Holder connection() {
    return Holder.pinned(new Origin("client", ""));
  }
}
