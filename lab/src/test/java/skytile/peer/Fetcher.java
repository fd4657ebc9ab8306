package skytile.peer;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Reads partitions from one broker as cheaply as skytile's timed subscribers read a stream: into
 * one buffer, counting by the headers of batches and checking their CRC32C. Kafka's own consumer
 * would make an object of each alert, and the benchmark would time that.
 */
final class Fetcher implements AutoCloseable {
  /** A response, and the one batch by which a broker may exceed it. */
  static final int BUFFER_BYTES = 6 << 20;

  private static final int RESPONSE_BYTES = 4 << 20;
  private static final short LAST_VERSION_WITH_TOPIC_NAMES = 12;
  private static final int PATIENCE_MILLIS = 30_000;

  private final SocketChannel channel;
  private final ByteBuffer buffer;
  private final List<TopicPartition> partitions;
  private final Map<Integer, Long> offsets = new LinkedHashMap<>();

  /** The partitions are of one topic. */
  Fetcher(int port, List<TopicPartition> partitions, ByteBuffer buffer) throws IOException {
    this.channel =
        SocketChannel.open(new InetSocketAddress(InetAddress.ofLiteral(Brokers.HOST), port));
    this.channel.socket().setTcpNoDelay(true);
    this.partitions = new ArrayList<>(partitions);
    this.buffer = buffer;
    partitions.forEach(each -> offsets.put(each.partition(), Producers.FIRST_OFFSET));
  }

  /** Waits for more alerts, and returns their number. */
  long fetch() throws IOException {
    // A response is filled in the order asked.
    Collections.rotate(partitions, 1);
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    for (TopicPartition each : partitions) {
      long offset = offsets.get(each.partition());
      wanted.put(
          each,
          new FetchRequest.PartitionData(
              Uuid.ZERO_UUID, offset, -1, RESPONSE_BYTES, Optional.empty()));
    }
    FetchResponse response =
        ask(
            FetchRequest.Builder.forConsumer(
                    LAST_VERSION_WITH_TOPIC_NAMES, PATIENCE_MILLIS, 1, wanted)
                .setMaxBytes(RESPONSE_BYTES)
                .build());
    long alerts = 0;
    for (var topic : response.data().responses()) {
      for (var partition : topic.partitions()) {
        Errors.forCode(partition.errorCode()).maybeThrow();
        for (var batch : FetchResponse.recordsOrFail(partition).batches()) {
          batch.ensureValid();
          alerts += batch.countOrNull();
          offsets.put(partition.partitionIndex(), batch.nextOffset());
        }
      }
    }
    return alerts;
  }

  private FetchResponse ask(FetchRequest request) throws IOException {
    RequestHeader header = new RequestHeader(ApiKeys.FETCH, request.version(), "peer", 0);
    ByteBuffer body = request.serializeWithHeader(header);
    channel.write(buffer.clear().putInt(body.remaining()).put(body).flip());
    return (FetchResponse)
        AbstractResponse.parseResponse(read(read(Integer.BYTES).getInt()), header);
  }

  private ByteBuffer read(int bytes) throws IOException {
    buffer.clear().limit(bytes);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer) < 0) {
        throw new EOFException("the broker hung up");
      }
    }
    return buffer.flip();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
