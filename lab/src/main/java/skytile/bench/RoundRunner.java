package skytile.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.DoubleStream;
import org.apache.commons.io.function.Uncheck;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Upload;
import skytile.survey.Announcer;
import skytile.survey.Player;
import skytile.survey.Player.Receipt;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Plays one round: seats the audience, sends the exposures on time, and deals any fault. */
record RoundRunner(
    Client client,
    Client readers,
    Optional<Processes> processes,
    BenchOptions options,
    List<SubscriberChoice> interests,
    Announcer announcer) {
  private static final Duration POLL = Duration.ofMillis(2);

  /** Our clients leave a frozen node within this time. These subscribers ask no questions. */
  private static final Duration NOTICING = Duration.ofSeconds(2);

  private static final String BUILT_BYTES = "skytile_stream_fetched_bytes_total";
  private static final String DECISION_SECONDS = "skytile_last_decision_seconds";

  /**
   * @param dueNanos how long after the round's start each exposure sets out
   */
  record Bill(
      boolean warmUp,
      long from,
      long until,
      LongFunction<Upload> uploads,
      LongUnaryOperator dueNanos,
      Optional<Fault> fault) {}

  /**
   * @param delay from the acknowledgment of the exposure
   * @param spareSubscribers keeps them off the victim, to time the cluster and not their resuming
   */
  record Fault(int node, long exposureId, Duration delay, boolean spareSubscribers) {}

  Round play(Bill bill) throws IOException, InterruptedException, ExecutionException {
    // Better now than as a pause of all subscribers while they are timed.
    System.gc();
    List<URI> nodes = new ArrayList<>(readers.endpoints().nodes());
    bill.fault
        .filter(Fault::spareSubscribers)
        .ifPresent(fault -> nodes.remove(client.endpoints().nodes().get(fault.node)));
    if (has(SubscriberChoice.InJson.class)) {
      nodes.subList(1, nodes.size()).clear();
    }
    // Moving on by a node each round keeps a lone subscriber from always having the leader.
    int firstNode = (int) (bill.from % nodes.size()) + options.client * interests.size();
    try (Audience audience =
        new Audience(readers, nodes, firstNode, interests, bill.from, bill.until)) {
      audience.awaitConnected();
      if (options.client != 0) {
        return new Round(
            bill.warmUp,
            overhear(bill),
            audience.awaitEnd(),
            Optional.empty(),
            Optional.empty(),
            Double.NaN,
            0,
            0);
      }
      Thread.sleep(
          Duration.ofNanos(
              (long)
                  (Math.max(options.intervalSeconds, bill.warmUp ? 0 : options.ageSeconds) * 1e9)));
      if (options.cold && !bill.warmUp) {
        processes.orElseThrow().dropFilesFromCache();
        if (options.cgroup != null) {
          processes.orElseThrow().throttle(options.cgroup, options.diskMbPerSecond);
        }
      }
      if (options.announceSeconds != null && !bill.warmUp) {
        announcer.announce(bill.from);
        Thread.sleep(Duration.ofNanos((long) (options.announceSeconds * 1e9)));
      }
      if (bill.fault.isEmpty()) {
        return measure(bill, audience, _ -> {});
      }
      Fault fault = bill.fault.get();
      Processes.Trap trap = processes.orElseThrow().new Trap(fault.node, options.kill != null);
      FutureTask<Boolean> blow =
          new FutureTask<>(
              () -> {
                Thread.sleep(fault.delay);
                trap.spring();
                if (!fault.spareSubscribers) {
                  Thread.sleep(NOTICING);
                  audience.leave(client.endpoints().nodes().get(fault.node));
                }
                return true;
              });
      try {
        Round round =
            measure(
                bill,
                audience,
                saved -> {
                  if (saved == fault.exposureId) {
                    Thread.ofPlatform().name("fault").start(blow);
                  }
                });
        blow.get();
        return round;
      } finally {
        trap.undo();
      }
    }
  }

  private Round measure(Bill bill, Audience audience, LongConsumer onSaved)
      throws IOException, InterruptedException, ExecutionException {
    List<Receipt> receipts = new ArrayList<>();
    List<Optional<Processes.Usage>> atAcknowledgments = new ArrayList<>();
    Consumer<Receipt> noting =
        receipt -> {
          onSaved.accept(receipt.exposureId());
          receipts.add(receipt);
          if (receipt.exposureId() == bill.from && bill.fault.isEmpty()) {
            atAcknowledgments.add(usage());
          }
          if (options.announceSeconds != null && receipt.exposureId() < bill.until) {
            announcer.announce(receipt.exposureId() + 1);
          }
        };
    long next = bill.from;
    if (!bill.warmUp && has(SubscriberChoice.Returning.class)) {
      next = bill.until + 1 - options.meanwhile;
      new Player(bill.uploads, _ -> 0, client::save, noting).play(bill.from, next - 1);
      awaitPublished(client, next - 1);
      Thread.sleep(Duration.ofNanos((long) (options.awaySeconds * 1e9)));
    }
    double builtBefore = metric(bill, BUILT_BYTES).sum();
    Optional<Processes.Usage> before = usage();
    long startNanos = System.nanoTime();
    audience.callBack();
    new Player(bill.uploads, bill.dueNanos, client::save, noting).play(next, bill.until);
    List<StreamTally> tallies = audience.awaitEnd();
    Optional<Processes.Usage> waitUsed =
        atAcknowledgments.stream()
            .flatMap(Optional::stream)
            .findFirst()
            .map(start -> usage().orElseThrow().since(start));
    awaitPublished(client, bill.until);
    // What a killed node had used cannot be read any more.
    boolean whole = bill.fault.isEmpty() || options.kill == null;
    Optional<Processes.Usage> used =
        usage().filter(_ -> whole).flatMap(after -> before.map(after::since));
    receipts.sort(Comparator.comparingLong(Receipt::exposureId));
    return new Round(
        bill.warmUp,
        receipts,
        tallies,
        used,
        waitUsed,
        metric(bill, DECISION_SECONDS).max().orElse(Double.NaN),
        startNanos,
        (long) (metric(bill, BUILT_BYTES).sum() - builtBefore));
  }

  private boolean has(Class<? extends SubscriberChoice> kind) {
    return interests.stream().anyMatch(kind::isInstance);
  }

  /** The values of a metric on all nodes that know it; none in a round where one fails. */
  private DoubleStream metric(Bill bill, String name) throws InterruptedException {
    Endpoints all = client.endpoints();
    DoubleStream.Builder values = DoubleStream.builder();
    for (URI url : bill.fault.isEmpty() ? all.nodes() : List.<URI>of()) {
      try (Client node = new Client(new Endpoints(List.of(url), all.token(), all.ca()))) {
        byte[] text = node.get("/metrics", "text/plain", Player.PATIENCE).succeeded().body();
        new String(text, UTF_8)
            .lines()
            .filter(line -> line.startsWith(name))
            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
            .filter(value -> !Double.isNaN(value))
            .forEach(values);
      }
    }
    return values.build();
  }

  static void awaitPublished(Client client, long exposureId) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Player.PATIENCE.toNanos();
    while (client.status().lastPublished() < exposureId) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new Unavailable("exposure " + exposureId + " is saved, but is not being published");
      }
      Thread.sleep(20);
    }
  }

  /**
   * Learns when another machine's exposures are saved, with no shared clock. Each is taken as saved
   * when the last status request that did not show it set out, so waits err on the long side.
   */
  private List<Receipt> overhear(Bill bill) throws InterruptedException {
    List<Receipt> receipts = new ArrayList<>();
    long unsavedNanos = System.nanoTime();
    if (client.status().lastSaved() >= bill.from) {
      throw new BadInput(
          "exposure %s came before this client was ready; raise --interval".formatted(bill.from));
    }
    for (long next = bill.from; next <= bill.until; Thread.sleep(POLL)) {
      long askedNanos = System.nanoTime();
      for (long saved = Math.min(client.status().lastSaved(), bill.until); next <= saved; next++) {
        receipts.add(new Receipt(next, unsavedNanos, unsavedNanos));
      }
      unsavedNanos = askedNanos;
    }
    return receipts;
  }

  private Optional<Processes.Usage> usage() {
    return processes.map(all -> Uncheck.get(all::usage));
  }
}
