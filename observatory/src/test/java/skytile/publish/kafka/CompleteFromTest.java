package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The status calls a topic complete only for exposures of which that is known. */
@Timeout(120)
class CompleteFromTest extends FourAlertSurvey {
  @Test
  void aNewTopicIsCompleteFromItsStartThroughAChangeOfFilterAndATombstone() throws Exception {
    try (TestWriter first = ofSurvey(new TestWriter(settings("new: snr >= 2", 2))).begin()) {
      first.streamThrough(3);
      assertThat(completeFrom(first)).isEqualTo(2);
    }
    storeJson("new", null);
    try (TestWriter next = begin("new: snr >= 1")) {
      next.streamThrough(4);
      assertThat(completeFrom(next)).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"R3_0,0,1", "R3_1,0,1", "R4_0,0,1", "R3_0,5,3", "R3_1,5,3", "R4_0,5,3", "R4_0,12,4"})
  void anOldTopicCountsOnceItIsCheckedAndAsFarAsItIsKept(Release release, int expired, long from)
      throws Exception {
    String topic = "kept-" + release + "-" + expired;
    try (TestWriter old = begin(topic)) {
      old.streamThrough(3);
      store(release, topic, old.position());
    }
    expire(topic, expired);

    try (TestWriter next = begin(topic)) {
      assertThat(completeFrom(next)).isGreaterThan(next.position().completeThrough());
      next.streamThrough(4);
      next.awaitAudit();
      assertThat(completeFrom(next)).isEqualTo(from);
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 6);
  }

  /** The filter was narrowed after exposure 3, and the brokers lost one alert from before that. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noExposureCountsThatLacksAnAlertOfAForgottenFilter(int seed) throws Exception {
    Random random = new Random(seed);
    String topic = "forgotten-" + seed;
    String narrow = topic + ": snr >= 3";
    long lost = 10L * random.nextInt(1, 4) + random.nextInt(3);
    try (TestWriter old = begin(topic + ": snr >= 0")) {
      old.selects = without(lost);
      old.streamThrough(3);
      String id = Topic.parse(narrow).filterId();
      // Release 4.0 saw the change, or took over after it.
      long since = seed % 2 == 0 ? 4 : 1;
      store(List.of(Release.values()).get(seed % 3), topic, old.position().withFilter(id, since));
    }
    expire(topic, random.nextInt(3));

    try (TestWriter next = begin(narrow)) {
      next.streamThrough(4);
      next.awaitAudit();
      assertThat(completeFrom(next)).isEqualTo(4);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false,1", "true,false,3", "true,true,3"})
  void norOneOfAFilteredTopicThatRelease4MayHaveSentAgain(
      boolean isFiltered, boolean hasTombstone, long from) throws Exception {
    String topic = "refilled-" + isFiltered + hasTombstone;
    String setting = topic + (isFiltered ? ": snr >= 2" : "");
    var copies = refilledByRelease4(topic, setting);
    if (hasTombstone) {
      storeJson(topic, null);
    }

    for (long through = 3; through <= 4; through++) {
      try (TestWriter next = ofSurvey(new TestWriter(settings(setting)))) {
        next.copies = copies;
        next.selectedEarlier = without(22);
        next.begin().streamThrough(through);
        assertThat(completeFrom(next)).isEqualTo(from);
      }
    }
  }

  /** Only today's reading selects the alert of object 22. Returns the upgraded leader's copies. */
  private static Map<PositionCopies.Key, TopicPosition> refilledByRelease4(
      String topic, String setting) throws Exception {
    TestWriter upgraded = ofSurvey(new TestWriter(settings(setting)));

    long synced;
    try (upgraded) {
      upgraded.begin().streamThrough(1);
      synced = broker.size(topic);
      upgraded.streamThrough(2);
    }
    broker.restartWith(topic, synced);
    try (TestWriter old = ofSurvey(TestWriter.believing(settings(setting))).begin()) {
      old.selects = old.selects.and(without(22).or((condition, _) -> condition.isEmpty()));
      old.streamThrough(2);
      storeAsRelease4(topic, old.position());
    }
    return upgraded.copies;
  }

  /** One partition had the earlier filter's alerts from there on, and the other had not. */
  @Test
  void norOneThatIsSentAgainPastARefusedAlert() throws Exception {
    makeForSmallAlerts("mixed", 2);
    try (TestWriter first = begin("mixed: snr >= 0")) {
      refuse(first, "mixed", 10);
    }
    append("mixed", inAnotherPartitionThan10());
    try (TestWriter changed = begin("mixed: snr >= 1")) {
      changed.streamThrough(2);
      assertThat(completeFrom(changed)).isEqualTo(1);
    }
    broker.restartWith("mixed", 0);

    try (TestWriter next = ofSurvey(TestWriter.believing(settings("mixed: snr >= 1"))).begin()) {
      assertThat(completeFrom(next)).isEqualTo(2);
    }
  }
}
