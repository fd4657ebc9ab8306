package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A halt at a gap lasts as long as the topic has that gap, and no longer. */
@Timeout(120)
class GapTest extends FourAlertSurvey {
  @Test
  void onceTheAlertsAfterAGapAreGoneAllAreSentInOrder() throws Exception {
    haltAt20("ended");
    expire("ended", 5);
    assertThat(TestWriter.refusal(new TestWriter(settings("ended")))).contains("after the gap");

    expire("ended", 6);
    try (TestWriter next = begin("ended")) {
      next.streamThrough(2);
    }
    assertHolds("ended", 20L, 21L, 22L, 23L);
  }

  @Test
  void soTheyAreIfTheBrokersLoseThoseToo() throws Exception {
    long beforeTheGap = haltAt20("cut");
    broker.restartWith("cut", beforeTheGap);

    try (TestWriter next = begin("cut")) {
      next.streamThrough(2);
    }
    assertHolds("cut", 10L, 11L, 12L, 13L, 20L, 21L, 22L, 23L);
  }

  @ParameterizedTest
  @EnumSource(names = {"R3_1", "R4_0"})
  void aGapThatAnEarlierReleaseNotedEndsWithTheTopicsLastAlert(Release release) throws Exception {
    String topic = "noted-" + release;
    store(release, topic, writeWithout22(topic, 1).withGap(true));
    expire(topic, 10);
    assertThat(TestWriter.refusal(new TestWriter(settings(topic)))).contains("after the gap");

    expire(topic, 11);
    try (TestWriter next = begin(topic)) {
      next.streamThrough(2);
    }
    assertHolds(topic, 20L, 21L, 22L, 23L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ": snr >= 0"})
  void anOldHoleEndsWithTheRecordsBeforeIt(String filter) throws Exception {
    String topic = "old-" + filter.length();
    store(Release.R4_0, topic, writeWithout22(topic + filter, 3));
    try (TestWriter next = begin(topic + filter)) {
      assertThatThrownBy(next::awaitAudit).isInstanceOf(TopicRefused.class);
    }
    expire(topic, 5);
    assertThat(TestWriter.refusal(new TestWriter(settings(topic + filter))))
        .contains("lost alerts");

    expire(topic, 6);
    try (TestWriter next = begin(topic + filter)) {
      next.awaitAudit();
      assertThat(completeFrom(next)).isEqualTo(filter.isEmpty() ? 3 : 4);
    }
    assertHolds(topic, 23L, 30L, 31L, 32L, 33L);
  }

  /** Each of two partitions may lack some of the first alerts, and records go in any order. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void retentionHidesNoOtherGap(int seed) throws Exception {
    String topic = "several-" + seed;
    Random random = new Random(seed);
    admin.createTopics(List.of(new NewTopic(topic, 2, (short) 1))).all().get();
    begin(topic).close();
    List<Long> lost = new ArrayList<>();
    int[] ends = new int[2];
    int[] starts = new int[2];
    for (long objectId : LongStream.range(10, 54).filter(id -> id % 10 < 4).toArray()) {
      if (objectId < 30 && (objectId == 10 || random.nextBoolean())) {
        lost.add(objectId);
      } else {
        append(topic, objectId);
        ends[AlertProducer.partitionOf(objectId, 2)]++;
      }
    }

    while (!reaches(topic, 5)) {
      assertThat(starts).as("a halt with no record left").isNotEqualTo(ends);
      int partition = random.nextInt(2);
      starts[partition] = Math.min(ends[partition], starts[partition] + random.nextInt(2, 6));
      expire(topic, partition, starts[partition]);
    }
    assertThat(TopicReader.read(broker.access(), topic).keySet()).containsAll(lost);
  }

  private static boolean reaches(String topic, long exposureId) throws Exception {
    try (TestWriter writer = ofSurvey(new TestWriter(settings(topic)))) {
      writer.begin().streamThrough(exposureId);
      return true;
    } catch (Tail.Gap _) {
      return false;
    }
  }

  /** Alerts 21 and 22 follow exposure 1. It returns the partition's size before them. */
  private static long haltAt20(String topic) throws Exception {
    try (TestWriter writer = begin(topic)) {
      writer.streamThrough(1);
    }
    long size = broker.size(topic);
    append(topic, 21);
    append(topic, 22);
    assertThat(reaches(topic, 2)).isFalse();
    return size;
  }
}
