package skytile.serve.coordinator;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import skytile.save.consumers.CoordinatorState;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.save.consumers.CoordinatorState.Write;

/**
 * Stands in for the partition that Kafka's coordinator loads and appends to, for one claim. An
 * append is only queued. The coordinator holds back its answers until {@link #stored} is called.
 */
final class CoordinatorLog implements PartitionWriter, CoordinatorLoader<CoordinatorRecord> {
  /** Of one write, and so of the record of one group's members. */
  static final int MAX_WRITE_BYTES = 256 << 10;

  private static final int MAX_QUEUED_BYTES = 4 << 20;

  /**
   * The longest session of a classic member that is loaded, until it joins again. One that has gone
   * holds up its group for that long under each new coordinator. Stock clients call every 3 s.
   */
  private static final int LOADED_SESSION_MILLIS = 10_000;

  private final Write claim;
  private final long maxStateBytes;
  private final GroupAdmission admission;
  private final LogConfig config =
      new LogConfig(Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, MAX_WRITE_BYTES));

  /** As the store will be once the queue is written. */
  private final CoordinatorState expected = new CoordinatorState();

  private final Deque<List<Entry>> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long writes;
  private long appendedEnd;
  private long storedEnd;
  private CompletableFuture<Void> hasQueued = new CompletableFuture<>();
  private volatile Runnable onStored = () -> {};

  CoordinatorLog(Write claim, long maxStateBytes, GroupAdmission admission) {
    this.admission = admission;
    this.claim = claim;
    this.maxStateBytes = maxStateBytes;
    expect(claim.entries());
    appendedEnd = claim.entries().size();
    storedEnd = appendedEnd;
  }

  /** Is done while {@link #nextWrite} has something. */
  synchronized CompletableFuture<?> hasQueued() {
    return hasQueued;
  }

  /** As many whole appends as fit. */
  synchronized Write nextWrite() {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    while (!queue.isEmpty()
        && (bytes == 0 || bytes + bytesOf(queue.element()) <= MAX_WRITE_BYTES)) {
      bytes += bytesOf(queue.element());
      entries.addAll(queue.remove());
    }
    queuedBytes -= bytes;
    if (queue.isEmpty()) {
      hasQueued = new CompletableFuture<>();
    }
    return new Write(claim.epoch(), ++writes, entries);
  }

  void stored(Write write) {
    synchronized (this) {
      storedEnd += write.entries().size();
    }
    onStored.run();
  }

  @Override
  public CompletableFuture<LoadSummary> load(
      TopicPartition partition, CoordinatorPlayback<CoordinatorRecord> coordinator) {
    return CompletableFuture.supplyAsync(
        () -> replay(coordinator), task -> Thread.ofVirtual().name("load-groups").start(task));
  }

  @Override
  public synchronized long append(
      TopicPartition partition, VerificationGuard guard, MemoryRecords records, short version) {
    List<Entry> entries = new ArrayList<>();
    for (Record record : records.records()) {
      Optional<byte[]> value = Optional.ofNullable(record.value()).map(Utils::toArray);
      entries.add(new Entry(Utils.toArray(record.key()), value));
    }
    long growth = expected.growthBy(entries);
    if (queuedBytes > MAX_QUEUED_BYTES
        || (growth > 0 && expected.bytes() + growth > maxStateBytes)) {
      throw new CoordinatorNotAvailableException("the store of consumer groups has no room");
    }
    expect(entries);
    queue.add(entries);
    queuedBytes += bytesOf(entries);
    hasQueued.complete(null);
    appendedEnd += entries.size();
    return appendedEnd;
  }

  @Override
  public void registerListener(TopicPartition partition, Listener listener) {
    onStored = () -> listener.onHighWatermarkUpdated(partition, storedEnd());
  }

  @Override
  public void deregisterListener(TopicPartition partition, Listener listener) {
    onStored = () -> {};
  }

  @Override
  public LogConfig config(TopicPartition partition) {
    return config;
  }

  @Override
  public CompletableFuture<VerificationGuard> maybeStartTransactionVerification(
      TopicPartition partition, String transaction, long producer, short epoch, int version) {
    throw new UnsupportedOperationException("no request of a transaction is served");
  }

  @Override
  public CompletableFuture<Void> deleteRecords(TopicPartition partition, long before) {
    throw new UnsupportedOperationException("only the coordinator of share groups deletes");
  }

  @Override
  public void close() {}

  private void expect(List<Entry> entries) {
    for (Entry next : entries) {
      long before = expected.bytes();
      expected.put(List.of(next));
      admission.noteGrowth(next, expected.bytes() - before);
    }
  }

  private LoadSummary replay(CoordinatorPlayback<CoordinatorRecord> coordinator) {
    var serde = new GroupCoordinatorRecordSerde();
    long offset = 0;
    for (Entry entry : claim.entries()) {
      CoordinatorRecord record =
          serde.deserialize(
              ByteBuffer.wrap(entry.key()), ByteBuffer.wrap(entry.value().orElseThrow()));
      if (record.value().message() instanceof GroupMetadataValue group) {
        // A static member that comes back takes its own place, so nobody waits for it.
        group.members().stream()
            .filter(it -> it.groupInstanceId() == null)
            .forEach(
                it -> it.setSessionTimeout(Math.min(it.sessionTimeout(), LOADED_SESSION_MILLIS)));
      }
      coordinator.replay(
          offset++, RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, record);
    }
    if (offset > 0) {
      coordinator.updateLastWrittenOffset(offset);
      coordinator.updateLastCommittedOffset(offset);
    }
    return new LoadSummary(0, 0, 0, offset, bytesOf(claim.entries()));
  }

  private synchronized long storedEnd() {
    return storedEnd;
  }

  private static long bytesOf(List<Entry> entries) {
    return entries.stream().mapToLong(Entry::bytes).sum();
  }
}
