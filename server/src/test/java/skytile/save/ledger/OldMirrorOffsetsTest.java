package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skytile.publish.topic.LedgerHistory;
import skytile.save.ledger.SurveyTimeline.Cause;
import skytile.world.KnownBug;

class OldMirrorOffsetsTest {
  @Test
  @KnownBug(
      value = "old-mirror-gives-a-timeline-other-offsets",
      fails = "the mirror's first offsets")
  void aMirrorThatHeardOfAForkUnderReleaseFiveHasTheSurveysOffsetsOnceItIsUpgraded() {
    Timelines founded = Timelines.founded(1, 1_800_000_000_000L);
    Timelines heard = founded.forked(2, Cause.RESTORE, 1, 1_800_000_060_000L);
    Timelines survey = heard.drawingSince(founded, 0);

    assertThat(LedgerHistory.ancestryOf(survey.ruledAsIn(heard)).firstOffsets())
        .as("the mirror's first offsets")
        .isEqualTo(LedgerHistory.ancestryOf(survey).firstOffsets());
  }
}
