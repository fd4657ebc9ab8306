package skytile.publish.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cluster.NoNetwork;
import skytile.cluster.Peers;
import skytile.publish.offsets.TopicOrigin;
import skytile.serve.kafka.MadeUpSurvey;
import skytile.world.Await;
import skytile.world.ManualClock;

/** One node counts a topic whose pages fill every 31 exposures. */
class CountingTest {
  private static final TopicDefinition WIDE =
      new TopicDefinition(
          "wide", 256, TopicOrigin.FOUNDING, Optional.empty(), true, ValueFormat.AVRO);
  private static final long FOR_EVER = Duration.ofMinutes(1).toNanos();

  @TempDir Path root;
  private final MadeUpSurvey survey = new MadeUpSurvey();
  private long nanos;

  @Test
  void aDiskThatTakesNothingStopsNoCount() throws IOException {
    Path blocked = Files.createFile(root.resolve("counts"));
    IntStream.range(0, 100).forEach(_ -> survey.expose(3, 1));
    try (var folders = folders(blocked);
        var topics = new ServedTopics(survey, survey, folders, List.of())) {
      topics.serve(List.of(WIDE));

      var offsets =
          topics.find("wide").orElseThrow().offsetsThrough(100, System.nanoTime() + FOR_EVER);

      assertThat(IntStream.range(0, 256).mapToLong(offsets::end).sum()).isEqualTo(300);
      assertThat(
              IntStream.range(0, 256)
                  .mapToObj(it -> offsets.firstFrom(it, 0))
                  .flatMap(Optional::stream))
          .anyMatch(it -> it.exposureId() == 1);
    }
  }

  @Test
  void aBurstOfExposuresIsStoredSoonAfterItIsCounted() throws InterruptedException {
    IntStream.range(0, 20).forEach(_ -> survey.expose(3, 1));
    try (var folders = folders(root);
        var topics = new ServedTopics(survey, survey, folders, List.of())) {
      topics.serve(List.of(WIDE));
      var _ = topics.find("wide").orElseThrow().offsetsThrough(20, System.nanoTime() + FOR_EVER);

      Path page = root.resolve(WIDE.id().toString()).resolve("counts-0000000000");
      Await.until("the last page to be stored", Duration.ofMinutes(2), () -> Files.exists(page));
    }
  }

  @Test
  void aCounterIsLateWhileItCatchesUpAndStuckOnceItStopsOrFails() {
    var progress = new CountingProgress("wide", false, () -> nanos);
    progress.reached(5, 5);
    nanos += CountingProgress.PATIENCE.toNanos();
    assertThat(progress.trouble(5)).isEmpty();
    assertThat(progress.trouble(9).orElseThrow().isStuck()).isTrue();

    progress.reached(6, 9);
    assertThat(progress.trouble(9).orElseThrow().isStuck()).isFalse();
    progress.failed();
    progress.reached(7, 9);
    assertThat(progress.trouble(9).orElseThrow().isStuck()).isTrue();
    progress.reached(9, 9);
    assertThat(progress.trouble(10)).isEmpty();
  }

  /** Or any group could make all nodes unready. */
  @Test
  void aNewTopicsPastIsNoTrouble() {
    var progress = new CountingProgress("wide", true, () -> nanos);
    nanos += CountingProgress.PATIENCE.toNanos();
    assertThat(progress.trouble(9)).isEmpty();
  }

  private static NodeCountFolders folders(Path root) {
    var alone = new Peers(0, List.of(), new ManualClock(), new NoNetwork());
    return new NodeCountFolders(root, alone, List::of);
  }
}
