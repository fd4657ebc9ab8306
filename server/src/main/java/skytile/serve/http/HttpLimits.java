package skytile.serve.http;

import java.time.Duration;
import skytile.limit.MemoryShare;

/**
 * The limits of one node's HTTP server. At a limit, {@link skytile.limit.FairShare} chooses whom to
 * evict.
 *
 * @param connections at most, where the process has the file descriptors
 * @param publicRequests in progress, streams included. With the reserved ones it is well below
 *     {@code connections}, so that a client with a token always gets in
 * @param reservedRequests in progress with a token, and as many again on vital routes
 * @param unsentBytes of large public answers that their clients have yet to read
 * @param idle the time to send a request's head, to read an answer, or to finish a refused body
 * @param silence the longest pause within a body
 * @param stall a client that keeps the node waiting this long is among the first to be evicted
 */
public record HttpLimits(
    int connections,
    int publicRequests,
    int reservedRequests,
    int unsentBytes,
    Duration idle,
    Duration silence,
    Duration stall) {
  public static final HttpLimits DEFAULT =
      new HttpLimits(
          MemoryShare.maxStreams(MemoryShare.PROCESS_MIB) + 3072,
          MemoryShare.maxStreams(MemoryShare.PROCESS_MIB) + 1536,
          256,
          MemoryShare.UNSENT_ANSWERS.statedBytes(),
          Duration.ofSeconds(60),
          Duration.ofSeconds(20),
          Duration.ofSeconds(3));

  static final int MAX_LINE_BYTES = 32 << 10;
  static final int MAX_HEADER_BYTES = 16 << 10;
  static final int MAX_HEADERS = 100;

  /** For all connections' input. The smallest node has room for some hundred large requests. */
  static final int INPUT_BYTES = Math.max(32 << 20, MemoryShare.REQUESTS.statedBytes());

  /** Heads and pieces of bodies that may wait behind the request in progress. */
  static final int MAX_PIPELINED = 128;
}
