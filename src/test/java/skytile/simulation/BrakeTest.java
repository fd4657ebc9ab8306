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

  /** The leader keeps what waits even after its request has timed out and freed its memory. */
  @Test
  void thoseBeyondWhatTheLeaderHoldsAreTooEarlyAndCanBeSentAgain() {
    List<Long> tooEarly = new ArrayList<>();
    for (long id = 1; id <= 75; id++) {
      Exposure exposure = exposure(id);
      site.insist(
          node -> node.survey().save(exposure, exposure.id() - 1, false),
          admission -> {
            if (admission instanceof Admission.TooEarly) {
              tooEarly.add(exposure.id());
            }
          });
    }
    site.timeline.runUntil(() -> false, Duration.ofSeconds(5));
    assertThat(tooEarly).hasSizeBetween(5, 11);
    long first = 76L - tooEarly.size();
    assertThat(tooEarly).allMatch(id -> id >= first);

    site.log.hasSlowSpare = false;
    send(first);
    site.timeline.runUntil(() -> !savedAfterSeconds.isEmpty(), Duration.ofSeconds(10));
    assertThat(savedAfterSeconds).hasSize(1);
  }

  private static Exposure exposure(long id) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, DETECTIONS);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 0.01);
    return exposure;
  }

  private void send(long id) {
    Exposure exposure = exposure(id);
    long sent = site.timeline.now();
    site.insist(
        node -> node.survey().save(exposure, id - 1, false),
        admission -> {
          assertThat(admission).isEqualTo(new Admission.Saved());
          savedAfterSeconds.add((double) (site.timeline.now() - sent) / Timeline.SECOND);
        });
  }
}
