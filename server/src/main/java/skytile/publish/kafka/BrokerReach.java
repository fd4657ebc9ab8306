package skytile.publish.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import skytile.cluster.Duties;
import skytile.cluster.Duty;
import skytile.cluster.Timeouts;
import skytile.world.Unavailable;

/**
 * Has a leader that cannot reach the brokers give way to a node that can. Both are judged by the
 * same trial, so trouble that the trial cannot see, such as a refused alert, moves no lead.
 */
final class BrokerReach {
  private final KafkaSettings settings;
  private final Duty duty;
  private CompletableFuture<Void> trial = CompletableFuture.completedFuture(null);

  BrokerReach(KafkaSettings settings, Duties duties) {
    this.settings = settings;
    duty = duties.add(Duty.Kind.OUTPUT, "publish to Kafka", () -> attempt().thenApply(_ -> true));
  }

  /** Never returns. */
  void judge(BooleanSupplier leads, BooleanSupplier isStopped) {
    while (true) {
      LockSupport.parkNanos(Timeouts.LATE.toNanos());
      if (isStopped.getAsBoolean()) {
        duty.watch(attempt()).exceptionally(_ -> null).join();
      } else if (leads.getAsBoolean()) {
        duty.succeeded();
      }
    }
  }

  /** Those who ask while one is under way share it. */
  private synchronized CompletableFuture<Void> attempt() {
    if (trial.isDone()) {
      trial =
          CompletableFuture.runAsync(this::reach, Thread.ofVirtual().name("kafka-trial")::start);
    }
    return trial;
  }

  private void reach() {
    try (Topics topics = new Topics(settings)) {
      topics.reachLeaders();
    } catch (ExecutionException | InterruptedException | RuntimeException _) {
      // The status is public, and a client's own complaint may quote its properties.
      throw new Unavailable("it cannot reach the brokers, or log in to them");
    }
  }
}
