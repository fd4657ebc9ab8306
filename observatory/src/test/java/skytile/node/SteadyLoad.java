package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;

/**
 * A telescope that sees the same stars again and again, and a live subscriber that checks every
 * alert: each star once an exposure, in order, with all its earlier detections.
 */
public final class SteadyLoad implements AutoCloseable {
  private static final int STARS = 300;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final byte[] TABLE =
      IntStream.range(0, STARS)
          .mapToObj(star -> (star * 1.1) + "," + (star % 170 - 85) + ",100,10\n")
          .collect(Collectors.joining("", "ra,dec,flux,fluxErr\n", ""))
          .getBytes(UTF_8);

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Client client;
  private final Future<Long> telescope;
  private final Future<?> subscriber;
  private volatile boolean ending;
  private volatile long sendingId = 1;
  private volatile long lastId = Long.MAX_VALUE;
  private volatile boolean isInOutage;
  private volatile long outageEndNanos = System.nanoTime();

  public SteadyLoad(Endpoints endpoints) {
    client = new Client(endpoints);
    telescope = threads.submit(this::observe);
    subscriber = threads.submit(() -> check(client, Subscription.live().with("from", 1)));
  }

  public static Upload exposure(long id) {
    return new Upload(id, 61_000 + id, "r", Upload.CSV, TABLE);
  }

  /** The exposure that the telescope sent last, or is still sending. */
  public long sendingId() {
    return sendingId;
  }

  /** The test takes the majority away, for as long as its own steps take. */
  public void beginOutage() {
    isInOutage = true;
  }

  /** The test has given the majority back, and the telescope's minute counts from now. */
  public void endOutage() {
    outageEndNanos = System.nanoTime();
    isInOutage = false;
  }

  /** Throws what has ended the telescope or the subscriber, which would pass for a stall. */
  public void requireRunning() throws Exception {
    for (Future<?> part : List.of(telescope, subscriber)) {
      if (part.isDone()) {
        part.get();
      }
    }
  }

  /** Stops the telescope, waits for every alert, and returns the number of exposures. */
  public long finish() throws Exception {
    ending = true;
    long exposures = telescope.get(3, MINUTES);
    assertThat(subscriber.get(3, MINUTES)).isEqualTo(exposures * STARS);
    return exposures;
  }

  /** After {@link #finish}, checks the whole stream again from these nodes. */
  public void checkReplay(Endpoints endpoints) throws Exception {
    try (Client other = new Client(endpoints)) {
      assertThat(check(other, Subscription.range(1, lastId).givingUpAfter(PATIENCE)))
          .isEqualTo(lastId * STARS);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    client.close();
  }

  private long observe() throws InterruptedException {
    for (long id = 1; ; id++) {
      if (ending) {
        lastId = id;
      }
      sendingId = id;
      assertThat(save(exposure(id))).isInstanceOf(Outcome.Saved.class);
      if (id == lastId) {
        return id;
      }
      Thread.sleep(100);
    }
  }

  private Outcome save(Upload upload) throws InterruptedException {
    Outcome outcome = client.save(upload, PATIENCE);
    while (outcome instanceof Outcome.Unknown && patienceLeft().isPositive()) {
      outcome = client.save(upload, patienceLeft());
    }
    // After a go-on it waits for the operator, within the same minute.
    if (outcome instanceof Outcome.Refused it && it.awaitsReopen() && patienceLeft().isPositive()) {
      Thread.sleep(100);
      return save(upload);
    }
    return outcome;
  }

  private Duration patienceLeft() {
    return isInOutage ? PATIENCE : PATIENCE.minusNanos(System.nanoTime() - outageEndNanos);
  }

  private long check(Client from, Subscription subscription) throws Exception {
    long alerts = 0;
    long previousObject = -1;
    try (AlertStream stream = from.alerts(subscription)) {
      while (alerts / STARS < lastId) {
        if (stream.next().orElseThrow() instanceof StreamEvent.Alert bytes) {
          GenericRecord alert = bytes.decode();
          assertThat(alert.get("exposureId")).isEqualTo(1 + alerts / STARS);
          assertThat((Iterable<?>) alert.get("history")).hasSize((int) (alerts / STARS));
          long object = (Long) alert.get("objectId");
          assertThat(object).isGreaterThan(alerts % STARS == 0 ? -1 : previousObject);
          previousObject = object;
          alerts++;
        }
      }
    }
    return alerts;
  }
}
