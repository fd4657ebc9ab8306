package skytile.serve.topics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.save.ledger.EarlierLoss;
import skytile.save.ledger.Outlook;
import skytile.world.SimulatedDisk;

class MirrorTopicsTest {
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

  @Test
  void aLossOfReleaseFourOrADamagedFileTakesAlertsToHigherOffsets() {
    Outlook lost =
        new Outlook(
            0,
            Outlook.EARLIER.edition(),
            List.of(),
            List.of(),
            List.of(new EarlierLoss(61_000, 0)));
    assertThat(serve(Optional.empty(), Outlook.EARLIER).get("alerts"))
        .isEqualTo(DeclaredTopic.ALERTS);

    DeclaredTopic again = serve(Optional.empty(), lost).get("alerts");
    assertThat(again.origin().madeMillis()).isPositive();
    assertThat(serve(Optional.empty(), lost).get("alerts")).isEqualTo(again);
    disk.flipBit();
    assertThat(serve(Optional.empty(), lost).get("alerts").origin().madeMillis())
        .isGreaterThanOrEqualTo(again.origin().madeMillis());
  }

  private Map<String, DeclaredTopic> serve(
      Optional<Long> handover, Outlook outlook, String... topics) {
    var settings =
        new TopicSettings(Stream.of(topics).map(ConfiguredTopic::parse).toList(), 8, 1, handover);
    return new MirrorTopics(disk, settings).topicsAt(outlook).orElseThrow();
  }
}
