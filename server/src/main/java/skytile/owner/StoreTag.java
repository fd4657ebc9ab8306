package skytile.owner;

import java.lang.ref.WeakReference;
import skytile.store.shard.ShardStore;

/**
 * Tags what an owner has worked out from one opened store of a shard. Such a store only grows,
 * along the digest by which it was proved: a cut, a repair or a move gives another. So nothing of
 * one history can serve another.
 */
final class StoreTag {
  private final WeakReference<ShardStore> store;

  StoreTag(ShardStore store) {
    this.store = new WeakReference<>(store);
  }

  boolean isOf(ShardStore other) {
    return store.refersTo(other);
  }
}
