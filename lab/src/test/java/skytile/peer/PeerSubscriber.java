package skytile.peer;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import skytile.peer.Brokers.Topic;

/** A timed reader of one topic, with a thread for each of its connections. */
final class PeerSubscriber {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** Kept from one exposure to the next, because the first touch of memory is slow. */
  private static final Queue<ByteBuffer> SPARE_BUFFERS = new ConcurrentLinkedQueue<>();

  private final List<Thread> threads = new ArrayList<>();
  private final NavigableMap<Long, Long> nanosByCount = new TreeMap<>();
  private long alerts;
  private Exception failure;

  PeerSubscriber(Brokers brokers, Topic topic, int fetchersPerBroker) {
    int connections = Math.min(Brokers.COUNT * fetchersPerBroker, topic.partitions());
    for (int i = 0; i < connections; i++) {
      int leader = topic.leader(i);
      List<TopicPartition> led =
          IntStream.iterate(i, it -> it < topic.partitions(), it -> it + connections)
              .mapToObj(partition -> new TopicPartition(topic.name(), partition))
              .toList();
      ByteBuffer spare = SPARE_BUFFERS.poll();
      ByteBuffer buffer = spare != null ? spare : ByteBuffer.allocateDirect(Fetcher.BUFFER_BYTES);
      threads.add(
          Thread.ofPlatform()
              .name("subscriber")
              .daemon()
              .start(() -> read(brokers.port(leader), led, buffer)));
    }
  }

  private void read(int port, List<TopicPartition> partitions, ByteBuffer buffer) {
    try (Fetcher fetcher = new Fetcher(port, partitions, buffer)) {
      while (true) {
        got(fetcher.fetch());
      }
    } catch (IOException | KafkaException e) {
      failed(e);
    } finally {
      SPARE_BUFFERS.add(buffer);
    }
  }

  private synchronized void got(long more) {
    alerts += more;
    nanosByCount.putIfAbsent(alerts, System.nanoTime());
    notifyAll();
  }

  private synchronized void failed(Exception e) {
    failure = e;
    notifyAll();
  }

  /** Waits until it has all that it is due, and returns when it had 99% of that. */
  synchronized long awaitNanos(long due) throws InterruptedException, IOException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (alerts < due && failure == null && System.nanoTime() - deadlineNanos < 0) {
      wait(1000);
    }
    if (alerts != due) {
      throw new IOException("a subscriber got %s alerts of %s".formatted(alerts, due), failure);
    }
    return nanosByCount.ceilingEntry(Math.ceilDiv(99 * due, 100)).getValue();
  }

  double coreSeconds() {
    var meter = ManagementFactory.getThreadMXBean();
    return threads.stream().mapToLong(each -> meter.getThreadCpuTime(each.threadId())).sum() / 1e9;
  }

  void stop() {
    threads.forEach(Thread::interrupt);
  }
}
