package skytile.store.read;

import org.jspecify.annotations.Nullable;
import skytile.store.index.LeafRoom;
import skytile.store.layer.BlockDecoder;

/**
 * What a thread unpacks light curves in, from one read to the next. It stays in the core's cache,
 * where new arrays would each be cleared, and fetched from memory. It has one holder at a time.
 */
final class Scratch implements AutoCloseable {
  private static final ThreadLocal<@Nullable Scratch> SPARE = new ThreadLocal<>();

  /** Room for a crowded tile's blocks. */
  final byte[] bytes = new byte[384 << 10];

  final BlockDecoder decoder = new BlockDecoder();
  final LeafRoom leaves = new LeafRoom();

  private Scratch() {}

  static Scratch take() {
    Scratch spare = SPARE.get();
    SPARE.set(null);
    return spare == null ? new Scratch() : spare;
  }

  @Override
  public void close() {
    SPARE.set(this);
  }
}
