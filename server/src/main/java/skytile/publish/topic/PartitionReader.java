package skytile.publish.topic;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skytile.limit.Holder;
import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.pull.Pull;
import skytile.publish.pull.PulledAlert;
import skytile.publish.pull.Subscriptions;
import skytile.world.Futures;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/**
 * Reads a partition of alerts. It keeps a stream open for as long as the client asks for
 * consecutive offsets, and checks every alert against the counts.
 */
final class PartitionReader implements RecordReader {
  private final CountedTopic topic;
  private final int partition;
  private final Subscriptions subscriptions;
  private final Holder client;
  private final Deque<PulledAlert> taken = new ArrayDeque<>();
  private @Nullable CompletableFuture<Pull<PulledAlert>> stream;

  /** Of the offsets by which the stream was opened. */
  private long timeline;

  /** Of the stream's next alert. */
  private long nextOffset;

  PartitionReader(CountedTopic topic, int partition, Subscriptions subscriptions, Holder client) {
    this.topic = topic;
    this.partition = partition;
    this.subscriptions = subscriptions;
    this.client = client;
  }

  @Override
  public List<NumberedRecord> peek(PartitionOffsets offsets, InExposure place, long offset) {
    if (stream == null || offset != nextOffset || offsets.timeline() != timeline) {
      close();
      int skipped = Math.toIntExact(offset - place.firstOffset());
      stream =
          subscriptions.alerts(
              topic.definition().alertsOf(partition), place.exposureId(), skipped, client);
      timeline = offsets.timeline();
      nextOffset = offset;
    }
    if (taken.isEmpty() && stream.isDone() && stream.join().ready().isDone()) {
      stream.join().ready().join();
      Pull.Batch<PulledAlert> batch = stream.join().take();
      requireCurrent(offsets);
      taken.addAll(batch.items());
      requireAgreement(!taken.isEmpty() || batch.completeThrough() < place.exposureId());
    }
    List<NumberedRecord> ready = new ArrayList<>();
    for (PulledAlert alert : taken) {
      if (offset + ready.size() < place.endOffset()) {
        requireAgreement(alert.exposureId() == place.exposureId());
        ready.add(recordOf(offsets, offset + ready.size(), alert));
      }
    }
    return ready;
  }

  @Override
  public void pass(int alerts) {
    for (int passed = 0; passed < alerts; passed++) {
      taken.remove();
    }
    nextOffset += alerts;
    if (taken.isEmpty() && stream != null) {
      stream.join().release();
    }
  }

  @Override
  public CompletableFuture<?> ready() {
    if (stream == null) {
      return CompletableFuture.completedFuture(null);
    }
    return stream.state() == CompletableFuture.State.SUCCESS ? stream.join().ready() : stream;
  }

  @Override
  public void close() {
    if (stream != null) {
      Futures.listen(stream, Pull::close, _ -> {});
    }
    stream = null;
    taken.clear();
  }

  private NumberedRecord recordOf(PartitionOffsets offsets, long offset, PulledAlert alert) {
    ValueFormat format = topic.definition().format();
    return new NumberedRecord(
        offset,
        alert.objectId(),
        ValueFormat.leastBytes(alert),
        format.mostBytes(alert),
        limitBytes -> {
          Optional<List<byte[]>> value = format.valueOf(alert, limitBytes);
          if (!(alert instanceof PulledAlert.InMemory)) {
            requireCurrent(offsets); // Its bytes have only now been read.
          }
          return value;
        });
  }

  private void requireCurrent(PartitionOffsets offsets) {
    if (!topic.isCurrent(offsets)) {
      throw new Unavailable("the survey has begun another timeline");
    }
  }

  private void requireAgreement(boolean agree) {
    Invariants.check(agree, "a topic's counts and its alerts disagree");
  }
}
