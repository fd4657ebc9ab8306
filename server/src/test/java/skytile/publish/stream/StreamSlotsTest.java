package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.limit.Holder;
import skytile.limit.Origin;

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

  @Test
  void whenQueuesFillTheMemoryASlowReaderGoesAndNoFastOne() {
    List<Integer> evicted = new ArrayList<>();
    List<StreamSlots.Slot> readers = new ArrayList<>();
    for (int millis : new int[] {0, 0, 400, 900, 200}) {
      Reader client = new Reader(readers.size(), millis * 1_000_000L, evicted);
      Selection all =
          new Selection(Selection.Bounds.between(1, 9), StreamPart.WHOLE, Optional.empty(), true);
      readers.add(slots.enter(all, true, false, client));
      readers.getLast().queue(millis == 0 ? 4 << 20 : 256 << 10);
    }

    assertThat(readers.getFirst().displaceQueued(128 << 10)).isTrue();
    assertThat(evicted).singleElement().isIn(2, 3, 4);
  }

  private record Reader(int number, long waitedNanos, List<Integer> evicted) implements Holder {
    @Override
    public Origin origin() {
      return new Origin("198.51.100." + number, "");
    }

    @Override
    public State state() {
      return State.ACTIVE;
    }

    @Override
    public void evict() {
      evicted.add(number);
    }
  }

  private StreamSlots.Slot enter(boolean isLive, StreamPart part, boolean history) {
    Selection selection =
        new Selection(Selection.Bounds.between(1, 9), part, Optional.empty(), history);
    return slots.enter(selection, isLive, false, Holder.NODE);
  }
}
