package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;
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
import skytile.world.KnownBug;
import skytile.world.Unavailable;

class StreamSlotsTest {
  private static final Selection ALL =
      new Selection(Selection.Bounds.between(1, 1), StreamPart.WHOLE, Optional.empty(), true);

  private final StreamLimits limits = StreamLimits.at(1024);
  private long nanos;
  private final StreamSlots slots = new StreamSlots(limits, () -> nanos);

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

  /** Nobody ever catches up, and a third of them ask twenty times as often as the rest. */
  @Test
  void consumersThatOutnumberTheReplaysAllHaveTheirTurns() {
    int rounds = 6;
    List<Consumer> all =
        Stream.generate(() -> new Consumer("crowd"))
            .limit((long) rounds * limits.replays())
            .toList();
    long longestNanos = rounds * ReplayTurns.TURN.plusSeconds(1).toNanos();
    for (int tick = 0; tick < 2000; tick++, nanos += 50_000_000) {
      for (int at = 0; at < all.size(); at++) {
        Consumer next = all.get(at);
        if (at % 3 == 0 || (tick + at) % 20 == 0) {
          next.ask();
        }
        assertThat(nanos - next.readNanos).as("the wait of %s", at).isLessThan(longestNanos);
      }
      assertThat(all.stream().filter(it -> it.isReading).count())
          .isLessThanOrEqualTo(limits.replays());
    }
  }

  @Test
  void noTurnEndsBeforeAnExposureIsFinishedOrForAClientThatHasMoreReplays() {
    var other = new Consumer("other");
    other.ask();
    List<Consumer> crowd =
        Stream.generate(() -> new Consumer("crowd")).limit(limits.replays()).toList();
    crowd.forEach(it -> it.advances = false);
    crowd.forEach(Consumer::ask);
    nanos += 10 * ReplayTurns.TURN.toNanos();

    crowd.getLast().ask();
    assertThat(crowd.getLast().isReading).isFalse();

    crowd.get(1).advances = true;
    crowd.getLast().ask();
    assertThat(List.of(other, crowd.getFirst(), crowd.getLast())).allMatch(it -> it.isReading);
    assertThat(crowd.get(1).isReading).isFalse();
  }

  @Test
  @KnownBug(value = "kafka-gets-no-turn-among-http-replays", fails = "has had a turn")
  void aConsumerHasItsTurnAmongReplaysThatTakeNone() {
    for (int each = 0; each < limits.replays(); each++) {
      slots.enter(ALL, true, Holder.pinned(new Origin("replay " + each, "")));
    }
    var consumer = new Consumer("consumer");
    for (int second = 0; second < 60; second++, nanos += 1_000_000_000) {
      consumer.ask();
    }

    assertThat(consumer.isReading).as("has had a turn").isTrue();
  }

  private final class Consumer implements Holder {
    private final Origin origin;
    private boolean advances = true;
    private boolean isReading;
    private long readNanos;

    Consumer(String address) {
      origin = new Origin(address, "");
    }

    void ask() {
      try {
        if (!isReading) {
          slots.enter(ALL, true, this).offerTurns(() -> advances, () -> isReading = false);
          isReading = true;
        }
        readNanos = nanos;
      } catch (Unavailable full) {
        assertThat(full).hasMessageContaining("replays");
      }
    }

    @Override
    public Origin origin() {
      return origin;
    }

    @Override
    public State state() {
      return State.ACTIVE;
    }

    @Override
    public boolean takesTurns() {
      return true;
    }

    @Override
    public void evict() {
      throw new AssertionError("a turn must not close the connection");
    }
  }

  @Test
  void identicalListsCountOnceForAsLongAsAnyStreamHasThem() {
    Filter sample = list(0);
    StreamSlots small = new StreamSlots(withRoom(sample.memoryBytes() * 5 / 2), () -> nanos);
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
