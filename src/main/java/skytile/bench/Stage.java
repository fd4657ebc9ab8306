package skytile.bench;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import skytile.client.Client;
import skytile.client.Upload;
import skytile.survey.Player;
import skytile.survey.Player.Receipt;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Plays one round: seats the audience, sends the exposures on time, and deals any fault. */
record Stage(
    Client client, Optional<Processes> processes, BenchOptions options, List<Interest> interests) {
  private static final Duration POLL = Duration.ofMillis(2);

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
    List<URI> nodes = new ArrayList<>(client.endpoints().nodes());
    bill.fault.filter(Fault::spareSubscribers).ifPresent(fault -> nodes.remove(fault.node));
    // Moving on by a node each round keeps a lone subscriber from always having the leader.
    int firstNode = (int) (bill.from % nodes.size()) + options.client * interests.size();
    try (Audience audience =
        new Audience(client, nodes, firstNode, interests, bill.from, bill.until)) {
      audience.awaitConnected();
      if (options.client != 0) {
        return new Round(bill.warmUp, overhear(bill), audience.awaitEnd(), OptionalDouble.empty());
      }
      Thread.sleep(Duration.ofNanos((long) (options.intervalSeconds * 1e9)));
      if (options.cold && !bill.warmUp) {
        processes.orElseThrow().dropFilesFromCache();
      }
      double before = coreSeconds().orElse(0);
      List<Future<?>> faults = new ArrayList<>();
      try {
        List<Receipt> receipts = send(bill, faults);
        List<Tally> tallies = audience.awaitEnd();
        awaitPublished(client, bill.until);
        OptionalDouble used = coreSeconds().stream().map(after -> after - before).findAny();
        return new Round(bill.warmUp, receipts, tallies, used);
      } finally {
        for (Future<?> fault : faults) {
          fault.get();
          processes.orElseThrow().heal(bill.fault.orElseThrow().node);
        }
      }
    }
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

  private List<Receipt> send(Bill bill, List<Future<?>> faults)
      throws InterruptedException, ExecutionException {
    List<Receipt> receipts = new ArrayList<>();
    Consumer<Receipt> onSaved =
        receipt -> {
          receipts.add(receipt);
          bill.fault
              .filter(fault -> fault.exposureId == receipt.exposureId())
              .ifPresent(fault -> faults.add(deal(fault)));
        };
    new Player(bill.uploads, bill.dueNanos, client::save, onSaved).play(bill.from, bill.until);
    receipts.sort(Comparator.comparingLong(Receipt::exposureId));
    return receipts;
  }

  private Future<?> deal(Fault fault) {
    FutureTask<Boolean> dealing =
        new FutureTask<>(
            () -> {
              Thread.sleep(fault.delay);
              processes.orElseThrow().fail(fault.node, options.kill != null);
              return true;
            });
    Thread.ofVirtual().name("fault").start(dealing);
    return dealing;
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
          "exposure %d came before this client was ready; raise --interval".formatted(bill.from));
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

  private OptionalDouble coreSeconds() throws IOException {
    return processes.isEmpty()
        ? OptionalDouble.empty()
        : OptionalDouble.of(processes.get().coreSeconds());
  }
}
