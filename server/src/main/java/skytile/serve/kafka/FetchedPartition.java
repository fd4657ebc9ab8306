package skytile.serve.kafka;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import skytile.publish.offsets.OffsetPlace;
import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.offsets.SafeEnds;
import skytile.publish.topic.NumberedRecord;
import skytile.publish.topic.RecordReader;
import skytile.publish.topic.ServedTopic;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** What one fetch gathers of one partition. */
final class FetchedPartition {
  /** The outcome of trying to add a batch. */
  sealed interface Step {
    record Added() implements Step {}

    /** The answer must go now: it is full, or has an error to tell. */
    record Stopped() implements Step {}

    /** It has nothing for now, and holds up no answer. */
    record AtEnd(CompletableFuture<?> counted) implements Step {}

    record Building(CompletableFuture<?> built) implements Step {}
  }

  private final Fetching fetch;
  private final FreshOffsets givenOut;
  private final String name;
  private final int partition;
  private final PartitionData response;
  private final RecordBatches batches;
  private long offset;

  FetchedPartition(Fetching fetch, FreshOffsets givenOut, String name, FetchPartition asked) {
    this.givenOut = givenOut;
    this.fetch = fetch;
    this.name = name;
    partition = asked.partition();
    batches = new RecordBatches(fetch.answer());
    response = FetchResponse.partitionResponse(partition, Errors.NONE).setRecords(batches);
    offset = asked.fetchOffset();
  }

  /** It grows with each step. */
  PartitionData response() {
    return response;
  }

  Step step() {
    try {
      ServedTopic topic = fetch.front().led(name, partition);
      fetch.open().keep(topic, partition);
      if (offset < 0) {
        throw Errors.OFFSET_OUT_OF_RANGE.exception();
      }
      CompletableFuture<?> counted = topic.changed();
      PartitionOffsets offsets = topic.offsetsThrough(0, fetch.deadlineNanos());
      if (offset > offsets.end(partition)) {
        // It may have come from a node that has counted further.
        offsets = givenOut.of(topic);
      }
      // A reader that stops at the end must not take the end of what is counted for it.
      long end = offsets.end(partition) + (topic.isBehind(offsets) ? 1 : 0);
      response.setHighWatermark(end).setLastStableOffset(end).setLogStartOffset(offsets.start());
      requireInRange(topic, offsets);
      long earliest = fetch.open().refusals().fetched(asked(), offset, offsets.start());
      if (earliest > offset) {
        return bridge(new OffsetPlace.InGap(earliest));
      }
      return switch (offsets.find(partition, offset)) {
        case OffsetPlace.PastEnd _ -> new Step.AtEnd(counted);
        case OffsetPlace.InGap gap -> bridge(gap);
        case InExposure place -> read(topic, offsets, place);
      };
    } catch (RuntimeException e) {
      fetch.open().close(name, partition);
      // Records that were gathered are sound, and the next fetch meets the failure again.
      if (batches.sizeInBytes() == 0) {
        response.setErrorCode(PartitionErrors.codeOf(e));
      }
      return new Step.Stopped();
    }
  }

  /** To wait past the end would skip the alerts that fill the difference. */
  private void requireInRange(ServedTopic topic, PartitionOffsets offsets) {
    Optional<SafeEnds> ends =
        Resumption.ofRefused(offsets, partition, offset)
            .or(() -> fetch.open().roundedSeeks().ofRefused(offsets, asked(), offset));
    if (ends.isEmpty()) {
      return;
    }
    if (!topic.equals(fetch.front().led(name, partition))) {
      throw new Unavailable("the topic has just been made again");
    }
    fetch.open().refusals().refused(asked(), ends.get());
    throw Errors.OFFSET_OUT_OF_RANGE.exception();
  }

  private TopicPartition asked() {
    return new TopicPartition(name, partition);
  }

  private Step bridge(OffsetPlace.InGap gap) {
    if (!fetch.answer().reserve(RecordBatches.BATCH_BYTES + RecordBatches.RECORD_BYTES)) {
      return new Step.Stopped();
    }
    batches.addMarker(gap.nextOffset() - 1);
    return advanceTo(gap.nextOffset());
  }

  private Step read(ServedTopic topic, PartitionOffsets offsets, InExposure place) {
    Retries retries = fetch.open().retries();
    long waitNanos = retries.waitNanos(asked());
    if (waitNanos > 0) {
      return new Step.AtEnd(
          new CompletableFuture<>().completeOnTimeout(true, waitNanos, TimeUnit.NANOSECONDS));
    }
    RecordReader reader = fetch.open().reader(topic, partition);
    try {
      Step step = add(reader, offsets, place);
      if (step instanceof Step.Added) {
        retries.served(asked());
      }
      return step;
    } catch (RuntimeException e) {
      if (Futures.cause(e) instanceof Unavailable) {
        retries.refused(asked());
      }
      throw e;
    }
  }

  /** It makes room for the most that the records can take, and gives back what they do not. */
  private Step add(RecordReader reader, PartitionOffsets offsets, InExposure place) {
    List<NumberedRecord> ready = reader.peek(offsets, place, offset);
    if (ready.isEmpty()) {
      return new Step.Building(reader.ready());
    }
    int limitBytes = fetch.limits().maxAlertBytes();
    KafkaAnswer answer = fetch.answer();
    int count = 0;
    long bytes = RecordBatches.BATCH_BYTES;
    for (NumberedRecord next : ready) {
      long more = bytes + RecordBatches.RECORD_BYTES + next.roomWithin(limitBytes);
      boolean isAnswersFirst = count == 0 && answer.reserved() == 0;
      if (!isAnswersFirst && answer.reserved() + more > fetch.maxBytes()) {
        break;
      }
      bytes = more;
      count++;
    }
    if (count == 0 || fetch.isOverdue() || !answer.reserve(bytes)) {
      return new Step.Stopped();
    }
    int before = batches.sizeInBytes();
    int added;
    try {
      added = batches.add(ready.subList(0, count), place, limitBytes);
    } finally {
      answer.shrinkLast(bytes, batches.sizeInBytes() - before);
    }
    if (added < count) {
      throw new RecordTooLargeException(
          "in topic %s, the alert of object %s in exposure %s has over %s bytes, which is what this node's memory-mib allows over Kafka"
              .formatted(name, ready.get(added).key(), place.exposureId(), limitBytes));
    }
    reader.pass(count);
    return advanceTo(offset + count);
  }

  private Step advanceTo(long next) {
    offset = next;
    fetch.open().roundedSeeks().reached(asked(), next);
    return new Step.Added();
  }
}
