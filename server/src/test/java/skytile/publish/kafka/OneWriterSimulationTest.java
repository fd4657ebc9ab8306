package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Ids;

/** The two rules that judge a writer, each under many seeded orders of events. */
class OneWriterSimulationTest {
  private static final int SEEDS = 2000;

  /** A position is told from others by its {@code completeThrough}. */
  private record Stored(long offset, long seen, TopicPosition position) {}

  /** Reads the log at its own pace, as a paused publisher does. */
  private static final class Follower {
    final CountedPositions counted = new CountedPositions();
    long seen;

    void read(List<Stored> log, long before) {
      for (Stored each : log) {
        if (each.offset() >= seen && each.offset() < before) {
          counted.add(each.offset(), OptionalLong.of(each.seen()), Optional.of(each.position()));
          seen = each.offset() + 1;
        }
      }
    }

    Optional<TopicPosition> last() {
      return counted.newestFirst().stream().findFirst();
    }
  }

  @Test
  void aRecordCountsForAllOrNoneAndOnlyIfItFollowsTheLastThatCounts() {
    int lost = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      List<Stored> log = new ArrayList<>();
      List<Follower> writers = List.of(new Follower(), new Follower(), new Follower());
      Follower judge = new Follower();
      for (long offset = 0; offset < 30; offset++) {
        Follower writer = writers.get(random.nextInt(writers.size()));
        writer.read(log, offset - random.nextInt(3));
        boolean isCurrent = writer.last().equals(judge.last());
        Stored record = new Stored(offset, writer.seen, position(offset));
        log.add(record);
        judge.read(log, offset + 1);
        assertThat(judge.counted.offset() == offset).as("seed %d", seed).isEqualTo(isCurrent);
        lost += isCurrent ? 0 : 1;
      }

      // Whatever compaction has left for a newcomer, its claim stops every earlier writer.
      Follower newcomer = new Follower();
      newcomer.read(log.subList(random.nextInt(log.size()), log.size()), log.size());
      Stored claim = new Stored(log.size(), newcomer.seen, position(log.size()));
      log.add(claim);
      for (Follower each : List.of(newcomer, writers.get(0), writers.get(1), writers.get(2))) {
        each.read(log, log.size());
        assertThat(each.last()).as("seed %d", seed).contains(claim.position());
      }
    }
    assertThat(lost).isGreaterThan(SEEDS);
  }

  /** The judge is a consumer that drops what is not above the highest alert that it has had. */
  @Test
  void aTailHaltsJustWhenAConsumerWouldLackAnAlertAndOtherwiseRepeatsNone() {
    List<Long> stream =
        LongStream.range(0, 20).map(row -> Ids.alertId(1 + row / 7, (int) row)).boxed().toList();
    int gaps = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      List<HeldAlert> partition = new ArrayList<>();
      List<Long> consumed = new ArrayList<>();
      for (int batch = random.nextInt(4); batch > 0; batch--) {
        int from = Math.min(stream.size(), random.nextInt(consumed.size() + 2)); // may skip one
        for (long id : stream.subList(from, Math.min(stream.size(), from + random.nextInt(8)))) {
          partition.add(
              HeldAlert.of(
                  partition.size(), Place.after(alert(id)).objectId(), id, alert(id).value()));
          if (consumed.isEmpty() || id > consumed.getLast()) {
            consumed.add(id);
          }
        }
      }
      boolean hasGap = !consumed.equals(stream.subList(0, consumed.size()));
      Tail.Source inThrees = from -> partition.stream().skip(from).limit(3).toList();
      Tail tail = new Tail(inThrees, new PartitionEnd(0, 0), 0, partition.size());
      Map<Tail.Finding, List<Long>> found =
          stream.stream().collect(Collectors.groupingBy(id -> tail.find(alert(id), _ -> {})));
      assertThat(found.containsKey(Tail.Finding.PASSED_OVER)).as("seed %d", seed).isEqualTo(hasGap);
      if (hasGap) {
        gaps++;
      } else {
        assertThat(found.getOrDefault(Tail.Finding.TO_SEND, List.of()))
            .as("seed %d", seed)
            .isEqualTo(stream.subList(consumed.size(), stream.size()));
      }
    }
    assertThat(gaps).isBetween(SEEDS / 10, SEEDS * 9 / 10);
  }

  private static TopicPosition position(long number) {
    return TopicPosition.first(new UUID(0, 0), "id", 1, number + 1);
  }

  private static TopicSubscriber.Alert alert(long alertId) {
    return new TopicSubscriber.Alert(
        "alerts",
        alertId,
        TestWriter.key(alertId),
        TestWriter.value(alertId, alertId, TestWriter.SMALL));
  }
}
