package skytile.faults;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.node.TestCluster;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.LongRun;

/**
 * 300 subscribers, of whom some stall and some keep reconnecting, while a node is killed in the
 * middle of a crowded exposure. Each must get exactly its share of an undisturbed cluster's stream.
 * {@code -Dskytile.detections=40000} gives the crowded exposure its full 400,000.
 */
@LongRun
class CrowdEndToEndTest {
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(
          new SurveyPlan(5, Integer.getInteger("skytile.detections", 1000), 2, 1, 2, 1, false));
  private static final int SUBSCRIBERS = 300;
  private static final int FIRST = 3;
  private static final int CROWDED = 4;
  private static final int LAST = 5;

  private static final List<StreamEvent.Alert> STREAM = new ArrayList<>();
  private static final List<Wish.Facts> FACTS = new ArrayList<>();

  private record Got(long alerts, long checksum) {}

  private final CountDownLatch connected = new CountDownLatch(SUBSCRIBERS);
  private final CountDownLatch crowdedBegan = new CountDownLatch(1);
  private final CountDownLatch othersDone = new CountDownLatch(1);
  private final AtomicInteger cuts = new AtomicInteger();

  @TempDir Path dir;

  @BeforeAll
  static void readTheUndisturbedStream(@TempDir Path calm) throws Exception {
    assertThat(SURVEY.isCrowded((CROWDED - 1) % SURVEY.fieldCount())).isTrue();
    try (TestCluster cluster = TestCluster.start(calm, 1);
        Client client = cluster.client();
        AlertStream stream = client.alerts(Subscription.range(FIRST, LAST))) {
      play(client, 1, LAST);
      for (var some = stream.nextAlerts(); !some.isEmpty(); some = stream.nextAlerts()) {
        STREAM.addAll(some);
      }
    }
    FACTS.addAll(STREAM.parallelStream().map(Wish.Facts::of).toList());
  }

  @Test
  void twentyFullAnd280FilteredWhileTheLeaderIsKilled() throws Exception {
    check(20, 0);
  }

  @Test
  void threeHundredFullWhileAFollowerIsKilled() throws Exception {
    check(SUBSCRIBERS, 1);
  }

  private void check(int full, int victimPastLeader) throws Exception {
    List<Wish> wishes =
        IntStream.range(0, SUBSCRIBERS)
            .mapToObj(i -> i < full ? Wish.EVERYTHING : Wish.numbered(i, FACTS))
            .toList();
    List<Got> due = wishes.parallelStream().map(CrowdEndToEndTest::due).toList();
    assertThat(due).filteredOn(got -> got.alerts() == 0).hasSizeLessThan(10);
    ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    try (TestCluster cluster = TestCluster.start(dir, 3);
        Client client = cluster.client()) {
      play(client, 1, FIRST - 1);
      List<Future<Got>> got = new ArrayList<>();
      for (int i = 0; i < SUBSCRIBERS; i++) {
        got.add(threads.submit(new Subscriber(client, i, wishes.get(i))));
      }
      assertThat(connected.await(3, MINUTES)).isTrue();
      int victim = (client.status().json().required("leader").asInt() + victimPastLeader) % 3;
      play(client, FIRST, CROWDED);
      assertThat(crowdedBegan.await(3, MINUTES)).isTrue();
      cluster.kill(victim);
      play(client, LAST, LAST);

      for (boolean stalled : List.of(false, true)) {
        for (int i = 0; i < SUBSCRIBERS; i++) {
          if (stalls(i) == stalled) {
            assertThat(got.get(i).get(10, MINUTES)).as("subscriber %d", i).isEqualTo(due.get(i));
          }
        }
        othersDone.countDown();
      }
      assertThat(cuts.get()).as("streams that the kill cut").isGreaterThan(SUBSCRIBERS / 5);
    } finally {
      threads.shutdownNow();
    }
  }

  private static boolean stalls(int subscriber) {
    return subscriber % 11 == 5;
  }

  private static Got due(Wish wish) {
    CRC32C checksum = new CRC32C();
    long alerts = 0;
    for (int i = 0; i < STREAM.size(); i++) {
      if (wish.passes().test(FACTS.get(i))) {
        checksum.update(STREAM.get(i).bytes());
        alerts++;
      }
    }
    return new Got(alerts, checksum.getValue());
  }

  private static void play(Client client, int from, int until) throws Exception {
    new Player(id -> Uploads.avro(SURVEY.observe(id).exposure()), client::save).play(from, until);
  }

  /** One in seven hangs up at its 4th, 16th, 64th... alert, and asks the next node for the rest. */
  private final class Subscriber implements Callable<Got> {
    private final CRC32C checksum = new CRC32C();
    private final Client client;
    private final int number;
    private final Wish wish;
    private long alerts;
    private long lastAlert;
    private boolean heard;

    Subscriber(Client client, int number, Wish wish) {
      this.client = client;
      this.number = number;
      this.wish = wish;
    }

    @Override
    public Got call() throws InterruptedException {
      Subscription base = wish.narrow().apply(Subscription.live().with("until", LAST));
      Subscription next = base.with("from", FIRST).startingOn(number);
      for (long hangUpAt = 4; !read(next, number % 7 == 3 ? hangUpAt : -1); hangUpAt *= 4) {
        next = base.with("after", lastAlert).startingOn(next.firstNode() + 1);
      }
      return new Got(alerts, checksum.getValue());
    }

    /** Whether the stream has ended. */
    private boolean read(Subscription subscription, long hangUpAt) throws InterruptedException {
      AlertStream stream = client.alerts(subscription);
      try (stream) {
        for (var event = stream.next(); event.isPresent(); event = stream.next()) {
          if (!heard) {
            heard = true;
            connected.countDown();
          }
          if (event.get() instanceof StreamEvent.Alert alert) {
            take(alert);
            if (alerts == hangUpAt) {
              return false;
            }
          }
        }
        return true;
      } finally {
        cuts.addAndGet(Math.min(1, stream.failures()));
      }
    }

    private void take(StreamEvent.Alert alert) throws InterruptedException {
      checksum.update(alert.bytes());
      alerts++;
      lastAlert = alert.alertId();
      if (alert.exposureId() == CROWDED) {
        crowdedBegan.countDown();
      }
      if (stalls(number)) {
        othersDone.await();
      }
    }
  }
}
