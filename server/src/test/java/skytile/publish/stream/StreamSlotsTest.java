package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.limit.Holder;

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

  @Test
  void chunksAreTaggedIfMostBytesGoToThoseWhoWantTags() {
    enter(true, new StreamPart(0, 4), true);
    enter(true, new StreamPart(1, 4), true);
    assertThat(slots.wantsTags(true)).isFalse();

    enter(true, StreamPart.WHOLE, true).isTagged = true;
    assertThat(slots.wantsTags(true)).isTrue();
  }

  private StreamSlots.Slot enter(boolean isLive, StreamPart part, boolean history) {
    Selection selection =
        new Selection(Selection.Bounds.between(1, 9), part, Optional.empty(), history);
    return slots.enter(selection, isLive, false, Holder.NODE);
  }
}
