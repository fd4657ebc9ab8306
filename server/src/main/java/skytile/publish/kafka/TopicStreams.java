package skytile.publish.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import skytile.exposure.Column;
import skytile.filter.Filter;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Streams;
import skytile.world.BadInput;

/** Gives a writer a stream for each topic that it writes, with the filter that it asks for. */
final class TopicStreams implements AutoCloseable {
  private static final Duration RETRY_FILTERS = Duration.ofSeconds(1);

  private final List<Topic> topics;
  private final Streams streams;
  private final TopicWriter writer;
  private final PublisherHealth health;
  private final Executor steps;
  private final Map<String, TopicSubscriber> open = new HashMap<>();

  /** The topics, its own or another publisher's, whose filters have yet to be found usable. */
  private final Set<String> unusable = new HashSet<>();

  private long retryNanos = System.nanoTime();

  TopicStreams(
      List<Topic> topics,
      Streams streams,
      TopicWriter writer,
      PublisherHealth health,
      Executor steps) {
    this.topics = topics;
    this.streams = streams;
    this.writer = writer;
    this.health = health;
    this.steps = steps;
    topics.forEach(topic -> unusable.add(topic.name()));
  }

  /** Opens those that the writer lacks, as far as their filters' columns are declared. */
  void subscribe() throws ExecutionException, InterruptedException {
    boolean isTime = System.nanoTime() - retryNanos >= 0;
    List<Topic> due =
        topics.stream()
            .filter(it -> unusable.contains(it.name()) ? isTime : writer.needsStream(it.name()))
            .toList();
    if (due.isEmpty()) {
      return;
    }
    List<Column> declared = streams.columns().get();
    for (Topic topic : due) {
      subscribe(topic, declared);
    }
    if (isTime) {
      retryNanos = System.nanoTime() + RETRY_FILTERS.toNanos();
    }
  }

  /** Hands the writer what the streams' steps have brought. */
  void deliver() throws ExecutionException, InterruptedException {
    for (TopicSubscriber subscriber : List.copyOf(open.values())) {
      String topic = subscriber.topic();
      while (open.containsKey(topic) && !subscriber.events().isEmpty()) {
        write(subscriber.events().remove());
        if (!writer.writes(topic) || writer.needsStream(topic)) {
          open.remove(topic);
          subscriber.stream().close();
        }
      }
    }
  }

  @Override
  public void close() {
    open.values().forEach(subscriber -> subscriber.stream().close());
  }

  private void subscribe(Topic topic, List<Column> declared)
      throws ExecutionException, InterruptedException {
    String name = topic.name();
    Optional<Filter> filter;
    try {
      Topic now = writer.writes(name) ? writer.asAtPosition(name) : topic;
      filter = now.filter(declared, writer.reading(name));
    } catch (BadInput mistake) {
      unusable.add(name);
      health.lacksFilter(name, mistake);
      return;
    }
    unusable.remove(name);
    health.hasFilter(name);
    if (writer.needsStream(name)) {
      Selection.Bounds rest = writer.beginStream(name);
      OpenStream stream =
          streams.openToStay(new Selection(rest, StreamPart.WHOLE, filter, true)).get();
      TopicSubscriber subscriber = new TopicSubscriber(name, stream, new ArrayDeque<>());
      open.put(name, subscriber);
      stream.deliverTo(subscriber, steps);
    }
  }

  private void write(TopicSubscriber.Event event) throws ExecutionException, InterruptedException {
    switch (event) {
      case TopicSubscriber.Alert alert -> writer.add(alert);
      case TopicSubscriber.Unread unread -> writer.add(unread);
      case TopicSubscriber.Completed completed -> writer.add(completed);
      case TopicSubscriber.Cut(String _, Throwable why) -> {
        writer.checkpoint();
        throw new ExecutionException(why);
      }
    }
  }
}
