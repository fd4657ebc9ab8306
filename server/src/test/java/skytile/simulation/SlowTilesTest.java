package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Exposure;
import skytile.save.ledger.Admission;

/** A burst, while the disk of a node that has tiles and no vote cannot keep up. */
class SlowTilesTest {
  private final Site site =
      Site.where(
          it ->
              it.first.members().size() == 4
                  && it.first.voters().size() == 3
                  && it.first.shardsOf(3).size() >= 6
                  && it.maxBacklog > 10);
  private final Site.Machine troubled = site.machines.get(3);

  @BeforeEach
  void settle() {
    site.timeline.rest(Duration.ofSeconds(20));
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 100_000_000})
  void aDiskThatIsSlowOrHangsDoesNotSlowIt(long upkeepSeconds) {
    troubled.life.slowUpkeep(upkeepSeconds * Timeline.SECOND);

    assertThat(burst(1, 8)).allMatch(seconds -> seconds < 2);
    assertThat(troubled.services.ledger().lastWatermarks().lastPublished())
        .isGreaterThanOrEqualTo(7);
  }

  @Test
  void aFullDiskDoesNotSlowIt() {
    troubled.disk.fillUp(0);

    assertThat(burst(1, 8)).allMatch(seconds -> seconds < 2);
  }

  /** The simulated seconds that each takes to be saved. They come half a second apart. */
  private List<Double> burst(long first, long last) {
    return LongStream.rangeClosed(first, last).mapToObj(this::save).toList();
  }

  private double save(long id) {
    Exposure exposure = Telescope.oneMebibyte(id);
    List<Admission> answers = new ArrayList<>();
    long sent = site.timeline.now();
    site.ask(
        site.machines.getFirst(),
        node -> node.ledger().save(exposure, id - 1, false),
        answers::add,
        _ -> {});
    site.timeline.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(8));
    assertThat(answers).singleElement().isInstanceOf(Admission.Saved.class);
    double seconds = (double) (site.timeline.now() - sent) / Timeline.SECOND;
    site.timeline.rest(Duration.ofMillis(500));
    return seconds;
  }
}
