package skytile.serve.kafka;

import java.time.Duration;
import skytile.limit.Limiter;
import skytile.serve.http.OtherProtocol;

/**
 * What Kafka's clients may take of a node. At a limiter's bound, {@link skytile.limit.FairShare}
 * chooses whose connection is closed.
 *
 * @param input bytes of requests, as they arrive and once they are decoded, and of what is kept for
 *     their partitions
 * @param unsent bytes of answers that their clients have yet to read
 * @param maxAlertBytes a larger alert stops its partition with an error
 * @param firstFetchBytes the {@link FetchWindow} of a new connection, and the least
 * @param stall a client that keeps the node waiting this long is among the first to be evicted
 * @param idle and after this long it is closed in any case
 */
public record KafkaLimits(
    Limiter connections,
    Limiter input,
    Limiter unsent,
    int maxAlertBytes,
    int firstFetchBytes,
    Duration stall,
    Duration idle) {

  /** Holds a fetch from 7,000 partitions. */
  static final int MAX_REQUEST_BYTES = 256 << 10;

  /** Of any one array in a request, such as its topics or a topic's partitions. */
  static final int MAX_ELEMENTS = 2048;

  /** The most that one byte of a request takes as objects. */
  static final int DECODED_BYTES_A_BYTE = 64;

  /** An answer is larger only by its first alert. */
  static final int MAX_FETCH_BYTES = 8 << 20;

  /** A link of 10 kbit/s carries it within a stock client's timeout. */
  static final int FIRST_FETCH_BYTES = 32 << 10;

  static final Duration MAX_FETCH_WAIT = Duration.ofSeconds(30);

  /** How long a listing waits for room. Stock clients wait longer for its answer. */
  static final Duration ROOM_PATIENCE = Duration.ofSeconds(20);

  /** Those of the server whose port it shares. */
  static KafkaLimits within(OtherProtocol.Shared shared) {
    return new KafkaLimits(
        shared.requests(),
        shared.input(),
        shared.unsent(),
        shared.limits().unsentBytes() / 2,
        FIRST_FETCH_BYTES,
        shared.limits().stall(),
        Duration.ofMinutes(10));
  }
}
