package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every topic has the same id, also one that is made anew. */
@Timeout(120)
class TopicsWithoutIdsTest extends FourAlertSurvey {
  @BeforeAll
  static void hideIds() {
    broker.hideIds();
  }

  @Test
  void neitherANewTopicNorOneThatLagsTakesAnothersCopy() throws Exception {
    begin("lagging: snr >= 2").close();
    TestWriter narrow = begin("narrow: snr >= 3");
    try (narrow) {
      narrow.streamThrough(2);
    }

    for (String topic : new String[] {"lagging", "added"}) {
      try (TestWriter next = ofSurvey(TestWriter.believing(settings(topic + ": snr >= 2")))) {
        next.copies.putAll(narrow.copies);
        next.begin().streamThrough(2);
      }
      assertHolds(topic, 12L, 13L, 22L, 23L);
    }
  }

  @Test
  void aDeletedTopicIsFilledAgainSinceItMayOnlyHaveLostAll() throws Exception {
    try (TestWriter first = begin("remade: snr >= 3")) {
      first.streamThrough(2);
    }
    delete("remade");

    try (TestWriter next =
        ofSurvey(TestWriter.believing(settings("remade: snr >= 3", 3))).begin()) {
      next.streamThrough(3);
    }
    assertHolds("remade", 13L, 23L, 33L);
  }

  @Test
  void deletingAHaltedTopicBeginsItAgain() throws Exception {
    store(Release.R4_0, "holed", writeWithout22("holed", 3));
    try (TestWriter next = begin("holed")) {
      assertThatThrownBy(next::awaitAudit).isInstanceOf(Tail.Gap.class);
    }
    delete("holed");

    try (TestWriter next = ofSurvey(TestWriter.believing(settings("holed", 3))).begin()) {
      next.streamThrough(3);
    }
    assertHolds("holed", 30L, 31L, 32L, 33L);
  }
}
