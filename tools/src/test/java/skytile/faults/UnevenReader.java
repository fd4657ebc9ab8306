package skytile.faults;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.StreamEvent;
import skytile.client.Subscription;

/** A subscriber of the Java client, which must get its stream exactly, whatever its habit. */
final class UnevenReader implements Witness {
  enum Habit {
    STEADY,
    /** Reads at 10 Mbit/s, and now and then stalls for up to 40 s. */
    SLOW,
    /** Now and then leaves for up to 90 s, and gives its position to another node. */
    RETURNING
  }

  private static final long SLOW_NANOS_PER_BYTE = 800;

  private final Transcript got = new Transcript();
  private final Map<Long, Instant> arrivals = new ConcurrentHashMap<>();
  private final CountDownLatch hurried = new CountDownLatch(1);
  private final String name;
  private final Habit habit;
  private final Optional<Share> share;
  private final SplittableRandom random;
  private final Thread thread;
  private volatile int breaks;
  private volatile Duration longestSilence = Duration.ZERO;
  private volatile Optional<String> failure = Optional.empty();

  UnevenReader(String name, Endpoints from, long first, Habit habit, Optional<Share> share) {
    this.name = name;
    this.habit = habit;
    this.share = share;
    random = new SplittableRandom(name.hashCode());
    thread = Thread.ofPlatform().name(name).daemon().start(() -> run(from, first));
  }

  @Override
  public String story() {
    return "%s: %s alerts, %s breaks, and at most %s s between exposures"
        .formatted(name, got.size(), breaks, longestSilence.toSeconds());
  }

  /** When it last got an alert of each exposure. */
  Map<Long, Instant> arrivals() {
    return arrivals;
  }

  @Override
  public void hurry() {
    hurried.countDown();
  }

  @Override
  public Optional<String> mistake(Transcript all) {
    return failure.or(() -> got.mistakeAsStream(share.map(it -> it.of(all)).orElse(all), 0));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run(Endpoints from, long first) {
    UnaryOperator<Subscription> narrow =
        all -> share.map(it -> all.with("where", it.condition())).orElse(all);
    try (Client client = new Client(from)) {
      for (Map<String, String> position = Map.of("from", "" + first); ; rest(90)) {
        Subscription next = Subscription.live().startingOn(random.nextInt(from.nodes().size()));
        for (var parameter : position.entrySet()) {
          next = next.with(parameter.getKey(), parameter.getValue());
        }
        try (AlertStream stream = client.alerts(narrow.apply(next))) {
          readUntilLeaving(stream);
          position = stream.position();
        }
      }
    } catch (InterruptedException _) {
      // It was closed.
    } catch (RuntimeException e) {
      failure = Optional.of("it failed: " + e);
    }
  }

  private void readUntilLeaving(AlertStream stream) throws InterruptedException {
    long breakNanos = nextBreakNanos();
    long exposure = 0;
    long exposureNanos = 0;
    for (long owedNanos = 0; ; ) {
      if (!(stream.next().orElseThrow() instanceof StreamEvent.Alert alert)) {
        continue;
      }
      got.add(alert.bytes(), 0);
      arrivals.put(alert.exposureId(), Instant.now());
      long now = System.nanoTime();
      if (alert.exposureId() != exposure) {
        if (exposure > 0 && now - exposureNanos > longestSilence.toNanos()) {
          longestSilence = Duration.ofNanos(now - exposureNanos);
        }
        exposure = alert.exposureId();
        exposureNanos = now;
      }
      if (habit == Habit.STEADY || hurried.getCount() == 0) {
        continue;
      }
      if (now - breakNanos > 0) {
        if (habit == Habit.RETURNING) {
          return;
        }
        rest(40);
        breakNanos = nextBreakNanos();
      }
      owedNanos += habit == Habit.SLOW ? alert.bytes().length * SLOW_NANOS_PER_BYTE : 0;
      if (owedNanos > 10_000_000) {
        TimeUnit.NANOSECONDS.sleep(owedNanos);
        owedNanos = 0;
      }
    }
  }

  private long nextBreakNanos() {
    return System.nanoTime() + TimeUnit.SECONDS.toNanos(random.nextInt(10, 50));
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // one thread writes it
  private void rest(int mostSeconds) throws InterruptedException {
    breaks++;
    var _ = hurried.await(random.nextInt(mostSeconds), TimeUnit.SECONDS);
  }
}
