package skytile.serve.coordinator;

import java.util.ArrayList;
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
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import skytile.save.consumers.CoordinatorState;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.save.consumers.CoordinatorState.Write;
import skytile.save.consumers.GroupDoubt;

/**
 * Stands in for the partition that Kafka's coordinator loads and appends to, for one claim. An
 * append is only queued. The coordinator holds back its answers until {@link #stored} is called.
 */
final class CoordinatorLog implements PartitionWriter, CoordinatorLoader<CoordinatorRecord> {
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  private final Write claim;
  private final long maxStateBytes;
  private final GroupAdmission admission;
  private final LogConfig config =
      new LogConfig(Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, WriteQueue.USUAL_BYTES));

  /** As the store will be once the queue is written. */
  private final CoordinatorState expected = new CoordinatorState();

  private final List<Entry> loaded;
  private final WriteQueue queue;
  private long writes;
  private long takenEnd;
  private long storedEnd;
  private volatile Runnable onStored = () -> {};

  CoordinatorLog(Write claim, long maxStateBytes, GroupAdmission admission) {
    this.admission = admission;
    this.claim = claim;
    this.maxStateBytes = maxStateBytes;
    expect(claim.entries());
    admission.noteLoaded();
    loaded = claim.entries().stream().filter(GroupEntries::isKafkas).toList();
    queue = new WriteQueue(loaded.size());
    storedEnd = loaded.size();
  }

  /** Is done while {@link #nextWrite} has something. */
  synchronized CompletableFuture<?> hasQueued() {
    return queue.hasAny();
  }

  /** The same, if a group may be waiting for it to form. */
  synchronized CompletableFuture<?> hasQueuedMembers() {
    return queue.hasMembers();
  }

  synchronized Write nextWrite() {
    WriteQueue.Piece next = queue.take();
    takenEnd = next.endOffset();
    return new Write(claim.epoch(), ++writes, next.entries());
  }

  /** Says that the last write has counted. */
  void stored() {
    synchronized (this) {
      if (storedEnd == takenEnd) {
        return;
      }
      storedEnd = takenEnd;
    }
    onStored.run();
  }

  /** The value of a key, once the queue is written. */
  synchronized Optional<byte[]> find(byte[] key) {
    return expected.find(key);
  }

  synchronized Optional<GroupDoubt> doubt() {
    return GroupDoubt.in(expected);
  }

  synchronized long growthBy(List<Entry> entries) {
    return expected.growthBy(entries);
  }

  /** Queues an entry that is not Kafka's, in place of one that is there. */
  synchronized void put(Entry own) {
    var _ = queue.add(List.of(own));
    expect(List.of(own));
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
    if (queue.bytes() > MAX_QUEUED_BYTES
        || (growth > 0 && expected.bytes() + growth > maxStateBytes)) {
      throw new CoordinatorNotAvailableException("the store of consumer groups has no room");
    }
    long end = queue.add(entries);
    expect(entries);
    return end;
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
    long offset = 0;
    for (Entry entry : loaded) {
      coordinator.replay(
          offset++,
          RecordBatch.NO_PRODUCER_ID,
          RecordBatch.NO_PRODUCER_EPOCH,
          LoadedRecords.of(entry));
    }
    if (offset > 0) {
      coordinator.updateLastWrittenOffset(offset);
      coordinator.updateLastCommittedOffset(offset);
    }
    return new LoadSummary(0, 0, 0, offset, WriteQueue.bytesOf(loaded));
  }

  private synchronized long storedEnd() {
    return storedEnd;
  }
}
