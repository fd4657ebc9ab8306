package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.ledger.Admission;

/** Uploads while a voter is far behind. Times are the simulation's, and each exposure is 1 MiB. */
class BrakeTest {
  private static final int DETECTIONS = 32_768;

  private final Site site =
      LongStream.iterate(1, seed -> seed + 1)
          .mapToObj(seed -> new Site(new Timeline(seed)))
          .filter(each -> each.machines.size() == 1 && each.maxBacklog > 10)
          .findFirst()
          .orElseThrow();
  private final List<Double> savedAfterSeconds = new ArrayList<>();

  @BeforeEach
  void fallBehind() {
    site.timeline.runUntil(() -> false, Duration.ofSeconds(20));
    site.log.hasSlowSpare = true;
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aBurstGoesAtTheLeastPaceUntilTheVoterHasCaughtUp() {
    LongStream.rangeClosed(1, 8).forEach(this::send);
    site.timeline.runUntil(() -> savedAfterSeconds.size() == 4, Duration.ofSeconds(10));
    site.log.hasSlowSpare = false;
    site.timeline.runUntil(() -> savedAfterSeconds.size() == 8, Duration.ofSeconds(10));

    assertThat(savedAfterSeconds).map(Double::intValue).containsExactly(0, 1, 2, 3, 3, 3, 3, 3);
  }

  @Test
  void exposuresThatComeMoreSlowlyThanThatDoNotWait() {
    for (int id = 1; id <= 3; id++) {
      send(id);
      site.timeline.runUntil(() -> false, Duration.ofSeconds(2));
    }
    assertThat(savedAfterSeconds).hasSize(3).allMatch(seconds -> seconds < 0.5);
  }

  private void send(long id) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, DETECTIONS);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 0.01);
    long sent = site.timeline.now();
    site.insist(
        node -> node.survey().save(exposure, id - 1, false),
        admission -> {
          assertThat(admission).isEqualTo(new Admission.Saved());
          savedAfterSeconds.add((double) (site.timeline.now() - sent) / Timeline.SECOND);
        });
  }
}
