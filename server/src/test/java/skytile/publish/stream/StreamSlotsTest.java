package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.limit.Holder;
import skytile.owner.StreamPart;

class StreamSlotsTest {
  private final StreamSlots slots = new StreamSlots(StreamLimits.at(4096));

  @Test
  void aLanesDemandIsWhatItsOwnStreamsTakeWithHistories() {
    enter(true, new StreamPart(0, 4), true);
    enter(true, StreamPart.WHOLE, false);
    StreamSlots.Slot whole = enter(false, StreamPart.WHOLE, true);
    assertThat(slots.demand(true)).isEqualTo(0.25);
    assertThat(slots.demand(false)).isOne();

    whole.isLive = true;
    assertThat(slots.demand(true)).isEqualTo(1.25);
    whole.leave();
    assertThat(slots.demand(true)).isEqualTo(0.25);
  }

  private StreamSlots.Slot enter(boolean isLive, StreamPart part, boolean history) {
    return enter(isLive, part, history, Holder.NODE);
  }

  private StreamSlots.Slot enter(boolean isLive, StreamPart part, boolean history, Holder client) {
    Selection selection =
        new Selection(Selection.Bounds.between(1, 9), part, Optional.empty(), history);
    return slots.enter(selection, isLive, false, client);
  }
}
