package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Subscription;
import skytile.deployment.LocalCluster;
import skytile.node.TestCluster;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.LongRun;

@LongRun
class KafkaFaultsEndToEndTest {
  private static final String BRIGHT = "snr > 20 AND nHistory > 0";

  private final SimulatedSurvey survey =
      new SimulatedSurvey(new SurveyPlan(7, 500, 40, 1, 40, 1, false));
  private final AtomicBoolean dawn = new AtomicBoolean();

  @Test
  void eachAlertComesAndFirstInOrderThroughKillsAndPauses(@TempDir Path dir) throws Exception {
    try (KafkaCluster kafka =
            KafkaCluster.start(dir, 3, Map.of("kafka-topics", "bright: " + BRIGHT));
        TopicReader follower = new TopicReader(kafka.access(), "alerts");
        ExecutorService threads = Executors.newSingleThreadExecutor()) {
      Future<Long> telescope = threads.submit(() -> observe(kafka));
      try {
        dealFaults(kafka, follower);
      } finally {
        dawn.set(true);
      }
      long last = telescope.get();
      kafka.awaitComplete(last);
      kafka.assertSame(TopicReader.firsts(follower.read()), Subscription.range(1, last));
      long repeats = repeats(follower);

      kafka.cluster().local().down();
      assertThat(kafka.cluster().local().broker().process()).isEmpty();
      kafka.cluster().local().start();
      kafka.save(Uploads.avro(survey.observe(++last).exposure()));
      kafka.awaitComplete(last);
      assertThat(repeats(follower)).as("a restart is no failure").isEqualTo(repeats);
      kafka.assertSame(kafka.firsts("alerts"), Subscription.range(1, last));
      kafka.assertSame(kafka.firsts("bright"), Subscription.range(1, last).with("where", BRIGHT));
    }
  }

  private static long repeats(TopicReader reader) {
    return reader.read().values().stream()
        .mapToLong(alerts -> alerts.size() - alerts.stream().distinct().count())
        .sum();
  }

  private static void dealFaults(KafkaCluster kafka, TopicReader follower) throws Exception {
    TestCluster cluster = kafka.cluster();
    LocalCluster local = cluster.local();

    int killed = goOn(kafka, follower);
    cluster.kill(killed);
    goOn(kafka, follower);
    local.start();

    // It is frozen with a write under way, and wakes as a second publisher.
    int paused = goOn(kafka, follower);
    TestCluster.pause(local.broker());
    assertOnlyKafkaWaits(kafka);
    cluster.pause(paused);
    TestCluster.resume(local.broker());
    assertThat(goOn(kafka, follower)).isNotEqualTo(paused);
    cluster.resume(paused);
    goOn(kafka, follower);

    local.broker().kill();
    assertOnlyKafkaWaits(kafka);
    local.start();
    goOn(kafka, follower);
  }

  private static void assertOnlyKafkaWaits(KafkaCluster kafka) throws InterruptedException {
    assertThat(kafka.awaitState("waiting")).isNotEmpty();
    long saved = kafka.awaitStatus(_ -> true).get("lastSaved").asLong();
    assertThat(TopicReader.streamed(kafka.client(), Subscription.range(saved + 1, saved + 3)))
        .isNotEmpty();
  }

  /** Waits until exposures that are not yet saved are on Kafka, and says which node publishes. */
  private static int goOn(KafkaCluster kafka, TopicReader follower) throws InterruptedException {
    kafka.awaitComplete(kafka.awaitStatus(_ -> true).get("lastSaved").asLong() + 3);
    follower.read();
    return kafka.awaitStatus(_ -> true).get("leader").asInt();
  }

  private long observe(KafkaCluster kafka) throws InterruptedException {
    long id = 0;
    while (!dawn.get()) {
      kafka.save(Uploads.avro(survey.observe(++id).exposure()));
      Thread.sleep(100);
    }
    return id;
  }
}
