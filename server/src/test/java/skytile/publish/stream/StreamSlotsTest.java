package skytile.publish.stream;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import skytile.limit.Holder;
import skytile.limit.Holder.State;
import skytile.limit.Origin;
import skytile.owner.StreamPart;

class StreamSlotsTest {
  private final StreamSlots slots = new StreamSlots(StreamLimits.at(4096));
  private final List<Client> evicted = new ArrayList<>();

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
  void aSlowReaderIsNotEvictedForMemoryThatOthersHold() {
    Client slow = queued(State.ACTIVE, 60, 3);
    Client stalled = queued(State.STALLED, 4, 2);
    Client fresh = queued(State.ACTIVE, 1, 2);
    slots.evictStalled(5);
    assertThat(evicted).containsExactly(stalled).doesNotContain(slow, fresh);
  }

  @Test
  void slowReadersThatHoldMostOfTheMemoryGoAfterThoseThatHaveStopped() {
    Client slow = queued(State.ACTIVE, 60, 5);
    Client stalled = queued(State.STALLED, 4, 2);
    slots.evictStalled(3);
    assertThat(evicted).containsExactly(stalled, slow);
  }

  private record Client(State state, long waitedNanos, Origin origin, Consumer<Client> onEvicted)
      implements Holder {
    @Override
    public void evict() {
      onEvicted.accept(this);
    }
  }

  private Client queued(State state, int waitedSeconds, long bytes) {
    Client client =
        new Client(
            state,
            SECONDS.toNanos(waitedSeconds),
            new Origin("" + slots.streams(), ""),
            evicted::add);
    enter(true, StreamPart.WHOLE, true, client).queue(bytes);
    return client;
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
