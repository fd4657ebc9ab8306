package skytile.serve.topics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.publish.offsets.CountFiles;
import skytile.publish.offsets.TopicOffsets;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.LedgerHistory;
import skytile.publish.topic.TopicDefinition;
import skytile.save.ledger.EarlierLoss;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.Notices;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline.Cause;
import skytile.save.ledger.Timelines;
import skytile.world.SimulatedDisk;

class MirrorTopicsTest {
  private static final Timelines UPGRADED =
      Timelines.EARLIER.forked(1, Cause.UPGRADE, 6, 1_800_000_000_000L);
  private static final Timelines RESTORED =
      UPGRADED.forked(2, Cause.RESTORE, 9, 1_800_000_100_000L);

  private final SimulatedDisk disk = new SimulatedDisk(1);

  @Test
  void aTopicKeepsItsOriginThroughRestartsAndNeverChanges() {
    var first = serve(Optional.empty(), Outlook.EARLIER, "bright: snr > 20");
    disk.powerCut();

    assertThat(serve(Optional.empty(), Outlook.EARLIER, "bright: snr > 20")).isEqualTo(first);
    assertThat(first.get("alerts")).isEqualTo(DeclaredTopic.ALERTS);
    assertThatThrownBy(() -> serve(Optional.empty(), Outlook.EARLIER, "bright: snr > 21"))
        .hasMessageContaining("never changes");
    assertThat(serve(Optional.empty(), Outlook.EARLIER)).containsOnlyKeys("alerts");
  }

  @Test
  void theOffsetsOfAHandOverStayOnceItsOptionHasGone() {
    DeclaredTopic alerts = serve(Optional.of(1L), Outlook.EARLIER).get("alerts");

    assertThat(alerts.origin().madeMillis()).isPositive();
    assertThat(serve(Optional.empty(), Outlook.EARLIER).get("alerts")).isEqualTo(alerts);
  }

  /** Each run draws other offsets. */
  @RepeatedTest(50)
  void aLossOfReleaseFourOrADamagedFileTakesAlertsToHigherOffsets() {
    Outlook lost = lostAt(61_000);
    assertThat(serve(Optional.empty(), Outlook.EARLIER).get("alerts"))
        .isEqualTo(DeclaredTopic.ALERTS);

    DeclaredTopic again = serve(Optional.empty(), lost).get("alerts");
    assertThat(again.origin().madeMillis()).isPositive();
    assertThat(serve(Optional.empty(), lost).get("alerts")).isEqualTo(again);
    disk.flipBit();
    assertThat(serve(Optional.empty(), lost).get("alerts").origin().madeMillis())
        .isGreaterThanOrEqualTo(again.origin().madeMillis());
  }

  @Test
  void soDoesALossThatTakesThePlaceOfAForgottenOne() {
    var _ = serve(Optional.empty(), Outlook.EARLIER);
    TopicOrigin first = serve(Optional.empty(), lostAt(61_000)).get("alerts").origin();

    assertThat(serve(Optional.empty(), lostAt(61_001)).get("alerts").origin().madeMillis())
        .isGreaterThan(first.madeMillis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSurveysHandOverLeadsNoReaderOfTheMirrorPastAnAlert(boolean wasRead) {
    var topics = new MirrorTopics(disk, settings(Optional.empty()), false);
    var _ = topics.topicsAt(Outlook.EARLIER);
    if (wasRead) {
      topics.isRead(TopicDefinition.ALERTS);
    }
    disk.powerCut();
    Outlook handedOver = handedOver(7);

    TopicOrigin own = serve(Optional.empty(), handedOver).get("alerts").origin();

    TopicOrigin surveys = DeclaredTopic.alertsIn(handedOver).origin();
    if (wasRead) {
      assertThat(own.fromExposure()).isOne();
      assertThat(endOf(own, UPGRADED)).isEqualTo(endOf(TopicOrigin.FOUNDING, UPGRADED));
      assertThat(endOf(own, RESTORED) - endOf(surveys, RESTORED)).isGreaterThan(1L << 38);
    } else {
      assertThat(own).isEqualTo(surveys);
    }
  }

  @Test
  void theMirrorsOwnHandOverSharesNoRangeWithTheSurveys() {
    var _ = serve(Optional.of(1L), Outlook.EARLIER);
    for (Timelines timelines : List.of(UPGRADED, RESTORED)) {
      TopicOrigin own =
          serve(Optional.of(1L), Outlook.EARLIER.with(timelines)).get("alerts").origin();
      assertThat(endOf(own, timelines) - endOf(TopicOrigin.FOUNDING, timelines))
          .isGreaterThan(1L << 38);
    }
  }

  private static long endOf(TopicOrigin origin, Timelines timelines) {
    var files = new CountFiles(new SimulatedDisk(1), CountFiles.PAGE_CELLS);
    return TopicOffsets.open(files, 1, origin, LedgerHistory.ancestryOf(timelines))
        .plus(List.of(), 100)
        .end(0);
  }

  private static Outlook lostAt(double mjd) {
    return new Outlook(
        0, Outlook.EARLIER.edition(), List.of(), List.of(), List.of(new EarlierLoss(mjd, 0)));
  }

  private static Outlook handedOver(long exposureId) {
    var origin = new TopicOrigin(exposureId, 1_800_000_005_000L, OptionalLong.of(1));
    String document = DeclaredTopic.KIND.write(DeclaredTopic.ALERTS.with(origin));
    var declared = new LoggedDeclaration(1, 6, Notices.TOPIC, "alerts", Optional.of(document));
    return new Outlook(
        exposureId,
        Outlook.EARLIER.edition(),
        List.of(),
        List.of(),
        List.of(),
        Optional.of(UPGRADED),
        List.of(declared),
        List.of(),
        Outlook.WHOLE);
  }

  private Map<String, DeclaredTopic> serve(
      Optional<Long> handover, Outlook outlook, String... topics) {
    return new MirrorTopics(disk, settings(handover, topics), false)
        .topicsAt(outlook)
        .orElseThrow();
  }

  private static TopicSettings settings(Optional<Long> handover, String... topics) {
    return new TopicSettings(
        Stream.of(topics).map(ConfiguredTopic::parse).toList(), 8, 1, handover);
  }
}
