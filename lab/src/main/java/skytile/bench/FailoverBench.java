package skytile.bench;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import skytile.bench.BenchOptions.Victim;
import skytile.bench.MovingSubscriber.Got;
import skytile.client.Client;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.exposure.Exposure;
import skytile.survey.Player;
import skytile.telescope.Uploads;

/**
 * Times what a failed node costs real clients, from the start of an upload until each holds all of
 * a crowded exposure. Exposures follow each other at once, so a fault from outside meets one.
 */
public final class FailoverBench {
  private static final int WARM_UPS = 2;

  private record Prepared(Upload upload, Got expected) {}

  /** In seconds: the longest that a subscriber took to connect, and each one's wait. */
  private record Waits(double connecting, List<Double> each, boolean isRight) {
    double worst() {
      return each.stream().max(Double::compare).orElseThrow();
    }
  }

  private final FailoverOptions options;
  private final Client client;
  private final Optional<LocalCluster> local;
  private final Optional<Victim> victim;
  private final PrintWriter out;
  private final List<MovingSubscriber> subscribers = new ArrayList<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  public FailoverBench(
      FailoverOptions options, Client client, Optional<LocalCluster> local, PrintWriter out) {
    this.options = options;
    this.client = client;
    this.local = local;
    this.victim = options.victim();
    this.out = out;
    options.check(client.endpoints().nodes().size(), local.isPresent());
  }

  /** Says whether every subscriber got just the alerts that were sent. */
  public boolean run() throws IOException, InterruptedException, ExecutionException {
    BenchOptions field = new BenchOptions();
    field.scale = options.scale;
    Bench.Past past = Bench.past(Case.CROWDED, field, 0, 0);
    long first = past.fill(client) + 1;
    try {
      seat();
      return time(past, first);
    } finally {
      subscribers.forEach(MovingSubscriber::close);
    }
  }

  private void seat() throws IOException {
    List<Integer> all = IntStream.range(0, client.endpoints().nodes().size()).boxed().toList();
    for (int node : options.on.isEmpty() ? all : options.on) {
      subscribers.add(new MovingSubscriber.InJava(client, node));
      if (options.python != null) {
        subscribers.add(MovingSubscriber.InPython.start(options.python, client.endpoints(), node));
      }
    }
    out.println(
        "exposure  unix time  connect  "
            + subscribers.stream().map(it -> "%8s".formatted(it.name())).collect(joining("  ")));
  }

  private boolean time(Bench.Past past, long first)
      throws IOException, InterruptedException, ExecutionException {
    List<Waits> all = new ArrayList<>();
    List<Double> usual = new ArrayList<>();
    Future<Prepared> next = threads.submit(() -> prepare(past.exposure().apply(first)));
    for (int turn = -WARM_UPS; turn < options.exposures; turn++) {
      Prepared now = next.get();
      next = threads.submit(() -> prepare(past.exposure().apply(now.upload().exposureId() + 1)));
      if (victim.isPresent() && turn > 0 && turn % 2 == 1) {
        double share = (double) turn / options.exposures;
        all.add(playWithFault(now, Duration.ofNanos((long) (1e9 * share * median(usual)))));
      } else {
        Waits waits = play(now, () -> true, "");
        if (turn >= 0) {
          all.add(waits);
          usual.add(waits.worst());
        }
      }
    }
    double worst = all.stream().mapToDouble(Waits::worst).max().orElseThrow();
    boolean isRight = all.stream().allMatch(Waits::isRight);
    out.printf(
        Locale.ROOT,
        "slowest subscriber: usually %.2f s, at worst %.2f s, which is %.2f s more; connecting took"
            + " %.2f s at worst%ncheck: %s%n",
        median(usual),
        worst,
        worst - median(usual),
        all.stream().mapToDouble(Waits::connecting).max().orElseThrow(),
        isRight ? "all right" : "WRONG, so these figures mean nothing");
    return isRight;
  }

  private Waits playWithFault(Prepared exposure, Duration delay)
      throws IOException, InterruptedException, ExecutionException {
    int node = nodeOf(victim.orElseThrow(), client);
    Processes.Trap trap = new Processes(local.orElseThrow()).new Trap(node, options.kill != null);
    try {
      return play(
          exposure,
          () -> {
            Thread.sleep(delay);
            trap.spring();
            return true;
          },
          String.format(Locale.ROOT, "  node %d fails after %.2f s", node, delay.toMillis() / 1e3));
    } finally {
      trap.undo();
    }
  }

  static int nodeOf(Victim victim, Client client) throws InterruptedException {
    int leader = client.status().json().required("leader").asInt();
    return victim == Victim.LEADER ? leader : (leader + 1) % client.endpoints().nodes().size();
  }

  private Waits play(Prepared exposure, Callable<?> fault, String note)
      throws InterruptedException, ExecutionException {
    long id = exposure.upload().exposureId();
    long seatNanos = System.nanoTime();
    List<Future<Callable<Got>>> seats =
        threads.invokeAll(
            subscribers.stream()
                .<Callable<Callable<Got>>>map(it -> () -> it.subscribe(id, !options.light))
                .toList());
    double connecting = secondsSince(seatNanos);
    long unixTime = Instant.now().getEpochSecond();
    long startNanos = System.nanoTime();
    record Arrival(Got got, double seconds) {}
    List<Future<Arrival>> arrivals =
        seats.stream()
            .map(
                seat ->
                    threads.submit(() -> new Arrival(seat.get().call(), secondsSince(startNanos))))
            .toList();
    Future<?> blow = threads.submit(fault);
    new Player(_ -> exposure.upload(), client::save).play(id, id);
    List<Double> each = new ArrayList<>();
    boolean isRight = true;
    for (Future<Arrival> arrival : arrivals) {
      each.add(arrival.get().seconds());
      isRight &= arrival.get().got().equals(exposure.expected());
    }
    blow.get();
    out.printf(
        Locale.ROOT,
        "%8d %10d %8.2f  %s%s%n",
        id,
        unixTime,
        connecting,
        each.stream().map("%8.2f"::formatted).collect(joining("  ")),
        note);
    return new Waits(connecting, each, isRight);
  }

  private static Prepared prepare(Exposure exposure) {
    int[] keys = exposure.keys();
    return new Prepared(
        Uploads.avro(exposure), new Got(keys.length, IntStream.of(keys).asLongStream().sum()));
  }

  private static double median(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
