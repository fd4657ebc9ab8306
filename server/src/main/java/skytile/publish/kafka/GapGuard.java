package skytile.publish.kafka;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Lets a batch of alerts go only to a broker that has just shown, on the same connection, that it
 * holds all that were acknowledged before. It shows that by acknowledging the partition's last
 * batch, or by answering a fetch at its known end. Only the producer's thread uses this.
 *
 * <p>Why no batch then lands after a gap: records are lost in a restart, which ends the connection,
 * or when another broker takes the partition. A batch that is held back looks to the producer like
 * one that a cut has lost. So it comes again with its sequence, until the {@link TopicWatch} ends
 * the writer, and a check that fails for any other reason repeats nothing.
 */
final class GapGuard {
  private static final short LAST_FETCH_BY_NAME = 12;

  private final KafkaClient network;
  private final KnownEnds ends;
  private final Runnable onThrottled;

  /** By broker, the partitions of the last write. */
  private final Map<String, Set<TopicPartition>> written = new HashMap<>();

  /** Those that the last poll saw acknowledged. A new connection takes further polls. */
  private final Map<String, Set<TopicPartition>> justAcknowledged = new HashMap<>();

  GapGuard(KafkaClient network, KnownEnds ends, Runnable onThrottled) {
    this.network = network;
    this.ends = ends;
    this.onThrottled = onThrottled;
  }

  /** In place of {@link KafkaClient#send}. */
  void send(ClientRequest request, long now) {
    if (request.apiKey() != ApiKeys.PRODUCE) {
      network.send(request, now);
      return;
    }
    String broker = request.destination();
    Map<TopicPartition, PartitionData> unproved = knownEnds(request);
    written.put(broker, Set.copyOf(unproved.keySet()));
    unproved.keySet().removeAll(justAcknowledged.getOrDefault(broker, Set.of()));
    unproved.values().removeIf(end -> end.fetchOffset == 0);
    network.send(unproved.isEmpty() ? request : check(request, unproved, now), now);
  }

  /** In place of {@link KafkaClient#poll}. */
  List<ClientResponse> poll(long timeoutMillis, long now) {
    justAcknowledged.clear();
    List<ClientResponse> answers = network.poll(timeoutMillis, now);
    for (ClientResponse answer : answers) {
      if (answer.responseBody() instanceof ProduceResponse told && hasNoError(told)) {
        String broker = answer.destination();
        justAcknowledged.put(broker, written.getOrDefault(broker, Set.of()));
      }
    }
    return answers;
  }

  private Map<TopicPartition, PartitionData> knownEnds(ClientRequest write) {
    Map<TopicPartition, PartitionData> known = new LinkedHashMap<>();
    for (var topic : ((ProduceRequest) write.requestBuilder().build()).data().topicData()) {
      List<Long> offsets = ends.next(topic.name());
      for (var partition : topic.partitionData()) {
        known.put(
            new TopicPartition(topic.name(), partition.index()),
            new PartitionData(
                topic.topicId(),
                offsets.get(partition.index()),
                FetchRequest.INVALID_LOG_START_OFFSET,
                0,
                Optional.empty()));
      }
    }
    return known;
  }

  /** A fetch past a partition's end is an error, and one at its end is not. */
  private ClientRequest check(
      ClientRequest write, Map<TopicPartition, PartitionData> at, long now) {
    return network.newClientRequest(
        write.destination(),
        fetch(at),
        now,
        true,
        write.requestTimeoutMs(),
        answer -> {
          if (answer.responseBody() instanceof FetchResponse told && told.throttleTimeMs() > 0) {
            onThrottled.run();
          }
          if (!holdsAll(answer, at.size()) || !isSent(write, answer.receivedTimeMs())) {
            giveBack(write, answer.receivedTimeMs());
          }
        });
  }

  /** Brokers that speak an old protocol among themselves give their topics no ids. */
  static FetchRequest.Builder fetch(Map<TopicPartition, PartitionData> at) {
    boolean hasIds = at.values().stream().noneMatch(end -> end.topicId.equals(Uuid.ZERO_UUID));
    short version = hasIds ? ApiKeys.FETCH.latestVersion() : LAST_FETCH_BY_NAME;
    return FetchRequest.Builder.forConsumer(version, 0, 0, at);
  }

  /** A broker that throttles its client answers for no partition. */
  private static boolean holdsAll(ClientResponse answer, int partitions) {
    return answer.responseBody() instanceof FetchResponse told
        && hasNoError(told)
        && told.data().responses().stream().mapToInt(it -> it.partitions().size()).sum()
            == partitions;
  }

  private static boolean hasNoError(AbstractResponse answer) {
    return answer.errorCounts().keySet().equals(Set.of(Errors.NONE));
  }

  private boolean isSent(ClientRequest write, long now) {
    try {
      network.send(write, now);
      return true;
    } catch (IllegalStateException _) {
      return false; // the connection ended with its answer
    }
  }

  private static void giveBack(ClientRequest write, long now) {
    new ClientResponse(
            write.makeHeader(write.requestBuilder().latestAllowedVersion()),
            write.callback(),
            write.destination(),
            write.createdTimeMs(),
            now,
            true,
            null,
            null,
            null)
        .onComplete();
  }
}
