package skytile.serve.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;
import skytile.publish.offsets.OffsetPlace;
import skytile.publish.offsets.TopicOffsets;
import skytile.publish.topic.CountedTopic;
import skytile.publish.topic.NumberedAlert;
import skytile.publish.topic.PartitionReader;

/** What one fetch gathers of one partition. */
final class FetchedPartition {
  /** The outcome of trying to add a batch. */
  sealed interface Step {
    record Added() implements Step {}

    /** The answer must go now: it is full, or has an error to tell. */
    record Stopped() implements Step {}

    record AtEnd(CompletableFuture<?> counted) implements Step {}

    record Building(CompletableFuture<?> built) implements Step {}
  }

  private final KafkaFront front;
  private final OpenPartitions open;
  private final String name;
  private final FetchPartition asked;
  private final PartitionData response;
  private final List<MemoryRecords> batches = new ArrayList<>();
  private long offset;

  FetchedPartition(KafkaFront front, OpenPartitions open, String name, FetchPartition asked) {
    this.front = front;
    this.open = open;
    this.name = name;
    this.asked = asked;
    response = FetchResponse.partitionResponse(asked.partition(), Errors.NONE);
    offset = asked.fetchOffset();
  }

  /** It is complete after {@link #finish}. */
  PartitionData response() {
    return response;
  }

  Step step(KafkaAnswer answer, long maxBytes) {
    @Nullable PartitionReader reader = null;
    try {
      CountedTopic topic = front.led(name, asked.partition(), asked.currentLeaderEpoch());
      reader = open.reader(topic, asked.partition());
      if (offset < 0) {
        throw Errors.OFFSET_OUT_OF_RANGE.exception();
      }
      CompletableFuture<?> counted = topic.changed();
      TopicOffsets offsets = topic.offsets();
      long end = Math.max(response.highWatermark(), offsets.end(asked.partition()));
      response.setHighWatermark(end).setLastStableOffset(end).setLogStartOffset(offsets.start());
      return switch (offsets.find(asked.partition(), offset)) {
        case OffsetPlace.PastEnd _ -> new Step.AtEnd(counted);
        case OffsetPlace.InGap gap -> bridge(gap, answer);
        case OffsetPlace.InExposure place ->
            add(reader, reader.peek(offsets, place, offset), answer, maxBytes);
      };
    } catch (RuntimeException e) {
      if (reader != null) {
        reader.close();
      }
      // Records that were gathered are sound, and the next fetch meets the failure again.
      if (batches.isEmpty()) {
        response.setErrorCode(PartitionErrors.codeOf(e));
      }
      return new Step.Stopped();
    }
  }

  void finish() {
    response.setRecords(RecordBatches.joined(batches));
    batches.clear();
  }

  private Step bridge(OffsetPlace.InGap gap, KafkaAnswer answer) {
    MemoryRecords marker = RecordBatches.marker(gap.nextOffset() - 1, epoch());
    if (!answer.reserve(marker.sizeInBytes())) {
      return new Step.Stopped();
    }
    batches.add(marker);
    offset = gap.nextOffset();
    return new Step.Added();
  }

  private Step add(
      PartitionReader reader, List<NumberedAlert> ready, KafkaAnswer answer, long maxBytes) {
    if (ready.isEmpty()) {
      return new Step.Building(reader.ready());
    }
    requireNotTooLarge(ready.getFirst());
    int count = 0;
    long bytes = RecordBatches.BATCH_BYTES;
    for (NumberedAlert next : ready) {
      long more = bytes + RecordBatches.bytesOf(next);
      boolean isAnswersFirst = count == 0 && answer.reserved() == 0;
      if (!isAnswersFirst && answer.reserved() + more > maxBytes) {
        break;
      }
      bytes = more;
      count++;
    }
    if (count == 0 || !answer.reserve(bytes)) {
      return new Step.Stopped();
    }
    batches.add(RecordBatches.of(ready.subList(0, count), epoch()));
    reader.pass(count);
    offset += count;
    return new Step.Added();
  }

  private void requireNotTooLarge(NumberedAlert next) {
    if (next.alert().length() > front.limits().maxAlertBytes()) {
      throw new RecordTooLargeException(
          "alert %s has %s bytes, and memory-mib allows %s over Kafka"
              .formatted(
                  next.alert().alertId(), next.alert().length(), front.limits().maxAlertBytes()));
    }
  }

  private int epoch() {
    return front.view().get().epoch();
  }
}
