package skytile.serve.api;

import java.util.HashMap;
import java.util.Map;
import skytile.limit.Holder;
import skytile.limit.Origin;

/**
 * Keeps one large query of each client from being evicted, unless it stalls. A small request may
 * evict any that is twice its size, so a stream of them would never let a large one end.
 * Thread-safe.
 */
final class Shelter {
  /** A query's claim to memory, until it is closed. */
  final class Claim implements Holder, AutoCloseable {
    private final Holder client;
    private final long bytes;
    private volatile boolean isSheltered;

    private Claim(Holder client, long bytes) {
      this.client = client;
      this.bytes = bytes;
    }

    @Override
    public Origin origin() {
      return client.origin();
    }

    @Override
    public State state() {
      State own = client.state();
      return isSheltered && own == State.ACTIVE ? State.PINNED : own;
    }

    @Override
    public long waitedNanos() {
      return client.waitedNanos();
    }

    @Override
    public void evict() {
      client.evict();
    }

    @Override
    public void close() {
      synchronized (Shelter.this) {
        sheltered.remove(origin(), this);
      }
    }
  }

  private final long smallBytes;
  private final long capacityBytes;
  private final Map<Origin, Claim> sheltered = new HashMap<>();

  /**
   * @param smallBytes no query of this size or less is sheltered
   * @param capacityBytes the most that all sheltered ones may take
   */
  Shelter(long smallBytes, long capacityBytes) {
    this.smallBytes = smallBytes;
    this.capacityBytes = capacityBytes;
  }

  synchronized Claim claim(Holder client, long bytes) {
    Claim claim = new Claim(client, bytes);
    long used = sheltered.values().stream().mapToLong(other -> other.bytes).sum();
    claim.isSheltered =
        bytes > smallBytes
            && used + bytes <= capacityBytes
            && sheltered.putIfAbsent(client.origin(), claim) == null;
    return claim;
  }
}
