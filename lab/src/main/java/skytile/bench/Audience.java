package skytile.bench;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ObjIntConsumer;
import skytile.client.Client;
import skytile.world.Unavailable;

/** Subscribers to a range of exposures, spread over the nodes, with a thread each. */
final class Audience implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("subscriber").daemon().factory());
  private final List<RawSubscriber> subscribers = new ArrayList<>();
  private final List<Future<StreamTally>> tallies = new ArrayList<>();
  private final List<Future<Boolean>> connections = new ArrayList<>();

  private final CountDownLatch returned = new CountDownLatch(1);

  Audience(
      Client client,
      List<URI> nodes,
      int firstNode,
      List<SubscriberChoice> choices,
      long from,
      long until) {
    this(client, nodes, firstNode, choices, from, until, (_, _) -> {});
  }

  /** The same, but each subscriber is first shown to the caller, with its index. */
  Audience(
      Client client,
      List<URI> nodes,
      int firstNode,
      List<SubscriberChoice> choices,
      long from,
      long until,
      ObjIntConsumer<RawSubscriber> prepare) {
    for (SubscriberChoice choice : choices) {
      Map<String, String> query = new HashMap<>(choice.query());
      OptionalLong resumesAt =
          choice instanceof SubscriberChoice.Returning away && from >= away.firstTimed()
              ? OptionalLong.of(away.from())
              : OptionalLong.empty();
      query.putAll(
          Map.of("from", Long.toString(resumesAt.orElse(from)), "until", Long.toString(until)));
      RawSubscriber subscriber =
          new RawSubscriber(client, nodes, firstNode + tallies.size(), query);
      if (choice instanceof SubscriberChoice.Slow slow) {
        subscriber.limitTo(slow.bytesPerSecond());
      }
      prepare.accept(subscriber, subscribers.size());
      CompletableFuture<Boolean> connected = new CompletableFuture<>();
      subscribers.add(subscriber);
      connections.add(connected);
      tallies.add(
          threads.submit(
              () -> {
                try {
                  Runnable onConnected = () -> connected.complete(true);
                  if (resumesAt.isPresent()) {
                    onConnected.run();
                    returned.await();
                  }
                  return choice instanceof SubscriberChoice.InJson
                      ? subscriber.readJson(onConnected)
                      : subscriber.read(onConnected);
                } catch (RuntimeException e) {
                  connected.completeExceptionally(e);
                  throw e;
                }
              }));
    }
  }

  /** Lets the returning subscribers connect. */
  void callBack() {
    returned.countDown();
  }

  /** Has those who read from a node resume elsewhere. */
  void leave(URI node) throws IOException {
    for (RawSubscriber subscriber : subscribers) {
      subscriber.leave(node);
    }
  }

  void awaitConnected() throws InterruptedException, ExecutionException {
    await(connections);
  }

  /** What each got, in the order of their choices. */
  List<StreamTally> awaitEnd() throws InterruptedException, ExecutionException {
    return await(tallies);
  }

  /** The exposure of each one's latest alerts. */
  List<Long> positions() {
    return subscribers.stream().map(RawSubscriber::exposureId).toList();
  }

  /** Ends those that still read, and gives what each has got. */
  List<StreamTally> stop() {
    close();
    threads.close();
    return subscribers.stream().map(RawSubscriber::tally).toList();
  }

  private static <T> List<T> await(List<Future<T>> futures)
      throws InterruptedException, ExecutionException {
    List<T> results = new ArrayList<>();
    for (Future<T> future : futures) {
      try {
        results.add(future.get(PATIENCE.toSeconds(), TimeUnit.SECONDS));
      } catch (TimeoutException e) {
        throw new Unavailable(
            "subscriber %s still waits after %s s".formatted(results.size(), PATIENCE.toSeconds()));
      }
    }
    return results;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
