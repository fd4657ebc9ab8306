package skytile.publish.kafka;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import skytile.alert.AlertSchema;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.chunk.LongAlert;
import skytile.publish.chunk.LongHistories;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;

/**
 * Subscribes for one topic, and turns what comes into events. It always has room: the publisher
 * runs the stream's next step only when it has dealt with the events of the last.
 */
record TopicSubscriber(String topic, OpenStream stream, Queue<Event> events) implements Subscriber {
  /** A zero byte and the schema's id, as Confluent's serializers write. */
  static final int FRAME_BYTES = 5;

  /** An alert is on the heap twice while it is sent, outside every budget. */
  private static final long MAX_HELD_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 8, KafkaSettings.MAX_RECORD_BYTES, Integer.MAX_VALUE);

  private static final CompletableFuture<?> ALWAYS = CompletableFuture.completedFuture(null);

  sealed interface Event {
    String topic();
  }

  record Alert(String topic, long alertId, byte[] key, byte[] value) implements Event {}

  /** An alert that is still to be read. */
  record Unread(String topic, LongAlert alert, LongHistories histories) implements Event {
    /** Blocks. One that no record, or this process, can hold is refused, and is not read. */
    Alert read(long maxBytes) throws ExecutionException, InterruptedException {
      long bytes = FRAME_BYTES + alert.length();
      requireAtMost(bytes, maxBytes, "the value of max.request.size");
      requireAtMost(bytes, MAX_HELD_BYTES, "the most that the leader's memory-mib allows");
      ByteBuffer value = ByteBuffer.allocate((int) bytes);
      frame(alert.schema(), value);
      LongHistories.Parts parts = histories.parts(alert);
      while (value.hasRemaining()) {
        value.put(parts.next().get().orElseThrow());
      }
      return new Alert(topic, alert.alertId(), key(alert.objectId()), value.array());
    }

    private void requireAtMost(long bytes, long most, String limit) {
      if (bytes > most) {
        String why =
            "The message is %s bytes, which is larger than %s, %s".formatted(bytes, most, limit);
        throw new AlertProducer.SendFailed(
            topic, alert.alertId(), new RecordTooLargeException(why));
      }
    }
  }

  record Completed(String topic, long exposureId) implements Event {}

  record Cut(String topic, Throwable why) implements Event {}

  @Override
  public CompletableFuture<?> room() {
    return ALWAYS;
  }

  @Override
  public int take(ChunkBytes alerts, int from, int to) {
    for (int row = from; row < to; row++) {
      ByteBuffer value = ByteBuffer.allocate(FRAME_BYTES + alerts.length(row, row + 1));
      frame(alerts.schema(), value);
      alerts.copy(row, value);
      events.add(new Alert(topic, alerts.alertId(row), key(alerts.objectId(row)), value.array()));
    }
    return to;
  }

  @Override
  public void take(LongAlert alert) {
    events.add(new Unread(topic, alert, stream.longHistories()));
  }

  static byte[] key(long objectId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(objectId).array();
  }

  private static void frame(AlertSchema schema, ByteBuffer value) {
    value.put((byte) 0).putInt(schema.id());
  }

  @Override
  public void completed(long exposureId) {
    events.add(new Completed(topic, exposureId));
  }

  @Override
  public void ended() {
    failed(new IllegalStateException("an endless stream has ended"));
  }

  @Override
  public void failed(Throwable why) {
    events.add(new Cut(topic, why));
  }
}
