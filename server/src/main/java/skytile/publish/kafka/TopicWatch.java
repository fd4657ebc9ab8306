package skytile.publish.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import skytile.world.Unavailable;

/**
 * Notices that a topic in use has been deleted, made anew, made unsafe or cut short. Kafka's
 * producer would write on after any of these. It looks from threads of its own, since the
 * publisher's may be stuck on the very topic.
 */
final class TopicWatch implements AutoCloseable {
  /** A topic is not the one that was being published to. */
  static final class Replaced extends TopicRefused {
    Replaced(String topic) {
      super(
          topic,
          ("topic '%s' was deleted while it was being published to. Warn its consumers. To begin it"
                  + " again, stop the nodes, delete it if the brokers have made it anew, and set"
                  + " kafka-from")
              .formatted(topic));
    }
  }

  private interface Look {
    void take() throws ExecutionException, InterruptedException;
  }

  private static final Duration PERIOD = Duration.ofMillis(500);

  /** A client can be stuck for good on a connection that was taken and never answered. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final Topics topics;
  private final KnownEnds ends;
  private final Throttling throttling;
  private final CompletableFuture<RuntimeException> verdict = new CompletableFuture<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile Map<String, String> ids = Map.of();

  TopicWatch(Topics topics, KnownEnds ends, Throttling throttling) {
    this.topics = topics;
    this.ends = ends;
    this.throttling = throttling;
  }

  /** Watches just these topics and that of the positions, given each one's id by its name. */
  void watch(Map<String, String> topicIds) {
    Map<String, String> all = new HashMap<>(topicIds);
    all.put(Positions.TOPIC, topics.positionsId());
    ids = all;
    if (!threads.isEmpty()) {
      return;
    }
    // The ends of a topic that has just gone are asked for in vain, for seconds.
    for (Look look : List.<Look>of(() -> requireSame(ids), this::requireSound)) {
      threads.add(Thread.ofVirtual().name("kafka-watch").start(() -> repeat(look)));
    }
  }

  /** Completes with the first reason to stop writing. */
  CompletableFuture<RuntimeException> verdict() {
    return verdict;
  }

  /** Throws that reason, if there is one yet. It never waits for the brokers. */
  void check() {
    if (verdict.isDone()) {
      throw verdict.join();
    }
  }

  /**
   * Looks now, and waits a while for the brokers to answer.
   *
   * @param meanwhile runs between tries, and ends the wait by throwing
   */
  void confirm(Runnable meanwhile) throws ExecutionException, InterruptedException {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        requireSound();
        return;
      } catch (ExecutionException failure) {
        if (!(failure.getCause() instanceof RetriableException) || System.nanoTime() - end > 0) {
          throw failure;
        }
        meanwhile.run();
        Thread.sleep(PERIOD.dividedBy(10));
      }
    }
  }

  /** Describes those for alerts. Throws {@link Replaced} if one is gone or has another id. */
  List<TopicDescription> requireSame(Map<String, String> topicIds)
      throws ExecutionException, InterruptedException {
    List<TopicDescription> described = new ArrayList<>();
    for (var asked : topics.describe(topicIds.keySet()).entrySet()) {
      String name = asked.getKey();
      try {
        TopicDescription topic = asked.getValue().get();
        if (!Topics.idOf(topic).equals(topicIds.get(name))) {
          throw deleted(name);
        }
        if (!name.equals(Positions.TOPIC)) {
          described.add(topic);
        }
      } catch (ExecutionException failure) {
        if (failure.getCause() instanceof UnknownTopicOrPartitionException && topics.isGone(name)) {
          throw deleted(name);
        }
        throw failure;
      }
    }
    return described;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private static RuntimeException deleted(String name) {
    return name.equals(Positions.TOPIC)
        ? new Unavailable("topic '" + name + "' was deleted, and is being made again")
        : new Replaced(name);
  }

  private void requireSound() throws ExecutionException, InterruptedException {
    List<TopicDescription> described = requireSame(ids);
    topics.requireSafe(described);
    topics.requireServed(described, 1); // if all must wait, the same producer repeats nothing
    Map<String, List<Long>> before = new HashMap<>();
    described.forEach(topic -> before.put(topic.name(), ends.next(topic.name())));
    List<String> unanswered = new ArrayList<>();
    for (var told : topics.ends(described).entrySet()) {
      String name = told.getKey();
      List<Long> known = Objects.requireNonNull(before.get(name));
      List<ToldEnd> now = topics.probe().corrected(name, known, told.getValue());
      if (PartitionEnd.isAnyShort(known, ToldEnd.offsets(now))) {
        throw InDoubt.isShort(name);
      }
      ends.hear(name, now);
      if (known.equals(ends.next(name)) && ends.awaitsAnyBefore(name, ToldEnd.offsets(now))) {
        unanswered.add(name);
      }
    }
    requireAwaitedKept(described.stream().filter(it -> unanswered.contains(it.name())).toList());
  }

  /** The {@link GapGuard} would never let a batch go again that has landed and expired. */
  private void requireAwaitedKept(List<TopicDescription> described)
      throws ExecutionException, InterruptedException {
    for (var starts : topics.starts(described).entrySet()) {
      if (ends.awaitsAnyBefore(starts.getKey(), starts.getValue())) {
        throw InDoubt.hasMoved(starts.getKey());
      }
    }
  }

  private void rest() throws InterruptedException {
    long latest = System.nanoTime() + Throttling.REST.toNanos();
    do {
      Thread.sleep(PERIOD);
    } while (throttling.isRecent() && System.nanoTime() - latest < 0);
  }

  private void repeat(Look look) {
    while (!verdict.isDone()) {
      try {
        rest();
        look.take();
      } catch (ExecutionException _) {
        // A question that fails says nothing of a topic.
      } catch (InterruptedException _) {
        return;
      } catch (RuntimeException found) {
        verdict.complete(found);
      }
    }
  }
}
