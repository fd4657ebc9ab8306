package skytile.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;

/** Requests in Kafka's protocol, which each name all partitions of a topic. */
record KafkaFlooder(Use use, String topic, int partitions) implements Flooder {
  enum Use {
    /** Follows the ends of the partitions. */
    LIVE,
    /** Starts each fetch at other offsets, so that nothing which is read ahead serves. */
    SEEKS,
    /** Looks up other times each time. */
    TIMES,
    METADATA,
    /** For a consumer group of its own. */
    COMMITS
  }

  /** 2025 to 2035, so that a simulated survey lies within. */
  private static final long FIRST_MILLIS = 1_735_689_600_000L;

  private static final long LAST_MILLIS = 2_051_222_400_000L;

  @Override
  public boolean isLive() {
    return use == Use.LIVE;
  }

  @Override
  public boolean ask(int client, Target target) throws IOException {
    SplittableRandom random = new SplittableRandom();
    // Looking up where to start is not the answer that the flood is timed to.
    try (KafkaCaller setUp = new KafkaCaller(client, target.withoutSuccesses());
        KafkaCaller node = new KafkaCaller(client, target)) {
      Map<Integer, Long> first = offsets(setUp, _ -> ListOffsetsRequest.EARLIEST_TIMESTAMP);
      Map<Integer, Long> ends = offsets(setUp, _ -> ListOffsetsRequest.LATEST_TIMESTAMP);
      while (!Thread.currentThread().isInterrupted()) {
        switch (use) {
          case LIVE -> ends.putAll(fetch(node, ends));
          case SEEKS -> fetch(node, between(first, ends, random));
          case TIMES -> offsets(node, _ -> random.nextLong(FIRST_MILLIS, LAST_MILLIS));
          case METADATA ->
              node.call(
                  MetadataRequest.Builder.allTopics().build((short) 12), MetadataResponse.class);
          case COMMITS -> commit(node, "flood-" + client, between(first, ends, random));
        }
      }
    }
    return true;
  }

  private static Map<Integer, Long> between(
      Map<Integer, Long> first, Map<Integer, Long> ends, SplittableRandom random) {
    Map<Integer, Long> some = new TreeMap<>(first);
    some.replaceAll((at, from) -> random.nextLong(from, ends.getOrDefault(at, from) + 1));
    return some;
  }

  /** Of the partitions that the node leads. */
  private Map<Integer, Long> offsets(KafkaCaller node, IntToLongFunction time) throws IOException {
    List<ListOffsetsPartition> all =
        IntStream.range(0, partitions)
            .mapToObj(
                at ->
                    new ListOffsetsPartition()
                        .setPartitionIndex(at)
                        .setTimestamp(time.applyAsLong(at)))
            .toList();
    ListOffsetsRequest request =
        ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(List.of(new ListOffsetsTopic().setName(topic).setPartitions(all)))
            .build((short) 6);
    Map<Integer, Long> offsets = new TreeMap<>();
    node.call(request, ListOffsetsResponse.class).topics().getFirst().partitions().stream()
        .filter(it -> it.errorCode() == 0)
        .forEach(it -> offsets.put(it.partitionIndex(), it.offset()));
    return offsets;
  }

  /** Asks for as much as a node gives, and says where the partitions that gave any go on. */
  private Map<Integer, Long> fetch(KafkaCaller node, Map<Integer, Long> offsets)
      throws IOException {
    List<FetchPartition> all = new ArrayList<>();
    offsets.forEach(
        (at, offset) ->
            all.add(
                new FetchPartition()
                    .setPartition(at)
                    .setFetchOffset(offset)
                    .setPartitionMaxBytes(Integer.MAX_VALUE)));
    FetchRequestData asked =
        new FetchRequestData()
            .setMaxWaitMs(500)
            .setMinBytes(1)
            .setMaxBytes(Integer.MAX_VALUE)
            .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(all)));
    Map<Integer, Long> next = new TreeMap<>();
    node.call(new FetchRequest(asked, (short) 12), FetchResponse.class).data().responses().stream()
        .flatMap(it -> it.partitions().stream())
        .forEach(
            it ->
                FetchResponse.recordsOrFail(it)
                    .batches()
                    .forEach(batch -> next.put(it.partitionIndex(), batch.nextOffset())));
    return next;
  }

  private void commit(KafkaCaller node, String group, Map<Integer, Long> offsets)
      throws IOException {
    List<OffsetCommitRequestPartition> all = new ArrayList<>();
    offsets.forEach(
        (at, offset) ->
            all.add(
                new OffsetCommitRequestPartition()
                    .setPartitionIndex(at)
                    .setCommittedOffset(offset)));
    OffsetCommitRequestData asked =
        new OffsetCommitRequestData()
            .setGroupId(group)
            .setTopics(List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(all)));
    node.call(new OffsetCommitRequest(asked, (short) 9), OffsetCommitResponse.class);
  }
}
