package skytile.cluster.transport;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;

/**
 * Whom a connection is meant for. Neither an address nor a certificate says that: a restored
 * cluster keeps the old one's, and a new node may take the place of one that is gone.
 *
 * <p>It follows the first byte of a caller's greeting, where 3.0.0 sends nothing and reads nothing.
 */
public record Addressee(UUID cluster, int node) {
  private static final int GREETING_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

  byte[] greeting(byte first) {
    return ByteBuffer.allocate(GREETING_BYTES)
        .put(first)
        .putLong(cluster.getMostSignificantBits())
        .putLong(cluster.getLeastSignificantBits())
        .putInt(node)
        .array();
  }

  static Optional<Addressee> in(byte[] greeting) {
    if (greeting.length < GREETING_BYTES) {
      return Optional.empty();
    }
    ByteBuffer rest = ByteBuffer.wrap(greeting).position(1);
    return Optional.of(new Addressee(new UUID(rest.getLong(), rest.getLong()), rest.getInt()));
  }

  @Override
  public String toString() {
    return "node " + node + " of cluster " + cluster;
  }
}
